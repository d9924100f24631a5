package history

import (
	"cmp"
	"fmt"

	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/internal/base/interval"
	"marlowe.example/marrow/internal/storage/history/table"
	"marlowe.example/marrow/types"
)

// A segment has the layouts and postings of consecutive blocks. Its layouts tree has a
// row for each blockLayout, itemGroup and laterPage, with the height as the key and the extent of the
// encoding as the value. The layout has position 0, group n position n+1, and the pages follow firstLaterPosition.
const layoutPosition, firstLaterPosition = 0, 1 << 12

const _ = uint(firstLaterPosition - (types.MaxLeavesPerBlock/groupItems + 2))

// postingsPerRead bounds the postings that a scan holds, apart from those of one block.
const postingsPerRead = 1024

// writeSegment is a contentWriter.
func (m *memtable) writeSegment(writer *table.Writer, segment *run) error {
	layouts := writer.NewTreeWriter()
	var encoded []byte
	writeValue := func(height, position uint64, value codec.Value) {
		encoded = codec.Append(encoded[:0], value)
		layouts.Append(table.Row{Key: height, Position: position, Value: writer.WriteBytes(encoded).Pack()})
	}
	for _, block := range m.blocks {
		writeValue(block.header.Height, layoutPosition, &block.blockLayout)
		for index := range block.groups {
			writeValue(block.header.Height, uint64(index+1), &block.groups[index])
		}
		for index := range block.countLaterPages() {
			writeValue(block.header.Height, uint64(firstLaterPosition+index), new(block.getLaterPage(index)))
		}
	}
	segment.layouts, segment.lastHash = layouts.Finish(), m.blocks[len(m.blocks)-1].header.Hash()
	segment.postings = m.writePostings(writer)
	return nil
}

func (m *memtable) writePostings(writer *table.Writer) table.Tree {
	postings, chunksPerBlock := writer.NewTreeWriter(), uint32(m.chunksPerBlock)
	var sorter table.Sorter
	for _, records := range m.groupByMember() {
		for _, record := range sumEqualKeys(sorter.SortStable(records, chunkBits)) {
			chunk := uint32(record.Key & chunkMask)
			position := packChunk(m.heights.First+uint64(chunk/chunksPerBlock), int(chunk%chunksPerBlock))
			postings.Append(table.Row{Key: record.Key >> chunkBits, Position: position, Value: record.Value})
		}
	}
	return postings.Finish()
}

// groupByMember returns the postings of each member ordinal in chunk order, with the
// chunks of the nth block numbered from n*chunksPerBlock. Most groups can then be
// sorted in the CPU cache.
func (m *memtable) groupByMember() [][]table.Record {
	const memberShift = numberBits + chunkBits
	var counts [ordinalCount]uint32
	total, lastOrdinal := 0, uint64(0)
	for _, block := range m.blocks {
		total += len(block.postings)
		for _, record := range block.postings {
			counts[record.Key>>memberShift]++
			lastOrdinal = max(lastOrdinal, record.Key>>memberShift)
		}
	}
	groups, free := make([][]table.Record, lastOrdinal+1), make([]table.Record, total)
	for ordinal := range groups {
		groups[ordinal], free = free[:0], free[counts[ordinal]:]
	}
	for index, block := range m.blocks {
		firstChunk := uint64(index * m.chunksPerBlock)
		for _, record := range block.postings {
			group := &groups[record.Key>>memberShift]
			*group = append(*group, table.Record{Key: record.Key + firstChunk, Value: record.Value})
		}
	}
	return groups
}

func sumEqualKeys(sorted []table.Record) []table.Record {
	sums := sorted[:0]
	for _, record := range sorted {
		if last := len(sums) - 1; last >= 0 && sums[last].Key == record.Key {
			sums[last].Value += record.Value
		} else {
			sums = append(sums, record)
		}
	}
	return sums
}

// newSegmentMerge joins segments of consecutive heights. readers[n] reads inputs[n].
func newSegmentMerge(inputs []*run, readers []table.Reader) contentWriter {
	return func(writer *table.Writer, merged *run) (err error) {
		var postings, sortedIDs []*table.TreeCursor
		layouts := writer.NewTreeWriter()
		for index, input := range inputs {
			if err := copyLayouts(writer, layouts, readers[index], input); err != nil {
				return err
			}
			postings = append(postings, readers[index].NewTreeCursor(input.postings))
			sortedIDs = append(sortedIDs, readers[index].NewTreeCursor(input.sortedIDs))
		}
		merged.layouts, merged.lastHash = layouts.Finish(), inputs[len(inputs)-1].lastHash
		if merged.postings, err = writer.MergeTrees(postings); err == nil {
			merged.sortedIDs, err = writer.MergeTrees(sortedIDs)
		}
		return err
	}
}

