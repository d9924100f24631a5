package cli

import (
	"context"
	"errors"
	"slices"
	"time"

	"marlowe.example/marrow/client"
	"marlowe.example/marrow/types"
)

// Nodes refuse a transaction of which only some IDs have outcomes, but no refusal has a proof. Its lease would
// have to last until the expiry, and would block the file with the remaining rows. So "tx submit" sends neither.

var errPartialRepeat = errors.New("the transaction is not sent, because only some of its IDs have outcomes: sign the others again with the same IDs")

// isPartialRepeatError reports whether err is that of findPartialRepeat or of a node's refusal, which another submission would repeat.
func isPartialRepeatError(err error, outcomes []client.Outcome) bool {
	return errors.Is(err, errPartialRepeat) ||
		(errors.Is(err, client.ErrOutcomeUnknown) && slices.ContainsFunc(outcomes, func(outcome client.Outcome) bool { return outcome.IsPartialRepeat }))
}

// receiptProof is the proof of an outcome whose receipt a lookup has verified.
type receiptProof struct{ receipt *types.Receipt }

func (p receiptProof) BuildReceipt(uint32) *types.Receipt { return p.receipt }

// isPartialRepeat reports whether the rows are one signed transaction, and only some of them had an outcome at the start.
func (r *paymentRun) isPartialRepeat() bool {
	return r.key == nil && len(r.remaining) > 0 && len(r.remaining) < len(r.Transfers)
}

// findPartialRepeat returns the outcomes and errPartialRepeat, or nothing if the transaction with expiry may be sent.
func (r *paymentRun) findPartialRepeat(ctx context.Context, expiry time.Time) ([]client.Outcome, error) {
	if !r.isPartialRepeat() {
		return nil, nil
	}
	if isExpired, err := r.connection.isExpired(ctx, expiry); isExpired || err != nil {
		return nil, err
	}
	// The same transaction may have become final during the first lookup.
	if err := r.lookUpOutcomes(ctx, r.remainingIndexes); err != nil || len(r.listUnpaidIndexes()) == 0 {
		return nil, err
	}
	for index := range r.outcomes {
		if r.outcomes[index].ID = r.Transfers[index].ID; r.outcomes[index].Error != nil {
			r.outcomes[index] = client.Outcome{ID: r.Transfers[index].ID, Error: r.outcomes[index].Error}
		}
	}
	return r.outcomes, errPartialRepeat
}
