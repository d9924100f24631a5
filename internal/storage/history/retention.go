package history

import (
	"errors"
	"slices"

	"marlowe.example/marrow/internal/base/interval"
	"marlowe.example/marrow/internal/storage/blockstore"
)

// isPrunedFamily reports whether the runs of a family are dropped with their blocks.
func (x *environment) isPrunedFamily(kind family) bool {
	return kind == familySegments || ((kind == familyIDLists || kind == familyIDs) && !x.keepsAllIDs())
}

// dropPrunedRuns drops the segments of pruned blocks, and those of their ID runs that
// the own member's runs replace, with the archive or the archive nodes.
func (x *catalog) dropPrunedRuns() {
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

// isArchived reports whether the own member's ID runs have heights, and the archive or the archive
// nodes all other IDs. A node that is unknown may be one of those. It requires mutex.
func (x *catalog) isArchived(heights interval.Range) bool {
	role := x.getRole()
	isElsewhere := !role.IsUnknown && x.archived.Add(role.Archived).Covers(heights)
	return isElsewhere && x.manifest.memberIDHeights.Covers(heights)
}

// getLastGroupEnd returns the last height of the last group that ends at or before height, or 0.
func (x *environment) getLastGroupEnd(height uint64) uint64 {
	return alignHeights(height+1, x.source.GroupSize()).First - 1
}

// pruneNextGroup prunes the oldest group of blocks, if its limits allow that.
func (a *archiver) pruneNextGroup() (hasProgress bool, _ error) {
	group, limits := alignHeights(a.source.PrunedHeight()+1, a.source.GroupSize()), a.computePruningLimits()
	if group.Last > max(limits.skipHeight, limits.moveHeight, limits.deleteHeight) {
		return false, nil
	}
	if a.lacksAllBodies(group) {
		// After a snapshot sync, most groups were never stored.
		for group.Last < limits.skipHeight && a.lacksAllBodies(alignHeights(group.Last+1, a.source.GroupSize())) {
			group = alignHeights(group.Last+1, a.source.GroupSize())
		}
	} else if isSecured, err := a.secureGroup(group, limits); !isSecured {
		return false, err
	}
	a.dropOldestEntries()
	if err := a.commitManifest(); err != nil {
		return false, err
	}
	defer a.dropPrunedRuns()
	return true, a.source.Prune(group.Last)
}

// lacksAllBodies reports whether the store never had a body of group. It can have a journal of that group even so,
// from its first start. A group that is indexed was stored, and may be unreadable only for now.
func (x *catalog) lacksAllBodies(group interval.Range) bool {
	if !x.source.MayHaveBodies(group.First) {
		return true
	}
	missing, _ := x.source.ListMissing()
	x.mutex.RLock()
	defer x.mutex.RUnlock()
	return interval.Set(missing).Covers(group) && !slices.ContainsFunc(x.indexed, group.Overlaps)
}

// secureGroup saves what the node keeps of the stored blocks of group, and reports whether it is done.
// For the newest group that is due, it also waits for the blocks that the store lacks. Otherwise it does
// without them, since no peer may have them any more, and completeArchive keeps asking for them.
func (a *archiver) secureGroup(group interval.Range, limits pruningLimits) (isSecured bool, err error) {
	canMove, canDelete := group.Last <= limits.moveHeight, group.Last <= limits.deleteHeight
	awaitsBackfill := group.Last == max(limits.moveHeight, limits.deleteHeight)
	if (!canMove && !canDelete) || !a.hasFlushedIDs(group, awaitsBackfill && canMove) {
		return false, nil
	}
	if canMove {
		if isSecured, err = a.moveGroup(group, awaitsBackfill); isSecured || !canDelete {
			return isSecured, err
		}
	}
	if a.getRole().Archived.Overlaps(group) {
		if isSecured, err = (memberEntries{a.entryQueries}).saveGroup(group); !isSecured {
			return false, err
		}
	}
	if err = a.saveMemberIDs(group); err == nil && a.keepsAllIDs() {
		err = a.saveIDLists(group)
	}
	return err == nil, err
}

// moveGroup is secureGroup for a node that prunes into its archive.
func (a *archiver) moveGroup(group interval.Range, awaitsBackfill bool) (isSecured bool, _ error) {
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
	} else if err == nil && a.keepsAllIDs() {
		err = a.saveIDLists(group)
	}
	return err == nil, err
}

// isBackfillShort reports whether backfill has at most one group left. Pruning does not wait
// for a longer one, which would fill the disk with bodies that are older than the retention.
func (x *environment) isBackfillShort() bool {
	missing, _ := x.source.ListMissing()
	return interval.Set(missing).Count() <= x.source.GroupSize()
}

// hasFlushedIDs reports whether the ID runs cover group, or at least its stored blocks
// unless requiresAll is set. If not, it starts the flush.
func (x *indexer) hasFlushedIDs(group interval.Range, requiresAll bool) bool {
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

func (x *environment) isStored(height uint64) bool {
	_, err := x.source.ReadBlock(height)
	return !isAbsent(err)
}

// isAbsent tells a block that the store does not have from a temporary error, such as too many open files.
func isAbsent(err error) bool {
	return errors.Is(err, blockstore.ErrNotFound) || errors.Is(err, blockstore.ErrPruned)
}
