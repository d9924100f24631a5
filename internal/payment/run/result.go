package run

import (
	"fmt"
	"time"

	"marlowe.example/marrow/client"
	"marlowe.example/marrow/internal/payment/identity"
	"marlowe.example/marrow/types"
)

// StatusRefused is that of a transfer that was not sent, or whose ID has a receipt for other content.
const StatusRefused types.Status = "refused"

// The reasons of a refusal.
const (
	// ReasonConflict marks an ID that is used for other content.
	ReasonConflict = string(client.CodeIDConflict)
	// ReasonDuplicate marks a payment of which a secondary ID is used, or whose ID its own message repeats.
	ReasonDuplicate = string(client.CodeDuplicatePayment)
	// ReasonPruned marks an ID or a secondary ID that is used, and whose receipt no node has.
	ReasonPruned     = string(client.CodePruned)
	ReasonUnstableID = "unstable_id"
	// ReasonEarlierRelease marks a payment that a release before protocol version 5 may have made.
	ReasonEarlierRelease = "earlier_release"
)

const confirmationRemedy = "if it is a new payment, list its id in --confirm-new"

// Result is what is known about one transfer.
type Result struct {
	Status types.Status
	// Reason is the ledger's reason for a rejection, or that of a refusal.
	Reason string
	// ReasonCode is the payee's, if it has rejected a hold.
	ReasonCode types.ReasonCode
	// FirstStatus is reserved or queued if Status is a later outcome.
	FirstStatus types.Status
	// Height is that of the transfer's own receipt, or 0.
	Height uint64
	// Cause explains Reason, unless that suffices.
	Cause error
	// IsDuplicate says that a receipt, or the message itself, shows one of the IDs to belong to another payment.
	IsDuplicate bool
	// Receipt is set for an open payment, and by a lookup with Config.KeepsReceipts.
	Receipt *types.Receipt
	// outcome is set by a submission with Config.KeepsReceipts.
	outcome *client.Outcome
}

// BuildReceipt sets r.Receipt after a submission with Config.KeepsReceipts, if its outcome has one.
func (r *Result) BuildReceipt() {
	if r.Receipt == nil && r.outcome != nil {
		r.Receipt = r.outcome.Receipt()
	}
}

func (r *Result) isDecided() bool { return r.Status != types.StatusUnknown || r.Reason != "" }

func newRefusal(reason string, cause error) Result {
	return Result{Status: StatusRefused, Reason: reason, Cause: cause}
}

func newDuplicate(cause error) Result {
	return Result{Status: StatusRefused, Reason: ReasonDuplicate, Cause: cause, IsDuplicate: true}
}

func newOutcomeResult(outcome *client.Outcome) Result {
	if outcome.Error != nil {
		return newRefusal(string(outcome.Error.Code), outcome.Error)
	}
	result := Result{Status: outcome.Status, Reason: outcome.Reason, IsDuplicate: outcome.IsDuplicatePayment()}
	if outcome.HasReceipt() {
		result.Height = outcome.Height
	}
	if outcome.Status.IsOpen() {
		result.Receipt = outcome.Receipt()
	}
	return result
}

func (r *Run) newReceiptResult(receipt *types.Receipt) Result {
	result := Result{
		Status: receipt.Status, Reason: receipt.Reason, Height: receipt.Height,
		ReasonCode: GetPayeeReason(receipt), IsDuplicate: receipt.Reason == ReasonDuplicate,
	}
	// A queued payment that arrives after its deadline has no first outcome, but it is no hold either.
	if receipt.FirstHeight != 0 || (receipt.Kind == types.ItemQueued && receipt.Status == types.StatusTimedOut) {
		result.FirstStatus = receipt.Kind.GetOpenOutcome().Status()
	}
	if r.KeepsReceipts || receipt.Status.IsOpen() {
		result.Receipt = receipt
	}
	return result
}

// GetPayeeReason returns the code with which the payee has rejected the hold of receipt, or zero.
func GetPayeeReason(receipt *types.Receipt) types.ReasonCode {
	if receipt.Kind != types.ItemHold {
		return types.ReasonCode{}
	}
	return receipt.ReasonCode
}

// FormatReason appends code to reason, unless it is zero.
func FormatReason(reason string, code types.ReasonCode) string {
	if code == (types.ReasonCode{}) {
		return reason
	}
	return reason + " " + code.String()
}

