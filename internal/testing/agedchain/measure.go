package agedchain

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"path/filepath"
	"runtime/debug"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/procfs"

	"marlowe.example/marrow/internal/base/crypto/bls"
	"marlowe.example/marrow/internal/ledger"
	"marlowe.example/marrow/internal/node"
	"marlowe.example/marrow/internal/node/home"
	"marlowe.example/marrow/internal/storage/blockstore"
	"marlowe.example/marrow/internal/storage/history"
)

// Timing has the median durations of an operation, with the node's files in the page
// cache and after they were evicted from it.
type Timing struct {
	Operation string        `json:"operation"`
	Warm      time.Duration `json:"warm_ns"`
	Cold      time.Duration `json:"cold_ns"`
}

// Measurement is what a chain's history costs a node, without HTTP.
type Measurement struct {
	Timings        []Timing `json:"timings"`
	ResidentBytes  int      `json:"resident_bytes"`
	IndexFileCount int      `json:"index_file_count"`
}

// subject is a stopped node's storage.
type subject struct {
	ctx    context.Context
	home   *home.Home
	random *rand.Rand
	fs     vfs.FS
	blocks *blockstore.Store
	ledger *ledger.Ledger
	index  *history.Index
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
	s := &subject{ctx: ctx, home: h, random: rand.New(rand.NewPCG(1, 0)), fs: vfs.Default}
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
	names, listErr := s.fs.List(filepath.Join(h.DataDirectory(), home.HistoryDirectory))
	result.ResidentBytes, result.IndexFileCount = status.ResidentMemory(), len(names)
	return result, errors.Join(processErr, statusErr, listErr)
}

// timeOperation runs each sample cold, and then warm. The run between them fills the CPU's caches.
func (s *subject) timeOperation(timed operation) (Timing, error) {
	var durations [3][]time.Duration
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
	}
	return Timing{Operation: timed.name, Cold: findMedian(durations[0]), Warm: findMedian(durations[2])}, nil
}

func (s *subject) timeSample(timed sample, isCold bool) (_ time.Duration, err error) {
	if timed.setup != nil {
		err = timed.setup()
	}
	if err == nil && isCold {
		err = filepath.WalkDir(s.home.DataDirectory(), func(path string, _ fs.DirEntry, err error) error { return errors.Join(err, evictFile(path)) })
	}
	if err != nil {
		return 0, err
	}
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
	if s.blocks, err = openStore(s.home); err != nil {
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
