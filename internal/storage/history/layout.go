package history

import (
	"errors"
	"fmt"
	"slices"
	"sort"

	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/internal/base/crypto/merkle"
	"marlowe.example/marrow/types"
)

// The index stores two levels of a block's outcome tree. A receipt from the store
// costs the leaves of one subtree, the subtree roots of one group, and the group roots.
const (
	subtreeHeight = 5
	subtreeLeaves = 1 << subtreeHeight
	// formerSubtreeHeight is that of the groups that earlier releases have written.
	formerSubtreeHeight = 7
	groupHeight         = 12
	groupItems          = 1 << groupHeight
)

// itemGroup describes up to groupItems consecutive leaves: items, and then later outcomes. Groups are stored apart
// from the layout, so that a lookup reads only one of them.
type itemGroup struct {
	// outcomes has one types.Outcome per leaf.
	outcomes     []byte
	subtreeRoots [][32]byte
}

// Code defines the binary layout.
func (g *itemGroup) Code(c *codec.Coder) {
	c.Bytes(&g.outcomes, groupItems)
	codec.SliceFunc(c, &g.subtreeRoots, groupItems/subtreeLeaves, func(root *[32]byte) { c.Fixed(root[:]) })
	if expectedCount := countNodes(len(g.outcomes), g.getSubtreeHeight()); len(g.subtreeRoots) != expectedCount {
		c.Fail(fmt.Errorf("group has %d subtree roots, expected %d", len(g.subtreeRoots), expectedCount))
	}
}

// getSubtreeHeight follows from the number of roots. With one subtree, the root is no sibling in any path,
// so its height does not matter.
func (g *itemGroup) getSubtreeHeight() int {
	if len(g.subtreeRoots) == countNodes(len(g.outcomes), subtreeHeight) {
		return subtreeHeight
	}
	return formerSubtreeHeight
}

func codeRoots(c *codec.Coder, roots *[][32]byte, expectedCount int) {
	codec.SliceFunc(c, roots, expectedCount, func(root *[32]byte) { c.Fixed(root[:]) })
	if len(*roots) != expectedCount {
		c.Fail(fmt.Errorf("tree level has %d roots, expected %d", len(*roots), expectedCount))
	}
}

// countNodes returns the number of nodes at treeHeight above leafCount leaves.
func countNodes(leafCount, treeHeight int) int { return (leafCount + 1<<treeHeight - 1) >> treeHeight }

// buildGroups returns the groups of a block and their roots in its outcome tree.
func buildGroups(results *types.Results, tree *merkle.Tree) (groups []itemGroup, roots [][32]byte) {
	outcomes := slices.Clip(results.Outcomes)
	for offset := range results.Later {
		outcomes = append(outcomes, results.Later[offset].Outcome)
	}
	for codes := range slices.Chunk(outcomes, groupItems) {
		group := itemGroup{make([]byte, len(codes)), make([][32]byte, countNodes(len(codes), subtreeHeight))}
		for index, code := range codes {
			group.outcomes[index] = byte(code)
		}
		for index := range group.subtreeRoots {
			group.subtreeRoots[index] = tree.Node(subtreeHeight, len(groups)*groupItems/subtreeLeaves+index)
		}
		groups, roots = append(groups, group), append(roots, tree.Node(groupHeight, len(roots)))
	}
	return groups, roots
}

// blockLayout is what is needed to use one batch of a block without the others.
//
// A block's entries are divided into chunks: chunk 0 has the penalties, chunk n+1
// the items of batch n, each further one a page of later outcomes, and the last chunk the payouts and rewards.
type blockLayout struct {
	header types.Header
	// results has no Outcomes and no Later: those are in the block's groups and later pages.
	results types.Results
	// batchEnds[n] is the number of items in batches 0 through n.
	batchEnds  []uint32
	groupRoots [][32]byte

	transactionCount, operationCount, transactionBytes, entryCount, settledCount, duplicateCount uint32
	// secondaryIDCount is encoded only with Rules.HasItemKinds.
	secondaryIDCount uint32
	// openedCount and laterHash, which is that of Results.SplitLater, are encoded unless both are zero.
	openedCount uint32
	laterHash   types.Hash
}

// Code defines the binary layout.
func (l *blockLayout) Code(c *codec.Coder) {
	l.header.Code(c)
	l.results.Code(c)
	codec.SliceFunc(c, &l.batchEnds, types.MaxBatchesPerBlock, c.Uint32)
	codeRoots(c, &l.groupRoots, countNodes(l.countLeaves(), groupHeight))
	for _, count := range []*uint32{&l.transactionCount, &l.operationCount, &l.transactionBytes, &l.entryCount, &l.settledCount, &l.duplicateCount} {
		c.Uint32(count)
	}
	if l.header.Rules().HasItemKinds {
		c.Uint32(&l.secondaryIDCount)
	}
	if c.HasInput() || l.openedCount > 0 || l.laterHash != (types.Hash{}) {
		c.Uint32(&l.openedCount)
		l.laterHash.Code(c)
	}
	if !slices.IsSorted(l.batchEnds) {
		c.Fail(errors.New("batch ends do not ascend"))
	}
}

func (l *blockLayout) countItems() int { return l.getFirstItem(len(l.batchEnds)) }

func (l *blockLayout) countLeaves() int { return max(l.countItems(), int(l.header.OutcomeCount)) }

func (l *blockLayout) countLaterPages() int {
	return (l.countLeaves() - l.countItems() + outcomesPerLaterPage - 1) / outcomesPerLaterPage
}

// checkIndex takes the result of countItems or countLeaves.
func (l *blockLayout) checkIndex(index, count int) error {
	if index >= count {
		return fmt.Errorf("block %d has %d items, none at index %d: %w", l.header.Height, count, index, ErrNotFound)
	}
	return nil
}

func (l *blockLayout) countChunks() int { return len(l.batchEnds) + l.countLaterPages() + 2 }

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
	switch leafIndex := int(entryIndex) - int(l.results.GetEntryIndex(0)); {
	case leafIndex < 0:
		return 0
	case leafIndex < l.countItems():
		return 1 + l.findBatch(leafIndex)
	case leafIndex < l.countLeaves():
		return 1 + len(l.batchEnds) + (leafIndex-l.countItems())/outcomesPerLaterPage
	}
	return l.countChunks() - 1
}
