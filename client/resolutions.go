package client

import (
	"context"
	"crypto"
	"fmt"
	"slices"

	"marlowe.example/marrow/types"
)

// attemptsPerLookup is the number of derived IDs that one lookup covers.
const attemptsPerLookup = 16

// ResolutionRequest asks to end the open payment PaymentID of Payer.
type ResolutionRequest struct {
	// Kind is types.ItemAccept, types.ItemReject or types.ItemCancel.
	Kind types.ItemKind
	// Member signs. It is the payee of a hold, or the payer of a queued payment.
	Member, Payer, PaymentID string
	// Reason is set for types.ItemReject.
	Reason types.ReasonCode
}

// Resolution is the verified result of a ResolutionRequest.
type Resolution struct {
	// Outcome is that of the resolution's own item. It is settled if this call, or an earlier one with the same
	// Kind, has ended the payment. It is rejected with the reason unknown_payment if the payment is not open.
	Outcome Outcome
	// Payment is the payment's latest receipt, without steps, or nil if it has none.
	Payment *types.Receipt
}

// BuildItem returns the item of r with the ID for attemptNumber, which starts at 1.
func (r *ResolutionRequest) BuildItem(attemptNumber int) (item types.Transfer, _ error) {
	switch {
	case r.Kind == types.ItemAccept:
		item = types.NewAccept(r.Member, r.Payer, r.PaymentID, attemptNumber)
	case r.Kind == types.ItemReject:
		item = types.NewReject(r.Member, r.Payer, r.PaymentID, r.Reason, attemptNumber)
	case r.Kind != types.ItemCancel:
		return item, fmt.Errorf("kind is %v, expected accept, reject or cancel", r.Kind)
	case r.Member != r.Payer:
		return item, fmt.Errorf("member %q cannot cancel a payment of %q", r.Member, r.Payer)
	default:
		item = types.NewCancel(r.Payer, r.PaymentID, attemptNumber)
	}
	return item, item.Validate()
}

// AcceptHold settles the hold paymentID of payer. key belongs to payee. See Resolve.
func (c *Client) AcceptHold(ctx context.Context, key crypto.Signer, payee, payer, paymentID string) (*Resolution, error) {
	return c.Resolve(ctx, key, ResolutionRequest{Kind: types.ItemAccept, Member: payee, Payer: payer, PaymentID: paymentID})
}

// RejectHold releases the hold paymentID of payer. key belongs to payee. See Resolve.
func (c *Client) RejectHold(
	ctx context.Context, key crypto.Signer, payee, payer, paymentID string, reason types.ReasonCode,
) (*Resolution, error) {
	request := ResolutionRequest{Kind: types.ItemReject, Member: payee, Payer: payer, PaymentID: paymentID, Reason: reason}
	return c.Resolve(ctx, key, request)
}

// CancelPayment removes the payment paymentID of payer from its queue. See Resolve.
func (c *Client) CancelPayment(ctx context.Context, key crypto.Signer, payer, paymentID string) (*Resolution, error) {
	return c.Resolve(ctx, key, ResolutionRequest{Kind: types.ItemCancel, Member: payer, Payer: payer, PaymentID: paymentID})
}

// Resolve ends an open payment, and waits for the outcome. A repeat, also from another process, gets the same
// result. If an earlier attempt was rejected, as before the payment was in a block, it uses the next derived ID.
// After an error the result is nil or has the outcome so far, as in Execute.
//
// A sender of many resolutions saves the lookups by passing BuildItem(1) to Pay or to a SubmitStream.
func (c *Client) Resolve(ctx context.Context, key crypto.Signer, request ResolutionRequest) (*Resolution, error) {
	resolution, err := c.attemptResolution(ctx, key, &request, 1)
	if err != nil || resolution.Payment == nil || !mayResolveLater(&resolution.Outcome) {
		return resolution, err
	}
	attemptNumber, isUsed, err := c.findNextAttempt(ctx, &request)
	if err != nil || (!isUsed && !resolution.Payment.Status.IsOpen()) {
		return resolution, err
	}
	return c.attemptResolution(ctx, key, &request, attemptNumber)
}

// mayResolveLater reports whether another attempt can succeed after outcome.
func mayResolveLater(outcome *Outcome) bool {
	isRefused := outcome.Status == types.StatusRejected && outcome.Reason != types.OutcomeNotAuthorized.String()
	return isRefused || isIDConflict(*outcome)
}

func (c *Client) attemptResolution(
	ctx context.Context, key crypto.Signer, request *ResolutionRequest, attemptNumber int,
) (*Resolution, error) {
	item, err := request.BuildItem(attemptNumber)
	if err != nil {
		return nil, err
	}
	outcome, err := c.ExecuteTransfer(ctx, key, item)
	if outcome == nil {
		return nil, err
	}
	resolution := &Resolution{Outcome: *outcome}
	if err != nil {
		return resolution, err
	}
	return resolution, c.retry(ctx, func(current *attempt) error {
		lookups, err := c.fetchLookups(ctx, current, LookupRequest{Member: request.Payer, IDs: []string{request.PaymentID}})
		if GetCode(err) == CodeUnknownMember && outcome.Status != types.StatusSettled {
			return nil
		} else if err != nil {
			return err
		}
		if outcome.Status == types.StatusSettled && !lookups[0].Status.IsFinal() {
			const format = "%w: payment %q has the status %s, but block %d has ended it"
			return fmt.Errorf(format, ErrInvalidResponse, request.PaymentID, lookups[0].Status, outcome.Height)
		}
		resolution.Payment = lookups[0].Receipt
		return nil
	})
}

// findNextAttempt returns the first attempt after 1 that has settled, or whose ID has no outcome.
func (c *Client) findNextAttempt(ctx context.Context, request *ResolutionRequest) (attemptNumber int, isUsed bool, _ error) {
	isCandidate := func(lookup Lookup) bool {
		return lookup.Receipt == nil || (lookup.Status == types.StatusSettled && lookup.Receipt.Kind == request.Kind)
	}
	for firstNumber := 2; ; firstNumber += attemptsPerLookup {
		query := LookupRequest{Member: request.Member}
		for offset := range attemptsPerLookup {
			item, _ := request.BuildItem(firstNumber + offset) // The first attempt was valid.
			query.IDs = append(query.IDs, item.ID)
		}
		lookups, err := c.LookupOutcomes(ctx, query)
		if err != nil {
			return 0, false, err
		}
		if offset := slices.IndexFunc(lookups, isCandidate); offset >= 0 {
			return firstNumber + offset, lookups[offset].Receipt != nil, nil
		}
	}
}

// ExecuteTransfer is Execute for one item: a transfer, a hold, a queued payment, or a message such as the
// result of types.NewRecall. The outcome is nil if Execute has none.
func (c *Client) ExecuteTransfer(ctx context.Context, key crypto.Signer, transfer types.Transfer) (*Outcome, error) {
	outcomes, err := c.Execute(ctx, key, &types.Transaction{Member: transfer.From.Member, Transfers: []types.Transfer{transfer}})
	if outcomes == nil {
		return nil, err
	}
	return &outcomes[0], err
}
