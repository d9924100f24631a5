package run

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"marlowe.example/marrow/client"
	"marlowe.example/marrow/internal/payment/identity"
	"marlowe.example/marrow/types"
)

// ReasonMessageConflict marks a payment that is not sent, because another one of its message has a conflicting ID.
const ReasonMessageConflict = "message_conflict"

const prunedPayment = "a payment in a pruned block or on a predecessor network"

// checkSecondaryIDs sets the results of the transfers at indexes of which a secondary ID is used, or that repeat the
// payment of a related ID.
func (r *Run) checkSecondaryIDs(ctx context.Context, indexes []int) error {
	listIDs := func(index int) []string {
		ids := r.Transfers[index].SecondaryIDs.List()
		for _, related := range r.listRelatedIDs(index) {
			ids = append(ids, related.ID)
		}
		return ids
	}
	hasOwnOutcome := r.collectIDsWithOutcomes()
	return r.lookUpRows(ctx, indexes, listIDs, true, func(index int, lookups []client.Lookup) error {
		transfer, secondaryCount := &r.Transfers[index], len(lookups)-len(r.listRelatedIDs(index))
		for _, lookup := range lookups[:secondaryCount] {
			switch receipt := lookup.Receipt; {
			case receipt == nil && !isPruned(&lookup):
			case receipt != nil && receipt.ID == transfer.ID: // It has an outcome since checkIDs.
				return r.checkIDs(ctx, []int{index})
			case r.omitConfirmedID(index, lookup.ID):
			case receipt != nil && hasOwnOutcome[receipt.ID] && slices.Contains(r.RelatedIDs[receipt.ID], identity.RelatedID{ID: lookup.ID}):
				removeSecondaryID(transfer, lookup.ID)
			case receipt != nil:
				r.Results[index] = newRepeatResult(transfer, lookup.ID, receipt)
				return nil
			default:
				r.Results[index] = newRefusal(ReasonPruned,
					describeRepeat(transfer, lookup.ID, prunedPayment))
			}
		}
		r.checkRelatedIDs(index, lookups[secondaryCount:], hasOwnOutcome)
		return nil
	})
}

// collectIDsWithOutcomes returns the IDs of the file's payments that have their own receipts, if the file has related IDs.
// Another payment of the same file is no export of those, even if an earlier message has paid them.
func (r *Run) collectIDsWithOutcomes() map[string]bool {
	hasOwnOutcome := map[string]bool{}
	for index := 0; index < len(r.Results) && len(r.RelatedIDs) > 0; index++ {
		if r.Results[index].Status.HasReceipt() {
			hasOwnOutcome[r.Transfers[index].ID] = true
		}
	}
	return hasOwnOutcome
}

func (r *Run) listRelatedIDs(index int) []identity.RelatedID {
	if id := r.Transfers[index].ID; !r.ConfirmedIDs[id] {
		return r.RelatedIDs[id]
	}
	return nil
}

// checkRelatedIDs takes the lookups of the result of listRelatedIDs.
func (r *Run) checkRelatedIDs(index int, lookups []client.Lookup, hasOwnOutcome map[string]bool) {
	transfer := &r.Transfers[index]
	for position, related := range r.listRelatedIDs(index) {
		switch receipt := lookups[position].Receipt; {
		case receipt != nil && !hasOwnOutcome[receipt.ID] && related.IsRepeatedBy(transfer, receipt, r.Genesis.Decimals):
			r.Results[index] = newDuplicate(newRepeatError(describeReceipt(receipt)))
			return
		case isPruned(&lookups[position]) && related.RowSince == nil:
			r.Results[index] = newRefusal(ReasonPruned, newRepeatError(prunedPayment))
		}
	}
}

// isDerivedID reports whether a distinct payment can share secondaryID with transfer, which is so unless it is a UETR.
func isDerivedID(transfer *types.Transfer, secondaryID string) bool {
	return identity.IsDigest(secondaryID) || secondaryID == identity.FormatCanonicalID(transfer.ID)
}

// omitConfirmedID removes secondaryID from the transfer at index, if it is derived and the payment is confirmed.
func (r *Run) omitConfirmedID(index int, secondaryID string) (isOmitted bool) {
	transfer := &r.Transfers[index]
	if isOmitted = r.ConfirmedIDs[transfer.ID] && isDerivedID(transfer, secondaryID); isOmitted {
		removeSecondaryID(transfer, secondaryID)
	}
	return isOmitted
}

func removeSecondaryID(transfer *types.Transfer, secondaryID string) {
	transfer.SecondaryIDs[slices.Index(transfer.SecondaryIDs[:], secondaryID)] = ""
}

