package cli

import (
	"context"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"marlowe.example/marrow/client"
	"marlowe.example/marrow/internal/payment/run"
	"marlowe.example/marrow/types"
)

func (a *app) newReceiptCommand() *cobra.Command {
	var receiptPath string
	command := a.newCommand("receipt MEMBER ID", "Look up and verify the outcome of a transfer or an operation", func(ctx context.Context, arguments []string) error {
		member, id := arguments[0], arguments[1]
		if err := errors.Join(types.ValidateMemberName(member), types.ValidateID(id), newReceiptFile(receiptPath).checkWritable()); err != nil {
			return WithExitCode(ExitUsage, err)
		}
		return a.callWithGenesis(ctx, func(ctx context.Context, c *connection) error {
			c.printsDisputed = true
			var lookup *client.Lookup
			err := a.confirmRefusal(ctx, c, func() (err error) {
				lookup, err = c.lookUpOutcome(ctx, member, id)
				return err
			})
			if err != nil {
				return err
			}
			if c.dispute.Load() != nil {
				return a.printDisputedLookup(lookup)
			}
			if lookup.Receipt != nil {
				return a.reportReceipt(ctx, c, lookup.Receipt, receiptPath, lookup.Receipt)
			}
			if err = checkIncluded(&client.Outcome{ID: id, Status: lookup.Status}); err == nil {
				err = WithExitCode(ExitUnknownOutcome, fmt.Errorf("ID %q of the paying member %q has no outcome yet: look it up later, "+
					"or repeat the command that has sent it. A payment of a pacs.008 message has its UETR, if any, as its ID", id, member))
			}
			return errors.Join(err, a.printResult(lookup, func() { a.printLine("%s: %s at %s", id, lookup.Status, formatBlock(lookup.AtBlock)) }))
		})
	})
	addReceiptFlag(command, &receiptPath)
	return command
}

// printDisputedLookup writes no receipt file, which would verify on either branch.
func (a *app) printDisputedLookup(lookup *client.Lookup) error {
	return a.printResult(lookup, func() {
		a.printLine("%s: %s. On this node's branch it is %s.", lookup.ID, disputedLabel, lookup.Status)
		if lookup.Receipt != nil {
			at := client.AtBlock{Height: lookup.Receipt.Height, BlockTime: lookup.Receipt.BlockTime, IsDisputed: true}
			a.printLine("At %s: %s", formatBlock(at), run.DescribeContent(lookup.Receipt))
		}
	})
}

// lookUpOutcome is GetOutcome with a receipt for c.documentVerifier.
func (c *connection) lookUpOutcome(ctx context.Context, member, id string) (*client.Lookup, error) {
	lookups, err := c.LookupOutcomes(ctx, client.LookupRequest{Member: member, IDs: []string{id}})
	if err != nil {
		return nil, err
	}
	if receipt := lookups[0].Receipt; receipt != nil {
		err = c.AttachSteps(ctx, receipt, c.documentVerifier)
	}
	return &lookups[0], err
}

// reportReceipt saves and prints a verified receipt, and fails if it is a rejection.
func (a *app) reportReceipt(ctx context.Context, c *connection, receipt *types.Receipt, path string, result any) error {
	saveErr := c.saveReceipt(ctx, receipt, path)
	printErr := a.printResult(result, func() {
		a.printReceipt(receipt)
		if path != "" && saveErr == nil {
			a.printLine("Receipt verified and written to %s", path)
		} else {
			a.printLine("Receipt verified")
		}
	})
	if receipt.Status == types.StatusRejected {
		rejection := fmt.Errorf("rejected as %s; a new attempt needs a new ID", describeReason(receipt.Reason))
		return WithExitCode(ExitFailure, errors.Join(rejection, saveErr, printErr))
	}
	if err := errors.Join(saveErr, printErr); err != nil {
		// Exit code 1 would tell a script that no money has moved.
		return WithExitCode(ExitUnknownOutcome, fmt.Errorf("settled, but the output is incomplete: %w\nFetch it with: marrow receipt %s %q", err, receipt.Member, receipt.ID))
	}
	return nil
}

func (c *connection) saveReceipt(ctx context.Context, receipt *types.Receipt, path string) error {
	if path == "" {
		return nil
	}
	if err := c.AttachSteps(ctx, receipt, c.documentVerifier); err != nil {
		return err
	}
	return newReceiptFile(path).writeJSON(receipt)
}

func (a *app) printReceipt(receipt *types.Receipt) {
	status := string(receipt.Status)
	if receipt.Reason != "" {
		status += " (" + receipt.Reason + ")"
	}
	a.printLine("%s at %s: %s", status, formatBlock(client.AtBlock{Height: receipt.Height, BlockTime: receipt.BlockTime}), run.DescribeContent(receipt))
	if receipt.SecondaryID != "" {
		a.printLine("%q is a secondary ID of the payment %q", receipt.SecondaryID, receipt.ID)
	}
	if receipt.Key != (types.PublicKey{}) {
		a.printLine("Signed with key %v", receipt.Key)
	}
}

func describeReason(reason string) string {
	outcome, err := types.ParseOutcome(reason)
	if err != nil {
		return reason
	}
	return reason + ": " + outcome.Description()
}