func copyLayouts(writer *table.Writer, layouts *table.TreeWriter, reader table.Reader, segment *run) error {
	cursor := reader.NewTreeCursor(segment.layouts)
	for hasRow := cursor.Seek(0, 0); hasRow && writer.Err() == nil; hasRow = cursor.Step(table.Forward) {
		row := cursor.Row()
		encoded, err := reader.ReadBytes(table.UnpackExtent(row.Value))
		if err != nil {
			return err
		}
		row.Value = writer.WriteBytes(encoded).Pack()
		layouts.Append(row)
	}
	return cursor.Err()
}

// segmentPartition is the partition of a local or an archived segment.
type segmentPartition struct {
	*run
	reader table.Reader
}

func (p segmentPartition) readLayout(height uint64) (*blockLayout, error) {
	layout := new(blockLayout)
	return layout, p.readValue(height, layoutPosition, layout)
}

func (p segmentPartition) readGroup(height uint64, groupIndex int) (group itemGroup, err error) {
	err = p.readValue(height, uint64(groupIndex+1), &group)
	return group, err
}

func (p segmentPartition) readLaterPage(height uint64, pageIndex int) (page laterPage, err error) {
	err = p.readValue(height, uint64(firstLaterPosition+pageIndex), &page)
	return page, err
}

func (p segmentPartition) readValue(height, position uint64, value codec.Value) error {
	cursor := p.reader.NewTreeCursor(p.layouts)
	if !cursor.Seek(height, position) || cursor.Row().Key != height || cursor.Row().Position != position {
		return cmp.Or(cursor.Err(), fmt.Errorf("segment has no %T at height %d and position %d", value, height, position))
	}
	encoded, err := p.reader.ReadBytes(table.UnpackExtent(cursor.Row().Value))
	if err != nil {
		return err
	}
	return codec.Decode(encoded, value)
}

// prefetchBlock starts the reads of the layout and the first groups of a segment's block at height, which are adjacent.
func (r *run) prefetchBlock(height uint64) {
	const maxPageCount = 256
	if r.file == nil {
		return
	}
	var pages table.Extent
	for row := range r.file.Reader.NewTreeCursor(r.layouts).ScanKey(height, interval.New(layoutPosition, firstLaterPosition-1), table.Forward) {
		value := table.UnpackExtent(row.Value)
		if row.Position == layoutPosition {
			pages.FirstPage = value.FirstPage
		}
		pages.PageCount = min(value.FirstPage+value.PageCount-pages.FirstPage, maxPageCount)
	}
	if pages.PageCount > 0 {
		r.file.PrefetchPages(pages)
	}
}

func (p segmentPartition) readPostings(key uint64, heights interval.Range, direction table.Direction) (postings []table.Row, _ interval.Range, _ error) {
	cursor, previousHeight := p.reader.NewTreeCursor(p.postings), uint64(0)
	for row := range cursor.ScanKey(key, listChunks(heights), direction) {
		height, _ := unpackChunk(row.Position)
		if start := getStart(heights, direction); len(postings) >= postingsPerRead && height != previousHeight {
			return postings, interval.New(min(start, previousHeight), max(start, previousHeight)), nil
		}
		postings, previousHeight = append(postings, row), height
	}
	return postings, heights, cursor.Err()
}

// addChanges takes two seeks per account, however many postings that has.
func (p segmentPartition) addChanges(firstKey uint64, chunks interval.Range, changes []uint64) error {
	cursor := p.reader.NewTreeCursor(p.postings)
	for key := firstKey; key-firstKey < uint64(len(changes)) && cursor.Seek(key, chunks.First); {
		if nextKey := cursor.Row().Key; nextKey > key {
			key = nextKey
			continue
		}
		precedingSum := cursor.SumPreceding()
		cursor.Seek(key, chunks.Last+1)
		changes[key-firstKey] += cursor.SumPreceding() - precedingSum
		key++
	}
	return cursor.Err()
}
