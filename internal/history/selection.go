package history

import (
	"iter"
	"slices"

	"marlowe.example/marrow/types"
)

// ScanSelected is ScanEntries for the entries that debit or credit an account of selector.
func (x *Index) ScanSelected(selector types.AccountSelector, from Position, lastHeight uint64) iter.Seq2[types.Entry, error] {
	if selector.Member != "" && !selector.IsWildcard {
		return x.ScanEntries(new(selector.Account()), from, lastHeight)
	}
	return func(yield func(types.Entry, error) bool) {
		for entry, err := range x.ScanEntries(nil, from, lastHeight) {
			isSelected := err != nil || selector.Matches(entry.From) || selector.Matches(entry.To)
			if isSelected && !yield(entry, err) {
				return
			}
		}
	}
}

// ScanEntriesBackward yields, newest first, the entries of selector that precede
// the position before, down to firstHeight.
func (x *Index) ScanEntriesBackward(selector types.AccountSelector, before Position, firstHeight uint64) iter.Seq2[types.Entry, error] {
	return func(yield func(types.Entry, error) bool) {
		for height := min(before.Height, x.Coverage().Height); height >= max(firstHeight, 1); height-- {
			var entries []types.Entry
			for entry, err := range x.ScanSelected(selector, Position{Height: height}, height) {
				if err != nil {
					yield(entry, err)
					return
				}
				entries = append(entries, entry)
			}
			for _, entry := range slices.Backward(entries) {
				if (Position{entry.Height, entry.Index}).Compare(before) < 0 && !yield(entry, nil) {
					return
				}
			}
		}
	}
}

// ComputeBalances changes amounts, the balances of consecutive accounts from first
// on after the block at anchorHeight, to those before the earlier position at.
func (x *Index) ComputeBalances(first types.Account, at Position, anchorHeight uint64, amounts []uint64) error {
	addAmount := func(account types.Account, amount uint64) {
		if offset := account.Number - first.Number; account.Member == first.Member && uint64(offset) < uint64(len(amounts)) {
			amounts[offset] += amount
		}
	}
	for entry, err := range x.ScanSelected(types.SelectMember(first.Member), at, anchorHeight) {
		if err != nil {
			return err
		}
		addAmount(entry.From, entry.Amount)
		addAmount(entry.To, -entry.Amount)
	}
	return nil
}

// ListRejected returns the positions of at most limit rejected items of the block
// at height, from the item at fromIndex on.
func (x *Index) ListRejected(height uint64, fromIndex uint32, limit int) (positions []Position, err error) {
	reader := blockReader{index: x}
	if err := reader.seekBlock(height); err != nil {
		return nil, err
	}
	for index := int(fromIndex); index < reader.layout.countItems() && len(positions) < limit; index++ {
		if err := reader.loadGroup(index / groupItems); err != nil {
			return nil, err
		}
		if types.Outcome(reader.group.outcomes[index%groupItems]) > types.OutcomeDuplicate {
			positions = append(positions, Position{height, uint32(index)})
		}
	}
	return positions, nil
}
