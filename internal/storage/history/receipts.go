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
	// Later is set for a later outcome. Item is then that of the payment, or has no Kind if that was not read.
	Later    *types.LaterOutcome
	Leaf     types.Hash
	Path     [][32]byte
	Finality *types.FinalityProof
}

// sortIndexes returns the indexes below count by ascending position, so that reads of one block are adjacent.
func sortIndexes(count int, getPosition func(index int) Position) []int {
	order := make([]int, count)
	for index := range order {
		order[index] = index
	}
	slices.SortFunc(order, func(a, b int) int { return getPosition(a).Compare(getPosition(b)) })
	return order
}

// ReadOutcomes returns the outcomes at item positions that FindOutcomes gave.
// Outcomes of one block share their Finality pointer.
func (x *outcomeQueries) ReadOutcomes(ctx context.Context, positions []Position) ([]Outcome, error) {
	outcomes, reader := make([]Outcome, len(positions)), newOutcomeReader(x.blockQueries)
	defer reader.releaseBuffers()
	reader.remote = x.newOutcomeFetcher(ctx, positions)
	for _, index := range sortIndexes(len(positions), func(index int) Position { return positions[index] }) {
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
func (x *outcomeQueries) ReadReceipts(ctx context.Context, positions []Position) ([]*types.Receipt, error) {
	outcomes, err := x.ReadOutcomes(ctx, positions)
	if err == nil {
		err = x.loadFirstItems(ctx, outcomes)
	}
	if err != nil {
		return nil, err
	}
	receipts := make([]*types.Receipt, len(outcomes))
	for index, outcome := range outcomes {
		header, leafIndex := outcome.Finality.ProvenHeader(), int(outcome.Position.Index)
		if outcome.Later != nil {
			receipts[index] = types.NewLaterReceipt(x.genesis, header, leafIndex, outcome.Later, &outcome.Item, outcome.Path)
		} else {
			item := types.BlockItem{RawItem: outcome.Item, Index: leafIndex, Outcome: outcome.Code}
			receipts[index] = types.NewReceipt(x.genesis, header, &item, outcome.Path)
		}
		receipts[index].Finality = outcome.Finality
	}
	return receipts, nil
}

// loadFirstItems sets the Item of each later outcome that lacks it.
func (x *outcomeQueries) loadFirstItems(ctx context.Context, outcomes []Outcome) error {
	var incomplete []*Outcome
	var positions []Position
	for index := range outcomes {
		if outcome := &outcomes[index]; outcome.Item.Kind == 0 {
			incomplete, positions = append(incomplete, outcome), append(positions, getFirstPosition(&outcome.Later.OpenPayment))
		}
	}
	if len(positions) == 0 {
		return nil
	}
	firstOutcomes, err := x.ReadOutcomes(ctx, positions)
	for index := range firstOutcomes {
		incomplete[index].Item = firstOutcomes[index].Item
	}
	return err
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
func newOutcomeReader(x *blockQueries) *outcomeReader {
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
	if outcome.Code = item.Outcome; outcome.Later == nil {
		outcome.Item = copyProvenFields(&item.RawItem)
	}
	return outcome, nil
}

// copyProvenFields returns item without its details, in memory that does not retain its batch.
func copyProvenFields(item *types.RawItem) types.RawItem {
	return types.RawItem{
		Bytes: bytes.Clone(item.Bytes), Member: bytes.Clone(item.Member), Key: new(*item.Key), ID: bytes.Clone(item.ID),
		Kind: item.Kind, Terms: item.Terms, TransferKind: item.TransferKind, TransferBytes: bytes.Clone(item.TransferBytes),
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

// proveItem returns the item at outcome.Position, and sets the leaf and the path. For a later
// outcome it sets outcome.Later, and the item has only an index and an outcome.
func (r *outcomeReader) proveItem(outcome *Outcome) (types.BlockItem, error) {
	index := int(outcome.Position.Index)
	if err := r.layout.checkIndex(index, r.layout.countLeaves()); err != nil {
		return types.BlockItem{}, err
	}
	if index >= r.layout.countItems() {
		later, err := r.readLater(index)
		if err != nil {
			return types.BlockItem{}, err
		}
		outcome.Later = new(*later)
	}
	if r.recent != nil {
		tree := r.recent.Result.Outcomes
		if outcome.Leaf, outcome.Path = tree.Leaf(index), tree.Path(index); outcome.Later != nil {
			return types.BlockItem{Index: index, Outcome: outcome.Later.Outcome}, nil
		}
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
	header, itemCount, treeHeight := &r.layout.header, r.layout.countLeaves(), r.group.getSubtreeHeight()
	firstItem := itemIndex >> treeHeight << treeHeight
	leaves, endItem := r.leaves[:0], min(firstItem+1<<treeHeight, itemCount)
	r.leaves, r.subtreeItems, r.subtreeHeight = leaves, r.subtreeItems[:0], treeHeight
	for index := firstItem; index < endItem; index++ {
		leaf, err := r.appendSubtreeItem(index, endItem)
		if err != nil {
			return err
		}
		leaves = append(leaves, leaf)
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

// appendSubtreeItem adds the leaf at index, in the loaded group, to subtreeItems, and returns its hash.
func (r *outcomeReader) appendSubtreeItem(index, endIndex int) (types.Hash, error) {
	if index >= r.layout.countItems() {
		later, err := r.readLater(index)
		if err != nil {
			return types.Hash{}, err
		}
		r.subtreeItems = append(r.subtreeItems, types.BlockItem{Index: index, Outcome: later.Outcome})
		return later.HashOutcome(), nil
	}
	if err := r.loadItems(index, endIndex); err != nil {
		return types.Hash{}, err
	}
	item := r.items[index-r.items[0].Index]
	item.Outcome = types.Outcome(r.group.outcomes[index%groupItems])
	r.subtreeItems = append(r.subtreeItems, item)
	return item.HashOutcome(r.layout.header.Rules(), item.Outcome), nil
}
