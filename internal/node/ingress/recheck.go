package ingress

import (
	"context"
	"slices"
	"time"

	"marlowe.example/marrow/internal/replica/mempool"
	"marlowe.example/marrow/types"
)

// maxUncheckedBlocks separates the ledger checks of a transaction that stays pending.
const maxUncheckedBlocks = 4

// waitForAnswers waits until s has no pending item or deadline has passed, and leaves every answer true at s.at.
// The pending table follows only accepted IDs, so the admission is repeated for the other answers.
func (in *Ingress) waitForAnswers(ctx context.Context, s *submission, deadline time.Time) error {
	for s.hasTrackedItem() {
		in.pending.waitForOutcomes(ctx, s, deadline)
		if s.at.Height == s.checkedHeight || s.hasOnlyOutcomes() {
			return nil
		}
		hasMissedBlocks := s.hasMissedBlocks
		if hasReopened := in.reopenInvalidTransactions(s); hasReopened || hasMissedBlocks || s.hasUntrackedAnswer() || in.listStalledItems(s) != nil {
			if err := in.admitSubmissions(ctx, group{s}); err != nil {
				return err
			}
		}
		if hasMissedBlocks {
			in.forwardAgain(ctx, s)
		}
		if s.checkedHeight = s.at.Height; ctx.Err() != nil || !time.Now().Before(deadline) {
			break
		}
	}
	return nil //nolint:nilerr // The end of ctx ends the wait, and the items are answered as pending.
}

// isPending reports whether the mempool took the transaction, and all its items wait for their outcomes.
func (t *transaction) isPending() bool {
	return t.isForwarded && !slices.ContainsFunc(t.items, func(i item) bool { return !i.isTracked() })
}

// forwardAgain passes the pending transactions of s, which has just been admitted again, to the mempool. A snapshot sync empties that.
func (in *Ingress) forwardAgain(ctx context.Context, s *submission) {
	var pending []*mempool.Transaction
	for index := range s.transactions {
		if transaction := &s.transactions[index]; transaction.isPending() && !transaction.hasKnownID {
			pending = append(pending, transaction.raw)
		}
	}
	if len(pending) > 0 {
		// A refusal must not reach the client, because the first copy can still settle. The client sends a pending transaction again.
		_, _ = in.config.Node.AddTransactions(ctx, pending, s.checkedHeight)
	}
}

// reopenInvalidTransactions marks for another admission the pending transactions that the
// ledger now refuses, as after a key change. No block includes those, but the mempool keeps them.
func (in *Ingress) reopenInvalidTransactions(s *submission) (hasReopened bool) {
	for index := range s.transactions {
		transaction := &s.transactions[index]
		if transaction.isPending() && in.config.Ledger.CheckTransaction(transaction.raw.RawTransaction) != nil {
			transaction.isForwarded, hasReopened = false, true
		}
	}
	return hasReopened
}

// newValidityCheck returns a function that reports whether entry has a transaction that the ledger accepts, and
// that has expired neither in the table nor at checkedTime, which can be later. It checks each transaction at most once.
func (in *Ingress) newValidityCheck(checkedTime time.Time) func(entry *pendingID) bool {
	verdicts := map[*types.RawTransaction]bool{}
	return func(entry *pendingID) bool {
		transactions, blockTime := in.pending.readTransactions(entry)
		return slices.ContainsFunc(transactions, func(raw *types.RawTransaction) bool {
			if _, isChecked := verdicts[raw]; !isChecked {
				verdicts[raw] = !blockTime.After(raw.Expiry) && !checkedTime.After(raw.Expiry) && in.config.Ledger.CheckTransaction(*raw) == nil
			}
			return verdicts[raw]
		})
	}
}

// listStalledItems returns the expired items and partial repeats of s that wait only for transactions which the ledger now refuses.
func (in *Ingress) listStalledItems(s *submission) (stalled []*item) {
	hasValidTransaction := in.newValidityCheck(s.at.BlockTime)
	for index := range s.transactions {
		transaction := &s.transactions[index]
		if !s.at.BlockTime.After(transaction.raw.Expiry) && !slices.ContainsFunc(transaction.items, func(i item) bool { return i.block != nil }) {
			continue
		}
		for itemIndex := range transaction.items {
			if item := &transaction.items[itemIndex]; item.isTracked() && !hasValidTransaction(item.pending) {
				stalled = append(stalled, item)
			}
		}
	}
	return stalled
}

// detachStalledItems ends the wait of the stalled items of submissions, which have just been registered.
func (in *Ingress) detachStalledItems(submissions group) {
	for _, s := range submissions {
		for _, item := range in.listStalledItems(s) {
			// A block after s.at may contain the transaction that it has made invalid.
			if in.config.Ledger.Registry().Height == s.at.Height {
				item.pending = nil
			}
		}
	}
}

// readPendingStatuses is the table's readStatuses, with the status unknown for an ID whose transactions the ledger now refuses.
func (in *Ingress) readPendingStatuses(digests []types.IDDigest) []types.Status {
	statuses, entries := in.pending.readStatuses(digests)
	hasValidTransaction := in.newValidityCheck(time.Time{})
	for index, entry := range entries {
		if !hasValidTransaction(entry) {
			statuses[index] = types.StatusUnknown
		}
	}
	return statuses
}

// isTracked reports whether the item waits for an entry of the pending table.
func (i *item) isTracked() bool { return i.pending != nil && i.transaction.problem == nil }

func (s *submission) hasTrackedItem() bool {
	return slices.ContainsFunc(s.items, func(i item) bool { return i.isTracked() })
}

// hasUntrackedAnswer reports whether s has an expiry, a partial repeat or a refusal that a later block can make untrue.
func (s *submission) hasUntrackedAnswer() bool {
	return s.hasStateRefusal() ||
		slices.ContainsFunc(s.items, func(i item) bool { return i.transaction.problem == nil && i.block == nil && i.pending == nil })
}

// hasOnlyOutcomes reports whether each transaction is accepted and has all its outcomes, which no block changes.
func (s *submission) hasOnlyOutcomes() bool {
	for index := range s.items {
		if item := &s.items[index]; item.block == nil || item.transaction.problem != nil {
			return false
		}
	}
	return true
}
