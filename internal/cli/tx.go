package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"marlowe.example/marrow/client"
	"marlowe.example/marrow/types"
)

func (a *app) newTxCommand() *cobra.Command {
	return newGroup("tx", "Sign a transaction offline, and submit it from another machine", a.newSignCommand(), a.newApproveCommand(), a.newSubmitCommand())
}

func (a *app) newSignCommand() *cobra.Command {
	var transfer transferFlags
	var offline offlineSigning
	var payments paymentFile
	var isAtomic bool
	var readersPath string
	s := new(submission)
	s.build = func(genesis *types.Genesis, member *client.Member, id string) (*types.Transaction, error) {
		if payments.path == "" {
			return transfer.buildTransaction(genesis, member, id)
		}
		payments.sourceAccount = transfer.from
		file, err := payments.readPayments(genesis, member.Name)
		if err != nil {
			return nil, err
		}
		if file.Message != nil {
			readers, err := loadReaders(genesis, readersPath)
			if err = cmp.Or(err, file.CheckSingleTransaction()); err != nil {
				return nil, err
			}
			if err := readers.encryptDetails(file, file.Transfers); err != nil {
				return nil, fmt.Errorf("%w: %s", err, readersRemedy)
			}
		}
		problems := file.NewRowErrors()
		for index := range file.Transfers {
			problems.Add(file.RowNumbers[index], file.CheckNewID(index))
		}
		s.aliases = file.ExportAliases()
		return &types.Transaction{Transfers: file.Transfers, IsAtomic: isAtomic}, problems.Err()
	}
	command := a.newCommand("sign --key FILE --genesis FILE {--to ACCOUNT --amount AMOUNT | --file FILE.csv}", "Print a signed transaction without contacting a node",
		func(context.Context, []string) error { return a.signOffline(s, offline) })
	transfer.addFlags(command)
	s.addSigningFlags(command)
	offline.addFlags(command, "member")
	fileFlags := payments.addFlags(command)
	command.Flags().StringVar(&payments.path, "file", "", "payment `FILE` with up to 1,024 rows")
	command.Flags().BoolVar(&isAtomic, "atomic", false, "settle all rows of --file or none")
	command.Flags().StringVar(&readersPath, "readers", "",
		"`FILE` from 'marrow member readers', to encrypt a message's details (default the keys in the genesis)")
	fileFlags.VisitAll(func(flag *pflag.Flag) { command.MarkFlagsMutuallyExclusive("to", flag.Name) })
	command.MarkFlagsOneRequired("to", "file")
	command.MarkFlagsRequiredTogether("to", "amount")
	for _, name := range []string{"to", "id", "memo"} {
		command.MarkFlagsMutuallyExclusive("file", name)
	}
	return command
}

func (a *app) newSubmitCommand() *cobra.Command {
	var receiptPath string
	const summary = "Submit a signed transaction, or its holders' approved copies, and wait for its verified outcomes"
	command := a.newCommand("submit FILE...", summary, func(ctx context.Context, paths []string) error {
		documents, err := readTransactionDocuments(paths)
		if err = cmp.Or(err, newReceiptFile(receiptPath).checkWritable()); err != nil {
			return err
		}
		if count := len(documents[0].Transfers); receiptPath != "" && count > 1 {
			return newUsageError("--receipt holds one receipt, but the transaction has %d transfers: fetch theirs with 'marrow receipt'", count)
		}
		return a.callWithGenesis(ctx, func(ctx context.Context, c *connection) error {
			outcomes, err := a.submitDocuments(ctx, c, documents, paths)
			// Approvals outlast their lease, and then need a new one and a new check.
			for attempt := 1; attempt < maxCheckAttempts && errors.Is(err, client.ErrMaxExpiry); attempt++ {
				outcomes, err = a.submitDocuments(ctx, c, documents, paths)
				err = WithExitCode(ExitUnknownOutcome, err) // A node can still submit the approvals of an earlier attempt.
			}
			if outcomes == nil {
				return err
			}
			if err != nil && !isPartialRepeatError(err, outcomes) {
				err = fmt.Errorf("the outcome is not known yet: %w\nSubmit the file again, which applies nothing twice", err)
			}
			err = WithExitCode(ExitUnknownOutcome, err)
			if receipt := outcomes[0].Receipt(); len(outcomes) == 1 && receipt != nil {
				return a.reportNewState(ctx, c, receipt, receiptPath, &itemResult{ID: receipt.ID})
			}
			return cmp.Or(err, a.reportOutcomes(outcomes))
		})
	})
	addReceiptFlag(command, &receiptPath)
	return command
}

