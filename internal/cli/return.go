package cli

import (
	"context"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"marlowe.example/marrow/client"
	"marlowe.example/marrow/types"
)

func (a *app) newReturnCommand() *cobra.Command {
	var transfer types.Transfer
	s := &submission{build: func(*types.Genesis, *client.Member, string) (*types.Transaction, error) {
		return &types.Transaction{Transfers: []types.Transfer{transfer}}, nil
	}}
	const summary = "Pay back the payment that MEMBER made to you under ID, at most once"
	command := a.newCommand("return MEMBER ID --key FILE", summary, func(ctx context.Context, arguments []string) error {
		payer, id := arguments[0], arguments[1]
		if err := errors.Join(types.ValidateMemberName(payer), types.ValidateID(id)); err != nil {
			return WithExitCode(ExitUsage, err)
		}
		s.deriveID = func(ctx context.Context, c *connection, payee string) (string, error) {
			original, err := c.findReceivedPayment(ctx, payer, id, payee)
			if err == nil {
				transfer, err = c.selectReturnAttempt(ctx, original)
			}
			return transfer.ID, err
		}
		return a.runSubmission(ctx, s)
	})
	addKeyFlag(command, &s.keyPath)
	addReceiptFlag(command, &s.receiptPath)
	return command
}

// findReceivedPayment returns the verified transfer that payer has settled to payee under id.
func (c *connection) findReceivedPayment(ctx context.Context, payer, id, payee string) (original types.Transfer, err error) {
	lookup, err := c.GetOutcome(ctx, payer, id)
	switch {
	case err != nil:
		return original, err
	case lookup.Status != types.StatusSettled:
		return original, fmt.Errorf("ID %q of the paying member %q is %s, and only a settled payment can be returned", id, payer, lookup.Status)
	case lookup.Receipt.Operation != nil:
		return original, fmt.Errorf("ID %q of member %q is an operation, and only a payment can be returned", id, payer)
	case lookup.Receipt.To.Member != payee:
		return original, fmt.Errorf("only the payee can return a payment: it went to %v, but --key signs for member %q", lookup.Receipt.To, payee)
	}
	return lookup.Receipt.ParseTransfer(c.config.Genesis.Decimals)
}

// selectReturnAttempt returns the first attempt without a verified rejection.
// Concurrent commands thus sign the same ID, of which one settles.
func (c *connection) selectReturnAttempt(ctx context.Context, original types.Transfer) (types.Transfer, error) {
	for attemptNumber := 1; ; attemptNumber++ {
		attempt := types.NewReturn(original, attemptNumber)
		lookup, err := c.GetOutcome(ctx, attempt.From.Member, attempt.ID)
		if err != nil || lookup.Status != types.StatusRejected {
			return attempt, err
		}
	}
}
