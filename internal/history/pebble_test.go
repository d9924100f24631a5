//go:build unix

package history

import (
	"encoding/binary"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"path/filepath"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"marlowe.example/marrow/internal/base/interval"
	"marlowe.example/marrow/internal/history/table"
)

var (
	sublevels  = flag.Int("sublevels", 16, "L0 sublevels before a compaction")
	isColumnar = flag.Bool("columnar", false, "use columnar blocks")
)

type pebbleIndex struct {
	*pebble.DB
	options   *pebble.Options
	directory string
}

func openPebble(b *testing.B, filter pebble.FilterPolicy) pebbleIndex {
	options := &pebble.Options{CacheSize: 256 << 20, DisableWAL: true, FormatMajorVersion: pebble.FormatNewest}
	// Many sublevels and a large base level make compactions as rare as merges are here.
	options.L0CompactionThreshold, options.L0StopWritesThreshold, options.LBaseMaxBytes = *sublevels*2, 1000, 1<<30
	options.TargetFileSizes[0] = 64 << 20
	options.Experimental.EnableColumnarBlocks = func() bool { return *isColumnar }
	options.Experimental.ReadSamplingMultiplier = -1
	for level := range options.Levels {
		options.Levels[level].FilterPolicy, options.Levels[level].BlockSize = filter, 32<<10
		options.Levels[level].Compression = func() *sstable.CompressionProfile { return sstable.NoCompression }
	}
	options.EnsureDefaults()
	db, err := pebble.Open(b.TempDir(), options)
	requireNoError(b, err)
	b.Cleanup(func() { requireNoError(b, db.Close()) })
	return pebbleIndex{db, options, b.TempDir()}
}

// ingestRun ingests records with prefix before each key, and waits for compactions.
func (p pebbleIndex) ingestRun(b *testing.B, prefix []byte, records []table.Record) {
	path := filepath.Join(p.directory, "run.sst")
	file, err := vfs.Default.Create(path, vfs.WriteCategoryUnspecified)
	requireNoError(b, err)
	writer := sstable.NewWriter(objstorageprovider.NewFileWritable(file), p.options.MakeWriterOptions(0, p.TableFormat()))
	var key, value []byte
	for _, record := range records {
		key, value = binary.BigEndian.AppendUint64(append(key[:0], prefix...), record.Key), binary.BigEndian.AppendUint64(value[:0], record.Value)
		if err := writer.Set(key, value); err != nil {
			b.Fatal(err)
		}
	}
	requireNoError(b, writer.Close())
	requireNoError(b, p.Ingest(b.Context(), []string{path}))
	for p.Metrics().Compact.NumInProgress > 0 {
		time.Sleep(20 * time.Millisecond)
	}
}

// BenchmarkPebbleIngest is BenchmarkPublish with the same memtables flushed into
// Pebble. Postings are prefixed by height, so Pebble never has to merge them.
func BenchmarkPebbleIngest(b *testing.B) {
	const transferCount = 40_000
	generate, ids, postings := newRecyclingGenerator(b, transferCount), openPebble(b, bloom.FilterPolicy(10)), openPebble(b, nil)
	x, m := openOnDisk(b, b.TempDir(), new(fakeStore)), &memtable{heights: interval.New(1, 1)}
	blockCount, start := b.N/transferCount+1, getProcessCPUTime(b)
	for height := uint64(1); height <= uint64(blockCount); height++ {
		finalized := generate(height)
		block, err := buildBlockIndex(finalized.Block, finalized.Result.Outcomes, x.getMembers(), skipYield)
		requireNoError(b, err)
		m.insertBlock(block, &defaultLimits)
		if m.insertIDs(block, finalized.Result.IDs, x.manifest.hasher); !m.isSealed {
			continue
		}
		records, err := m.ids.NewInput().AppendThrough(make([]table.Record, 0, 2*m.itemCount), math.MaxUint64)
		requireNoError(b, err)
		var sorter table.Sorter
		ids.ingestRun(b, nil, sorter.SortStable(records, 0))
		records = records[:0]
		for _, group := range m.groupByMember() {
			records = append(records, sumEqualKeys(sorter.SortStable(group, chunkBits))...)
		}
		postings.ingestRun(b, fmt.Appendf(nil, "%08x", height), records)
		m = &memtable{heights: interval.New(height+1, height+1)}
		m.ids.Reserve(560_000)
	}
	b.ReportMetric(float64(getProcessCPUTime(b)-start)/float64(blockCount*transferCount), "cpu-ns/transfer")
	const missCount = 20_000
	missStart := getProcessCPUTime(b)
	for range missCount {
		if _, _, err := ids.Get(binary.BigEndian.AppendUint64(nil, rand.Uint64())); err == nil {
			b.Fatal("a new ID was found")
		}
	}
	b.ReportMetric(float64(getProcessCPUTime(b)-missStart)/missCount, "cpu-ns/single-miss")
}
