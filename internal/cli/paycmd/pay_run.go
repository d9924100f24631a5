package paycmd

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"marlowe.example/marrow/client"
	"marlowe.example/marrow/internal/base/crypto/ed25519"
	"marlowe.example/marrow/internal/cli/app"
	"marlowe.example/marrow/internal/cli/submit"
	"marlowe.example/marrow/internal/payment/run"
	"marlowe.example/marrow/internal/payment/table"
	"marlowe.example/marrow/types"
)

// paymentRun is one run of "marrow pay".
type paymentRun struct {
	run.Run
	app        *app.App
	connection *app.Connection
	key        types.Signer
	results    app.OutputFile
	// inputComment ends a status report, and identifies the answered file.
	inputComment string
	// openPlan is nil for plain transfers.
	openPlan *run.OpenPlan
}

// checkRows finds the rows that refuse the whole file: one with an unknown account, and any refused row of a table.
// A conflict can show that the rows were numbered again, so that a new ID belongs to a paid row.
func (r *paymentRun) checkRows(members []client.Member) error {
	counts, problems := run.CountAccounts(members), r.NewRowErrors()
	for index, transfer := range r.Transfers {
		if problem := counts.FindUnknownAccount(transfer.From, transfer.To); problem != nil {
			problems.Add(r.RowNumbers[index], problem)
		} else if r.IsTable() {
			problems.Add(r.RowNumbers[index], r.Results[index].Cause)
		}
	}
	return problems.Err()
}

// encryptRemaining adds their details to the unpaid payments of a message.
func (r *paymentRun) encryptRemaining(ctx context.Context) error {
	if r.Message == nil || len(r.RemainingIndexes) == 0 {
		return nil
	}
	readers, err := submit.FetchReaders(ctx, r.connection)
	if err != nil {
		return err
	}
	r.connection.Timer.Stop()
	defer r.connection.ResetTimeout()
	return readers.EncryptDetails(r.File, r.RemainingIndexes)
}

// hasThresholdPayee reports whether encryptRemaining can refuse a payment.
func (r *paymentRun) hasThresholdPayee(members []client.Member) bool {
	isPayee := map[string]bool{}
	for _, index := range r.RemainingIndexes {
		isPayee[r.Transfers[index].To.Member] = true
	}
	return slices.ContainsFunc(members, func(member client.Member) bool {
		return isPayee[member.Name] && !ed25519.HasPrimeOrder(member.OwnerKey)
	})
}

// planOpenPayments applies --hold or --queue. It fails if the last rows would arrive after their deadline.
func (r *paymentRun) planOpenPayments(ctx context.Context, flags *payFlags) (err error) {
	if err := flags.terms.applyTerms(ctx, r.connection, r.Transfers); err != nil {
		return err
	}
	if r.openPlan, err = r.PlanOpenPayments(ctx, flags.terms.kind == types.ItemQueued && !flags.isUnordered); err != nil {
		return app.WithExitCode(app.ExitUnknownOutcome, err)
	}
	minDuration := time.Duration(r.openPlan.MinSlotCount) * r.Genesis.SlotDuration()
	if minDuration >= flags.terms.duration {
		return app.NewUsageError("queueing the rows in their order takes over %v, but --queue is %v: "+
			"pass a longer duration, or --unordered", minDuration, flags.terms.duration)
	} else if r.openPlan.MinSlotCount > 1 {
		r.app.PrintNote("Queueing the rows in their order takes over %v; --unordered sends them at once.", minDuration)
	}
	return nil
}

// settleRemaining sends the remaining rows, and with waits then waits for all open ones.
func (r *paymentRun) settleRemaining(ctx context.Context, waits bool) error {
	if err := r.sendRemaining(ctx); err != nil {
		return err
	}
	receipts, recordFinal := r.ListOpenReceipts()
	if !waits {
		return app.WithExitCode(app.ExitUnknownOutcome, r.connection.ConfirmOpenReceipts(ctx, receipts, r.connection.StartedAt, recordFinal))
	}
	return submit.ReadLaterOutcomes(ctx, r.app, r.connection, receipts, true, recordFinal)
}

func (r *paymentRun) sendRemaining(ctx context.Context) error {
	rowCount, remainingCount, repeatedCount := len(r.Transfers), len(r.RemainingIndexes), r.SummarizeResults().RepeatedCount
	r.app.PrintNote("%d rows are valid, and %d of them had outcomes before. Sending %d, in total %s.",
		rowCount, repeatedCount, remainingCount, r.formatSum(table.SumAmounts(r.ListRemaining())))
	progress := rate.Sometimes{Interval: app.PayProgressInterval}
	onProgress := func(finishedCount int) {
		r.connection.ResetTimeout()
		printProgress := func() {
			r.app.PrintNote("%d of %d rows have outcomes", repeatedCount+finishedCount, rowCount)
		}
		if finishedCount == remainingCount {
			printProgress()
		} else {
			progress.Do(printProgress)
		}
	}
	if r.openPlan == nil {
		return r.SendRemaining(ctx, r.key, onProgress)
	}
	return r.SendOpenPayments(ctx, r.key, r.openPlan, onProgress)
}

