package history

import (
	"context"
	"fmt"

	"marlowe.example/marrow/types"
)

// Balance is an account's balance after the block at Height.
type Balance struct{ Height, Amount uint64 }

// ApplyEntry returns account's balance after entry, given its balance before.
func ApplyEntry(balance uint64, account types.Account, entry *types.Entry) uint64 {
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
func (x *Index) ComputeBalance(account types.Account, at Position, anchor Balance) (uint64, error) {
	// The ledger commits a block shortly before it is published.
	ctx, cancel := context.WithTimeout(context.Background(), x.genesis.SlotDuration())
	defer cancel()
	if err := x.WaitForHeight(ctx, anchor.Height); err != nil {
		return 0, fmt.Errorf("anchor height %d is not published: %w", anchor.Height, ErrUnavailable)
	}
	if at.Height == 0 {
		at = Position{Height: 1}
	}
	x.includeHeight(max(anchor.Height, at.Height))
	accountKey, balance := x.manifest.members.findAccountKey(account), anchor.Amount
	// Move the anchor to the start of the block at at.Height.
	for next, err := range x.scanPostings(accountKey, heightRange{min(at.Height, anchor.Height+1), max(at.Height-1, anchor.Height)}) {
		switch {
		case err != nil:
			return 0, err
		case next.height <= anchor.Height:
			balance -= next.balanceChange
		default:
			balance += next.balanceChange
		}
	}
	if at.Index == 0 {
		return balance, nil
	}
	return x.applyBlockPrefix(balance, account, accountKey, at)
}

// applyBlockPrefix applies account's entries that precede end in its block.
func (x *Index) applyBlockPrefix(balance uint64, account types.Account, accountKey uint64, end Position) (uint64, error) {
	scanner := entryScanner{blockReader: blockReader{index: x}, account: &account, visit: func(entry types.Entry) bool {
		if entry.Index < end.Index {
			balance = ApplyEntry(balance, account, &entry)
		}
		return true
	}}
	if err := scanner.seekBlock(end.Height); err != nil {
		return 0, err
	}
	endChunk := scanner.layout.findChunk(end.Index)
	for next, err := range x.scanPostings(accountKey, heightRange{end.Height, end.Height}) {
		if err == nil && next.chunk == endChunk {
			err = scanner.visitChunk(end.Height, endChunk)
		}
		if err != nil {
			return 0, err
		}
		if next.chunk < endChunk {
			balance += next.balanceChange
		}
	}
	return balance, nil
}
