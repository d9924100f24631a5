package history

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"marlowe.example/marrow/types"
)

// maxOpenIndexingDuration bounds how long Open indexes missing blocks before it
// leaves the rest to the background.
const maxOpenIndexingDuration = time.Second

var errClosed = fmt.Errorf("index is closed: %w", ErrUnavailable)

// Index is the history index. It is safe for concurrent use.
type Index struct {
	fs        vfs.FS
	directory string
	genesis   *types.Genesis
	source    Source
	options   Options
	published publishedBlocks

	// lifetime ends at Close.
	lifetime                 context.Context
	cancel                   context.CancelCauseFunc
	workers                  sync.WaitGroup
	indexSignal, mergeSignal chan struct{}
	// indexingMutex serializes the indexing of published blocks, and commitMutex
	// the writes of the manifest. Both are locked before mutex.
	indexingMutex, commitMutex sync.Mutex

	// mutex guards the remaining fields.
	mutex     sync.RWMutex
	manifest  *manifest
	memtables []*memtable
	// expectedIDCount is the size of the last full memtable, until a new one uses it.
	expectedIDCount uint64
	// obsoleteFileIDs are removed after the next write of the manifest.
	obsoleteFileIDs []uint64
	isManifestDirty bool
	indexed         heightSet
	coverage        Coverage
}

// Open opens or creates the index in directory, which it owns. It discards
// whatever is damaged or does not match source.
func Open(fs vfs.FS, directory string, genesis *types.Genesis, source Source, options Options) (*Index, error) {
	options.limits = cmp.Or(options.limits, defaultLimits)
	options.Logger = cmp.Or(options.Logger, slog.New(slog.DiscardHandler))
	tip := source.Tip().Header
	x := &Index{
		fs: fs, directory: directory, genesis: genesis, source: source, options: options,
		published:   publishedBlocks{limits: options.limits, height: tip.Height},
		indexSignal: make(chan struct{}, 1), mergeSignal: make(chan struct{}, 1),
		coverage: Coverage{Height: tip.Height, Slot: tip.Slot, PrunedHeight: source.PrunedHeight()},
	}
	if err := x.recoverFiles(); err != nil {
		return nil, fmt.Errorf("open history index in %s: %w", directory, err)
	}
	x.lifetime, x.cancel = context.WithCancelCause(context.Background())
	for deadline := time.Now().Add(maxOpenIndexingDuration); time.Now().Before(deadline); {
		if !x.indexMissingBlock(skipYield) {
			break
		}
	}
	x.workers.Go(x.runIndexer)
	x.workers.Go(x.runMerger)
	return x, nil
}

// Close stops the background work. It writes nothing: the next Open reads the
// blocks of the memtables from the store.
func (x *Index) Close() error {
	x.cancel(errClosed)
	x.workers.Wait()
	x.mutex.Lock()
	defer x.mutex.Unlock()
	x.dropRuns(func(*idRun) bool { return true })
	x.manifest.segments, x.memtables = nil, nil
	x.recomputeCoverage()
	return nil
}

// Coverage returns the heights that the index can answer for.
func (x *Index) Coverage() Coverage {
	x.indexPublished()
	return x.getCoverage()
}

// IsComplete reports whether every block that is not pruned is indexed. It does
// not wait for published blocks to be indexed.
func (x *Index) IsComplete() bool { return x.getCoverage().IsComplete() }

func (x *Index) getCoverage() Coverage {
	x.mutex.RLock()
	defer x.mutex.RUnlock()
	return x.coverage
}

// recomputeCoverage requires mutex.
func (x *Index) recomputeCoverage() {
	ranges := make([]heightRange, 0, len(x.manifest.segments)+len(x.memtables))
	for _, segment := range x.manifest.segments {
		ranges = append(ranges, segment.heights)
	}
	for _, memtable := range x.memtables {
		ranges = append(ranges, memtable.heights)
	}
	x.setIndexed(ranges)
}

// setIndexed requires mutex.
func (x *Index) setIndexed(ranges []heightRange) {
	x.indexed = newHeightSet(ranges)
	x.coverage.FirstHeight = x.coverage.Height + 1
	if count := len(x.indexed); count > 0 && x.indexed[count-1].contains(x.coverage.Height) {
		x.coverage.FirstHeight = max(x.indexed[count-1].first, x.coverage.PrunedHeight+1)
	}
}

// explainFailure turns the cause of a failed read at height into a public error.
func (x *Index) explainFailure(height uint64, cause error) error {
	if prunedHeight := x.source.PrunedHeight(); height <= prunedHeight {
		return fmt.Errorf("read block %d: %w through height %d", height, ErrPruned, prunedHeight)
	}
	// The cause is not wrapped: the store's "not found" is temporary here.
	return fmt.Errorf("read block %d: %w: %s", height, ErrUnavailable, cause.Error())
}

// yield pauses background work as Options.Yield requires, and fails after Close.
func (x *Index) yield() error {
	if x.options.Yield != nil && x.lifetime.Err() == nil {
		x.options.Yield()
	}
	return context.Cause(x.lifetime)
}

// skipYield is the yield function of work that a caller waits for.
func skipYield() error { return nil }

func sendSignal(signal chan<- struct{}) {
	select {
	case signal <- struct{}{}:
	default:
	}
}