// newRepeatResult returns the result of transfer, whose secondaryID the payment of original has used.
//
// A payment with only an InstrId has a new ID under each MsgId, so nothing tells its resend from an equal payment. A rejection
// would make a sender issue a settled payment again, and a confirmation could confirm an unpaid one. So it stays pending.
func newRepeatResult(transfer *types.Transfer, secondaryID string, original *types.Receipt) Result {
	tag, messageHash := identity.ParseMemo(transfer.Memo)
	paidTag, paidMessageHash := identity.ParseMemo(original.Memo)
	if tag == paidTag && messageHash != paidMessageHash && identity.DependsOnMessageID(transfer.ID, transfer.Memo) {
		return newRefusal(ReasonDuplicate, fmt.Errorf("the payment equals %s, and may be its resend; %s", describeReceipt(original), confirmationRemedy))
	}
	return newDuplicate(describeRepeat(transfer, secondaryID, describeReceipt(original)))
}

// MayRejectResend reports whether receipt, which may be nil, may reject the resend that newRepeatResult describes.
func MayRejectResend(receipt *types.Receipt) bool {
	return receipt != nil && receipt.Reason == ReasonDuplicate && identity.DependsOnMessageID(receipt.ID, receipt.Memo)
}

// ExplainRejectedResends looks up the original of each transfer whose own receipt may reject such a resend, unless its
// result has a Cause. After an error, those results are unknown.
func (r *Run) ExplainRejectedResends(ctx context.Context) error {
	var indexes []int
	for index := range r.Results {
		result, transfer := &r.Results[index], &r.Transfers[index]
		if result.Reason == ReasonDuplicate && result.Cause == nil && identity.DependsOnMessageID(transfer.ID, transfer.Memo) {
			indexes = append(indexes, index)
		}
	}
	err := r.explainContested(ctx, indexes)
	if err != nil {
		for _, index := range indexes {
			r.Results[index] = Result{Status: types.StatusUnknown}
		}
	}
	return err
}

// describeRepeat returns the cause for transfer, whose secondaryID is that of original.
func describeRepeat(transfer *types.Transfer, secondaryID, original string) error {
	switch {
	case identity.IsDigest(secondaryID):
		return newRepeatError(original)
	case isDerivedID(transfer, secondaryID):
		return fmt.Errorf("a spreadsheet reads id %q as the same number as the id of %s; %s", transfer.ID, original,
			confirmationRemedy)
	}
	return fmt.Errorf("the UETR %q is that of %s", secondaryID, original)
}

func newRepeatError(original string) error {
	return fmt.Errorf("the payment repeats the reference, parties and amount of %s; %s", original, confirmationRemedy)
}

func (r *Run) refuseRepeatsWithinFile() {
	if r.IsTable() {
		r.refuseRepeatsWithinTable()
	} else if r.Message != nil {
		r.refuseRepeatsWithinMessage()
	}
}

// refuseRepeatsWithinTable refuses each undecided row whose canonical ID is the ID of another row, or is that of an
// earlier one too.
func (r *Run) refuseRepeatsWithinTable() {
	if !slices.ContainsFunc(r.Transfers, hasSecondaryIDs) {
		return
	}
	indexByID := make(map[string]int, len(r.Transfers))
	for index := range r.Transfers {
		indexByID[r.Transfers[index].ID] = index
	}
	for index := range r.Transfers {
		for _, id := range r.Transfers[index].SecondaryIDs.List() {
			if otherIndex, isClaimed := indexByID[id]; !isClaimed {
				indexByID[id] = index
			} else if !r.Results[index].isDecided() && !r.omitConfirmedID(index, id) {
				r.Results[index] = newDuplicate(describeRepeat(&r.Transfers[index], id, fmt.Sprint("row ", r.RowNumbers[otherIndex])))
			}
		}
	}
}

func hasSecondaryIDs(transfer types.Transfer) bool {
	return transfer.SecondaryIDs != types.SecondaryIDs{}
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
			if first := &r.Transfers[firstIndex]; first.Memo != transfer.Memo || first.Amount != transfer.Amount {
				r.Results[index].Reason = ReasonConflict
			}
			return
		}
		if !r.Results[index].isDecided() && !r.omitConfirmedID(index, id) {
			r.Results[index] = newDuplicate(describeRepeat(transfer, id, original))
			return
		}
	}
}

// WithholdAfterConflict empties RemainingIndexes, except for confirmed payments, if an ID of a message is used for
// other content. That can show that the payments were numbered again, so that a new ID belongs to a paid one.
func (r *Run) WithholdAfterConflict() {
	conflictIndex := slices.IndexFunc(r.Results, func(result Result) bool {
		return result.Reason == ReasonConflict || errors.Is(result.Cause, errUsedReference)
	})
	if r.Message == nil || conflictIndex < 0 {
		return
	}
	refusal := newRefusal(ReasonMessageConflict, fmt.Errorf("it is not sent, because the id of payment %d belongs to "+
		"other content: correct the references of the message", r.RowNumbers[conflictIndex]))
	for _, index := range r.selectUndecided(r.RemainingIndexes) {
		if !r.ConfirmedIDs[r.Transfers[index].ID] {
			r.Results[index] = refusal
		}
	}
	r.RemainingIndexes = r.selectUndecided(r.RemainingIndexes)
}
