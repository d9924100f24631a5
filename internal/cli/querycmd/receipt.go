package querycmd

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"marlowe.example/marrow/client"
	"marlowe.example/marrow/internal/cli/app"
	"marlowe.example/marrow/internal/cli/submit"
	"marlowe.example/marrow/internal/payment/run"
	"marlowe.example/marrow/types"
)

func NewReceiptCommand(a *app.App) *cobra.Command {
	var receiptPath string
	var search referenceSearch
	var waits bool
	command := a.NewCommand("receipt MEMBER ID", "Look up and verify the latest outcome of a transfer or an operation", func(ctx context.Context, arguments []string) error {
		member, id := arguments[0], arguments[1]
		if err := errors.Join(types.ValidateMemberName(member), types.ValidateID(id), submit.NewReceiptFile(receiptPath).CheckWritable()); err != nil {
			return app.WithExitCode(app.ExitUsage, err)
		}
		if err := search.resolveFlags(a, member); err != nil {
			return err
		}
		return a.CallWithGenesis(ctx, func(ctx context.Context, c *app.Connection) error {
			c.PrintsDisputed = true
			var lookup *client.Lookup
			var paymentID string
			err := c.ReadQuery(ctx, func() (isConclusive bool, err error) {
				latest, err := lookUpOutcome(ctx, c, member, cmp.Or(paymentID, id))
				if err == nil && latest.Status == types.StatusUnknown && paymentID == "" {
					if paymentID, err = search.findID(ctx, a, c, id); err == nil && paymentID != "" {
						a.PrintLine("%q is a reference of the payment %q", id, paymentID)
						latest, err = lookUpOutcome(ctx, c, member, paymentID)
					}
				}
				if err != nil {
					return true, err
				}
				lookup = latest
				return lookup.Status.IsFinal() || (waits && lookup.Status.IsOpen()) || c.Dispute.Load() != nil, nil
			})
			// While finality waits, the receipt of an open payment still proves that it was open.
			isUnconfirmed := errors.Is(err, client.ErrNoCurrentBlock) && lookup != nil
			if isUnconfirmed && lookup.Receipt != nil {
				verdict := fmt.Errorf("the payment was %s at height %d, but %w", lookup.Status, lookup.Height, err)
				return submit.ReportVerdict(ctx, a, c, lookup.Receipt, receiptPath, lookup.Receipt, verdict)
			} else if isUnconfirmed {
				a.PrintNote("%v", err)
			} else if err != nil {
				return err
			}
			if c.Dispute.Load() != nil {
				return printDisputedLookup(a, lookup)
			}
			if lookup.SecondaryReceipt != nil {
				a.PrintLine("%q is a secondary ID of the payment %q", lookup.ID, lookup.Receipt.ID)
			}
			if lookup.Receipt != nil {
				return reportLatestReceipt(ctx, a, c, lookup.Receipt, receiptPath, waits)
			}
			if err = submit.CheckIncluded(&client.Outcome{ID: id, Status: lookup.Status}); err == nil {
				err = app.WithExitCode(app.ExitUnknownOutcome, fmt.Errorf("ID %q of the paying member %q has no outcome yet: look it up later, "+
					"or repeat the command that has sent it. %s", id, member, search.describeMiss()))
			}
			return errors.Join(err, a.PrintResult(lookup, func() { a.PrintLine("%s: %s at %s", id, lookup.Status, app.FormatBlock(lookup.AtBlock)) }))
		})
	})
	submit.AddReceiptFlag(command, &receiptPath)
	submit.AddWaitFlag(command, &waits)
	search.addFlags(a, command)
	return command
}

func reportLatestReceipt(ctx context.Context, a *app.App, c *app.Connection, receipt *types.Receipt, path string, waits bool) (err error) {
	if waits && receipt.Status.IsOpen() {
		c.PrintsDisputed = false
		if receipt, err = submit.ReadLatest(ctx, a, c, receipt, true); err == nil {
			err = c.AttachSteps(ctx, receipt, c.DocumentVerifier)
		}
		if err != nil {
			return app.WithExitCode(app.ExitUnknownOutcome, err)
		}
	}
	return submit.ReportReceipt(ctx, a, c, receipt, path, receipt)
}

// printDisputedLookup writes no receipt file, which would verify on either branch.
func printDisputedLookup(a *app.App, lookup *client.Lookup) error {
	return a.PrintResult(lookup, func() {
		a.PrintLine("%s: %s. On this node's branch it is %s.", lookup.ID, app.DisputedLabel, lookup.Status)
		if lookup.Receipt != nil {
			at := client.AtBlock{Height: lookup.Receipt.Height, BlockTime: lookup.Receipt.BlockTime, IsDisputed: true}
			a.PrintLine("At %s: %s", app.FormatBlock(at), run.DescribeContent(lookup.Receipt))
		}
	})
}

// lookUpOutcome is GetOutcome with a receipt for c.DocumentVerifier.
func lookUpOutcome(ctx context.Context, c *app.Connection, member, id string) (*client.Lookup, error) {
	lookups, err := c.LookupCorroboratedOutcomes(ctx, client.LookupRequest{Member: member, IDs: []string{id}})
	if err != nil {
		return nil, err
	}
	if receipt := lookups[0].Receipt; receipt != nil {
		err = c.AttachSteps(ctx, receipt, c.DocumentVerifier)
	}
	return &lookups[0], err
}
