package history

import (
	"errors"
	"slices"
	"sort"

	"marlowe.example/marrow/internal/codec"
	"marlowe.example/marrow/types"
)

// subtreeHeight is the level of the outcome tree that a layout stores. A receipt
// from the store costs the leaves of one subtree and the levels above it.
const (
	subtreeHeight = 7
	subtreeLeaves = 1 << subtreeHeight
)

// blockLayout is what is needed to use one batch of a block without the others.
//
// A block's entries are divided into chunks: chunk 0 has the penalties, chunk n+1
// the items of batch n, and the last chunk the payouts and rewards.
type blockLayout struct {
	header  types.Header
	results types.Results
	// batchEnds[n] is the number of items in batches 0 through n.
	batchEnds    []uint32
	subtreeRoots [][32]byte

	transactionCount, operationCount, transactionBytes, entryCount uint32
}

// Code defines the binary layout.
func (l *blockLayout) Code(c *codec.Coder) {
	l.header.Code(c)
	l.results.Code(c)
	codec.SliceFunc(c, &l.batchEnds, types.MaxBatchesPerBlock, c.Uint32)
	codec.SliceFunc(c, &l.subtreeRoots, countSubtrees(types.MaxItemsPerBlock), func(root *[32]byte) { c.Fixed(root[:]) })
	for _, count := range []*uint32{&l.transactionCount, &l.operationCount, &l.transactionBytes, &l.entryCount} {
		c.Uint32(count)
	}
	itemCount := len(l.results.Outcomes)
	if c.IsDecoding() && (!slices.IsSorted(l.batchEnds) || l.getFirstItem(len(l.batchEnds)) != itemCount || len(l.subtreeRoots) != countSubtrees(itemCount)) {
		c.Fail(errors.New("batch ends or subtree roots do not match the item count"))
	}
}

func countSubtrees(itemCount int) int { return (itemCount + subtreeLeaves - 1) / subtreeLeaves }

func (l *blockLayout) countChunks() int { return len(l.batchEnds) + 2 }

// getFirstItem returns the number of items before the batch at batchIndex.
func (l *blockLayout) getFirstItem(batchIndex int) int {
	if batchIndex == 0 {
		return 0
	}
	return int(l.batchEnds[batchIndex-1])
}

// findBatch returns the batch that holds the item at itemIndex, or the batch count.
func (l *blockLayout) findBatch(itemIndex int) int {
	return sort.Search(len(l.batchEnds), func(batchIndex int) bool { return int(l.batchEnds[batchIndex]) > itemIndex })
}

// findChunk returns the chunk that entryIndex falls into.
func (l *blockLayout) findChunk(entryIndex uint32) int {
	firstItemEntry := l.results.GetEntryIndex(0)
	if entryIndex < firstItemEntry {
		return 0
	}
	return l.findBatch(int(entryIndex-firstItemEntry)) + 1
}
