package history

import (
	"context"
	"sync/atomic"

	lru "github.com/hashicorp/golang-lru/v2"

	"marlowe.example/marrow/internal/base/interval"
	"marlowe.example/marrow/internal/ledger"
	"marlowe.example/marrow/internal/storage/archivenet"
	"marlowe.example/marrow/types"
)

// Network is an *archivenet.Client.
type Network interface {
	GetRole() archivenet.Role
	GetPrunableHeight(firstHeight uint64) uint64
	AssessWithdrawal(heights interval.Range) (isRedundant bool, laterWithdrawalCount uint64)
	ListAttestations() []ledger.ArchiveRecord
	FetchFrom(ctx context.Context, node types.NodeID, query []byte, verify func([]byte) error) error
	FetchVerified(ctx context.Context, query []byte, verify func([]byte) error) error
	FetchAgreed(ctx context.Context, query []byte) ([]byte, error)
}

func (x *environment) getRole() archivenet.Role {
	if x.options.Network == nil {
		return archivenet.NoRole
	}
	return x.options.Network.GetRole()
}

// keepsAllIDs reports whether the disk must have every member's IDs, with the lists that peers copy.
func (x *environment) keepsAllIDs() bool {
	role := x.getRole()
	return x.options.KeepsAllIDs || role.MustKeepAllIDs || (x.options.Archive == nil && !role.HasArchiveNodes)
}

// getRemoteHeights returns the pruned heights that the node reads through the archive nodes. Those
// that its own archive has indexed are left out, unless they lie between others.
func (x *catalog) getRemoteHeights() interval.Range {
	pruned := x.getRole().Archived.Intersect(interval.New(1, x.source.PrunedHeight()))
	if pruned.IsEmpty() {
		return interval.New(1, 0)
	}
	x.mutex.RLock()
	defer x.mutex.RUnlock()
	gaps := x.archived.ListGaps(pruned)
	if len(gaps) == 0 {
		return interval.New(1, 0)
	}
	return gaps[0].Extend(gaps[len(gaps)-1])
}

// mayBeArchived reports whether the archive nodes have the block at height, or are due to attest it.
func (x *environment) mayBeArchived(height uint64) bool {
	archived := x.getRole().Archived
	return !archived.IsEmpty() && height >= archived.First
}

// remoteState is the state that concerns the archive nodes.
type remoteState struct {
	lastBlock                           atomic.Pointer[types.Block]
	outcomes                            *lru.Cache[Position, Outcome]
	memberImportFailure, unpruneFailure lastFailure
	withdrawal                          withdrawal
	readBack                            readBack
	sampler                             sampler
}

// addNetworkTasks is a part of listTasks.
func (x *Index) addNetworkTasks(addTask func(failureMessage string, usesArchive bool, runStep func() (bool, error))) {
	if x.options.Network == nil {
		return
	}
	x.remote.outcomes, _ = lru.New[Position, Outcome](maxCachedOutcomes) // Only a size below 1 fails.
	x.remote.readBack.Index, x.remote.sampler.Index = x, x
	importer := &memberIDImporter{Index: x, heights: interval.New(1, 0), pageBlocks: firstPageBlocks}
	addTask("cannot store the own member's IDs", false, importer.importPage)
	addTask("cannot read the blocks back, so they are not attested", false, x.remote.readBack.runStep)
	addTask("cannot fetch pruned blocks again", false, x.unpruneLastGroup)
	addTask("cannot sample the archive nodes", false, x.remote.sampler.runStep)
	if x.options.Headers != nil {
		addTask("cannot prune old headers, so they stay on the disk", false, (&headerCopies{environment: x.environment}).pruneHeaders)
		addTask("cannot fetch pruned headers", false, x.fetchRequestedHeaders)
	}
}
