package check

import (
	"cmp"
	"iter"
	"math"
	"slices"

	"marlowe.example/marrow/client"
	"marlowe.example/marrow/internal/testing/lab/record"
	"marlowe.example/marrow/types"
)

var treasuryAccount = types.Account{Member: types.TreasuryMember}

// replay applies a shard's entries to its opening balances.
type replay struct {
	*shardChecker
	// balances has each member's ranges of covered accounts.
	balances map[string][]record.Balances
	deposits map[types.NodeID]*deposit
	// blockRejections has the current block's unchecked insufficient_funds receipts, in ledger order.
	blockRejections []*includedTransfer
	openState
}

// replayLedger holds one block's entries at a time, and partitions the transfers among them by ID.
func (k *shardChecker) replayLedger() error {
	opening, openingErr := record.OpeningBalances.ReadAll(k.shard.directory)
	closing, closingErr := record.ClosingBalances.ReadAll(k.shard.directory)
	if err := cmp.Or(openingErr, closingErr); err != nil {
		return err
	}
	r := &replay{shardChecker: k, balances: map[string][]record.Balances{}, openState: newOpenState()}
	for _, balances := range opening {
		r.balances[balances.Member] = append(r.balances[balances.Member], balances)
		for offset, amount := range balances.Reserved {
			if amount > 0 {
				r.reserved[types.Account{Member: balances.Member, Number: balances.FirstAccount + uint32(offset)}] = amount
			}
		}
	}
	r.openDeposits()
	if len(closing) != len(opening) {
		r.reads.addViolation("the history has %d ranges of closing balances, expected %d", len(closing), len(opening))
	}
	slices.SortFunc(closing, func(a, b record.Balances) int { return cmp.Compare(a.Height, b.Height) })
	readEntry, stopReading := iter.Pull2(record.Entries.Read(k.shard.directory))
	defer stopReading()
	entry, readErr, _ := readEntry()
	height := k.shard.Opening.Height
	for block, blockErr := range record.Blocks.Read(k.shard.directory) {
		height++
		closing = r.compareBalances(closing, height-1)
		var entries []*record.Entry
		for ; entry != nil && entry.Height == height; entry, readErr, _ = readEntry() {
			entries = append(entries, entry)
		}
		if err := cmp.Or(blockErr, readErr, r.loadRejections(height)); err != nil {
			return err
		}
		r.applyBlock(block, entries)
	}
	if entry != nil {
		r.reads.addViolation("an entry at height %d is out of order or in no block", entry.Height)
	}
	for entry != nil {
		entry, readErr, _ = readEntry()
	}
	r.compareBalances(closing, math.MaxUint64)
	r.compareDeposits()
	return readErr
}

func comparePositions(a, b position) int {
	return cmp.Or(cmp.Compare(a.height, b.height), cmp.Compare(a.index, b.index))
}

// loadRejections is called for the shard's blocks. compareReceiptsWithEntries reports a receipt at another height.
func (r *replay) loadRejections(height uint64) (err error) {
	r.blockRejections, err = r.rejections.takePartition(height)
	slices.SortFunc(r.blockRejections, func(a, b *includedTransfer) int { return comparePositions(a.at, b.at) })
	return err
}

func (r *replay) checkRejectionsBefore(at position) {
	for len(r.blockRejections) > 0 && comparePositions(r.blockRejections[0].at, at) < 0 {
		transfer := &r.blockRejections[0].Transfer
		r.blockRejections = r.blockRejections[1:]
		if available := r.getAvailable(transfer.From); available >= transfer.Amount {
			r.receipts.addViolation("%s was rejected as insufficient_funds, but balance %d covers amount %d", formatID(transfer), available, transfer.Amount)
		}
	}
}

// findBalance returns nil for an account that the shard does not cover.
func (r *replay) findBalance(account types.Account) *uint64 {
	if account.Member == types.DepositMember {
		return &r.getDeposit(types.NodeID(account.Number)).balance
	}
	for _, balances := range r.balances[account.Member] {
		if offset := account.Number - balances.FirstAccount; uint64(offset) < uint64(len(balances.Amounts)) {
			return &balances.Amounts[offset]
		}
	}
	return nil
}

