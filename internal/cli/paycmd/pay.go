// Package paycmd has the commands that move money.
package paycmd

import (
	"context"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"marlowe.example/marrow/internal/cli/app"
	"marlowe.example/marrow/internal/cli/submit"
	"marlowe.example/marrow/types"
)

// payFlags are the flags of "marrow pay".
type payFlags struct {
	paymentFile
	keyPath, resultsPath         string
	terms                        termsFlags
	isDryRun, isUnordered, waits bool
	// inputComment is the result of archiveEarlierResults.
	inputComment string
}

func NewPayCommand(a *app.App) *cobra.Command {
	flags := new(payFlags)
	command := a.NewCommand("pay FILE --key FILE", "Settle a payment file; running it again pays nothing twice",
		func(ctx context.Context, arguments []string) error {
			flags.path = arguments[0]
			return payFile(ctx, a, flags)
		})
	command.Long = command.Short + `.

The file is CSV or an .xlsx workbook with the columns id, to and amount, and optionally from,
memo and currency; or it is a pain.001 or pacs.008 message.
Nothing is sent unless every row is valid, and no ID is used for other content. A payment of
a message that repeats another gets its own status, and the others are paid.`
	submit.AddKeyFlag(command, &flags.keyPath)
	app.AddSourceFlag(command, &flags.sourceAccount)
	flags.addFlags(command)
	command.Flags().StringVar(&flags.resultsPath, "results", "",
		"`FILE` for each row's outcome: CSV, or pain.002 or pacs.002 for a message (default FILE.results.csv or .xml)")
	flags.terms.addFlags(command)
	command.Flags().BoolVar(&flags.isUnordered, "unordered", false,
		"with --queue, send all rows at once; in the file's order, an account queues 1,024 per slot")
	submit.AddWaitFlag(command, &flags.waits)
	command.Flags().BoolVar(&flags.isDryRun, "dry-run", false,
		"validate, check the balances, list the rows that would be sent, and send nothing")
	return command
}

func payFile(ctx context.Context, a *app.App, flags *payFlags) error {
	if err := flags.terms.validateFlags(); err != nil {
		return err
	}
	if flags.isUnordered && flags.terms.kind != types.ItemQueued {
		return app.NewUsageError("--unordered needs --queue")
	}
	if flags.path == "-" && flags.resultsPath == "" && !flags.isDryRun {
		return app.NewUsageError("a payment file on standard input needs --results FILE")
	}
	if !flags.isDryRun {
		var err error
		if flags.inputComment, err = flags.archiveEarlierResults(); err != nil {
			return err
		}
	}
	key, err := submit.ReadSigningKey(flags.keyPath)
	if err != nil {
		return err
	}
	return a.CallWithGenesis(ctx, func(ctx context.Context, c *app.Connection) error {
		r, err := preparePayments(ctx, a, c, flags, key)
		if err == nil && flags.terms.kind != 0 && len(r.RemainingIndexes) > 0 {
			err = r.planOpenPayments(ctx, flags)
		}
		if err != nil {
			return fmt.Errorf("this run sent nothing: %w", err)
		}
		if flags.isDryRun {
			return r.reportPlan(ctx)
		}
		return r.reportResults(r.settleRemaining(ctx, flags.waits))
	})
}

// preparePayments makes every check that precedes sending, and encrypts the details.
func preparePayments(
	ctx context.Context, a *app.App, c *app.Connection, flags *payFlags, key types.Signer,
) (*paymentRun, error) {
	member, members, err := submit.IdentifyMember(ctx, c, key.PublicKey())
	if err != nil {
		return nil, app.MarkRemovedKey(err)
	}
	c.Timer.Stop()
	file, refusal := flags.readPayments(c.Config.Genesis, member.Name)
	if file == nil {
		return nil, refusal
	}
	c.ResetTimeout()
	r := &paymentRun{Run: a.NewRun(c, member.Name, file), app: a, connection: c, key: key}
	r.ConfirmedIDs = flags.confirmedIDs
	if !flags.isDryRun {
		r.results, r.inputComment = flags.selectResultsFile(file.Message != nil), flags.inputComment
		err = r.results.CheckWritable()
	}
	if err == nil && refusal == nil && !flags.isDryRun {
		members.Members, err = submit.ConfirmAccounts(ctx, a, c, members, file.Transfers)
	}
	if err == nil && refusal == nil {
		// Only a node can fail these checks, and an earlier run may have paid the file.
		if err = app.WithExitCode(app.ExitUnknownOutcome, r.CheckFile(ctx)); err == nil {
			refusal = r.checkRows(members.Members)
		}
		// The size of the details decides how long a queue's order takes.
		needsDetails := !flags.isDryRun || flags.terms.kind == types.ItemQueued || r.hasThresholdPayee(members.Members)
		if err == nil && refusal == nil && needsDetails {
			err = r.encryptRemaining(ctx)
		}
		isRefused := err != nil && ctx.Err() == nil && app.GetExitCode(a.MarkUnknownOutcome(err)) == app.ExitFailure
		if isRefused && file.Message != nil && !flags.isDryRun {
			// The refusal may concern a pruned ID, whose lookup must not change the exit code.
			if answerErr := r.answerRefusal(ctx, err); answerErr != nil {
				a.PrintNote("%v", answerErr)
			}
		}
	}
	if err == nil && refusal != nil && file.Message != nil && !flags.isDryRun {
		err = r.answerRefusal(ctx, refusal)
	}
	return r, errors.Join(refusal, err)
}
