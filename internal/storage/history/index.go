package history

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	lru "github.com/hashicorp/golang-lru/v2"

	"marlowe.example/marrow/internal/base/interval"
	"marlowe.example/marrow/types"
)

// maxStartupDuration bounds how long reads after Open wait for the blocks of the last
// process's memtables to be indexed again.
const maxStartupDuration = 3 * time.Second

var errClosed = fmt.Errorf("index is closed: %w", ErrUnavailable)

// ErrBodyMissing reports a block whose IDs were copied, and whose body backfill or the archive still requests.
var ErrBodyMissing = fmt.Errorf("%w: it has only the block's IDs", ErrUnavailable)

// Index is the history index. It is safe for concurrent use.
type Index struct {
	fs        vfs.FS
	directory string
	genesis   *types.Genesis
	source    Source
	ledger    Ledger
	options   Options
	published publishedBlocks
	members   atomic.Pointer[memberTable]
	// pendingImport and importWindow belong to the caller of ImportIDPage.
	pendingImport idImport
	importWindow  importWindow
	importFailure lastFailure
	// archivedPages caches the results of ReadIDPage that needed the archive, so that a
	// peer's retry succeeds even if the archive is slower than the peer's timeout.
	archivedPages *lru.Cache[IDPageRequest, []byte]
	damaged       damagedBlocks
	remote        remoteState
	// unlistedBlock is the last block that a read has indexed on demand.
	unlistedBlock atomic.Pointer[blockIndex]

	// lifetime ends at Close.
	lifetime context.Context
	cancel   context.CancelCauseFunc
	tasks    []task
	// probeFailure is set while the archive does not answer.
	probeFailure     lastFailure
	startup, workers sync.WaitGroup
	// indexingMutex serializes the indexing of published blocks, archivingMutex the archiving
	// of groups, listingMutex the writes of ID lists, and commitMutex those of the manifest.
	// All are locked before mutex.
	indexingMutex, archivingMutex, listingMutex, commitMutex sync.Mutex

	// mutex guards the remaining fields, and is never held during a read of a file.
	mutex     sync.RWMutex
	manifest  *manifest
	memtables []*memtable
	// expectedIDCount is the size of the last full memtable, until a new one uses it.
	expectedIDCount uint64
	// obsoleteFileIDs are removed after the next write of the manifest.
	obsoleteFileIDs []uint64
	isManifestDirty bool
	// indexed has the heights of the segments and memtables, and archived those of
	// the archived segments.
	indexed, archived interval.Set
	coverage          Coverage
}

// Open opens or creates the index in directory, which it owns. It discards
// whatever is damaged or does not match source.
func Open(fs vfs.FS, directory string, genesis *types.Genesis, source Source, state Ledger, options Options) (*Index, error) {
	if options.Random != nil {
		options.limits = smallLimits
	}
	options.limits = cmp.Or(options.limits, defaultLimits)
	options.Logger = cmp.Or(options.Logger, slog.New(slog.DiscardHandler))
	tip := source.Tip().Header
	x := &Index{
		fs: fs, directory: directory, genesis: genesis, source: source, ledger: state, options: options,
		published: publishedBlocks{limits: options.limits, height: tip.Height},
		coverage:  Coverage{Height: tip.Height, Slot: tip.Slot, PrunedHeight: source.PrunedHeight()},
	}
	x.lifetime, x.cancel = context.WithCancelCause(context.Background())
	x.archivedPages, _ = lru.New[IDPageRequest, []byte](maxCachedPages) // Only a size below 1 fails.
	x.tasks = x.listTasks()
	if err := cmp.Or(x.recoverFiles(), x.loadDamagedBlocks()); err != nil {
		return nil, errors.Join(fmt.Errorf("open history index in %s: %w", directory, err), x.Close())
	}
	if options.Random != nil {
		return x, nil
	}
	x.startup.Go(func() {
		for deadline := time.Now().Add(maxStartupDuration); time.Now().Before(deadline); {
			if !x.indexMissingBlock(skipYield) {
				break
			}
		}
	})
	for _, background := range x.tasks {
		x.workers.Go(func() {
			x.startup.Wait()
			x.runTask(background)
		})
	}
	return x, nil
}

// Close stops the background work. It writes nothing: the next Open reads the
// blocks of the memtables from the store.
func (x *Index) Close() error {
	x.cancel(errClosed)
	if x.workers.Wait(); x.manifest != nil {
		x.editManifest(func() {
			x.memtables = nil
			x.dropHeightsAbove(0)
			x.dropRuns(familyIDLists, matchAnyRun)
		})
	}
	return nil
}

// Coverage returns the heights that the index can answer for.
func (x *Index) Coverage() Coverage {
	x.indexPublished()
	return x.PeekCoverage()
}

// PeekCoverage is Coverage without the wait for published blocks to be indexed.
func (x *Index) PeekCoverage() Coverage {
	x.mutex.RLock()
	defer x.mutex.RUnlock()
	return x.coverage
}

// IsComplete reports whether every block that is not pruned is indexed. It does
// not wait for published blocks to be indexed.
func (x *Index) IsComplete() bool { return x.PeekCoverage().IsComplete() }

// listIDHeights returns the heights whose IDs are in a run or a memtable. It requires mutex.
func (x *Index) listIDHeights() interval.Set {
	heights := x.manifest.idHeights
	for _, memtable := range x.memtables {
		heights = heights.Add(memtable.heights)
	}
	return heights
}

// recomputeCoverage requires mutex.
func (x *Index) recomputeCoverage() {
	c, m := &x.coverage, x.manifest
	x.indexed = listHeights(m.runs[familySegments])
	for _, memtable := range x.memtables {
		x.indexed = x.indexed.Add(memtable.heights)
	}
	if x.options.Archive != nil {
		x.archived = listHeights(m.runs[familyArchived])
	}
	c.FirstHeight = c.Height + 1
	if count := len(x.indexed); count > 0 && x.indexed[count-1].Contains(c.Height) {
		c.FirstHeight = max(x.indexed[count-1].First, c.PrunedHeight+1)
	}
	c.MissingIDHeight, c.Member, c.IsRestArchived = 0, m.member, true
	for _, gap := range x.listIDHeights().ListGaps(interval.New(1, c.Height)) {
		c.MissingIDHeight, c.IsRestArchived = gap.Last, c.IsRestArchived && x.archived.Covers(gap)
		if !m.memberIDHeights.Covers(gap) {
			c.Member = ""
		}
	}
}

// explainFailure turns the cause of a failed read at height into a public error.
func (x *Index) explainFailure(height uint64, cause error) error {
	prunedHeight := x.source.PrunedHeight()
	if height <= prunedHeight && x.options.Archive == nil && !x.getRole().Archived.Contains(height) {
		return fmt.Errorf("read block %d: %w through height %d", height, ErrPruned, prunedHeight)
	}
	x.mutex.RLock()
	hasList, isArchived := listHeights(x.manifest.runs[familyIDLists]).Contains(height), x.archived.Contains(height)
	x.mutex.RUnlock()
	if hasList && (height > prunedHeight || !(isArchived || x.getRole().Archived.Contains(height))) {
		return fmt.Errorf("read block %d: %w", height, ErrBodyMissing)
	}
	// The cause is not wrapped: the store's "not found" is temporary here.
	return fmt.Errorf("read block %d: %w: %s", height, ErrUnavailable, cause.Error())
}

func (x *Index) drawRandom() uint64 {
	if x.options.Random != nil {
		return x.options.Random.Uint64()
	}
	return rand.Uint64()
}
