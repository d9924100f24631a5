package history

import (
	"cmp"
	"errors"

	"marlowe.example/marrow/internal/base/interval"
	"marlowe.example/marrow/types"
)

// Status tells what the node's history lacks, and why.
type Status struct {
	// IsComplete tells that the store lacks nothing, that every retained block is indexed, that
	// no ID is missing, and that the archive is not known to lack a block that it must have.
	IsComplete bool
	// MissingIDBlockCount counts the blocks of which the node lacks IDs, or ID lists, that it must
	// keep. MissingIDCause is nil if there are none.
	MissingIDBlockCount uint64
	MissingIDCause      error
	// Archive is nil if the node has none.
	Archive      *ArchiveStatus
	PrunedHeight uint64
	// SampleFailures is by archive node.
	SampleFailures map[types.NodeID]SampleFailure
}

// ArchiveStatus describes the node's archive.
type ArchiveStatus struct {
	// BlockCount counts the blocks that are archived and indexed. MissingBlockCount counts
	// those that are due and are not, or whose object or index was found damaged.
	BlockCount, MissingBlockCount uint64
	// Failure is nil unless the last attempt of a background task has failed.
	Failure error
}

// GetStatus does no I/O, and does not wait for published blocks to be indexed.
func (x *Index) GetStatus() Status {
	missingHeights, missingEras := x.source.ListMissing()
	isStored := len(missingHeights)+len(missingEras) == 0
	needsOnlyOwnIDs := x.getRole().HasArchiveNodes && !x.keepsAllIDs()
	x.mutex.RLock()
	coverage := x.coverage
	heights := interval.New(1, coverage.MissingIDHeight)
	missingIDs := x.listIDHeights().Add(x.archived...).ListGaps(heights).Add(x.listUnkeptIDs(heights)...).Add(x.listMissingIDLists()...)
	if missingIDs = missingIDs.Add(listHeights(x.listUnreadableIDLists())...); needsOnlyOwnIDs {
		missingIDs = x.listMissingMemberIDs()
	}
	isIndexed := x.indexed.Add(x.archived...).Covers(interval.New(coverage.PrunedHeight+1, coverage.Height))
	x.mutex.RUnlock()
	status := Status{IsComplete: isStored && isIndexed && len(missingIDs) == 0, MissingIDBlockCount: missingIDs.Count()}
	status.PrunedHeight, status.SampleFailures = x.source.PrunedHeight(), x.remote.sampler.listFailures()
	if len(missingIDs) > 0 && needsOnlyOwnIDs {
		status.MissingIDCause = cmp.Or(x.remote.memberImportFailure.get(),
			errors.New("the node is copying its member's IDs from the archive nodes"))
	} else if len(missingIDs) > 0 {
		status.MissingIDCause = x.explainMissingIDs(missingIDs[0].First)
	}
	if x.options.Archive != nil {
		var hasGap bool
		status.Archive, hasGap = x.getArchiveStatus()
		status.IsComplete = status.IsComplete && !hasGap
	}
	return status
}

// getArchiveStatus does not count a block that still waits on the disk for its first upload as a gap.
func (x *ownArchive) getArchiveStatus() (_ *ArchiveStatus, hasGap bool) {
	lastHeight := max(x.selectArchiveHeights().Last, x.source.ComputePrunableHeight(x.options.Retention))
	damaged, pruned := x.damaged.list(), interval.New(1, x.source.PrunedHeight())
	x.mutex.RLock()
	defer x.mutex.RUnlock()
	for _, segment := range x.listSuspectSegments() {
		damaged = damaged.Add(segment.heights)
	}
	missing := damaged.Add(x.listUnarchived(interval.New(1, lastHeight))...)
	status := &ArchiveStatus{MissingBlockCount: missing.Count(), Failure: x.getArchiveFailure()}
	status.BlockCount = missing.Add(x.archived...).Count() - status.MissingBlockCount
	return status, len(damaged) > 0 || !x.archived.Covers(pruned)
}

func (x *scheduler) getArchiveFailure() (failure error) {
	for _, background := range x.tasks {
		if background.archiveFailure != nil {
			failure = cmp.Or(failure, background.archiveFailure.get())
		}
	}
	return failure
}

func (x *Index) explainMissingIDs(height uint64) error {
	switch {
	case x.options.Archive != nil && x.selectArchiveHeights().Contains(height):
		return cmp.Or(x.getArchiveFailure(), errors.New("the node is reading them from its archive"))
	case height <= x.source.PrunedHeight():
		return cmp.Or(x.importFailure.get(), errors.New("the node is copying them from its peers"))
	default:
		return cmp.Or(x.importFailure.get(), errors.New("the node is fetching and indexing their blocks"))
	}
}
