// Package run pays a payment file: it looks up the IDs of its transfers, and signs the rest. It keeps no state
// between runs. The ledger refuses a used ID, so neither a stale lookup nor a concurrent run can pay twice.
package run

import (
	"context"
	"crypto"
	"fmt"
	"slices"

	"marlowe.example/marrow/client"
	"marlowe.example/marrow/internal/payment"
	"marlowe.example/marrow/internal/payment/identity"
	"marlowe.example/marrow/internal/payment/table"
	"marlowe.example/marrow/types"
)

// Config is what the runs of one member share.
type Config struct {
	Client  *client.Client
	Genesis *types.Genesis
	Member  string
	// ConfirmedIDs are those of payments that the operator has found to be new. Only a used ID or UETR, or an unstable ID, refuses them.
	ConfirmedIDs map[string]bool
	// ConfirmationRemedy, unless empty, says how to pay what an earlier release may have paid.
	ConfirmationRemedy string
	// KeepsReceipts sets Result.Receipt.
	KeepsReceipts bool
	// AcceptsPruned makes a pruned ID the result of its own transfer, as in a message, and not an error.
	AcceptsPruned bool
	// OnLookup, unless nil, is called concurrently after each answer of a node, with counts of transfers.
	OnLookup func(finishedCount, totalCount int)
}

// Run is one run over a valid file.
type Run struct {
	Config
	*payment.File
	// Results has one element per transfer, once CheckPayments has started.
	Results []Result
	// RemainingIndexes are those of the transfers that CheckPayments has found to be payable.
	RemainingIndexes []int
	// ResolveConflicts, unless nil, lets CheckFile replace the conflicts that are repeats, before they withhold anything.
	ResolveConflicts func() error
	// onAbsence, unless nil, is called concurrently for each lookup of an ID that is not used.
	onAbsence func(*client.Lookup)
}

// CheckPayments sets the result of each transfer that must not be sent, and RemainingIndexes. It sends nothing.
func (r *Run) CheckPayments(ctx context.Context) error {
	r.resetResults()
	indexes := r.ListIndexes()
	if err := r.checkIDs(ctx, indexes); err != nil {
		return err
	}
	if err := r.ExplainRejectedResends(ctx); err != nil {
		return err
	}
	if r.IsTable() {
		if err := r.checkRowIDs(ctx, r.selectUndecided(indexes)); err != nil {
			return err
		}
	}
	if err := r.checkEarlierReleases(ctx, indexes); err != nil {
		return err
	}
	if err := r.checkSecondaryIDs(ctx, r.selectUndecided(indexes)); err != nil {
		return err
	}
	r.refuseRepeatsWithinFile()
	r.RemainingIndexes = r.selectUndecided(indexes)
	return nil
}

func (r *Run) resetResults() {
	r.Results = slices.Repeat([]Result{{Status: types.StatusUnknown}}, len(r.Transfers))
}

func (r *Run) selectUndecided(indexes []int) []int {
	return slices.DeleteFunc(slices.Clone(indexes), func(index int) bool { return r.Results[index].isDecided() })
}

// ListRemaining returns a copy of the transfers at RemainingIndexes.
func (r *Run) ListRemaining() []types.Transfer { return r.selectTransfers(r.RemainingIndexes) }

func (r *Run) selectTransfers(indexes []int) []types.Transfer {
	transfers := make([]types.Transfer, len(indexes))
	for position, index := range indexes {
		transfers[position] = r.Transfers[index]
	}
	return transfers
}

// checkIDs sets the results of the transfers at indexes whose IDs are used. A pruned ID fails a table, which is paid
// only if each of its IDs is new or is proven to be that of its row.
func (r *Run) checkIDs(ctx context.Context, indexes []int) error {
	listIDs := func(index int) []string { return []string{r.Transfers[index].ID} }
	return r.lookUpRows(ctx, indexes, listIDs, r.AcceptsPruned || r.Message != nil, func(index int, lookups []client.Lookup) error {
		if receipt := lookups[0].Receipt; receipt != nil {
			r.Results[index] = r.compareReceipt(index, receipt)
		} else if isPruned(&lookups[0]) {
			r.Results[index] = Result{Status: types.StatusUnknown, Reason: ReasonPruned,
				Cause: newPrunedError(lookups[0].ID)}
		} else if r.onAbsence != nil {
			r.onAbsence(&lookups[0])
		}
		return nil
	})
}

// checkRowIDs refuses the rows at indexes whose IDs must not be signed.
func (r *Run) checkRowIDs(ctx context.Context, indexes []int) (err error) {
	activation := client.Version5Activation{IsActive: true}
	if slices.ContainsFunc(indexes, func(index int) bool { return hasSecondaryIDs(r.Transfers[index]) }) {
		if activation, err = r.Client.GetVersion5Activation(ctx); err != nil {
			return err
		}
	}
	r.refuseUnstableIDs(indexes, activation.IsActive)
	return nil
}

