package agedchain

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime/debug"
	"slices"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/procfs"

	"marlowe.example/marrow/internal/base/crypto/bls"
	"marlowe.example/marrow/internal/ledger"
	"marlowe.example/marrow/internal/node"
	"marlowe.example/marrow/internal/node/home"
	"marlowe.example/marrow/internal/replica"
	"marlowe.example/marrow/internal/storage/blockstore"
	"marlowe.example/marrow/internal/storage/history"
)

// Timing has the median durations of an operation, with the node's files in the page
// cache and after they were evicted from it.
type Timing struct {
	Operation string        `json:"operation"`
	Warm      time.Duration `json:"warm_ns"`
	Cold      time.Duration `json:"cold_ns"`
	// ReadCount and ReadBytes are the means of the reads of files in a warm run.
	ReadCount float64 `json:"read_count"`
	ReadBytes float64 `json:"read_bytes"`
}

// Measurement is what a chain's history costs a node, without HTTP.
type Measurement struct {
	Timings        []Timing `json:"timings"`
	ResidentBytes  int      `json:"resident_bytes"`
	IndexFileCount int      `json:"index_file_count"`
	// BlockBytes and IndexBytes are the sizes of the files, without the snapshots.
	BlockBytes int64 `json:"block_bytes"`
	IndexBytes int64 `json:"index_bytes"`
}

// subject is a stopped node's storage.
type subject struct {
	ctx    context.Context
	home   *home.Home
	random *rand.Rand
	fs     *readCounter
	blocks *blockstore.Store
	ledger *ledger.Ledger
	index  *history.Index
	// longStatementRank caches the account of prepareLongStatement.
	longStatementRank *int
}

// operation prepares a sample and returns it. A sample's setup, unless nil, precedes each of its runs.
type operation struct {
	name        string
	sampleCount int
	prepare     func() (sample, error)
}

type sample struct{ setup, run func() error }

// Measure times the history of a home that Build filled, and checks each answer. It
// damages bytes of the index, which the index repairs.
func Measure(ctx context.Context, h *home.Home) (_ *Measurement, err error) {
	lock, err := node.LockHome(h)
	if err != nil {
		return nil, err
	}
	defer lock.Close()
	s := &subject{ctx: ctx, home: h, random: rand.New(rand.NewPCG(1, 0)), fs: &readCounter{FS: vfs.Default}}
	defer func() { err = errors.Join(err, s.closeFiles()) }()
	if err := s.openFiles(); err != nil {
		return nil, err
	}
	result := new(Measurement)
	for _, next := range s.listOperations() {
		timing, err := s.timeOperation(next)
		if err != nil {
			return nil, fmt.Errorf("%s: %w", next.name, err)
		}
		result.Timings = append(result.Timings, timing)
	}
	debug.FreeOSMemory()
	process, processErr := procfs.Self()
	status, statusErr := process.Stat()
	result.ResidentBytes = status.ResidentMemory()
	var indexErr, blocksErr error
	result.IndexFileCount, result.IndexBytes, indexErr = measureFiles(filepath.Join(h.DataDirectory(), home.HistoryDirectory))
	_, result.BlockBytes, blocksErr = measureFiles(filepath.Join(h.DataDirectory(), replica.BlocksDirectory, "blocks"))
	return result, errors.Join(processErr, statusErr, indexErr, blocksErr)
}

func measureFiles(directory string) (fileCount int, sizeBytes int64, _ error) {
	entries, err := os.ReadDir(directory)
	for _, entry := range entries {
		info, err := entry.Info()
		if err != nil {
			return 0, 0, err
		}
		sizeBytes += info.Size()
	}
	return len(entries), sizeBytes, err
}

// readCounter counts the reads of files.
type readCounter struct {
	vfs.FS
	readCount, readBytes atomic.Int64
	// lastPath and lastOffset are those of the latest read.
	lastPath   atomic.Pointer[string]
	lastOffset atomic.Int64
}

func (c *readCounter) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := c.FS.Open(path, options...)
	if err != nil {
		return nil, err
	}
	return &countedFile{file, c, path}, nil
}

type countedFile struct {
	vfs.File
	counter *readCounter
	path    string
}

func (f *countedFile) ReadAt(data []byte, offset int64) (int, error) {
	f.counter.readCount.Add(1)
	f.counter.readBytes.Add(int64(len(data)))
	f.counter.lastPath.Store(&f.path)
	f.counter.lastOffset.Store(offset)
	return f.File.ReadAt(data, offset)
}

// timeOperation runs each sample cold, and then warm. The run between them fills the CPU's caches.
func (s *subject) timeOperation(timed operation) (Timing, error) {
	var durations [3][]time.Duration
	timing := Timing{Operation: timed.name}
	for range timed.sampleCount {
		next, err := timed.prepare()
		for runIndex := 0; runIndex < len(durations) && err == nil; runIndex++ {
			var duration time.Duration
			duration, err = s.timeSample(next, runIndex == 0)
			durations[runIndex] = append(durations[runIndex], duration)
		}
		if err = errors.Join(err, s.ctx.Err()); err != nil {
			return Timing{}, err
		}
		timing.ReadCount += float64(s.fs.readCount.Load()) / float64(timed.sampleCount)
		timing.ReadBytes += float64(s.fs.readBytes.Load()) / float64(timed.sampleCount)
	}
	timing.Cold, timing.Warm = findMedian(durations[0]), findMedian(durations[2])
	return timing, nil
}

func (s *subject) timeSample(timed sample, isCold bool) (_ time.Duration, err error) {
	s.index.ForgetAbsentIDs()
	if timed.setup != nil {
		err = timed.setup()
	}
	if err == nil && isCold {
		err = filepath.WalkDir(s.home.DataDirectory(), func(path string, _ fs.DirEntry, err error) error { return errors.Join(err, evictFile(path)) })
	}
	if err != nil {
		return 0, err
	}
	s.fs.readCount.Store(0)
	s.fs.readBytes.Store(0)
	start := time.Now()
	err = timed.run()
	return time.Since(start), err
}

func findMedian(durations []time.Duration) time.Duration {
	slices.Sort(durations)
	return durations[len(durations)/2]
}

// openFiles reads what a node reads at its start, and waits until the index is complete.
func (s *subject) openFiles() (err error) {
	if s.blocks, err = openStoreOn(s.fs, s.home); err != nil {
		return err
	}
	if s.ledger, err = ledger.New(s.home.Genesis, bls.NewScheme()); err != nil {
		return err
	}
	if err := s.restoreLedger(); err != nil {
		return err
	}
	if s.index, err = openIndex(s.fs, s.home, s.blocks, s.ledger); err != nil {
		return err
	}
	return waitUntil(s.ctx, s.index.IsIdle)
}

func (s *subject) restoreLedger() error {
	height := slices.Max(append(s.blocks.ListSnapshots(), 0))
	root, err := s.blocks.ReadSnapshotRoot(height)
	if err != nil {
		return err
	}
	snapshot, err := s.blocks.OpenSnapshot(height)
	if err != nil {
		return err
	}
	return errors.Join(s.ledger.Restore(snapshot, root), snapshot.Close())
}

func (s *subject) closeFiles() (err error) {
	if s.index != nil {
		err = s.index.Close()
	}
	if s.blocks != nil {
		err = errors.Join(err, s.blocks.Close())
	}
	return err
}
