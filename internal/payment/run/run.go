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
	// ConfirmedIDs are those of payments that the operator has found to be new. Only a used ID or UETR refuses them.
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
}

// CheckPayments sets the result of each transfer that must not be sent, and RemainingIndexes. It sends nothing.
func (r *Run) CheckPayments(ctx context.Context) error {
	r.resetResults()
	indexes := r.ListIndexes()
	if err := r.checkIDs(ctx, indexes); err != nil {
		return err
	}
	if r.IsTable() {
		r.refuseUnstableIDs(r.selectUndecided(indexes))
	}
	if err := r.checkEarlierReleases(ctx, indexes); err != nil {
		return err
	}
	if err := r.checkSecondaryIDs(ctx, r.selectUndecided(indexes)); err != nil {
		return err
	}
	if r.Message != nil {
		r.refuseRepeatsWithinMessage()
	}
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
		}
		return nil
	})
}

func (r *Run) refuseUnstableIDs(indexes []int) {
	for _, index := range indexes {
		if err := identity.CheckStable(r.Transfers[index].ID); err != nil {
			r.Results[index] = newRefusal(ReasonUnstableID, err)
		}
	}
}

// checkSecondaryIDs sets the results of the transfers at indexes of which a secondary ID is used.
func (r *Run) checkSecondaryIDs(ctx context.Context, indexes []int) error {
	listIDs := func(index int) []string { return r.Transfers[index].SecondaryIDs.List() }
	return r.lookUpRows(ctx, indexes, listIDs, true, func(index int, lookups []client.Lookup) error {
		for _, lookup := range lookups {
			switch receipt := lookup.Receipt; {
			case receipt == nil && !isPruned(&lookup):
			case receipt != nil && receipt.ID == r.Transfers[index].ID: // It has an outcome since checkIDs.
				return r.checkIDs(ctx, []int{index})
			case r.omitConfirmedDigest(index, lookup.ID):
			case receipt != nil:
				r.Results[index] = newDuplicate(describeRepeat(lookup.ID, describeReceipt(receipt)))
				return nil
			default:
				r.Results[index] = newRefusal(ReasonPruned,
					describeRepeat(lookup.ID, "a payment in a pruned block or on a predecessor network"))
			}
		}
		return nil
	})
}

// omitConfirmedDigest removes secondaryID from the transfer at index, if it is a digest and the payment is confirmed.
func (r *Run) omitConfirmedDigest(index int, secondaryID string) (isOmitted bool) {
	transfer := &r.Transfers[index]
	if isOmitted = r.ConfirmedIDs[transfer.ID] && identity.IsDigest(secondaryID); isOmitted {
		transfer.SecondaryIDs[slices.Index(transfer.SecondaryIDs[:], secondaryID)] = ""
	}
	return isOmitted
}

// describeRepeat returns the cause for a payment whose secondaryID is that of original.
func describeRepeat(secondaryID, original string) error {
	if identity.IsDigest(secondaryID) {
		return fmt.Errorf("the payment repeats the reference, accounts and amount of %s; %s", original,
			confirmationRemedy)
	}
	return fmt.Errorf("the UETR %q is that of %s", secondaryID, original)
}

// refuseRepeatsWithinMessage lets only one payment of the message have each ID: the first that has an outcome, or
// else the first. The others are refused whether or not that one settles, so that each run gives the same answer.
func (r *Run) refuseRepeatsWithinMessage() {
	firstIndexByID := make(map[string]int, len(r.Transfers))
	var undecidedIndexes, refusedIndexes []int
	for index := range r.Results {
		switch result := &r.Results[index]; {
		case result.Status == StatusRefused:
			refusedIndexes = append(refusedIndexes, index)
		case result.isDecided():
			r.claimIDs(index, firstIndexByID)
		default:
			undecidedIndexes = append(undecidedIndexes, index)
		}
	}
	// An ID that is claimed so far is used, so its conflict is one with a payment of this message.
	for _, index := range refusedIndexes {
		if _, isClaimed := firstIndexByID[r.Transfers[index].ID]; isClaimed {
			r.claimIDs(index, firstIndexByID)
		}
	}
	for _, index := range undecidedIndexes {
		r.claimIDs(index, firstIndexByID)
	}
}

// claimIDs adds the IDs of the transfer at index to firstIndexByID, and refuses it if another has claimed one.
func (r *Run) claimIDs(index int, firstIndexByID map[string]int) {
	transfer := &r.Transfers[index]
	for _, id := range append([]string{transfer.ID}, transfer.SecondaryIDs.List()...) {
		firstIndex, isClaimed := firstIndexByID[id]
		if !isClaimed {
			firstIndexByID[id] = index
			continue
		}
		original := fmt.Sprintf("payment %d of this message", r.RowNumbers[firstIndex])
		if id == transfer.ID {
			r.Results[index] = newDuplicate(fmt.Errorf("the id %q is that of %s", id, original))
			return
		}
		if !r.Results[index].isDecided() && !r.omitConfirmedDigest(index, id) {
			r.Results[index] = newDuplicate(describeRepeat(id, original))
			return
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
	outcomes, err := pay(ctx, key, r.selectTransfers(indexes), onProgress)
	var contestedIndexes []int
	for position := range outcomes {
		index, outcome := indexes[position], &outcomes[position]
		if r.Results[index] = newOutcomeResult(outcome); outcome.Error != nil || outcome.IsDuplicatePayment() {
			contestedIndexes = append(contestedIndexes, index)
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
			if lookup.Receipt != nil && result.Reason == ReasonDuplicate && lookup.Receipt.ID != lookups[0].ID {
				result.Cause, result.IsDuplicate = describeRepeat(lookup.ID, describeReceipt(lookup.Receipt)), true
			}
		}
		return nil
	})
}
