package history

import (
	"errors"
	"slices"

	"marlowe.example/marrow/internal/base/interval"
	"marlowe.example/marrow/internal/storage/blockstore"
)

// isPrunedFamily reports whether the runs of a family are dropped with their blocks.
func (x *Index) isPrunedFamily(kind family) bool {
	isReplacedByArchive := (kind == familyIDLists || kind == familyIDs) && !x.options.KeepsAllIDs
	return kind == familySegments || (isReplacedByArchive && x.options.Archive != nil)
}

// dropPrunedRuns drops the segments of pruned blocks, and those of their ID runs that
// the archive and the own member's runs replace.
func (x *Index) dropPrunedRuns() {
	prunedHeight, hasObsoleteRun := x.source.PrunedHeight(), false
	visitObsolete := func(visit func(family, *run)) {
		for kind := range familyCount {
			for _, r := range slices.Clone(x.manifest.runs[kind]) {
				if x.isPrunedFamily(kind) && r.heights.Last <= prunedHeight && !r.isMerging && (kind == familySegments || x.isArchived(r.heights)) {
					visit(kind, r)
				}
			}
		}
	}
	x.mutex.RLock()
	visitObsolete(func(family, *run) { hasObsoleteRun = true })
	isCurrent := !hasObsoleteRun && prunedHeight == x.coverage.PrunedHeight
	x.mutex.RUnlock()
	if !isCurrent {
		x.editManifest(func() {
			x.coverage.PrunedHeight = prunedHeight
			visitObsolete(x.dropRunAndHeights)
		})
	}
}

// isArchived reports whether heights have archived segments and the own member's ID runs.
// It requires mutex.
func (x *Index) isArchived(heights interval.Range) bool {
	return x.archived.Covers(heights) && x.manifest.memberIDHeights.Covers(heights)
}

// pruneNextGroup prunes the oldest group of blocks, if the retention has passed and
// that loses neither an ID nor, with an archive, a block.
func (a *archiver) pruneNextGroup() (hasProgress bool, _ error) {
	prunedHeight, prunableHeight := a.source.PrunedHeight(), a.source.ComputePrunableHeight(a.options.Retention)
	if prunedHeight >= prunableHeight {
		return false, nil
	}
	// After a snapshot sync, most groups were never stored.
	group := alignHeights(prunedHeight+1, a.source.GroupSize())
	for group.Last < prunableHeight && !a.source.MayHaveBodies(group.First) {
		group = alignHeights(group.Last+1, a.source.GroupSize())
	}
	if a.source.MayHaveBodies(group.First) {
		if isSecured, err := a.secureGroup(group, group.Last == prunableHeight); !isSecured {
			return false, err
		}
	}
	if err := a.commitManifest(); err != nil {
		return false, err
	}
	defer a.dropPrunedRuns()
	return true, a.source.Prune(group.Last)
}

// secureGroup indexes and archives the stored blocks of group, and reports whether it
// is done. With awaitsBackfill it also waits for the blocks that the store lacks.
// Otherwise it does without them, since no peer may have them any more, and
// completeArchive keeps asking for them.
func (a *archiver) secureGroup(group interval.Range, awaitsBackfill bool) (isSecured bool, _ error) {
	if !a.hasFlushedIDs(group, awaitsBackfill) {
		return false, nil
	}
	if a.options.Archive == nil {
		err := a.saveIDLists(group)
		return err == nil, err
	}
	// A store that needs longer than this for a group cannot follow the chain anyway.
	if height := a.PeekCoverage().Height; height > a.copiedExpiryHeight || len(a.copied) == 0 {
		a.copied, a.copiedExpiryHeight = nil, height+a.source.GroupSize()
	}
	err := a.archiveGroup(group)
	if errors.Is(err, errBlockMissing) {
		if awaitsBackfill || (isAbsent(err) && a.isBackfillShort()) {
			return false, nil
		}
		a.copied, a.missingHeights = nil, nil
		err = a.saveIDLists(group)
	} else if err == nil && a.options.KeepsAllIDs {
		err = a.saveIDLists(group)
	}
	return err == nil, err
}

// isBackfillShort reports whether backfill has at most one group left. Pruning does not wait
// for a longer one, which would fill the disk with bodies that are older than the retention.
func (x *Index) isBackfillShort() bool {
	missing, _ := x.source.ListMissing()
	return interval.Set(missing).Count() <= x.source.GroupSize()
}

// hasFlushedIDs reports whether the ID runs cover group, or at least its stored blocks
// unless requiresAll is set. If not, it starts the flush.
func (x *Index) hasFlushedIDs(group interval.Range, requiresAll bool) bool {
	x.mutex.Lock()
	gaps := x.manifest.idHeights.ListGaps(group)
	for _, m := range x.memtables {
		if !m.isSealed && slices.ContainsFunc(gaps, m.heights.Overlaps) {
			m.isSealed = true
			x.wakeTasks()
		}
	}
	x.mutex.Unlock()
	for _, gap := range gaps {
		// The indexer works from the ends of a gap.
		if requiresAll || x.isStored(gap.First) || x.isStored(gap.Last) {
			return false
		}
	}
	return true
}

func (x *Index) isStored(height uint64) bool {
	_, err := x.source.ReadBlock(height)
	return !isAbsent(err)
}

// isAbsent tells a block that the store does not have from a temporary error, such as too many open files.
func isAbsent(err error) bool {
	return errors.Is(err, blockstore.ErrNotFound) || errors.Is(err, blockstore.ErrPruned)
}
