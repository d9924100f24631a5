// Package returns pays back all or part of a settled payment, and never more than its amount in total.
//
// All returns of a payment take their IDs from one sequence. A signer takes the first ID without an outcome, and only
// for what the verified receipts of the earlier IDs leave. Concurrent signers thus sign the same ID, of which the
// ledger applies one. The package keeps no state between calls.
package returns

import (
	"cmp"
	"context"
	"crypto"
	"errors"
	"fmt"
	"slices"
	"time"

	"marlowe.example/marrow/client"
	"marlowe.example/marrow/internal/payment/run"
	"marlowe.example/marrow/types"
)

// CodeExceedsPayment refuses a return of more than the earlier returns leave of the payment.
const CodeExceedsPayment client.Code = "exceeds_payment"

// CodePossibleRepeat refuses a return with a derived name that may be an earlier return under another name.
const CodePossibleRepeat client.Code = "possible_repeat"

// Request describes one return. Like an ID, it has one outcome, so a delayed repeat cannot pay what was reported as rejected.
type Request struct {
	// Payer and PaymentID name the payment. PaymentID may be a secondary ID.
	Payer, PaymentID string
	// Payee is the member that has received the payment, and that signs the return.
	Payee string
	// Amount is in minor units, or 0 for all that is not yet returned.
	Amount uint64
	// Reason is zero, or an ISO 20022 return reason code such as AC04.
	Reason types.ReasonCode
	// Name identifies the return among those of the payment. Without one, Amount does.
	Name string
	// MessageNames is nil unless Name is derived from the header of a message, and so changes if that is resent with
	// a new one. It then has the names of that message's returns with the same payment, amount and reason.
	MessageNames []string
}

// Validate checks the fields that a user supplies.
func (r *Request) Validate() error {
	err := errors.Join(types.ValidateMemberName(r.Payer), types.ValidateID(r.PaymentID))
	if r.Name != "" {
		err = errors.Join(err, types.ValidateID(r.Name))
	}
	return err
}

// Return is a return with an outcome, or the next attempt of one.
type Return struct {
	types.Transfer
	// Receipt is nil until the transfer has an outcome. It has no steps.
	Receipt *types.Receipt
	// IsRepeat is set if the return had its outcome before the call.
	IsRepeat bool
	// isRemainder is set for an earlier attempt to return all that remained.
	isRemainder bool
}

// Prepare returns the earlier return that request repeats, or else the transfer to sign. If another signer takes its
// ID first, call Prepare again.
//
// A refusal is a NotSettledError, or a *client.Problem with CodeExceedsPayment, CodePossibleRepeat,
// client.CodeIDConflict or client.CodeInvalidRequest.
func Prepare(ctx context.Context, source OutcomeSource, decimals uint8, request Request) (*Return, error) {
	if err := request.Validate(); err != nil {
		return nil, client.NewProblem(client.CodeInvalidRequest, "%v", err)
	}
	original, _, err := findReceivedPayment(ctx, source, decimals, request)
	if err != nil {
		return nil, err
	}
	h := &history{original: original, decimals: decimals}
	if err := h.readAttempts(ctx, source, 0); err != nil {
		return nil, err
	}
	claim := types.ReturnClaim{OriginalID: original.ID, Name: types.FormatReturnName(request.Name), Reason: request.Reason}
	repeated, conflictErr := h.findRepeat(claim, request.Amount)
	if repeated != nil {
		return repeated, nil
	}
	// A derived name conflicts if its message is resent in another order, which must not reject a settled return.
	if err := cmp.Or(h.checkPossibleRepeat(&request), conflictErr); err != nil {
		return nil, err
	}
	next := types.NewReturn(original, h.attemptCount+1)
	next.Amount, next.Memo = h.computeRemainder(), claim.FormatMemo(request.Payer)
	if next.Amount == 0 || request.Amount > next.Amount {
		return nil, client.NewProblem(CodeExceedsPayment, "the payment was %s, of which %s is returned, so at most %s can be returned",
			types.FormatAmount(original.Amount, decimals), types.FormatAmount(h.returnedAmount, decimals),
			types.FormatAmount(next.Amount, decimals))
	}
	if h.attemptCount >= maxAttempts {
		return nil, client.NewProblem(client.CodeInvalidRequest,
			"the payment has %d settled or rejected returns, which is the limit: pay the rest back as a plain payment", h.attemptCount)
	}
	if request.Amount > 0 {
		next.Amount = request.Amount
	}
	return &Return{Transfer: next}, nil
}

