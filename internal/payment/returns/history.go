package returns

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strconv"
	"strings"

	"marlowe.example/marrow/client"
	"marlowe.example/marrow/internal/payment/run"
	"marlowe.example/marrow/types"
)

const (
	// firstPageSize is the number of IDs in the first lookup of a payment's returns. It doubles with each further one.
	firstPageSize = 4
	// maxAttempts bounds the returns of one payment, and so the lookups that the sender of one entry can cause.
	maxAttempts = 100
)

// OutcomeSource returns verified outcomes, as client.Client.LookupOutcomes does.
type OutcomeSource func(context.Context, client.LookupRequest) ([]client.Lookup, error)

// NotSettledError reports a payment that cannot be returned because of its status.
type NotSettledError struct {
	Payer, ID string
	Status    types.Status
}

func (e NotSettledError) Error() string {
	return fmt.Sprintf("ID %q of the paying member %q is %s, and only a settled payment can be returned", e.ID, e.Payer, e.Status)
}

// findReceivedPayment returns the settled transfer that request names, and its height.
func findReceivedPayment(
	ctx context.Context, source OutcomeSource, decimals uint8, request Request,
) (original types.Transfer, height uint64, _ error) {
	lookups, err := source(ctx, client.LookupRequest{Member: request.Payer, IDs: []string{request.PaymentID}})
	if err != nil {
		return original, 0, err
	}
	switch receipt := lookups[0].Receipt; {
	case lookups[0].Status != types.StatusSettled:
		return original, 0, NotSettledError{request.Payer, request.PaymentID, lookups[0].Status}
	case receipt.Operation != nil || !cmp.Or(receipt.Kind, types.ItemTransfer).IsPayment():
		return original, 0, client.NewProblem(client.CodeInvalidRequest,
			"ID %q of member %q is not a payment, and only a payment can be returned", request.PaymentID, request.Payer)
	case receipt.To.Member != request.Payee:
		return original, 0, client.NewProblem(client.CodeInvalidRequest,
			"only the payee can return a payment: it went to %v, but the key signs for member %q", receipt.To, request.Payee)
	default:
		original, err = receipt.ParseTransfer(decimals)
		return original, receipt.Height, err
	}
}

// history has the leading attempts to return original that have outcomes.
type history struct {
	original     types.Transfer
	decimals     uint8
	attemptCount int
	settled      []Return
	// rejected has the rejected attempts whose receipts show a return.
	rejected []Return
	// returnedAmount is the sum of settled, up to original.Amount.
	returnedAmount uint64
}

func (h *history) computeRemainder() uint64 { return h.original.Amount - h.returnedAmount }

// readAttempts stops at the first attempt without an outcome, once nothing remains, or after maxCount unless that is 0.
func (h *history) readAttempts(ctx context.Context, source OutcomeSource, maxCount int) error {
	for pageSize := firstPageSize; maxCount == 0 || h.attemptCount < maxCount; {
		query := client.LookupRequest{Member: h.original.To.Member}
		for number := h.attemptCount + 1; len(query.IDs) < pageSize && (maxCount == 0 || number <= maxCount); number++ {
			query.IDs = append(query.IDs, types.NewReturn(h.original, number).ID)
		}
		lookups, err := source(ctx, query)
		if client.GetCode(err) == client.CodePruned && len(query.IDs) > 1 {
			pageSize = 1 // A node refuses a whole lookup for one ID, which may not be needed.
			continue
		} else if err != nil {
			return err
		}
		for index := range lookups {
			if hasOutcome, err := h.addAttempt(&lookups[index]); !hasOutcome || err != nil || h.computeRemainder() == 0 {
				return err
			}
		}
		pageSize = min(2*pageSize, client.MaxIDsPerLookup)
	}
	return nil
}

// addAttempt fails if the ID was used for anything but a return of the payment, whose effect it cannot know.
func (h *history) addAttempt(lookup *client.Lookup) (hasOutcome bool, _ error) {
	receipt, isRejected := lookup.Receipt, lookup.Status == types.StatusRejected && !lookup.IsSecondaryID()
	if receipt == nil && !isRejected {
		return false, nil
	}
	var attempt Return
	isReturn := false
	if receipt != nil && !lookup.IsSecondaryID() {
		transfer, err := receipt.ParseTransfer(h.decimals)
		_, isReturn = transfer.ParseReturnClaim()
		isReturn = isReturn && err == nil && transfer.From == h.original.To && transfer.To == h.original.From
		attempt = Return{Transfer: transfer, Receipt: receipt, IsRepeat: true}
	}
	switch {
	case isRejected && isReturn:
		attempt.isRemainder = attempt.Amount == h.computeRemainder()
		h.rejected = append(h.rejected, attempt)
	case isRejected:
	case isReturn && receipt.Status == types.StatusSettled:
		attempt.isRemainder = attempt.Amount >= h.computeRemainder()
		h.returnedAmount += min(attempt.Amount, h.computeRemainder())
		h.settled = append(h.settled, attempt)
	default:
		return true, run.NewConflictProblem(receipt)
	}
	h.attemptCount++
	return true, nil
}

// ConfirmEntry returns the claim of a verified entry that is a return, or the zero value. Any member can send the ID
// and the memo of a return, so entry must reverse a settled payment, and fit into what the earlier attempts leave.
// An entry whose payment or earlier attempts are pruned is not confirmed.
func ConfirmEntry(ctx context.Context, source OutcomeSource, decimals uint8, entry *client.Entry) (types.ReturnClaim, error) {
	transfer := types.Transfer{ID: entry.ID, From: entry.From, To: entry.To, Memo: entry.Memo}
	claim, isReturn := transfer.ParseReturnClaim()
	number, _ := strconv.Atoi(entry.ID[strings.LastIndexByte(entry.ID, '-')+1:]) // A malformed number gives 0.
	if !isReturn || types.ValidateID(claim.OriginalID) != nil || number < 1 || number > maxAttempts {
		return types.ReturnClaim{}, nil //nolint:nilerr // No payment has an invalid ID.
	}
	request := Request{Payer: entry.To.Member, PaymentID: claim.OriginalID, Payee: entry.From.Member}
	original, height, err := findReceivedPayment(ctx, source, decimals, request)
	if err != nil || height > entry.Height || original.From != entry.To || original.To != entry.From ||
		types.NewReturn(original, number).ID != entry.ID {
		return types.ReturnClaim{}, ignoreRefusal(err)
	}
	h := &history{original: original, decimals: decimals}
	if number > 1 {
		if err := h.readAttempts(ctx, source, number-1); err != nil || h.attemptCount < number-1 {
			return types.ReturnClaim{}, ignoreRefusal(err)
		}
	}
	if amount, err := types.ParseAmount(entry.Amount, decimals); err != nil || amount > h.computeRemainder() {
		return types.ReturnClaim{}, err
	}
	return claim, nil
}

// ignoreRefusal keeps a sender from making a statement fail by what it cites.
func ignoreRefusal(err error) error {
	_, isNotSettled := errors.AsType[NotSettledError](err)
	if code := client.GetCode(err); isNotSettled || code == client.CodePruned || code == client.CodeIDConflict || code == client.CodeInvalidRequest {
		return nil
	}
	return err
}
