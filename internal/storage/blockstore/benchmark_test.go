package blockstore

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"marlowe.example/marrow/internal/storage/packedbatch"
	"marlowe.example/marrow/internal/testing/testnet"
)

// The size of a block at 12,000 transfers per second.
const benchmarkBatchCount, benchmarkBatchBytes = 56, 64 << 10

func createDiskStore(b *testing.B, blockCount, batchCount int) *Store {
	s := testnet.Must(Open(vfs.Default, b.TempDir(), testGenesis))
	parent := s.Tip()
	for range blockCount {
		block := buildChild(&parent, batchCount, benchmarkBatchBytes)
		requireNoError(b, storeBlock(s, block))
		parent = block.proof.Finality
	}
	return s
}

// BenchmarkSeal times AppendBlock and Sync after the batches have arrived 1 ms
// apart, alone and while snapshots are written without pause.
func BenchmarkSeal(b *testing.B) {
	for _, snapshotBytes := range []int{0, 170_000_000} {
		b.Run(fmt.Sprint("snapshot_bytes=", snapshotBytes), func(b *testing.B) {
			s, stop, stopped := createDiskStore(b, 1, 0), make(chan struct{}, 1), make(chan error)
			state := bytes.Repeat([]byte{1}, snapshotBytes)
			go func() {
				var err error
				for snapshotBytes > 0 && len(stop) == 0 && err == nil {
					err = s.WriteSnapshot(s.Tip().Header.Height, testRoot, bytes.NewReader(state))
				}
				stopped <- err
			}()
			var durations []time.Duration
			for b.Loop() {
				block := buildChild(new(s.Tip()), benchmarkBatchCount, benchmarkBatchBytes)
				var body PendingBody
				for _, batch := range block.Batches {
					time.Sleep(time.Millisecond)
					requireNoError(b, s.AppendBatch(&body, batch))
				}
				start := time.Now()
				requireNoError(b, s.AppendBlock(block.Block, &body))
				requireNoError(b, s.Sync())
				durations = append(durations, time.Since(start))
				requireNoError(b, s.Finalize(&block.proof.Finality, nil))
			}
			stop <- struct{}{}
			requireNoError(b, <-stopped)
			slices.Sort(durations)
			for _, percentile := range []int{50, 99, 100} {
				b.ReportMetric(durations[(len(durations)-1)*percentile/100].Seconds()*1000, fmt.Sprintf("p%d_ms", percentile))
			}
		})
	}
}

// BenchmarkAppend times all writes of a block, and its fsync.
func BenchmarkAppend(b *testing.B) {
	s, template := createDiskStore(b, 1, 0), buildChild(&testBlocks[0].proof.Finality, benchmarkBatchCount, benchmarkBatchBytes)
	transferCount, startOffset := 0, s.journal.Size()
	for _, batch := range template.Batches {
		transferCount += len(new(packedbatch.Filter).SelectItems(nil, batch))
	}
	for b.Loop() {
		block := buildChild(new(s.Tip()), 0, 0)
		block.Batches = template.Batches
		requireNoError(b, errors.Join(storeBlock(s, block), s.Sync()))
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N*transferCount), "ns/transfer")
	b.ReportMetric(float64(s.journal.Size()-startOffset)/float64(b.N*transferCount), "bytes/transfer")
}

func BenchmarkOpen(b *testing.B) {
	for _, blockCount := range []int{1000, 1_000_000} {
		b.Run(fmt.Sprint("blocks=", blockCount), func(b *testing.B) {
			s := createDiskStore(b, blockCount, 0)
			requireNoError(b, s.Close())
			for b.Loop() {
				requireNoError(b, testnet.Must(Open(vfs.Default, s.directory, testGenesis)).Close())
			}
		})
	}
}

func BenchmarkReadBatch(b *testing.B) {
	s := createDiskStore(b, 20, benchmarkBatchCount)
	requireNoError(b, s.Close())
	for b.Loop() {
		testnet.Must(s.ReadBatch(1+rand.Uint64N(20), rand.IntN(benchmarkBatchCount)))
	}
}

func BenchmarkSaveState(b *testing.B) {
	file, _, err := OpenStateFile(vfs.Default, vfs.Default.PathJoin(b.TempDir(), "state"))
	requireNoError(b, err)
	defer file.Close()
	for record := make([]byte, 2048); b.Loop(); {
		requireNoError(b, file.Save(record))
	}
}
