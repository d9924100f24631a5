package history

import (
	"context"
	"fmt"

	"marlowe.example/marrow/internal/base/interval"
	"marlowe.example/marrow/types"
)

// Balance is an account's balance after the block at Height.
type Balance struct{ Height, Amount uint64 }

// ApplyEntry returns account's balance after entry, given its balance before.
func ApplyEntry(balance uint64, account types.Account, entry *types.Entry) uint64 {
	if entry.Kind == types.EntryNotice {
		return balance
	}
	if entry.From == account {
		balance -= entry.Amount
	}
	if entry.To == account {
		balance += entry.Amount
	}
	return balance
}

// ComputeBalance returns account's balance before the entry position at. It
// starts from anchor, usually the ledger's current balance, so it needs only the
// history between the two and works on a node that prunes or backfills.
func (x *entryQueries) ComputeBalance(account types.Account, at Position, anchor Balance) (uint64, error) {
	amounts := []uint64{anchor.Amount}
	err := x.ComputeBalances(account, at, anchor.Height, amounts)
	return amounts[0], err
}

// computeLocalBalances is ComputeBalances without the archive nodes.
func (x *entryQueries) computeLocalBalances(first types.Account, at Position, anchorHeight uint64, amounts []uint64) error {
	// The ledger commits a block shortly before it is published.
	ctx, cancel := context.WithTimeout(context.Background(), x.genesis.SlotDuration())
	defer cancel()
	if err := x.WaitForHeight(ctx, anchorHeight); err != nil {
		return fmt.Errorf("anchor height %d is not published: %w", anchorHeight, ErrUnavailable)
	}
	if at.Height == 0 {
		at = Position{Height: 1}
	}
	if height := x.includeHeight(max(anchorHeight, at.Height)).Height; at.Height > height+1 {
		return fmt.Errorf("height %d is above the finalized height %d: %w", at.Height, height, ErrNotFound)
	}
	chunk, err := x.applyChunkPrefix(first, at, amounts)
	if err != nil {
		return err
	}
	target, anchor := packChunk(at.Height, chunk), packChunk(anchorHeight+1, 0)
	changes, err := x.sumChanges(x.getMembers().findAccountKey(first), len(amounts), interval.New(min(target, anchor), max(target, anchor)-1))
	for index, change := range changes {
		if target < anchor {
			change = -change
		}
		amounts[index] += change
	}
	return err
}

// applyChunkPrefix returns the chunk of end, and applies its entries before end to amounts.
func (x *entryQueries) applyChunkPrefix(first types.Account, end Position, amounts []uint64) (chunk int, _ error) {
	if end.Index == 0 {
		return 0, nil
	}
	reader := x.newEntryReader(Selection{Accounts: types.SelectMember(first.Member), OmitsItemFields: true})
	defer reader.releaseBuffers()
	if err := reader.seekBlock(end.Height); err != nil {
		return 0, err
	}
	addAmount := func(account types.Account, amount uint64) {
		if offset := account.Number - first.Number; account.Member == first.Member && uint64(offset) < uint64(len(amounts)) {
			amounts[offset] += amount
		}
	}
	chunk = reader.layout.findChunk(end.Index)
	entries, err := reader.readChunk(end.Height, chunk)
	for _, entry := range entries {
		if entry.Index < end.Index {
			addAmount(entry.From, -entry.Amount)
			addAmount(entry.To, entry.Amount)
		}
	}
	return chunk, err
}