func (r *paymentRun) formatSum(sum *table.Sum) string { return sum.FormatAmount(r.Genesis.Decimals) }

// answerRefusal writes the status of a message that is refused as a whole.
func (r *paymentRun) answerRefusal(ctx context.Context, cause error) error {
	result, err := r.BuildGroupResult(ctx, cause)
	if err != nil {
		return fmt.Errorf("no rejection was written to %s: %w", r.results.Path, err)
	}
	return r.results.Write(func(output io.Writer) error { return r.Message.WriteGroupStatus(output, result) })
}

// paymentSummary is the JSON output of "marrow pay".
type paymentSummary struct {
	run.Summary
	ResultsFile   string `json:"results_file"`
	GenesisSource string `json:"genesis_source"`
}

// reportResults writes what is known about each row, also after sendErr.
func (r *paymentRun) reportResults(sendErr error) error {
	summary, path := r.SummarizeResults(), r.results.Path
	output := paymentSummary{summary, path, submit.GetGenesisSource(r.app)}
	outputErr := errors.Join(r.writeResultsFile(), r.app.PrintResult(output, func() { r.printSummary(summary) }))
	causes, openCount := r.ListCauses(), summary.ReservedCount+summary.QueuedCount
	unpaidCount := summary.RejectedCount + summary.CanceledCount + summary.TimedOutCount
	switch err := errors.Join(sendErr, outputErr); {
	case err != nil:
		return app.WithExitCode(app.ExitUnknownOutcome,
			fmt.Errorf("the run is incomplete: %w\nRun the same file again, which pays nothing twice", err))
	case r.hasReason(run.ReasonOpenLimit):
		return app.WithExitCode(app.ExitUnknownOutcome, fmt.Errorf("%d rows are not sent, because a member can have only %d open payments: "+
			"run the same file again once some have ended", summary.UnknownCount, types.MaxProtocolVersion().Rules().MaxMemberOpenPayments))
	case r.hasReason(run.ReasonQueueOrder):
		return app.WithExitCode(app.ExitUnknownOutcome, fmt.Errorf("%d rows are not sent, because they could not follow the "+
			"earlier rows of their accounts in time: run the same file again", summary.UnknownCount))
	case summary.UnknownCount > 0:
		return app.WithExitCode(app.ExitUnknownOutcome,
			fmt.Errorf("the outcomes of %d rows are unknown:\n%s", summary.UnknownCount, causes))
	case openCount > 0:
		return app.WithExitCode(app.ExitOpenPayment, fmt.Errorf("%d of %d rows are open, and %d are unpaid or refused; %s has each status\n"+
			"Run the same file again for their outcomes, or with --wait", openCount, summary.RowCount,
			summary.RowCount-summary.SettledCount-openCount, path))
	case summary.ExpiredCount > 0:
		return fmt.Errorf("%d rows expired without an outcome: check this machine's clock and 'marrow status', "+
			"and run the same file again", summary.ExpiredCount)
	case summary.ConflictCount > 0:
		return fmt.Errorf("%d of %d rows are refused in %s; another run may have paid them: check each with "+
			"'marrow receipt' before you change its id:\n%s", summary.ConflictCount, summary.RowCount, path, causes)
	case unpaidCount > 0:
		return fmt.Errorf("%d of %d rows were %s, and %s has the reasons; a new attempt needs a new id for each",
			unpaidCount, summary.RowCount, describeUnpaid(summary), path)
	}
	return nil
}

func (r *paymentRun) hasReason(reason string) bool {
	return slices.ContainsFunc(r.Results, func(result run.Result) bool { return result.Reason == reason })
}

func describeUnpaid(summary run.Summary) string {
	if summary.CanceledCount+summary.TimedOutCount == 0 {
		return "rejected"
	}
	return "rejected, canceled or timed out"
}

func (r *paymentRun) printSummary(summary run.Summary) {
	rows := []app.Row{{"Settled:", fmt.Sprintf("%d of %d rows, in total %s; receipts verified",
		summary.SettledCount, summary.RowCount, summary.SettledAmount)}}
	rows = append(rows, slices.DeleteFunc([]app.Row{
		{"Reserved:", summary.ReservedCount}, {"Queued:", summary.QueuedCount},
		{"Canceled:", summary.CanceledCount}, {"Timed out:", summary.TimedOutCount},
	}, func(row app.Row) bool { return row[1] == 0 })...)
	r.app.PrintTable(append(rows,
		app.Row{"Rejected:", summary.RejectedCount}, app.Row{"Conflicts and duplicates:", summary.ConflictCount},
		app.Row{"Expired:", summary.ExpiredCount}, app.Row{"Unknown:", summary.UnknownCount},
		app.Row{"Sent before this run:", summary.RepeatedCount}, app.Row{"Results:", r.results.Path})...)
}
