package cli

import (
	"context"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"marlowe.example/marrow/types"
)

// payFlags are the flags of "marrow pay".
type payFlags struct {
	paymentFile
	keyPath, resultsPath string
	isDryRun             bool
	// inputComment is the result of archiveEarlierResults.
	inputComment string
}

func (a *app) newPayCommand() *cobra.Command {
	flags := new(payFlags)
	command := a.newCommand("pay FILE --key FILE", "Settle a payment file; running it again pays nothing twice",
		func(ctx context.Context, arguments []string) error {
			flags.path = arguments[0]
			return a.payFile(ctx, flags)
		})
	command.Long = command.Short + `.

The file is CSV or an .xlsx workbook with the columns id, to and amount, and optionally from,
memo and currency; or it is a pain.001.001.03, pain.001.001.09 or pacs.008.001.08 message.
Nothing is sent unless every row is valid. A payment of a message that repeats another gets
its own status, and the others are paid.`
	addKeyFlag(command, &flags.keyPath)
	addSourceFlag(command, &flags.sourceAccount)
	flags.addFlags(command)
	command.Flags().StringVar(&flags.resultsPath, "results", "",
		"`FILE` for each row's outcome: CSV, or pain.002 or pacs.002 for a message (default FILE.results.csv or .xml)")
	command.Flags().BoolVar(&flags.isDryRun, "dry-run", false,
		"validate, check the balances, list the rows that would be sent, and send nothing")
	return command
}

func (a *app) payFile(ctx context.Context, flags *payFlags) error {
	if flags.path == "-" && flags.resultsPath == "" && !flags.isDryRun {
		return newUsageError("a payment file on standard input needs --results FILE")
	}
	if !flags.isDryRun {
		var err error
		if flags.inputComment, err = flags.archiveEarlierResults(); err != nil {
			return err
		}
	}
	key, err := readSigningKey(flags.keyPath)
	if err != nil {
		return err
	}
	return a.callWithGenesis(ctx, func(ctx context.Context, c *connection) error {
		r, err := a.preparePayments(ctx, c, flags, key)
		if err != nil {
			return fmt.Errorf("this run sent nothing: %w", err)
		}
		if flags.isDryRun {
			return r.reportPlan(ctx)
		}
		return r.reportResults(r.sendRemaining(ctx))
	})
}

// preparePayments makes every check that precedes sending, and encrypts the details.
func (a *app) preparePayments(
	ctx context.Context, c *connection, flags *payFlags, key *types.PrivateKey,
) (*paymentRun, error) {
	member, members, err := c.identifyMember(ctx, key.PublicKey())
	if err != nil {
		return nil, markRemovedKey(err)
	}
	c.timer.Stop()
	file, refusal := flags.readPayments(c.config.Genesis, member.Name)
	if file == nil {
		return nil, refusal
	}
	c.resetTimeout()
	r := &paymentRun{Run: a.newRun(c, member.Name, file), app: a, connection: c, key: key}
	r.ConfirmedIDs = flags.confirmedIDs
	if !flags.isDryRun {
		r.results, r.inputComment = flags.selectResultsFile(file.Message != nil), flags.inputComment
		err = r.results.checkWritable()
	}
	if err == nil && refusal == nil && !flags.isDryRun {
		members.Members, err = a.confirmAccounts(ctx, c, members, file.Transfers)
	}
	if err == nil && refusal == nil {
		// Only a node can fail these checks, and an earlier run may have paid the file.
		if err = WithExitCode(ExitUnknownOutcome, r.CheckPayments(ctx)); err == nil {
			refusal = r.checkRows(members.Members)
		}
		if err == nil && refusal == nil && (!flags.isDryRun || r.hasThresholdPayee(members.Members)) {
			err = r.encryptRemaining(ctx)
		}
		isRefused := err != nil && ctx.Err() == nil && getExitCode(a.markUnknownOutcome(err)) == ExitFailure
		if isRefused && file.Message != nil && !flags.isDryRun {
			// The refusal may concern a pruned ID, whose lookup must not change the exit code.
			if answerErr := r.answerRefusal(ctx, err); answerErr != nil {
				a.printNote("%v", answerErr)
			}
		}
	}
	if err == nil && refusal != nil && file.Message != nil && !flags.isDryRun {
		err = r.answerRefusal(ctx, refusal)
	}
	return r, errors.Join(refusal, err)
}