// submitDocuments returns no outcomes if the transaction was not sent, or no block can include it.
func (a *app) submitDocuments(ctx context.Context, c *connection, documents []*transactionDocument, paths []string) (outcomes []client.Outcome, err error) {
	var run *paymentRun
	isUnsent := true
	if err = documents[0].checkContent(c.config.Genesis); err == nil {
		run, err = a.newSignedRun(c, documents[0], mergeLeaseSignatures(documents))
	}
	if err == nil {
		defer func() {
			if isUnsent || areAllFinal(outcomes) || errors.Is(err, client.ErrMaxExpiry) {
				run.unblockOtherRuns(ctx)
			}
		}()
		err = a.confirmSignedAliases(ctx, run, documents[0])
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", paths[0], err)
	}
	if outcomes, err = run.findPartialRepeat(ctx, documents[0].Expiry); err != nil {
		return outcomes, err
	}
	isUnsent = false
	outcomes, err = c.executeDocuments(ctx, documents, paths, run.leases.getMaxExpiry())
	// The receipts end a lease that lists their IDs. A release with approvals would take one of the member's few operations per block.
	if err == nil && documents[0].Approvals != nil && len(outcomes) <= maxListedLeaseIDs &&
		!slices.ContainsFunc(outcomes, func(outcome client.Outcome) bool { return !outcome.HasReceipt() }) {
		run.leases.held = nil
	}
	return outcomes, cmp.Or(run.confirmOutcomes(ctx, run.listAllIndexes(), outcomes[:min(len(outcomes), len(run.Transfers))]), err)
}

func (c *connection) executeDocuments(ctx context.Context, documents []*transactionDocument, paths []string, maxExpiry time.Time) ([]client.Outcome, error) {
	if len(documents) == 1 && documents[0].Approvals == nil {
		return c.ExecuteSigned(ctx, documents[0].Signed)
	}
	transaction, err := mergeApprovals(c.config.Genesis, documents, paths)
	if err != nil {
		return nil, err
	}
	return c.executeOffline(ctx, transaction, maxExpiry)
}

// executeOffline submits a transaction that has its signature or its approvals. maxExpiry applies only to the latter.
func (c *connection) executeOffline(ctx context.Context, transaction *types.Transaction, maxExpiry time.Time) ([]client.Outcome, error) {
	if transaction.Approvals != nil {
		return c.ExecuteApprovedUntil(ctx, transaction, maxExpiry)
	}
	encoded, err := transaction.Encode()
	if err != nil {
		return nil, err
	}
	return c.ExecuteSigned(ctx, encoded)
}

// isExpired reports whether the block time had passed expiry at the start of the command. A proven block confirms that.
func (c *connection) isExpired(ctx context.Context, expiry time.Time) (bool, error) {
	if !c.status.Finalized.BlockTime.After(expiry) {
		return false, nil
	}
	blockTime, err := c.WaitForCurrentBlockTime(ctx)
	return blockTime.After(expiry), WithExitCode(ExitUnknownOutcome, err)
}

// reportOutcomes prints the outcomes of one transaction, and fails unless all are settled.
func (a *app) reportOutcomes(outcomes []client.Outcome) error {
	var failure error
	results, rows := make([]itemResult, len(outcomes)), []row{{"ID", "STATUS", "HEIGHT", "REASON"}}
	for index := range outcomes {
		outcome, result := &outcomes[index], &results[index]
		result.ID = outcome.ID
		result.Status, result.Reason = getStatus(outcome)
		if outcome.HasReceipt() {
			a.recordReceipt(result, outcome.Receipt())
		}
		if failure == nil && result.Status != types.StatusSettled {
			failure = cmp.Or(checkIncluded(outcome), fmt.Errorf("ID %q is %s: %s", result.ID, result.Status, describeReason(result.Reason)))
		}
		rows = append(rows, row{result.ID, result.Status, result.Height, result.Reason})
	}
	var output any = map[string]any{"outcomes": results}
	if len(results) == 1 {
		output = results[0]
	}
	return errors.Join(failure, a.printResult(output, func() { a.printTable(rows...) }))
}
