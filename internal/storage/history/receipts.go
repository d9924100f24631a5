package history

import (
	"bytes"
	"context"
	"fmt"
	"slices"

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
