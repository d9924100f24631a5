//go:build unix

package history

import (
	"encoding/binary"
	"fmt"
	"math"
	"math/rand/v2"
	"runtime"
	"runtime/metrics"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"marlowe.example/marrow/internal/ledger"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/types"
)

const (
	loadMembers    = 640
	loadAccounts   = 10_000_000
	loadBatchBytes = 64 << 10
)

func getProcessCPUTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	requireNoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// getResidentMegabytes returns the memory that the Go runtime has not released.
func getResidentMegabytes() float64 {
	samples := []metrics.Sample{{Name: "/memory/classes/total:bytes"}, {Name: "/memory/classes/heap/released:bytes"}}
	metrics.Read(samples)
	return float64(samples[0].Value.Uint64()-samples[1].Value.Uint64()) / 1e6
}

// drawSkewedAccount follows Zipf's law: the busiest account gets 4% of the draws.
func drawSkewedAccount() types.Account {
	rank := int(math.Pow(loadAccounts, rand.Float64())) - 1
	return types.Account{Member: fmt.Sprint("member-", rank%loadMembers), Number: uint32(rank / loadMembers)}
}

// generateLoadBlock returns a block of new transfers: one per transaction, or
// 1,000 if the default limit on signatures requires that.
func generateLoadBlock(b *testing.B, parent *types.Header, transferCount int) *ledger.Finalized {
	transfers, random := make([]types.Transfer, 1), rand.New(rand.NewPCG(rand.Uint64(), 0))
	if transferCount > int(newTestGenesis().MaxBlockSignatures) {
		transfers = make([]types.Transfer, 1000)
	}
	block := &types.Block{Results: types.Results{Outcomes: make([]types.Outcome, transferCount)}}
	for range transferCount / len(transfers) {
		transaction := types.Transaction{Expiry: time.Unix(1, 0), Transfers: transfers}
		for index := range transfers {
			from := drawSkewedAccount()
			if index == 0 {
				transaction.Member = from.Member
			}
			from.Member = transaction.Member
			id := testnet.DrawUUID(random)
			transfers[index] = types.Transfer{ID: id, From: from, To: drawSkewedAccount(), Amount: 1 + rand.Uint64N(999)}
		}
		encoded, err := transaction.Encode()
		if err != nil {
			b.Fatal(err)
		}
		if count := len(block.Batches); count == 0 || len(block.Batches[count-1])+len(encoded) > loadBatchBytes {
			block.Batches = append(block.Batches, make([]byte, 0, loadBatchBytes))
		}
		batch := &block.Batches[len(block.Batches)-1]
		*batch = append(*batch, encoded...)
	}
	return finalizeBlock(parent, block)
}

// newRecyclingGenerator returns a function that costs a few nanoseconds per
// transfer. It gives every block new ID digests, and repeats the transactions
// only after more transfers than a segment holds.
func newRecyclingGenerator(b *testing.B, transferCount int) func(height uint64) *ledger.Finalized {
	templates := make([]*ledger.Finalized, defaultLimits.segmentItems/transferCount+2)
	for index := range templates {
		templates[index] = generateLoadBlock(b, &types.Header{}, transferCount)
	}
	random := rand.NewPCG(rand.Uint64(), 0)
	return func(height uint64) *ledger.Finalized {
		finalized := *templates[height%uint64(len(templates))]
		block := *finalized.Block
		block.Header.Height, finalized.Block = height, &block
		for index := range finalized.Result.IDs {
			binary.LittleEndian.PutUint64(finalized.Result.IDs[index][:], random.Uint64())
		}
		return &finalized
	}
}

func openOnDisk(b *testing.B, directory string, source Source, options Options) *Index {
	names := make([]string, loadMembers)
	for index := range names {
		names[index] = fmt.Sprint("member-", index)
	}
	x, err := Open(vfs.Default, directory, newTestGenesis(), source, newFakeLedger(names...), options)
	requireNoError(b, err)
	b.Cleanup(func() { requireNoError(b, x.Close()) })
	return x
}

func measureMiss(b *testing.B, x *Index, idsPerCall int) (nanoseconds float64) {
	ids := make([]types.IDDigest, 100_000)
	for index := range ids {
		binary.LittleEndian.PutUint64(ids[index][:], rand.Uint64())
	}
	runtime.GC()
	start := getProcessCPUTime(b)
	for chunk := range slices.Chunk(ids, idsPerCall) {
		if positions, coverage, err := x.FindOutcomes(b.Context(), chunk); err != nil || !coverage.IsComplete() || slices.MaxFunc(positions, Position.Compare).Height != 0 {
			b.Fatalf("new IDs have positions %v, coverage %+v and error %v", positions, coverage, err)
		}
	}
	return float64(getProcessCPUTime(b)-start) / float64(len(ids))
}

// BenchmarkPublish indexes b.N transfers, flushes and merges included, and then
// looks up new IDs. A day at 4,000 transfers/s is -benchtime 345600000x.
func BenchmarkPublish(b *testing.B) {
	for _, transferCount := range []int{1000, 8000, 40_000, 120_000, 400_000} {
		b.Run(fmt.Sprint("block=", transferCount), func(b *testing.B) {
			generate, x := newRecyclingGenerator(b, transferCount), openOnDisk(b, b.TempDir(), new(fakeStore), Options{})
			blockCount, start := b.N/transferCount+1, getProcessCPUTime(b)
			for index := range blockCount {
				x.Publish(generate(uint64(index + 1)))
				waitUntilIdle(b, x)
			}
			b.ReportMetric(float64(getProcessCPUTime(b)-start)/float64(blockCount*transferCount), "cpu-ns/transfer")
			b.ReportMetric(measureMiss(b, x, 1), "cpu-ns/single-miss")
			b.ReportMetric(measureMiss(b, x, 100), "cpu-ns/bulk-miss")
			b.ReportMetric(float64(len(x.manifest.runs[familyIDs])), "runs")
		})
	}
}

// BenchmarkMemory publishes b.N new blocks and reports the peak memory in each
// third of them. Thirty minutes are -benchtime 900x.
func BenchmarkMemory(b *testing.B) {
	for _, transferCount := range []int{0, 1000, 24_000} {
		b.Run(fmt.Sprint("block=", transferCount), func(b *testing.B) {
			x, parent := openOnDisk(b, b.TempDir(), new(fakeStore), Options{}), types.Header{}
			var peaks [3]float64
			for index := range b.N {
				finalized := generateLoadBlock(b, &parent, transferCount)
				x.Publish(finalized)
				waitUntilIdle(b, x)
				parent, peaks[3*index/b.N] = finalized.Block.Header, max(peaks[3*index/b.N], getResidentMegabytes())
			}
			for third, peak := range peaks {
				b.ReportMetric(peak, fmt.Sprint("peak-MB-", third+1))
			}
		})
	}
}
