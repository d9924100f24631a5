package genesiscmd

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"

	"github.com/spf13/cobra"

	"marlowe.example/marrow/client"
	"marlowe.example/marrow/internal/cli/app"
	"marlowe.example/marrow/internal/cli/submit"
	"marlowe.example/marrow/internal/node/home"
	"marlowe.example/marrow/internal/operator/repay"
	"marlowe.example/marrow/internal/operator/successor"
	"marlowe.example/marrow/internal/payment"
	"marlowe.example/marrow/internal/payment/run"
)

func NewRepayCommand(a *app.App) *cobra.Command {
	var keyPath, confirmationPath string
	const summary = "Settle on a successor network the member's transfers that its export has discarded"
	command := a.NewCommand("repay DIRECTORY --key FILE", summary, func(ctx context.Context, arguments []string) error {
		key, err := submit.ReadSigningKey(keyPath)
		if err != nil {
			return err
		}
		confirmedIDs, err := app.ReadConfirmedIDs(confirmationPath)
		if err != nil {
			return err
		}
		// The transfers are due on only this network.
		a.GenesisPath = filepath.Join(arguments[0], home.GenesisFile)
		return a.CallWithGenesis(ctx, func(ctx context.Context, c *app.Connection) error {
			member, _, err := submit.IdentifyMember(ctx, c, key.PublicKey())
			if err != nil {
				return app.MarkRemovedKey(err)
			}
			isLimit := func(limit client.KeyLimit) bool { return limit.Key == key.PublicKey() }
			if member.IsSuspended || app.FindElement(member.KeyLimits, isLimit) != nil {
				return fmt.Errorf("member %s is suspended or --key has a limit, and a rejection would use up its ID", member.Name)
			}
			r, err := repay.Open(repay.Config{
				Client: c, Genesis: c.Config.Genesis, Member: member.Name, Key: key, OnProgress: c.ResetTimeout,
				ConfirmedIDs: confirmedIDs,
				NewRun:       func(member string, file *payment.File) run.Run { return a.NewRun(c, member, file) },
			}, filepath.Join(arguments[0], successor.RepaymentsFile))
			if err != nil {
				return err
			}
			return reportRepayment(a, member.Name, r, r.SettleTransfers(ctx))
		})
	})
	submit.AddKeyFlag(command, &keyPath)
	app.AddConfirmationFlag(command, &confirmationPath)
	return command
}

func reportRepayment(a *app.App, member string, r *repay.Repayment, err error) error {
	remaining := r.ListRemaining()
	if err == nil && len(remaining) > 0 {
		first := remaining[0]
		err = fmt.Errorf("%d transfers wait for funds, an account or the payment that they return, first ID %q from %v to %v",
			len(remaining), first.ID, first.From, first.To)
	}
	if err != nil {
		err = app.WithExitCode(app.ExitUnknownOutcome, fmt.Errorf("%w\nRepeat the command later, which pays nothing twice", err))
	} else if len(r.Failures) > 0 {
		err = fmt.Errorf("%d transfers have another outcome or are refused: read each one's reason and 'marrow receipt' before you pay it under a new ID",
			len(r.Failures))
	}
	failures := []submit.ItemResult{}
	for _, failure := range r.Failures {
		failures = append(failures, submit.ItemResult{ID: failure.ID, Status: failure.Status, Reason: failure.Reason})
		if failure.Reason == repay.ReasonPaidUnderOtherID {
			a.PrintNote("ID %q has the payee and amount of the payment %q; if they differ, list it in --confirm-new",
				failure.ID, r.OtherIDs[failure.ID])
		}
	}
	result := map[string]any{"settled_count": r.SettledCount, "remaining_count": len(remaining), "failures": failures}
	return errors.Join(err, a.PrintResult(result, func() {
		a.PrintLine("%d transfers of %s are settled, and %d remain", r.SettledCount, member, len(remaining))
		for _, failure := range failures {
			a.PrintLine("ID %q is %s: %s", failure.ID, failure.Status, submit.DescribeReason(failure.Reason))
		}
	}))
}
