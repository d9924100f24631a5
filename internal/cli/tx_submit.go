package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"marlowe.example/marrow/client"
	"marlowe.example/marrow/internal/payment"
	"marlowe.example/marrow/internal/payment/run"
	"marlowe.example/marrow/types"
)

// errPartialRepeat replaces a node's refusal of such a transaction, which would have no proof.
var errPartialRepeat = errors.New("the transaction is not sent, because only some of its IDs have outcomes: " +
	"sign the others again with the same IDs")

func (a *app) newSubmitCommand() *cobra.Command {
	var receiptPath string
	const summary = "Submit a signed transaction, or its holders' approved copies, and wait for its verified outcomes"
	command := a.newCommand("submit FILE...", summary, func(ctx context.Context, paths []string) error {
		documents, err := readTransactionDocuments(paths)
		if err = cmp.Or(err, newReceiptFile(receiptPath).checkWritable()); err != nil {
			return err
		}
		if count := len(documents[0].Transfers); receiptPath != "" && count > 1 {
			return newUsageError("--receipt holds one receipt, but the transaction has %d transfers: fetch "+
				"theirs with 'marrow receipt'", count)
		}
		return a.callWithGenesis(ctx, func(ctx context.Context, c *connection) error {
			outcomes, err := a.submitDocuments(ctx, c, documents, paths)
			if outcomes == nil {
				return err
			}
			if err != nil && !isPartialRepeatError(err, outcomes) {
				err = fmt.Errorf("the outcome is not known yet: %w\nSubmit the file again, which applies nothing twice",
					err)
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

// isPartialRepeatError reports whether err is errPartialRepeat or a node's refusal, which another submission would
// repeat.
func isPartialRepeatError(err error, outcomes []client.Outcome) bool {
	return errors.Is(err, errPartialRepeat) ||
		(errors.Is(err, client.ErrOutcomeUnknown) &&
			slices.ContainsFunc(outcomes, func(outcome client.Outcome) bool { return outcome.IsPartialRepeat }))
}

// submitDocuments returns no outcomes if the transaction was not sent and has none, or if no block can include it.
func (a *app) submitDocuments(
	ctx context.Context, c *connection, documents []*transactionDocument, paths []string,
) ([]client.Outcome, error) {
	outcomes, err := a.checkDocument(ctx, c, documents[0])
	if outcomes != nil {
		return outcomes, err
	} else if err != nil {
		return nil, fmt.Errorf("%s: %w", paths[0], err)
	}
	return c.executeDocuments(ctx, documents, paths)
}

// checkDocument returns outcomes or an error if the transaction in document must not be sent.
func (a *app) checkDocument(
	ctx context.Context, c *connection, document *transactionDocument,
) (outcomes []client.Outcome, _ error) {
	if err := document.checkContent(c.config.Genesis); err != nil {
		return nil, err
	}
	transaction, err := types.DecodeTransaction(document.Signed)
	if err != nil {
		return nil, err
	}
	r := a.newRun(c, transaction.Member, payment.NewSignedFile(transaction.Transfers, document.LegacyPayments))
	r.KeepsReceipts = true
	if err := a.confirmRefusal(ctx, c, func() error {
		if err := r.CheckPayments(ctx); err != nil || len(r.RemainingIndexes) < len(r.Transfers) {
			return err
		}
		return c.checkSignedTransfers(ctx, document)
	}); err != nil || len(r.RemainingIndexes) == len(r.Transfers) {
		return nil, err
	}
	if len(r.RemainingIndexes) > 0 {
		// A node proves that the other transfers have expired.
		if isExpired, err := c.isExpired(ctx, document.Expiry); isExpired || err != nil {
			return nil, err
		}
		// The same transaction may have become final during the first lookups.
		if err := r.CheckPayments(ctx); err != nil {
			return nil, err
		}
	}
	if len(r.RemainingIndexes) > 0 {
		return listOutcomes(&r), fmt.Errorf("%w\n%s", errPartialRepeat, r.ListCauses())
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

func (c *connection) executeDocuments(
	ctx context.Context, documents []*transactionDocument, paths []string,
) ([]client.Outcome, error) {
	if len(documents) == 1 && documents[0].Approvals == nil {
		return c.ExecuteSigned(ctx, documents[0].Signed)
	}
	transaction, err := mergeApprovals(c.config.Genesis, documents, paths)
	if err != nil {
		return nil, err
	}
	return c.executeOffline(ctx, transaction)
}

// executeOffline submits a transaction that has its signature or its approvals.
func (c *connection) executeOffline(ctx context.Context, transaction *types.Transaction) ([]client.Outcome, error) {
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
			failure = cmp.Or(checkIncluded(outcome),
				fmt.Errorf("ID %q is %s: %s", result.ID, result.Status, describeReason(result.Reason)))
		}
		rows = append(rows, row{result.ID, result.Status, result.Height, result.Reason})
	}
	var output any = map[string]any{"outcomes": results}
	if len(results) == 1 {
		output = results[0]
	}
	return errors.Join(failure, a.printResult(output, func() { a.printTable(rows...) }))
}
