package history

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"marlowe.example/marrow/internal/base/interval"
	"marlowe.example/marrow/internal/storage/archive"
	"marlowe.example/marrow/internal/storage/history/table"
	"marlowe.example/marrow/types"
)

// randomProbesPerStep is the number of heights inside the archive's gaps that one step tries.
const randomProbesPerStep = 16

var errBlockMissing = errors.New("it is not in the archive, on the disk or at the peers that were asked")

// ownArchive reads and repairs the blocks of Options.Archive, which may be nil.
type ownArchive struct {
	*catalog
	damaged damagedBlocks
	// probeFailure is set while the archive does not answer.
	probeFailure lastFailure
}

// archiver is the state of a task that archives groups of blocks.
type archiver struct {
	*Index
	// copied are the heights that this attempt to archive a group has verified in the
	// archive. A retry continues after them, so a store that often fails still fills.
	copied interval.Set
	// copiedExpiryHeight is the finalized height after which pruning verifies them again.
	copiedExpiryHeight uint64
	// missingHeights have stopped the indexing of their groups. They are tried first, so
	// that a retry does not read a whole group in vain.
	missingHeights interval.Set
}

// selectArchiveHeights returns the heights that the archive must have now.
func (x *ownArchive) selectArchiveHeights() interval.Range {
	if x.options.Retention > 0 && !x.getRole().MustKeepHistory {
		return interval.New(1, x.source.PrunedHeight())
	}
	return interval.New(1, x.getLastGroupEnd(x.PeekCoverage().Height))
}

// listUnarchived returns those of heights for which isArchived is false, or that listUnkeptIDs has. It requires mutex.
func (x *ownArchive) listUnarchived(heights interval.Range) interval.Set {
	return x.archived.ListGaps(heights).Add(x.manifest.memberIDHeights.ListGaps(heights)...).Add(x.listUnkeptIDs(heights)...)
}

// listUnkeptIDs returns those of heights whose IDs the disk lacks despite keepsAllIDs. It requires mutex.
func (x *catalog) listUnkeptIDs(heights interval.Range) interval.Set {
	if !x.keepsAllIDs() {
		return nil
	}
	return x.listIDHeights().ListGaps(heights)
}

// completeArchive archives one block that the archive lacks for any reason. It tries the ends
// of the gaps, newest first, and then random heights, so that no lost block hides others.
func (a *archiver) completeArchive() (hasProgress bool, err error) {
	heights := a.selectArchiveHeights()
	a.followMember()
	a.mutex.RLock()
	unarchived := a.listUnarchived(heights)
	a.mutex.RUnlock()
	gaps := unarchived
	for _, copied := range a.copied {
		gaps = gaps.Remove(copied)
	}
	for _, height := range a.selectProbeHeights(gaps.Add(a.damaged.list()...)) {
		heightErr := a.archiveHeight(height, unarchived.Contains(height))
		if !errors.Is(heightErr, errBlockMissing) {
			return true, heightErr
		}
		// A header that backfill has yet to fetch is no failure.
		if !isAbsent(heightErr) {
			err = cmp.Or(err, heightErr)
		}
	}
	return false, err
}

func (x *environment) selectProbeHeights(gaps interval.Set) (heights []uint64) {
	var interior interval.Set
	for _, gap := range slices.Backward(gaps) {
		heights, interior = append(heights, gap.Last, gap.First), interior.Add(interval.New(gap.First+1, gap.Last-1))
	}
	for probeCount := 0; probeCount < randomProbesPerStep && len(interior) > 0; probeCount++ {
		gap := interior[x.drawRandom()%uint64(len(interior))]
		height := gap.First + x.drawRandom()%gap.Count()
		heights, interior = append(heights, height), interior.Remove(interval.New(height, height))
	}
	return slices.Compact(heights)
}

// archiveHeight archives one block. With needsIndex it continues with the block's group,
// unless another block of that group is known to be missing.
func (a *archiver) archiveHeight(height uint64, needsIndex bool) error {
	single, group := interval.New(height, height), alignHeights(height, a.source.GroupSize())
	a.copied = a.copied.Remove(single)
	if _, err := a.archiveBlock(height); err != nil || !needsIndex {
		return cmp.Or(err, a.yield())
	}
	if a.missingHeights = a.missingHeights.Remove(single); !slices.ContainsFunc(a.missingHeights, group.Overlaps) {
		if err := a.archiveGroup(group); !errors.Is(err, errBlockMissing) {
			// After a failure, height must remain in a gap, or the group is not retried.
			a.copied = a.copied.Remove(single)
			return err
		}
	}
	if !a.missingHeights.Contains(height) {
		a.copied = a.copied.Add(single)
	}
	return a.yield()
}

