package history

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"

	"marlowe.example/marrow/internal/base/crypto/merkle"
	"marlowe.example/marrow/types"
)

// Outcome is an item with the proof of its outcome. Item has no details. Finality aliases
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
func (x *Index) ReadOutcomes(ctx context.Context, positions []Position) ([]Outcome, error) {
	order := make([]int, len(positions))
	for index := range order {
		order[index] = index
	}
	slices.SortFunc(order, func(a, b int) int { return positions[a].Compare(positions[b]) })
	outcomes, reader := make([]Outcome, len(positions)), newOutcomeReader(x)
	defer reader.releaseBuffers()
	reader.remote = x.newOutcomeFetcher(ctx, positions)
	for _, index := range order {
		err := ctx.Err()
		if err != nil {
			return nil, err
		}
		if outcomes[index], err = reader.readOutcome(positions[index]); err != nil {
			return nil, err
		}
	}
	return outcomes, nil
}

// ReadReceipts is ReadOutcomes in the form of receipts, with Finality but no Eras.
func (x *Index) ReadReceipts(ctx context.Context, positions []Position) ([]*types.Receipt, error) {
	outcomes, err := x.ReadOutcomes(ctx, positions)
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
	// For a block that is not in memory, leaves are empty or those of subtreeItems. upperPath continues
	// their paths from subtreeHeight on.
	leaves, upperPath, scratch [][32]byte
	subtreeItems               []types.BlockItem
	// groupTree, unless nil, has the subtree roots of the current block's group at groupTreeIndex.
	groupTree      *merkle.Tree
	groupTreeIndex int
	subtreeHeight  int
}

// newOutcomeReader requires a call of releaseBuffers.
func newOutcomeReader(x *Index) *outcomeReader {
	return &outcomeReader{blockReader: blockReader{index: x, keepsFileOpen: true}}
}

func (r *outcomeReader) readOutcome(position Position) (Outcome, error) {
	if r.remote.hasPosition(position) {
		return r.remote.fetchFirstOutcome(position)
	}
	if err := r.seekProof(position.Height); err != nil {
		return Outcome{}, err
	}
	outcome := Outcome{Position: position, Slot: r.layout.header.Slot, Finality: r.finality}
	item, err := r.proveItem(&outcome)
	if err != nil {
		return Outcome{}, err
	}
	if !item.Outcome.IsFirstUse() {
		return Outcome{}, fmt.Errorf("block %d has no outcome at item index %d: %w", position.Height, position.Index, ErrNotFound)
	}
	outcome.Item, outcome.Code = copyProvenFields(&item.RawItem), item.Outcome
	return outcome, nil
}

// copyProvenFields returns item without its details, in memory that does not retain its batch.
func copyProvenFields(item *types.RawItem) types.RawItem {
	return types.RawItem{
		Bytes: bytes.Clone(item.Bytes), Member: bytes.Clone(item.Member), Key: new(*item.Key), ID: bytes.Clone(item.ID),
		Kind: item.Kind, TransferBytes: bytes.Clone(item.TransferBytes),
		FromNumber: item.FromNumber, ToNumber: item.ToNumber, ToMember: bytes.Clone(item.ToMember), Amount: item.Amount,
	}
}

// seekTree is seekBlock for proveItem.
func (r *outcomeReader) seekTree(height uint64) error {
	if r.layout != nil && r.layout.header.Height == height {
		return nil
	}
	r.finality, r.leaves, r.groupTree = nil, r.leaves[:0], nil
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

// proveItem returns the item at outcome.Position, and sets the leaf and the path.
func (r *outcomeReader) proveItem(outcome *Outcome) (types.BlockItem, error) {
	index := int(outcome.Position.Index)
	if err := r.layout.checkItemIndex(index); err != nil {
		return types.BlockItem{}, err
	}
	if r.recent != nil {
		tree := r.recent.Result.Outcomes
		outcome.Leaf, outcome.Path = tree.Leaf(index), tree.Path(index)
		return r.readItem(outcome.Position)
	}
	if err := r.loadSubtree(index); err != nil {
		return types.BlockItem{}, err
	}
	leafIndex := index - r.subtreeItems[0].Index
	outcome.Leaf, outcome.Path = r.leaves[leafIndex], r.buildPath(leafIndex)
	return r.subtreeItems[leafIndex], nil
}

func (r *outcomeReader) buildPath(leafIndex int) [][32]byte {
	return joinPaths(r.computePath(r.leaves, leafIndex), r.subtreeHeight, r.upperPath)
}

func (r *outcomeReader) computePath(leaves [][32]byte, index int) [][32]byte {
	r.scratch = append(r.scratch[:0], leaves...)
	return merkle.ComputePath(r.scratch, index)
}

// joinPaths continues lower with upper, which starts lowerHeight levels above it.
// The last subtree of a level can be shallower, and is then paired with zeros.
func joinPaths(lower [][32]byte, lowerHeight int, upper [][32]byte) [][32]byte {
	if len(upper) == 0 {
		return lower
	}
	return slices.Concat(lower, make([][32]byte, lowerHeight-len(lower)), upper)
}

// loadSubtree rebuilds the subtree with the item at itemIndex from the stored batches,
// and verifies it against the header.
func (r *outcomeReader) loadSubtree(itemIndex int) error {
	if len(r.leaves) > 0 && uint(itemIndex-r.subtreeItems[0].Index) < uint(len(r.leaves)) {
		return nil
	}
	if err := r.loadGroup(itemIndex / groupItems); err != nil {
		return err
	}
	header, itemCount, treeHeight := &r.layout.header, r.layout.countItems(), r.group.getSubtreeHeight()
	firstItem := itemIndex >> treeHeight << treeHeight
	leaves, endItem := r.leaves[:0], min(firstItem+1<<treeHeight, itemCount)
	r.leaves, r.subtreeItems, r.subtreeHeight = leaves, r.subtreeItems[:0], treeHeight
	for index := firstItem; index < endItem; index++ {
		if err := r.loadItems(index, endItem); err != nil {
			return err
		}
		item := r.items[index-r.items[0].Index]
		item.Outcome = types.Outcome(r.group.outcomes[index%groupItems])
		leaves = append(leaves, item.HashOutcome(header.Rules(), item.Outcome))
		r.subtreeItems = append(r.subtreeItems, item)
	}
	if r.groupTree == nil || r.groupTreeIndex != r.groupIndex {
		r.groupTree, r.groupTreeIndex = merkle.Build(r.group.subtreeRoots), r.groupIndex
	}
	groupPath := r.groupTree.Path(firstItem % groupItems >> treeHeight)
	r.upperPath = joinPaths(groupPath, groupHeight-treeHeight, r.computePath(r.layout.groupRoots, r.groupIndex))
	if r.leaves = leaves; !merkle.VerifyPath(header.OutcomeRoot, leaves[0], firstItem, itemCount, r.buildPath(0)) {
		r.leaves = leaves[:0]
		err := fmt.Errorf("items from index %d do not match the outcome root", firstItem)
		return r.index.explainFailure(header.Height, err)
	}
	return nil
}