// findRepeat returns the return that a request with claim and amount repeats, or nil.
func (h *history) findRepeat(claim types.ReturnClaim, amount uint64) (*Return, error) {
	// An earlier release tried a rejected return without a name again, so a settled attempt takes precedence.
	candidates, isOfRemainder := slices.Concat(h.settled, h.rejected), claim.Name == "" && amount == 0
	var conflicting *Return
	for index := range candidates {
		earlier, isSettled := &candidates[index], index < len(h.settled)
		earlierClaim, _ := earlier.ParseReturnClaim()
		hasAmount := amount == earlier.Amount || (amount == 0 && (claim.Name != "" || earlier.isRemainder))
		switch {
		case earlierClaim.Name != claim.Name:
		case hasAmount && (earlierClaim == claim || (isOfRemainder && isSettled)):
			return earlier, nil
		case conflicting == nil && (claim.Name != "" || (hasAmount && isSettled)):
			conflicting = earlier
		}
	}
	if conflicting != nil {
		return nil, client.NewProblem(client.CodeIDConflict, "this return was %s with another amount or reason as %q at height %d: %s",
			conflicting.Receipt.Status, conflicting.ID, conflicting.Receipt.Height, run.DescribeContent(conflicting.Receipt))
	}
	if isOfRemainder && h.computeRemainder() == 0 {
		return &h.settled[len(h.settled)-1], nil
	}
	return nil, nil
}

// checkPossibleRepeat fails if request has a derived name, and the amount and reason of a settled return outside its MessageNames.
// Paying it could pay twice, and confirming it could confirm money that has not moved.
func (h *history) checkPossibleRepeat(request *Request) error {
	if request.MessageNames == nil {
		return nil
	}
	for index := range h.settled {
		earlier := &h.settled[index]
		claim, _ := earlier.ParseReturnClaim()
		hasClaimedName := func(name string) bool { return types.FormatReturnName(name) == claim.Name }
		if earlier.Amount == request.Amount && claim.Reason == request.Reason && !slices.ContainsFunc(request.MessageNames, hasClaimedName) {
			return client.NewProblem(CodePossibleRepeat, "a return with this amount and reason has settled at height %d. "+
				"If this is another one, send it with an RtrId", earlier.Receipt.Height)
		}
	}
	return nil
}

// ConfirmRejection returns the receipt of a later attempt that has settled request, or else receipt, which is that of an attempt.
// An earlier release may have made such an attempt before requestTime, in a block that a node still lacks.
func ConfirmRejection(
	ctx context.Context, c *client.Client, source OutcomeSource, decimals uint8, request Request, receipt *types.Receipt, requestTime time.Time,
) (*types.Receipt, error) {
	if receipt.Status != types.StatusRejected || request.Name != "" || c.IsBlockCurrent(ctx, receipt.BlockTime, requestTime) {
		return receipt, nil
	}
	err := c.ReadCurrent(ctx, func() (isConclusive bool, _ error) {
		latest, err := Prepare(ctx, source, decimals, request)
		if err == nil && latest.IsRepeat {
			receipt = latest.Receipt
		}
		return receipt.Status == types.StatusSettled, err
	})
	return receipt, err
}

// Execute signs and sends the result of Prepare, until one has an outcome. After a rejection, for example for lack
// of funds, a new attempt needs a new Name. With an error, a result that is not nil may have settled or still settle.
func Execute(ctx context.Context, c *client.Client, genesis *types.Genesis, key crypto.Signer, request Request) (*Return, error) {
	requestTime := time.Now()
	sent, err := sendAttempts(ctx, c, genesis, key, request)
	if err != nil {
		return sent, err
	}
	receipt, err := ConfirmRejection(ctx, c, c.LookupOutcomes, genesis.Decimals, request, sent.Receipt, requestTime)
	if err != nil {
		return &Return{Transfer: sent.Transfer}, err
	} else if receipt.ID != sent.ID {
		sent.Transfer, err = receipt.ParseTransfer(genesis.Decimals)
		sent.Receipt, sent.IsRepeat = receipt, true
	}
	return sent, err
}

func sendAttempts(ctx context.Context, c *client.Client, genesis *types.Genesis, key crypto.Signer, request Request) (*Return, error) {
	for {
		next, err := Prepare(ctx, c.LookupOutcomes, genesis.Decimals, request)
		if err != nil || next.IsRepeat {
			return next, err
		}
		outcomes, err := c.Execute(ctx, key, &types.Transaction{Member: request.Payee, Transfers: []types.Transfer{next.Transfer}})
		switch {
		case outcomes == nil:
			return nil, err
		case err != nil:
			return next, err
		case outcomes[0].HasReceipt():
			next.Receipt = outcomes[0].Receipt()
			return next, nil
		case outcomes[0].Error == nil:
			return next, fmt.Errorf("return %q is %s: repeat the request", next.ID, outcomes[0].Status)
		case outcomes[0].Error.Code != client.CodeIDConflict:
			return next, outcomes[0].Error
		}
	}
}
