package history

import (
	"slices"

	"marlowe.example/marrow/internal/base/interval"
	"marlowe.example/marrow/internal/storage/history/table"
	"marlowe.example/marrow/types"
)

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
	// keptIDs has the IDs of every member for the local disk, if that lacks some of unkeptHeights.
	keptIDs       table.Memory
	unkeptHeights interval.Set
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
	var memberIDs, keptIDs []table.Record
	addID := func(leafIndex int, isOwn bool) {
		id, position := &ids[leafIndex], Position{height, uint32(leafIndex)}.pack()
		if g.allIDs = append(g.allIDs, table.Record{Key: truncateID(id), Value: position}); isOwn {
			memberIDs = append(memberIDs, table.Record{Key: g.manifest.hasher.hashID(id), Value: position})
		}
		if len(g.unkeptHeights) > 0 {
			keptIDs = append(keptIDs, table.Record{Key: g.manifest.hasher.hashID(id), Value: position})
		}
	}
	for item := range block.Items() {
		if item.Outcome.IsFirstUse() {
			addID(item.Index, string(item.Member) == g.member)
		}
	}
	for offset := range block.Results.Later {
		addID(len(block.Results.Outcomes)+offset, block.Results.Later[offset].From.Member == g.member)
	}
	g.blocks.ids.Insert(memberIDs)
	g.keptIDs.Insert(keptIDs)
	return nil
}

func (g *groupIndexer) flushBlocks() error {
	if !g.hasMemberIDs(g.blocks.heights) {
		if err := g.flushMemberIDs(g.member, &g.blocks.ids, g.blocks.heights); err != nil {
			return err
		}
	}
	if slices.ContainsFunc(g.unkeptHeights, g.blocks.heights.Overlaps) {
		if err := g.flushIDs(&g.keptIDs, g.blocks.heights); err != nil {
			return err
		}
	}
	g.keptIDs = table.Memory{}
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