func (r *replay) applyBlock(block *client.Block, entries []*record.Entry) {
	var penaltyCount uint32
	added, paid := map[types.NodeID]uint64{}, map[types.NodeID]uint64{}
	r.applyTimeouts(block, entries)
	for index, entry := range entries {
		if (index > 0 && entry.Index <= entries[index-1].Index) || !r.hasValidAccounts(entry) {
			r.reads.addViolation("the %s entry %d of block %d, from %v to %v, is out of order or has the wrong accounts", entry.Kind, entry.Index, entry.Height, entry.From, entry.To)
		}
		at := position{entry.Height, entry.Index - penaltyCount}
		r.checkRejectionsBefore(at)
		if entry.Transfer.Kind != 0 {
			r.applyOpenEntry(entry, at)
			continue
		}
		switch entry.Kind {
		case types.EntryTransfer:
			r.entries.addValue(r.findIDPartition(getMemberID(&entry.Transfer)), &includedTransfer{Transfer: entry.Transfer, at: at})
		case types.EntryPenalty:
			penaltyCount++
			r.checkPenalty(block, entry)
		case types.EntryDeposit:
			added[types.NodeID(entry.To.Number)] += entry.Amount
		case types.EntryPayout:
			paid[types.NodeID(entry.From.Number)] += entry.Amount
			r.shard.payoutEntries = append(r.shard.payoutEntries, *entry)
		}
		r.moveAmount(entry)
	}
	r.checkRejectionsBefore(position{height: block.Height + 1})
	r.finishOpenPayments()
	r.checkPayouts(block, paid)
	if block.Header.EndsEra {
		r.applySetChange(&block.Header, added)
	}
}

func (r *replay) hasValidAccounts(entry *record.Entry) bool {
	isFromDeposit, isToDeposit := entry.From.Member == types.DepositMember, entry.To.Member == types.DepositMember
	switch entry.Kind {
	case types.EntryTransfer:
		return !isFromDeposit && !isToDeposit
	case types.EntryNotice:
		return entry.Transfer.Kind != 0
	case types.EntryDeposit:
		return isToDeposit && entry.From.Member == r.getDeposit(types.NodeID(entry.To.Number)).member
	case types.EntryPayout:
		return isFromDeposit && entry.To == types.Account{Member: r.getDeposit(types.NodeID(entry.From.Number)).member}
	case types.EntryPenalty:
		return isFromDeposit && entry.To == treasuryAccount
	case types.EntryReward:
		return entry.From == treasuryAccount && !isToDeposit && entry.To.Number == 0
	}
	return false
}

func (r *replay) moveAmount(entry *record.Entry) {
	r.debitPayer(entry)
	r.creditPayee(entry)
}

func (r *replay) debitPayer(entry *record.Entry) {
	if balance := r.findBalance(entry.From); balance != nil {
		if available := *balance - min(*balance, r.reserved[entry.From]); available < entry.Amount {
			r.receipts.addViolation("overdraft: entry %d of block %d takes %d from %v, which has %d available", entry.Index, entry.Height, entry.Amount, entry.From, available)
		}
		*balance -= entry.Amount
	}
}

func (r *replay) creditPayee(entry *record.Entry) {
	if balance := r.findBalance(entry.To); balance != nil {
		*balance += entry.Amount
	}
}

// compareBalances checks the leading ranges that were read at or below height, and returns the others.
func (r *replay) compareBalances(closing []record.Balances, height uint64) []record.Balances {
	for ; len(closing) > 0 && closing[0].Height <= height; closing = closing[1:] {
		balances := &closing[0]
		for offset, actual := range balances.Amounts {
			account := types.Account{Member: balances.Member, Number: balances.FirstAccount + uint32(offset)}
			if expected := r.findBalance(account); expected == nil {
				r.reads.addViolation("%v has a closing balance, but no opening balance", account)
			} else if actual != *expected {
				r.reads.addViolation("%v has balance %d at height %d, but the entries give %d", account, actual, balances.Height, *expected)
			}
			if offset < len(balances.Reserved) && r.shard.Shard.OwnsAccount(account) && balances.Reserved[offset] != r.reserved[account] {
				r.reads.addViolation("%v has %d reserved at height %d, but its holds give %d", account, balances.Reserved[offset], balances.Height, r.reserved[account])
			}
		}
		r.reads.markExercised(true)
		r.reads.addCount("balance_count", len(balances.Amounts))
	}
	return closing
}
