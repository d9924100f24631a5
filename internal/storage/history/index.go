package history

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	lru "github.com/hashicorp/golang-lru/v2"

	"marlowe.example/marrow/types"
)

// maxStartupDuration bounds how long reads after Open wait for the blocks of the last
// process's memtables to be indexed again.
const maxStartupDuration = 3 * time.Second

var errClosed = fmt.Errorf("index is closed: %w", ErrUnavailable)

// ErrBodyMissing reports a block whose IDs were copied, and whose body backfill or the archive still requests.
var ErrBodyMissing = fmt.Errorf("%w: it has only the block's IDs", ErrUnavailable)

// Index is the history index. It is safe for concurrent use.
//
// It consists of components, each of which uses only those that are listed after it. Its own methods
// start and stop the tasks, prune, and answer the queries of other nodes.
type Index struct {
	*entryQueries
	*outcomeQueries
	*blockQueries
	*idImporter
	*idListStore
	*idSearcher
	*ownArchive
	*merger
	*indexer
	*catalog

	cancel  context.CancelCauseFunc
	workers sync.WaitGroup
	// archivingMutex serializes the archiving of groups.
	archivingMutex sync.Mutex
}

// newIndex connects the components. The index has no manifest and no tasks yet.
func newIndex(env *environment) *Index {
	tip, x := env.source.Tip().Header, new(Index)
	env.lifetime, x.cancel = context.WithCancelCause(context.Background())
	x.catalog = &catalog{
		environment: env, scheduler: &scheduler{environment: env}, runFiles: &runFiles{env},
		coverage: Coverage{Height: tip.Height, Slot: tip.Slot, PrunedHeight: env.source.PrunedHeight()},
	}
	x.allHeaders = env.source
	x.indexer = &indexer{catalog: x.catalog, published: publishedBlocks{limits: env.options.limits, height: tip.Height}}
	x.merger, x.ownArchive = &merger{x.catalog}, &ownArchive{catalog: x.catalog}
	x.idSearcher = &idSearcher{indexer: x.indexer}
	x.blockQueries = newBlockQueries(x.indexer, &blockFetcher{ownArchive: x.ownArchive})
	x.entryQueries, x.outcomeQueries = &entryQueries{x.blockQueries}, &outcomeQueries{x.blockQueries, x.idSearcher}
	x.idListStore = &idListStore{ownArchive: x.ownArchive}
	x.archivedPages, _ = lru.New[IDPageRequest, []byte](maxCachedPages) // Only a size below 1 fails.
	x.idImporter = &idImporter{indexer: x.indexer, lists: x.idListStore, remoteState: &x.remote}
	return x
}

// Open opens or creates the index in directory, which it owns. It discards
// whatever is damaged or does not match source.
func Open(fs vfs.FS, directory string, genesis *types.Genesis, source Source, state Ledger, options Options) (*Index, error) {
	if options.Random != nil {
		options.limits = smallLimits
	}
	options.limits = cmp.Or(options.limits, defaultLimits)
	options.Logger = cmp.Or(options.Logger, slog.New(slog.DiscardHandler))
	x := newIndex(&environment{
		fs: fs, directory: directory, genesis: genesis, source: source, ledger: state, options: options,
	})
	x.tasks = x.listTasks()
	x.connectHeaders()
	if err := cmp.Or((&startupRecovery{x.catalog}).recoverFiles(), x.loadDamagedBlocks()); err != nil {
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
func (x *indexer) Coverage() Coverage {
	x.indexPublished()
	return x.PeekCoverage()
}