func (r *Run) refuseUnstableIDs(indexes []int, allowsSecondaryIDs bool) {
	for _, index := range indexes {
		id := r.Transfers[index].ID
		if err := identity.CheckStable(id); err != nil {
			r.Results[index] = newRefusal(ReasonUnstableID, err)
		} else if err := identity.CheckUnrounded(id); err != nil && !r.ConfirmedIDs[id] {
			r.Results[index] = newRefusal(ReasonUnstableID, fmt.Errorf("%w; %s", err, confirmationRemedy))
		} else if !allowsSecondaryIDs && hasSecondaryIDs(r.Transfers[index]) {
			r.Results[index] = newRefusal(ReasonUnstableID, fmt.Errorf("a spreadsheet may change id %q, which the ledger "+
				"recognizes only from protocol version 5 on: if the row is unpaid, give it a prefix such as inv-", id))
		}
	}
}

// ListCauses returns a line for each result that has a Cause, up to a limit.
func (r *Run) ListCauses() string { return r.collectCauses().FormatLines() }

func (r *Run) collectCauses() *table.RowErrors {
	problems := r.NewRowErrors()
	for index := range r.Results {
		problems.Add(r.RowNumbers[index], r.Results[index].Cause)
	}
	return problems
}

// SendRemaining signs and sends the transfers at RemainingIndexes, and sets their results, also with an error.
// onProgress is as for client.Client.Pay.
func (r *Run) SendRemaining(ctx context.Context, key crypto.Signer, onProgress func(finishedCount int)) error {
	return r.sendTransfers(ctx, key, r.RemainingIndexes, r.Client.Pay, onProgress)
}

// payFunc is client.Client.Pay or PayInOrder.
type payFunc func(context.Context, crypto.Signer, []types.Transfer, func(finishedCount int)) ([]client.Outcome, error)

func (r *Run) sendTransfers(ctx context.Context, key crypto.Signer, indexes []int, pay payFunc, onProgress func(finishedCount int)) error {
	if len(indexes) == 0 {
		return nil
	}
	if err := r.limitSecondaryIDs(ctx, indexes); err != nil {
		return err
	}
	outcomes, err := pay(ctx, key, r.selectTransfers(indexes), onProgress)
	var contestedIndexes []int
	for position := range outcomes {
		index, outcome := indexes[position], &outcomes[position]
		if r.Results[index] = newOutcomeResult(outcome); outcome.Error != nil || outcome.IsDuplicatePayment() {
			contestedIndexes = append(contestedIndexes, index)
		}
		if outcome.Status == types.StatusTimedOut {
			r.Results[index] = r.newReceiptResult(outcome.Receipt())
		}
		if r.KeepsReceipts {
			r.Results[index].outcome = outcome
		}
	}
	if err != nil {
		return err
	}
	return r.explainContested(ctx, contestedIndexes)
}

// limitSecondaryIDs removes from the transfers at indexes the secondary IDs that the network does not allow yet.
func (r *Run) limitSecondaryIDs(ctx context.Context, indexes []int) error {
	maxCount := r.Genesis.ProtocolVersion().GetSecondaryIDLimit()
	if !slices.ContainsFunc(indexes, func(index int) bool { return r.Transfers[index].CountItems() > 1+maxCount }) {
		return nil
	}
	protocol, err := r.Client.GetProtocol(ctx)
	if err != nil {
		return err
	}
	maxCount = protocol.Version.GetSecondaryIDLimit()
	for _, index := range indexes {
		r.Transfers[index].SecondaryIDs, _ = r.Transfers[index].SecondaryIDs.Truncate(maxCount)
	}
	return nil
}

// explainContested looks up which payments have taken the IDs of the transfers at indexes since CheckPayments.
func (r *Run) explainContested(ctx context.Context, indexes []int) error {
	listIDs := func(index int) []string {
		return append([]string{r.Transfers[index].ID}, r.Transfers[index].SecondaryIDs.List()...)
	}
	return r.lookUpRows(ctx, indexes, listIDs, true, func(index int, lookups []client.Lookup) error {
		result := &r.Results[index]
		if receipt := lookups[0].Receipt; receipt != nil {
			*result = r.compareReceipt(index, receipt)
		}
		for _, lookup := range lookups[1:] {
			if lookup.Receipt == nil || result.Reason != ReasonDuplicate || lookup.Receipt.ID == lookups[0].ID {
				continue
			} else if repeat := newRepeatResult(&r.Transfers[index], lookup.ID, lookup.Receipt); !repeat.IsDuplicate {
				*result = repeat
				break
			} else {
				result.Cause, result.IsDuplicate = repeat.Cause, true
			}
		}
		return nil
	})
}
