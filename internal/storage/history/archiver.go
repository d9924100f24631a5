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

var errBlockMissing = errors.New("neither the disk nor the archive has the block")

// archiver is the state of a task that archives groups of blocks.
type archiver struct {
	*Index
	// copied are the heights that this attempt to archive a group has verified in the
	// archive. A retry continues after them, so a store that often fails still fills.
	copied interval.Set
	// missingHeights are tried first, so that a retry does not read a whole group in vain.
	missingHeights interval.Set
}

// archiveMissingGroup archives a group at an end of a gap, the newest if possible. With
// a retention those are pruned groups, which it indexes from the archive's blocks.
func (a *archiver) archiveMissingGroup() (hasProgress bool, err error) {
	groupSize, lastHeight := a.source.GroupSize(), a.source.PrunedHeight()
	if a.options.Retention == 0 {
		lastHeight = alignHeights(a.PeekCoverage().Height+1, groupSize).First - 1
	}
	a.archivingMutex.Lock()
	a.followMember()
	a.archivingMutex.Unlock()
	a.mutex.RLock()
	heights := interval.New(1, lastHeight)
	gaps := a.archived.ListGaps(heights).Add(a.manifest.memberIDHeights.ListGaps(heights)...)
	a.mutex.RUnlock()
	for _, gap := range slices.Backward(gaps) {
		for _, group := range slices.Compact([]interval.Range{alignHeights(gap.Last, groupSize), alignHeights(gap.First, groupSize)}) {
			groupErr := a.archiveGroup(group)
			if !errors.Is(groupErr, errBlockMissing) {
				return true, groupErr
			}
			// A header that backfill has yet to fetch is no failure.
			if !isAbsent(groupErr) {
				err = cmp.Or(err, groupErr)
			}
		}
	}
	return false, err
}

// followMember returns the own member, and drops the IDs that were kept for another.
// It requires archivingMutex.
func (x *Index) followMember() string {
	x.mutex.RLock()
	member := x.manifest.member
	x.mutex.RUnlock()
	if x.options.GetMember == nil {
		return member
	}
	// A node whose validator has left keeps its last member's IDs.
	if current := x.options.GetMember(); current != "" && current != member {
		x.editManifest(func() {
			x.dropRuns(familyMemberIDs, func(*run) bool { return true })
			x.manifest.member, x.manifest.memberIDHeights = current, nil
		})
		return current
	}
	return member
}

// archiveGroup returns nil only if the archive has all blocks of group and their index.
// With errBlockMissing, it has at least those that are in the store.
func (a *archiver) archiveGroup(group interval.Range) error {
	// Two tasks must not index one group at once, nor for two members.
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
		return a.ReadBlock(height)
	}
	block, err := a.readArchivedBlock(height)
	if isAbsent(err) || errors.Is(err, archive.ErrDamaged) {
		a.missingHeights = a.missingHeights.Add(interval.New(height, height))
		return nil, fmt.Errorf("block %d: %w: %w", height, errBlockMissing, err)
	}
	return block, err
}

// indexGroup stores the archived segment of group and the own member's IDs, unless they exist.
func (a *archiver) indexGroup(group interval.Range) error {
	indexer := groupIndexer{Index: a.Index, member: a.followMember(), pace: a.newPacedYield()}
	a.mutex.RLock()
	hasSegment := a.archived.Covers(group)
	indexer.hasMemberIDs = a.manifest.memberIDHeights.Covers
	a.mutex.RUnlock()
	if hasSegment && indexer.hasMemberIDs(group) {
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
	segment, err := a.writeMerged(familyArchived, indexer.segments, indexer.pace)
	if err == nil {
		a.editManifest(func() { a.insertRun(familyArchived, segment) })
	}
	return err
}

// groupIndexer indexes ascending blocks into temporary local segments, so that its
// memory does not depend on the size of a group.
type groupIndexer struct {
	*Index
	member       string
	hasMemberIDs func(interval.Range) bool
	pace         func() error
	// blocks holds only member's IDs, and allIDs those of every member.
	blocks   *memtable
	allIDs   []table.Record
	segments []*run
}

func (g *groupIndexer) addBlock(block *types.Block) error {
	indexed, ids, err := g.indexStoredBlock(block, g.pace)
	if err == nil && g.blocks != nil && !g.blocks.canInsert(indexed) {
		err = g.flushBlocks()
	}
	if err != nil {
		return err
	}
	height := block.Header.Height
	if g.blocks == nil {
		g.blocks = &memtable{heights: interval.New(height, height)}
	}
	g.blocks.insertBlock(indexed, &g.options.limits)
	var memberIDs []table.Record
	for item := range block.Items() {
		if item.Outcome == types.OutcomeDuplicate {
			continue
		}
		id, position := &ids[item.Index], Position{height, uint32(item.Index)}.pack()
		if g.allIDs = append(g.allIDs, table.Record{Key: truncateID(id), Value: position}); string(item.Member) == g.member {
			memberIDs = append(memberIDs, table.Record{Key: g.manifest.hasher.hashID(id), Value: position})
		}
	}
	g.blocks.ids.Insert(memberIDs)
	return nil
}

func (g *groupIndexer) flushBlocks() error {
	if !g.hasMemberIDs(g.blocks.heights) {
		if err := g.flushIDs(familyMemberIDs, &g.blocks.ids, g.blocks.heights); err != nil {
			return err
		}
	}
	segment, err := g.writeRun(g.blocks.heights, g.pace, func(writer *table.Writer, segment *run) error {
		sortedIDs := writer.NewTreeWriter()
		for _, record := range new(table.Sorter).SortStable(g.allIDs, 0) {
			sortedIDs.Append(table.Row{Key: record.Key, Position: record.Value})
		}
		segment.sortedIDs = sortedIDs.Finish()
		return g.blocks.writeSegment(writer, segment)
	})
	if err == nil {
		g.segments, g.blocks, g.allIDs = append(g.segments, segment), nil, g.allIDs[:0]
	}
	return err
}
