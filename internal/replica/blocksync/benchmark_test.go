package blocksync

import (
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/internal/testing/testnet/testchain"
	"marlowe.example/marrow/types"
)

const (
	benchmarkMemberCount       = 640
	benchmarkAccountsPerMember = 15_625
	benchmarkTransfersPerBatch = 500
	// benchmarkHeight fills the window of recent IDs, and is one block before a snapshot.
	benchmarkHeight = 191
)

func buildLoadedChain(transfersPerBlock int) *testchain.Chain {
	source := testchain.New(testnet.New(testnet.Config{MemberCount: benchmarkMemberCount, AccountsPerMember: benchmarkAccountsPerMember, UseRealBLS: true}))
	for slot := uint64(1); slot <= benchmarkHeight; slot++ {
		batches := make([][]byte, transfersPerBlock/benchmarkTransfersPerBatch)
		var group sync.WaitGroup
		for index := range batches {
			group.Go(func() {
				random := rand.New(rand.NewPCG(slot, uint64(index)))
				for range benchmarkTransfersPerBatch {
					sender := random.IntN(benchmarkMemberCount)
					receiver := (sender + 1 + random.IntN(benchmarkMemberCount-1)) % benchmarkMemberCount
					batches[index] = append(batches[index], source.SignTransfers(sender, slot, types.Transfer{
						ID: fmt.Sprintf("%016x", random.Uint64()), Amount: 1,
						From: testnet.NewAccount(sender, random.Uint32N(benchmarkAccountsPerMember)),
						To:   testnet.NewAccount(receiver, random.Uint32N(benchmarkAccountsPerMember)),
					})...)
				}
			})
		}
		group.Wait()
		source.AppendBlock(batches...).Result = nil
	}
	return source
}

// BenchmarkSync uses 10 million accounts, real BLS and the real disk. One thread
// does the work of both nodes, so nothing overlaps, and the network is free.
func BenchmarkSync(b *testing.B) {
	for _, rate := range []int{4000, 12_000} {
		b.Run(fmt.Sprint("rate=", rate), func(b *testing.B) { runSyncBenchmarks(b, buildLoadedChain(2*rate)) })
	}
}

func runSyncBenchmarks(b *testing.B, source *testchain.Chain) {
	c, directory := newSlowCluster(b, 1, source), b.TempDir()
	server := c.startNode(vfs.Default, directory)
	server.SnapshotIntervalBlocks = defaultSnapshotIntervalBlocks
	c.finalizeBlocks(server, source, benchmarkHeight)
	c.RunFor(5 * time.Minute)
	b.Run("restart", func(b *testing.B) {
		for b.Loop() {
			restarted := newCluster(b, 1, source)
			restarted.requireHeight(restarted.startNode(vfs.Default, directory), benchmarkHeight, 0)
		}
	})
	for name, intervalBlocks := range map[string]uint64{"empty": defaultSnapshotIntervalBlocks, "replay": 2 * benchmarkHeight} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				client := c.startNode(vfs.Default, b.TempDir())
				client.SnapshotIntervalBlocks = intervalBlocks
				c.requireHeight(client, benchmarkHeight, 100)
				client.Stop()
				b.ReportMetric(float64(client.executedCount), "replayed_blocks")
			}
		})
	}
	b.Run("snapshot", func(b *testing.B) {
		for b.Loop() {
			snapshot := server.ledger.Snapshot()
			testnet.Must(0, server.store.WriteSnapshot(snapshot.Height, snapshot.Root, snapshot))
		}
	})
}
