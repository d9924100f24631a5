package run

import (
	"context"
	"crypto"
	"slices"
	"time"

	"marlowe.example/marrow/client"
	"marlowe.example/marrow/types"
)

// SettleBatch is CheckPayments and SendRemaining for transfers whose IDs are distinct, and usually new. It looks an ID
// up only if the node or an earlier release may know it. The results are valid even with an error.
func (r *Run) SettleBatch(ctx context.Context, key crypto.Signer) error {
	r.resetResults()
	if r.RemainingIndexes = r.ListIndexes(); !r.mayPredateVersion5(ctx) {
		// A node refuses a whole transaction for one pruned ID, and a repeat needs no working key.
		if err := r.SendLatest(ctx, key); err == nil || ctx.Err() != nil {
			return err
		}
	}
	if err := r.CheckPayments(ctx); err != nil {
		return err
	}
	return r.SendLatest(ctx, key)
}

// mayPredateVersion5 reports whether checkEarlierReleases can decide a transfer.
func (r *Run) mayPredateVersion5(ctx context.Context) bool {
	return slices.ContainsFunc(r.RemainingIndexes, func(index int) bool {
		payment := r.GetLegacyPayment(index)
		if payment == nil {
			return false
		}
		activation, err := r.Client.GetVersion5Activation(ctx)
		return err != nil || !activation.IsActive || (!activation.Time.IsZero() && !payment.ComputeResendStart().After(activation.Time))
	})
}

// SendLatest is SendRemaining with the latest outcome of each repeated payment, where a node answers with the first.
func (r *Run) SendLatest(ctx context.Context, key crypto.Signer) error {
	sentAt := time.Now()
	if err := r.SendRemaining(ctx, key, nil); err != nil {
		return err
	}
	return r.checkIDs(ctx, slices.DeleteFunc(slices.Clone(r.RemainingIndexes), func(index int) bool {
		result := &r.Results[index]
		return !result.Status.IsOpen() || result.Receipt.BlockTime.After(sentAt)
	}))
}

// LookUpResults returns the latest result of each of the member's ids, which may be secondary IDs.
func (c Config) LookUpResults(ctx context.Context, ids []string) ([]Result, error) {
	r := Run{Config: c, Results: make([]Result, len(ids))}
	indexes := make([]int, len(ids))
	for index := range indexes {
		indexes[index] = index
	}
	listIDs := func(index int) []string { return ids[index : index+1] }
	return r.Results, c.lookUpRows(ctx, indexes, listIDs, true, func(index int, lookups []client.Lookup) error {
		switch lookup := &lookups[0]; {
		case lookup.Receipt != nil:
			r.Results[index] = r.newReceiptResult(lookup.Receipt)
		case isPruned(lookup):
			r.Results[index] = Result{Status: types.StatusUnknown, Reason: ReasonPruned, Cause: newPrunedError(lookup.ID)}
		default:
			r.Results[index] = Result{Status: lookup.Status}
		}
		return nil
	})
}

// ConvertReceipt returns the result that receipt proves.
func (c Config) ConvertReceipt(receipt *types.Receipt) Result {
	return (&Run{Config: c}).newReceiptResult(receipt)
}
