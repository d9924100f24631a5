package paycmd

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"marlowe.example/marrow/client"
	"marlowe.example/marrow/internal/cli/app"
	"marlowe.example/marrow/internal/cli/submit"
	"marlowe.example/marrow/internal/payment"
	"marlowe.example/marrow/internal/payment/run"
	"marlowe.example/marrow/types"
)

// errPartialRepeat replaces a node's refusal of such a transaction, which would have no proof.
var errPartialRepeat = errors.New("the transaction is not sent, because only some of its IDs have outcomes")

func NewSubmitCommand(a *app.App) *cobra.Command {
	var receiptPath string
	var waits bool
	const summary = "Submit a signed transaction, or its holders' approved copies, and wait for its verified outcomes"
	command := a.NewCommand("submit FILE...", summary, func(ctx context.Context, paths []string) error {
		documents, err := submit.ReadTransactionDocuments(paths)
		if err = cmp.Or(err, submit.NewReceiptFile(receiptPath).CheckWritable()); err != nil {
			return a.MarkUnknownOutcome(err)
		}
		if count := len(documents[0].Transfers); receiptPath != "" && count > 1 {
			return app.NewUsageError("--receipt holds one receipt, but the transaction has %d transfers: fetch "+
				"theirs with 'marrow receipt'", count)
		}
		return a.CallWithGenesis(ctx, func(ctx context.Context, c *app.Connection) error {
			outcomes, err := submitDocuments(ctx, a, c, documents, paths)
			if outcomes == nil {
				return err
			}
			if err == nil {
				err = updateOpenOutcomes(ctx, a, c, outcomes, waits)
			}
			if err != nil && !isPartialRepeatError(err, outcomes) {
				err = fmt.Errorf("the outcome is not known yet: %w\nSubmit the file again, which applies nothing twice",
					err)
			}
			err = app.WithExitCode(app.ExitUnknownOutcome, err)
			if receipt := outcomes[0].Receipt(); len(outcomes) == 1 && receipt != nil {
				return submit.ReportNewState(ctx, a, c, receipt, receiptPath, &submit.ItemResult{ID: receipt.ID})
			}
			return cmp.Or(err, reportOutcomes(a, outcomes))
		})
	})
	submit.AddReceiptFlag(command, &receiptPath)
	submit.AddWaitFlag(command, &waits)
	return command
}

// updateOpenOutcomes replaces each open outcome by the latest one, or with waits by the final one.
func updateOpenOutcomes(ctx context.Context, a *app.App, c *app.Connection, outcomes []client.Outcome, waits bool) error {
	var open []*client.Outcome
	var receipts []*types.Receipt
	for index := range outcomes {
		if outcomes[index].Status.IsOpen() {
			open, receipts = append(open, &outcomes[index]), append(receipts, outcomes[index].Receipt())
		}
	}
	return submit.ReadLaterOutcomes(ctx, a, c, receipts, waits, func(index int, final *types.Receipt) {
		*open[index] = client.Outcome{ID: final.ID, Status: final.Status, Reason: final.Reason, Height: final.Height, Proof: receiptProof{final}}
	})
}

// isPartialRepeatError reports whether err is errPartialRepeat or a node's refusal, which another submission would
// repeat.
func isPartialRepeatError(err error, outcomes []client.Outcome) bool {
	return errors.Is(err, errPartialRepeat) ||
		(errors.Is(err, client.ErrOutcomeUnknown) &&
			slices.ContainsFunc(outcomes, func(outcome client.Outcome) bool { return outcome.IsPartialRepeat }))
}

// submitDocuments returns no outcomes if the transaction was not sent and has none, or if no block can include it.
func submitDocuments(
	ctx context.Context, a *app.App, c *app.Connection, documents []*submit.TransactionDocument, paths []string,
) ([]client.Outcome, error) {
	outcomes, err := checkDocument(ctx, a, c, documents[0])
	if outcomes != nil {
		return outcomes, err
	} else if err != nil {
		return nil, fmt.Errorf("%s: %w", paths[0], err)
	}
	return executeDocuments(ctx, c, documents, paths)
}

