package history

import (
	"errors"
	"fmt"

	"marlowe.example/marrow/internal/codec"
	"marlowe.example/marrow/internal/history/table"
	"marlowe.example/marrow/internal/recordlog"
)

// segment describes a file with the layouts and postings of consecutive blocks.
// Segments are never merged: queries name a range of heights anyway.
type segment struct {
	fileID  uint64
	heights heightRange
	// layouts maps the key of each blockLayout and itemGroup to the extent of its encoding.
	layouts table.Extent
	// postings number the chunks of the nth block from n*chunksPerBlock.
	postings       table.Extent
	chunksPerBlock uint64
	hasPenalties   bool
}

// Code defines the binary layout.
func (s *segment) Code(c *codec.Coder) {
	c.Uint64(&s.fileID)
	s.heights.Code(c)
	s.layouts.Code(c)
	s.postings.Code(c)
	c.Uint64(&s.chunksPerBlock)
	c.Bool(&s.hasPenalties)
	if s.chunksPerBlock == 0 {
		c.Fail(errors.New("chunksPerBlock is 0"))
	}
}

func (s *segment) getFirstChunk(height uint64) uint64 {
	return (height - s.heights.first) * s.chunksPerBlock
}

func buildLayoutKey(height uint64) uint64 { return Position{Height: height}.pack() }

func buildGroupKey(height uint64, groupIndex int) uint64 {
	return Position{height, uint32(groupIndex + 1)}.pack()
}

func (x *Index) writeSegment(m *memtable) (s segment, err error) {
	s = segment{heights: m.heights, chunksPerBlock: uint64(m.chunksPerBlock)}
	s.fileID, err = x.writeTable(x.yield, func(writer *table.Writer) error {
		var layouts []table.Record
		var encoded []byte
		writeValue := func(key uint64, value codec.Value) {
			encoded = codec.Append(encoded[:0], value)
			layouts = append(layouts, table.Record{Key: key, Value: writer.WriteBytes(encoded).Pack()})
		}
		for _, block := range m.blocks {
			writeValue(buildLayoutKey(block.header.Height), &block.blockLayout)
			for index := range block.groups {
				writeValue(buildGroupKey(block.header.Height, index), &block.groups[index])
			}
			s.hasPenalties = s.hasPenalties || len(block.results.Penalties) > 0
		}
		writer.AppendRecords(layouts)
		s.layouts = writer.EndExtent()
		var sorter table.Sorter
		for _, postings := range s.groupByMember(m.blocks) {
			writer.AppendRecords(sumEqualKeys(sorter.SortStable(postings, chunkBits)))
		}
		s.postings = writer.EndExtent()
		return nil
	})
	return s, err
}

// groupByMember returns the postings of each member ordinal in chunk order, with
// the segment's chunk numbers. Most groups can then be sorted in the CPU cache.
func (s *segment) groupByMember(blocks []*blockIndex) [][]table.Record {
	var counts [1 << (64 - memberShift)]uint32
	total, lastOrdinal := 0, uint64(0)
	for _, block := range blocks {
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
	for _, block := range blocks {
		firstChunk := s.getFirstChunk(block.header.Height)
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

// filePartition is the partition of a segment.
type filePartition struct {
	index *Index
	segment
}

// readFile opens the file for one call of read, so that a long history holds no
// file descriptors. It drops the segment if that is damaged.
func (p filePartition) readFile(read func(table.Reader) error) error {
	file, err := p.index.openTable(p.fileID)
	if err == nil {
		err = errors.Join(read(file.Reader), file.Close())
	}
	return p.index.checkDamage(p.fileID, err)
}

func (p filePartition) readLayout(height uint64) (*blockLayout, error) {
	layout := new(blockLayout)
	return layout, p.readValue(buildLayoutKey(height), layout)
}

func (p filePartition) readGroup(height uint64, groupIndex int) (group itemGroup, err error) {
	err = p.readValue(buildGroupKey(height, groupIndex), &group)
	return group, err
}

func (p filePartition) readValue(key uint64, value codec.Value) error {
	return p.readFile(func(reader table.Reader) error {
		records, err := reader.ReadRange(p.layouts, key, key)
		var encoded []byte
		if len(records) == 1 {
			encoded, err = reader.ReadBytes(table.UnpackExtent(records[0].Value))
		}
		if err != nil {
			return err
		}
		if err := codec.Decode(encoded, value); err != nil {
			return fmt.Errorf("decode %T of block %d: %w: %w", value, unpackPosition(key).Height, err, recordlog.ErrDamaged)
		}
		return nil
	})
}

func (p filePartition) readPostings(accountKey uint64, heights heightRange) (postings []posting, err error) {
	if accountKey == unusedKey || accountKey == penaltyKey && !p.hasPenalties {
		return nil, nil
	}
	err = p.readFile(func(reader table.Reader) error {
		records, err := reader.ReadRange(p.postings, accountKey+p.getFirstChunk(heights.first), accountKey+p.getFirstChunk(heights.last+1)-1)
		postings = make([]posting, len(records))
		for index, record := range records {
			chunk := record.Key & chunkMask
			postings[index] = posting{p.heights.first + chunk/p.chunksPerBlock, int(chunk % p.chunksPerBlock), record.Value}
		}
		return err
	})
	return postings, err
}
