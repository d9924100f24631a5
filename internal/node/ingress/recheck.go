package ingress

import (
	"context"
	"slices"
	"time"

	"marlowe.example/marrow/types"
)

// maxUncheckedBlocks separates the ledger checks of a transaction that stays pending.
const maxUncheckedBlocks = 4

// waitForAnswers waits until s has no pending item or deadline has passed, and leaves every answer true at s.at.
// The pending table follows only accepted IDs, so the admission is repeated for the other answers.
func (in *Ingress) waitForAnswers(ctx context.Context, s *submission, deadline time.Time) error {
	for s.hasTrackedItem() {
		in.pending.waitForOutcomes(ctx, s, time.Until(deadline))
		if s.at.Height == s.checkedHeight {
			return nil
		}
		if hasReopened := in.reopenInvalidTransactions(s); hasReopened || s.hasMissedBlocks || s.hasUntrackedAnswer() {
			if err := in.admitSubmissions(ctx, group{s}); err != nil {
				return err
			}
		}
		if s.checkedHeight = s.at.Height; ctx.Err() != nil || !time.Now().Before(deadline) {
			break
		}
	}
	return nil //nolint:nilerr // The end of ctx ends the wait, and the items are answered as pending.
}

// reopenInvalidTransactions marks for another admission the pending transactions that the
// ledger now refuses, as after a key change. No block includes those, but the mempool keeps them.
func (in *Ingress) reopenInvalidTransactions(s *submission) (hasReopened bool) {
	for index := range s.transactions {
		transaction := &s.transactions[index]
		isPending := transaction.isForwarded && !slices.ContainsFunc(transaction.items, func(i item) bool { return !i.isTracked() })
		if isPending && in.config.Ledger.CheckTransaction(transaction.raw) != nil {
			transaction.isForwarded, hasReopened = false, true
		}
	}
	return hasReopened
}

// readPendingStatuses is the table's readStatuses, with the status unknown for an ID whose transaction the ledger now refuses.
func (in *Ingress) readPendingStatuses(digests []types.IDDigest) []types.Status {
	statuses, indexesByTransaction := in.pending.readStatuses(digests)
	for raw, indexes := range indexesByTransaction {
		if in.config.Ledger.CheckTransaction(*raw) == nil {
			continue
		}
		for _, index := range indexes {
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