// checkDocument returns outcomes or an error if the transaction in document must not be sent.
func checkDocument(
	ctx context.Context, a *app.App, c *app.Connection, document *submit.TransactionDocument,
) (outcomes []client.Outcome, _ error) {
	if err := document.CheckContent(c.Config.Genesis); err != nil {
		return nil, err
	}
	transaction, err := types.DecodeTransaction(document.Signed)
	if err != nil {
		return nil, err
	}
	r := a.NewRun(c, transaction.Member, payment.NewSignedFile(transaction.Transfers, document.LegacyPayments))
	r.KeepsReceipts, r.RelatedIDs = true, document.RelatedIDs
	r.IsSignedMessage, r.UndatedCreationTimes = document.IsMessage, document.UndatedCreationTimes
	checkPayments := r.CheckPayments
	if len(r.RelatedIDs) > 0 { // The ledger does not enforce those, so their lookups must be recent.
		checkPayments = r.CheckFile
	}
	if err := submit.ConfirmRefusal(ctx, a, c, func() error {
		if err := checkPayments(ctx); err != nil || len(r.RemainingIndexes) < len(r.Transfers) {
			return err
		}
		return submit.CheckSignedTransfers(ctx, c, document)
	}); err != nil || len(r.RemainingIndexes) == len(r.Transfers) {
		return nil, err
	}
	if len(r.RemainingIndexes) > 0 {
		// A node proves that the other transfers have expired.
		if isExpired, err := isExpired(ctx, c, document.Expiry); isExpired || err != nil {
			return nil, err
		}
		// The same transaction may have become final during the first lookups.
		if err := r.CheckPayments(ctx); err != nil {
			return nil, err
		}
	}
	if len(r.RemainingIndexes) > 0 {
		remedy := "sign the others again with the same IDs"
		if slices.ContainsFunc(r.Results, func(result run.Result) bool { return result.Reason == run.ReasonConflict }) {
			remedy = "correct the IDs of the file, because the others may be paid under other IDs"
		}
		return listOutcomes(&r), fmt.Errorf("%w: %s\n%s", errPartialRepeat, remedy, r.ListCauses())
	}
	return listOutcomes(&r), nil
}

// receiptProof is the proof of an outcome whose receipt a lookup has verified.
type receiptProof struct{ receipt *types.Receipt }

func (p receiptProof) BuildReceipt(uint32) *types.Receipt { return p.receipt }

// listOutcomes converts the results of a run that keeps its receipts.
func listOutcomes(r *run.Run) (outcomes []client.Outcome) {
	for index, result := range r.Results {
		outcome := client.Outcome{ID: r.Transfers[index].ID, Status: result.Status, Reason: result.Reason,
			Height: result.Height}
		if problem, isProblem := errors.AsType[*client.Problem](result.Cause); isProblem {
			outcome.Error = problem
		} else if result.Cause != nil {
			outcome.Error = &client.Problem{Code: client.Code(result.Reason), Detail: result.Cause.Error()}
		} else if result.Receipt != nil {
			outcome.Proof = receiptProof{result.Receipt}
		}
		outcomes = append(outcomes, outcome)
	}
	return outcomes
}

func executeDocuments(
	ctx context.Context, c *app.Connection, documents []*submit.TransactionDocument, paths []string,
) ([]client.Outcome, error) {
	if len(documents) == 1 && documents[0].Approvals == nil {
		return c.ExecuteSigned(ctx, documents[0].Signed)
	}
	transaction, err := submit.MergeApprovals(c.Config.Genesis, documents, paths)
	if err != nil {
		return nil, err
	}
	return executeOffline(ctx, c, transaction)
}

// executeOffline submits a transaction that has its signature or its approvals.
func executeOffline(ctx context.Context, c *app.Connection, transaction *types.Transaction) ([]client.Outcome, error) {
	if transaction.Approvals != nil {
		return c.ExecuteApproved(ctx, transaction)
	}
	encoded, err := transaction.Encode()
	if err != nil {
		return nil, err
	}
	return c.ExecuteSigned(ctx, encoded)
}

// isExpired reports whether the block time had passed expiry at the start of the command. A proven block confirms that.
func isExpired(ctx context.Context, c *app.Connection, expiry time.Time) (bool, error) {
	if !c.Status.Finalized.BlockTime.After(expiry) {
		return false, nil
	}
	blockTime, err := c.WaitForCurrentBlockTime(ctx)
	return blockTime.After(expiry), app.WithExitCode(app.ExitUnknownOutcome, err)
}

// reportOutcomes prints the outcomes of one transaction, and fails unless all are settled.
func reportOutcomes(a *app.App, outcomes []client.Outcome) error {
	var failure, openErr error
	results, rows := make([]submit.ItemResult, len(outcomes)), []app.Row{{"ID", "STATUS", "HEIGHT", "REASON"}}
	for index := range outcomes {
		outcome, result := &outcomes[index], &results[index]
		result.ID = outcome.ID
		result.Status, result.Reason = submit.GetStatus(outcome)
		if outcome.HasReceipt() {
			submit.RecordReceipt(a, result, outcome.Receipt())
		}
		if result.Status.IsOpen() {
			openErr = cmp.Or(openErr, submit.CheckSettled(outcome.Receipt()))
		} else if failure == nil && result.Status != types.StatusSettled {
			failure = cmp.Or(submit.CheckIncluded(outcome),
				fmt.Errorf("ID %q is %s: %s", result.ID, result.Status, submit.DescribeReason(cmp.Or(result.Reason, string(result.Status)))))
		}
		rows = append(rows, app.Row{result.ID, result.Status, result.Height, result.Reason})
	}
	var output any = map[string]any{"outcomes": results}
	if len(results) == 1 {
		output = results[0]
	}
	return errors.Join(openErr, failure, a.PrintResult(output, func() { a.PrintTable(rows...) }))
}