// archiveBlock returns the block at height once it has read it from the archive. If the
// archive lacks it, it first writes the copy of the store, or else of a peer.
func (x *ownArchive) archiveBlock(height uint64) (*types.Block, error) {
	header, err := x.source.ReadHeader(height)
	if isAbsent(err) {
		return nil, fmt.Errorf("block %d: %w: %w", height, errBlockMissing, err)
	} else if err != nil {
		return nil, err
	}
	block, err := x.options.Archive.ReadBlock(x.lifetime, header)
	if errors.Is(err, archive.ErrDamaged) {
		if block, err = x.findBlockCopy(header); err == nil {
			err = x.options.Archive.StoreBlock(x.lifetime, block)
		}
	}
	if err == nil {
		x.damaged.remove(height)
	}
	return block, err
}

func (x *ownArchive) findBlockCopy(header *types.Header) (*types.Block, error) {
	block, err := x.source.ReadBlock(header.Height)
	if !isAbsent(err) {
		return block, err
	}
	if x.options.FetchBlock != nil {
		if block = x.options.FetchBlock(x.lifetime, header); block != nil {
			return block, nil
		}
	}
	return nil, fmt.Errorf("block %d: %w", header.Height, errBlockMissing)
}

// archiveGroup returns nil only if the archive has all blocks of group and their index.
// With errBlockMissing, it has at least those that are in the store.
func (a *archiver) archiveGroup(group interval.Range) error {
	// Two tasks must not index one group at once.
	a.archivingMutex.Lock()
	defer a.archivingMutex.Unlock()
	if err := a.copyBlocks(group); err != nil {
		return err
	}
	if err := a.indexGroup(group); err != nil {
		return err
	}
	a.copied, a.missingHeights = a.copied.Remove(group), a.missingHeights.Remove(group)
	return nil
}

func (a *archiver) copyBlocks(group interval.Range) error {
	yield := a.newPacedYield()
	return visitNumbers(group, table.Forward, func(height uint64) error {
		if a.copied.Contains(height) {
			return nil
		}
		block, err := a.source.ReadBlock(height)
		if isAbsent(err) {
			return nil
		}
		if err = cmp.Or(err, yield()); err == nil {
			err = a.options.Archive.StoreBlock(a.lifetime, block)
		}
		if err == nil {
			a.copied = a.copied.Add(interval.New(height, height))
		}
		return err
	})
}

// readCopiedBlock returns a block that is verified to be in the archive.
func (a *archiver) readCopiedBlock(height uint64) (*types.Block, error) {
	if a.copied.Contains(height) {
		if block, err := a.source.ReadBlock(height); err == nil {
			return block, nil
		}
	}
	block, err := a.archiveBlock(height)
	if single := interval.New(height, height); err == nil {
		a.copied, a.missingHeights = a.copied.Add(single), a.missingHeights.Remove(single)
	} else if errors.Is(err, errBlockMissing) {
		a.copied, a.missingHeights = a.copied.Remove(single), a.missingHeights.Add(single)
	}
	return block, err
}

// indexGroup stores the archived segment of group and the IDs that the disk keeps, unless they exist.
func (a *archiver) indexGroup(group interval.Range) error {
	indexer := groupIndexer{Index: a.Index, member: a.followMember(), pace: a.newPacedYield()}
	a.mutex.RLock()
	hasSegment := a.archived.Covers(group)
	indexer.hasMemberIDs = a.manifest.memberIDHeights.Covers
	indexer.unkeptHeights = a.listUnkeptIDs(group)
	a.mutex.RUnlock()
	if hasSegment && indexer.hasMemberIDs(group) && len(indexer.unkeptHeights) == 0 {
		return nil
	}
	for _, missing := range a.missingHeights {
		if missing.Overlaps(group) {
			if _, err := a.readCopiedBlock(max(missing.First, group.First)); err != nil {
				return err
			}
		}
	}
	defer func() { a.removeUnlisted(indexer.segments...) }()
	err := visitNumbers(group, table.Forward, func(height uint64) error {
		block, err := a.readCopiedBlock(height)
		if err != nil {
			return err
		}
		return indexer.addBlock(block)
	})
	if err == nil {
		err = indexer.flushBlocks()
	}
	if err != nil || hasSegment {
		return err
	}
	segment, err := a.writeMerged(familyArchived, &mergePlan{inputs: indexer.segments}, indexer.pace)
	if err == nil {
		a.editManifest(func() { a.insertRun(familyArchived, segment) })
	}
	return err
}
