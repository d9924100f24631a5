package history

import (
	"errors"
	"fmt"

	"marlowe.example/marrow/internal/base/crypto/merkle"
	"marlowe.example/marrow/internal/base/interval"
	"marlowe.example/marrow/internal/ledger/batchsha"
	"marlowe.example/marrow/types"
)

// outcomeReader caches what the proofs of neighboring items share.
type outcomeReader struct {
	blockReader
	finality *types.FinalityProof
	// For a block that is not in memory, a path passes through these three trees. They are verified for
	// the indexes in subtreeIndexes, which are empty after a change of the block.
	subtree, groupTree, blockTree merkle.Subtree
	subtreeIndexes                interval.Range
	subtreeHeight                 int

	hasher batchsha.Hasher
	leaves [][32]byte
}

var noIndexes = interval.New(1, 0)

// newOutcomeReader requires a call of releaseBuffers.
func newOutcomeReader(x *blockQueries) *outcomeReader {
	return &outcomeReader{blockReader: blockReader{index: x, keepsFilesOpen: true}, subtreeIndexes: noIndexes}
}

// seekTree is seekBlock for proveLeaf.
func (r *outcomeReader) seekTree(height uint64) error {
	if r.layout != nil && r.layout.header.Height == height {
		return nil
	}
	r.finality, r.subtreeIndexes = nil, noIndexes
	return r.seekBlock(height)
}

// seekProof is seekTree, and also sets finality.
func (r *outcomeReader) seekProof(height uint64) (err error) {
	if err := r.seekTree(height); err != nil || r.finality != nil {
		return err
	}
	if r.recent != nil {
		r.finality = r.recent.Proof
		return nil
	}
	if r.finality, err = r.index.allHeaders.ReadFinalityProof(height); err != nil {
		return r.index.explainFailure(height, err)
	}
	if *r.finality.ProvenHeader() != r.layout.header {
		r.finality = nil
		return r.index.explainFailure(height, errors.New("the index has another header than the store"))
	}
	return nil
}

// proveLeaf returns the leaf at index in the current block, and its path.
func (r *outcomeReader) proveLeaf(index int) (leaf types.Hash, path [][32]byte, _ error) {
	if err := r.layout.checkIndex(index, r.layout.countLeaves()); err != nil {
		return leaf, nil, err
	}
	if r.recent != nil {
		return r.recent.Result.Outcomes.Leaf(index), r.recent.Result.Outcomes.Path(index), nil
	}
	if !r.subtreeIndexes.Contains(uint64(index)) {
		if err := r.loadSubtree(index); err != nil {
			return leaf, nil, err
		}
	}
	return r.subtree.GetLeaf(index % (1 << r.subtreeHeight)), r.buildPath(index), nil
}

// proveItem returns the item at outcome.Position, and sets the leaf and the path. For a later
// outcome it sets outcome.Later, and the item has only an index and an outcome.
func (r *outcomeReader) proveItem(outcome *Outcome) (item types.BlockItem, err error) {
	index := int(outcome.Position.Index)
	if outcome.Leaf, outcome.Path, err = r.proveLeaf(index); err != nil {
		return item, err
	} else if index < r.layout.countItems() {
		return r.readItem(outcome.Position)
	}
	later, err := r.readLater(index)
	if err != nil {
		return item, err
	}
	outcome.Later = new(*later)
	return types.BlockItem{Index: index, Outcome: later.Outcome}, nil
}

func (r *outcomeReader) buildPath(index int) [][32]byte {
	depth := merkle.ComputeDepth(r.layout.countLeaves())
	path := r.subtree.AppendPath(make([][32]byte, 0, max(depth, groupHeight)), index%(1<<r.subtreeHeight))
	path = r.groupTree.AppendPath(path, index%groupItems>>r.subtreeHeight)
	return r.blockTree.AppendPath(path, index/groupItems)[:depth]
}

// loadSubtree rebuilds the subtree with the leaf at index from the stored batches, and verifies it
// against the header. One verified path also verifies the roots of the group's other subtrees.
func (r *outcomeReader) loadSubtree(index int) error {
	previous, groupIndex := r.subtreeIndexes, index/groupItems
	r.subtreeIndexes = noIndexes
	if err := r.loadGroup(groupIndex); err != nil {
		return err
	}
	roots, leafCount, height := r.group.subtreeRoots, r.layout.countLeaves(), r.group.getSubtreeHeight()
	first := index >> height << height
	end := min(first+1<<height, leafCount)
	if err := r.hashLeaves(first, end); err != nil {
		return err
	}
	r.subtreeHeight = height
	r.subtree.Build(r.leaves, height)
	// A group's only root may be that of the other subtree height, and is in no path.
	isValid := len(roots) == 1 || r.subtree.GetRoot() == roots[first%groupItems>>height]
	if previous.IsEmpty() {
		r.blockTree.Build(r.layout.groupRoots, merkle.ComputeDepth(len(r.layout.groupRoots)))
	}
	if previous.IsEmpty() || int(previous.First)/groupItems != groupIndex {
		r.groupTree.Build(roots, groupHeight-height)
		isValid = isValid && merkle.VerifyPath(r.layout.header.OutcomeRoot, r.leaves[0], first, leafCount, r.buildPath(first))
	}
	if !isValid {
		return r.index.explainFailure(r.layout.header.Height, fmt.Errorf("items from index %d do not match the outcome root", first))
	}
	r.subtreeIndexes = interval.New(uint64(first), uint64(end-1))
	return nil
}

// hashLeaves sets leaves to those from first to end, which is exclusive. They must be in the loaded group.
func (r *outcomeReader) hashLeaves(first, end int) error {
	defer func() { r.leaves = r.hasher.AppendDigests(r.leaves[:0]) }()
	rules, itemCount := r.layout.header.Rules(), r.layout.countItems()
	for index := first; index < min(end, itemCount); index++ {
		if err := r.loadItems(index, end); err != nil {
			return err
		}
		item, outcome := &r.items[index-r.items[0].Index], types.Outcome(r.group.outcomes[index%groupItems])
		r.hasher.Add(func(buffer []byte) []byte { return item.AppendOutcomeMessage(buffer, rules, outcome) })
	}
	for index := max(first, itemCount); index < end; index++ {
		later, err := r.readLater(index)
		if err != nil {
			return err
		}
		r.hasher.Add(later.AppendOutcomeMessage)
	}
	return nil
}
