package history

import (
	"errors"
	"fmt"
	"sort"
	"sync/atomic"

	"marlowe.example/marrow/internal/base/interval"
	"marlowe.example/marrow/internal/storage/history/table"
)

var errNotIndexed = errors.New("the block is not indexed yet")

// partition reads consecutive indexed blocks from a memtable or a segment.
type partition interface {
	readLayout(height uint64) (*blockLayout, error)
	// readGroup requires a groupIndex that the block's layout has a root for.
	readGroup(height uint64, groupIndex int) (itemGroup, error)
	// readLaterPage requires a pageIndex below the layout's countLaterPages.
	readLaterPage(height uint64, pageIndex int) (laterPage, error)
	// readPostings returns key's postings in direction, one per chunk, for the first
	// part of heights in that direction, and that part.
	readPostings(key uint64, heights interval.Range, direction table.Direction) ([]table.Row, interval.Range, error)
	// addChanges adds to changes[n] the values of the postings of firstKey+n in chunks.
	addChanges(firstKey uint64, chunks interval.Range, changes []uint64) error
}

// partitionReader finds the partitions of heights.
type partitionReader struct {
	*indexer
	blocks *blockFetcher
	// unlistedBlock is the last block that a read has indexed on demand.
	unlistedBlock atomic.Pointer[blockIndex]
}

// readPartition calls read with the partition that holds height, and its heights.
func (x *partitionReader) readPartition(height uint64, read func(partition, interval.Range) error) error {
	x.startup.Wait()
	coverage := x.includeHeight(height)
	if height == 0 || height > coverage.Height {
		return fmt.Errorf("height %d is outside the range from 1 to %d: %w", height, coverage.Height, ErrNotFound)
	}
	err := errNotIndexed
	switch blocks, segment := x.findPartition(height); {
	case blocks != nil:
		err = read(blocks, interval.New(blocks[0].header.Height, blocks[len(blocks)-1].header.Height))
	case segment != nil:
		err = x.checkDamage(read(segmentPartition{segment, x.newReader(x.lifetime, segment)}, segment.heights), segment)
		releaseRuns(segment)
	}
	if err != nil {
		return x.explainFailure(height, err)
	}
	return nil
}

// findPartition returns a memtable's blocks, or a retained segment, or neither.
func (x *partitionReader) findPartition(height uint64) (memoryPartition, *run) {
	x.mutex.RLock()
	defer x.mutex.RUnlock()
	for _, memtable := range x.memtables {
		if memtable.heights.Contains(height) {
			return memtable.blocks, nil
		}
	}
	var segments []*run
	switch {
	case x.indexed.Contains(height):
		segments = x.manifest.runs[familySegments]
	case x.archived.Contains(height):
		segments = x.manifest.runs[familyArchived]
	default:
		return nil, nil
	}
	return nil, segments[sort.Search(len(segments), func(index int) bool { return segments[index].heights.Last >= height })].retain()
}

func (x *partitionReader) readLayout(height uint64) (layout *blockLayout, err error) {
	err = x.readBlockPartition(height, func(p partition) (err error) {
		layout, err = p.readLayout(height)
		return err
	})
	if err != nil {
		return nil, err
	}
	return layout, nil
}

// readBlockPartition is readPartition for one block. It indexes a block that is
// missing from the index on demand, so that receipts do not wait for a rebuild.
func (x *partitionReader) readBlockPartition(height uint64, read func(partition) error) error {
	isIndexed := false
	err := x.readPartition(height, func(p partition, _ interval.Range) error {
		isIndexed = true
		return read(p)
	})
	if isIndexed || !errors.Is(err, ErrUnavailable) {
		return err
	}
	indexed := x.unlistedBlock.Load()
	if indexed == nil || indexed.header.Height != height {
		block, err := x.blocks.ReadBlock(height)
		if err != nil {
			return err
		}
		if indexed, _, err = x.indexStoredBlock(block, skipYield); err != nil {
			return x.explainFailure(height, err)
		}
		indexed.postings = nil
		x.unlistedBlock.Store(indexed)
	}
	return read(memoryPartition{indexed})
}

// getStart returns the end of numbers from which a scan in direction starts.
func getStart(numbers interval.Range, direction table.Direction) uint64 {
	if direction == table.Backward {
		return numbers.Last
	}
	return numbers.First
}

// visitPostings passes key's postings to visit in direction, until that fails. While
// visit runs, it holds no partition.
func (x *partitionReader) visitPostings(key uint64, heights interval.Range, direction table.Direction, visit func(table.Row) error) error {
	for remaining := (interval.Set{}).Add(heights); len(remaining) > 0; {
		var postings []table.Row
		var done interval.Range
		err := x.readPartition(getStart(remaining[0], direction), func(p partition, available interval.Range) (err error) {
			postings, done, err = p.readPostings(key, available.Intersect(remaining[0]), direction)
			return err
		})
		for index := 0; index < len(postings) && err == nil; index++ {
			err = visit(postings[index])
		}
		if err != nil {
			return err
		}
		remaining = remaining.Remove(done)
	}
	return nil
}

// sumChanges returns, for accountCount accounts from firstKey on, the change of the
// balance in chunks, modulo 2^64.
func (x *partitionReader) sumChanges(firstKey uint64, accountCount int, chunks interval.Range) (changes []uint64, err error) {
	for changes = make([]uint64, accountCount); accountCount > 0 && !chunks.IsEmpty() && err == nil; {
		height, _ := unpackChunk(chunks.First)
		err = x.readPartition(height, func(p partition, available interval.Range) error {
			part := chunks.Intersect(listChunks(available))
			chunks.First = part.Last + 1
			return p.addChanges(firstKey, part, changes)
		})
	}
	return changes, err
}
