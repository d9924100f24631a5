package history

import (
	"errors"
	"fmt"
	"iter"
	"sort"
)

var errNotIndexed = errors.New("the block is not indexed yet")

// posting says that an account has entries in one chunk of a block.
type posting struct {
	height uint64
	chunk  int
	// balanceChange is the sum over those entries, modulo 2^64.
	balanceChange uint64
}

// partition reads consecutive indexed blocks from a memtable or a segment.
type partition interface {
	readLayout(height uint64) (*blockLayout, error)
	// readGroup requires a groupIndex that the block's layout has a root for.
	readGroup(height uint64, groupIndex int) (itemGroup, error)
	// readPostings returns at most one posting per chunk, in ascending order.
	readPostings(accountKey uint64, heights heightRange) ([]posting, error)
}

// findPartition returns the partition that holds height, and its last height.
func (x *Index) findPartition(height uint64) (partition, uint64, error) {
	coverage := x.includeHeight(height)
	if height == 0 || height > coverage.Height {
		return nil, 0, fmt.Errorf("height %d is outside the range from 1 to %d: %w", height, coverage.Height, ErrNotFound)
	}
	found, lastHeight := x.searchPartitions(height)
	if found == nil || height <= coverage.PrunedHeight {
		return nil, 0, x.explainFailure(height, errNotIndexed)
	}
	return found, lastHeight, nil
}

func (x *Index) searchPartitions(height uint64) (_ partition, lastHeight uint64) {
	x.mutex.RLock()
	defer x.mutex.RUnlock()
	for _, memtable := range x.memtables {
		if memtable.heights.contains(height) {
			return memoryPartition(memtable.blocks), memtable.heights.last
		}
	}
	segments := x.manifest.segments
	index := sort.Search(len(segments), func(index int) bool { return segments[index].heights.last >= height })
	if index == len(segments) || !segments[index].heights.contains(height) {
		return nil, 0
	}
	return filePartition{x, segments[index]}, segments[index].heights.last
}

func (x *Index) readLayout(height uint64) (*blockLayout, error) {
	partition, _, err := x.findPartition(height)
	if err != nil {
		return nil, err
	}
	layout, err := partition.readLayout(height)
	if err != nil {
		return nil, x.explainFailure(height, err)
	}
	return layout, nil
}

// scanPostings yields an account's postings in ascending order, and ends after an
// error. It holds the account's postings of one partition at a time.
func (x *Index) scanPostings(accountKey uint64, heights heightRange) iter.Seq2[posting, error] {
	return func(yield func(posting, error) bool) {
		for height := heights.first; height <= heights.last; {
			partition, lastHeight, err := x.findPartition(height)
			if err != nil {
				yield(posting{}, err)
				return
			}
			postings, err := partition.readPostings(accountKey, heightRange{height, min(lastHeight, heights.last)})
			if err != nil {
				yield(posting{}, x.explainFailure(height, err))
				return
			}
			for _, next := range postings {
				if !yield(next, nil) {
					return
				}
			}
			height = lastHeight + 1
		}
	}
}
