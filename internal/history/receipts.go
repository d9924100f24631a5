package history

import (
	"fmt"
	"slices"

	"marlowe.example/marrow/internal/crypto/merkle"
	"marlowe.example/marrow/types"
)

// Outcome is an item with the proof of its outcome. Item and Finality alias
// shared memory and must not be modified.
type Outcome struct {
	Position Position
	Slot     uint64
	Item     types.RawItem
	Code     types.Outcome
	Leaf     types.Hash
	Path     [][32]byte
	Finality *types.FinalityProof
}

// ReadOutcomes returns the outcomes at item positions that FindOutcomes gave.
// Outcomes of one block share their Finality pointer.
func (x *Index) ReadOutcomes(positions []Position) ([]Outcome, error) {
	order := make([]int, len(positions))
	for index := range order {
		order[index] = index
	}
	slices.SortFunc(order, func(a, b int) int { return positions[a].Compare(positions[b]) })
	outcomes, reader := make([]Outcome, len(positions)), outcomeReader{blockReader: blockReader{index: x}}
	for _, index := range order {
		var err error
		if outcomes[index], err = reader.readOutcome(positions[index]); err != nil {
			return nil, err
		}
	}
	return outcomes, nil
}

// ReadReceipts is ReadOutcomes in the form of receipts, with Finality but no Eras.
func (x *Index) ReadReceipts(positions []Position) ([]*types.Receipt, error) {
	outcomes, err := x.ReadOutcomes(positions)
	if err != nil {
		return nil, err
	}
	receipts := make([]*types.Receipt, len(outcomes))
	for index, outcome := range outcomes {
		item := types.BlockItem{RawItem: outcome.Item, Index: int(outcome.Position.Index), Outcome: outcome.Code}
		receipts[index] = types.NewReceipt(x.genesis, outcome.Finality.ProvenHeader(), &item, outcome.Path)
		receipts[index].Finality = outcome.Finality
	}
	return receipts, nil
}

// outcomeReader caches what the proofs of neighboring items share.
type outcomeReader struct {
	blockReader
	finality *types.FinalityProof
	// For a block that is not in memory, upperTree has the subtree roots as leaves,
	// and subtree is the one at subtreeIndex, with subtreeItems as leaves.
	upperTree, subtree *merkle.Tree
	subtreeIndex       int
	subtreeItems       []types.BlockItem
}

func (r *outcomeReader) readOutcome(position Position) (outcome Outcome, err error) {
	if err := r.seekProof(position.Height); err != nil {
		return Outcome{}, err
	}
	index, codes := int(position.Index), r.layout.results.Outcomes
	if index >= len(codes) || codes[index] == types.OutcomeDuplicate {
		return Outcome{}, fmt.Errorf("block %d has no outcome at item index %d: %w", position.Height, index, ErrNotFound)
	}
	outcome = Outcome{Position: position, Slot: r.layout.header.Slot, Code: codes[index], Finality: r.finality}
	if r.recent == nil {
		err = r.rebuildProof(&outcome)
		return outcome, err
	}
	item, err := r.readItem(position)
	tree := r.recent.Result.Outcomes
	outcome.Item, outcome.Leaf, outcome.Path = item.RawItem, tree.Leaf(index), tree.Path(index)
	return outcome, err
}

func (r *outcomeReader) seekProof(height uint64) (err error) {
	if r.finality != nil && r.layout.header.Height == height {
		return nil
	}
	if err := r.seekBlock(height); err != nil {
		return err
	}
	if r.recent != nil {
		r.finality = r.recent.Proof
		return nil
	}
	if r.finality, err = r.index.source.ReadFinalityProof(height); err != nil {
		return r.index.explainFailure(height, err)
	}
	r.upperTree, r.subtree = merkle.Build(r.layout.subtreeRoots), nil
	return nil
}

// rebuildProof sets the item, leaf and path of an outcome from the stored batches.
func (r *outcomeReader) rebuildProof(outcome *Outcome) error {
	index := int(outcome.Position.Index)
	if err := r.loadSubtree(index / subtreeLeaves); err != nil {
		return err
	}
	leafIndex := index % subtreeLeaves
	outcome.Item, outcome.Leaf, outcome.Path = r.subtreeItems[leafIndex].RawItem, r.subtree.Leaf(leafIndex), r.subtree.Path(leafIndex)
	if r.upperTree.Len() > 1 {
		// The last subtree can be shallower, and is then paired with zeros.
		outcome.Path = slices.Concat(outcome.Path, make([][32]byte, subtreeHeight-len(outcome.Path)), r.upperTree.Path(r.subtreeIndex))
	}
	return nil
}

func (r *outcomeReader) loadSubtree(subtreeIndex int) error {
	if r.subtree != nil && r.subtreeIndex == subtreeIndex {
		return nil
	}
	height, first := r.layout.header.Height, subtreeIndex*subtreeLeaves
	leaves := make([][32]byte, min(subtreeLeaves, len(r.layout.results.Outcomes)-first))
	r.subtreeItems = slices.Grow(r.subtreeItems[:0], len(leaves))
	for index := range leaves {
		item, err := r.readItem(Position{height, uint32(first + index)})
		if err != nil {
			return err
		}
		leaves[index], r.subtreeItems = item.HashOutcome(item.Outcome), append(r.subtreeItems, item)
	}
	r.subtree, r.subtreeIndex = merkle.Build(leaves), subtreeIndex
	root := r.upperTree.Root()
	if r.upperTree.Len() == 1 {
		root = r.subtree.Root()
	}
	if r.subtree.Node(subtreeHeight, 0) != r.upperTree.Leaf(subtreeIndex) || root != r.finality.ProvenHeader().OutcomeRoot {
		return r.index.explainFailure(height, fmt.Errorf("items from index %d do not match the outcome root", first))
	}
	return nil
}