// HasSameKind reports whether the kinds allow first and second to be one item. A payment is the same with
// and without a hold or a queue, so a run with other flags reports the outcome of the first.
func HasSameKind(first, second *types.Transfer) bool {
	return first.Kind == second.Kind || (first.GetKind().IsPayment() && second.GetKind().IsPayment())
}

func newPrunedError(id string) error {
	return fmt.Errorf("id %q is used in a pruned block or on a predecessor network: "+
		"look up its outcome on a node that has that block", id)
}

// compareReceipt returns the result of the transfer at index, whose ID has receipt.
func (r *Run) compareReceipt(index int, receipt *types.Receipt) Result {
	transfer := &r.Transfers[index]
	paid, err := receipt.ParseTransfer(r.Genesis.Decimals)
	hasSameID := err == nil && receipt.ID == transfer.ID && HasSameKind(&paid, transfer)
	hasSameAmount := hasSameID && paid.Amount == transfer.Amount
	hasSameAccounts := paid.From == transfer.From && paid.To == transfer.To
	if hasSameAmount && hasSameAccounts && (paid.Memo == transfer.Memo || r.IsResentPayment(index, receipt)) {
		return r.newReceiptResult(receipt)
	}
	tag, messageHash := identity.ParseMemo(transfer.Memo)
	paidTag, paidMessageHash := identity.ParseMemo(paid.Memo)
	result := newRefusal(ReasonConflict, NewConflictProblem(receipt))
	// This very payment may be paid: with another directory, or before an editor has changed its message's text.
	result.IsDuplicate = !hasSameAmount || (paidTag != tag && paidMessageHash != messageHash)
	return result
}

// IsResentPayment reports whether receipt is for the payment of Message at index, under any MsgId and CreDtTm.
// The tag covers the parties as the message names them, so the accounts that a directory selects are not compared.
func (r *Run) IsResentPayment(index int, receipt *types.Receipt) bool {
	// maxUndatedDelay is less than the period of any recurring payment.
	const maxUndatedDelay = 12 * time.Hour
	transfer := &r.Transfers[index]
	tag, _ := identity.ParseMemo(transfer.Memo)
	paidTag, _ := identity.ParseMemo(receipt.Memo)
	creationTime, isUndated := r.UndatedCreationTimes[index]
	return (r.Message != nil || r.IsSignedMessage) && paidTag == tag && receipt.ID == transfer.ID &&
		receipt.Amount == types.FormatAmount(transfer.Amount, r.Genesis.Decimals) &&
		(!isUndated || receipt.Memo == transfer.Memo || creationTime.Sub(receipt.BlockTime).Abs() < maxUndatedDelay)
}

func describeReceipt(receipt *types.Receipt) string {
	return fmt.Sprintf("%q, which was %s at height %d", receipt.ID, receipt.Status, receipt.Height)
}

// NewConflictProblem returns the problem of an item whose ID has receipt, which is for other content.
func NewConflictProblem(receipt *types.Receipt) *client.Problem {
	if receipt.SecondaryID != "" {
		return client.NewProblem(client.CodeIDConflict,
			"ID %q was used at height %d as a reference of the payment %q: %s",
			receipt.SecondaryID, receipt.Height, receipt.ID, DescribeContent(receipt))
	}
	return client.NewProblem(client.CodeIDConflict, "ID %q was used at height %d for other content: %s",
		receipt.ID, receipt.Height, DescribeContent(receipt))
}

// DescribeContent returns the transfer or the operation of receipt in one line.
func DescribeContent(receipt *types.Receipt) string {
	if receipt.Operation != nil {
		return fmt.Sprintf("%s by %s", receipt.Operation.Kind, receipt.Member)
	}
	if receipt.Kind.IsResolution() || receipt.Kind.IsMessage() {
		action := types.Transfer{Kind: receipt.Kind, From: receipt.From, To: receipt.To, Memo: receipt.Memo}
		payer, paymentID := action.GetSubject()
		return fmt.Sprintf("%s by %s of the payment %q of %s",
			FormatReason(receipt.Kind.String(), receipt.ReasonCode), receipt.Member, paymentID, payer)
	}
	description := fmt.Sprintf("%s from %v to %v", receipt.Amount, receipt.From, receipt.To)
	if receipt.Memo != "" {
		description += fmt.Sprintf(", memo %q", receipt.Memo)
	}
	return description
}
