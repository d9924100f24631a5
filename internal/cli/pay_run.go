package cli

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
	"marlowe.example/marrow/internal/payment"
	"marlowe.example/marrow/internal/payment/run"
	"marlowe.example/marrow/internal/payment/table"
	"marlowe.example/marrow/types"
)

const (
	maxConcurrentLookups = 8
	payProgressInterval  = time.Second
)

// paymentRun is one run of "marrow pay".
type paymentRun struct {
	run.Run
	app        *app
	connection *connection
	key        *types.PrivateKey
	results    outputFile
	// inputComment ends a status report, and identifies the answered file.
	inputComment string
}

// newRun returns a run of file for member, whose lookups restart the timeout and print their progress.
func (a *app) newRun(c *connection, member string, file *payment.File) run.Run {
	progress := newThrottle(payProgressInterval)
	onLookup := func(finishedCount, totalCount int) {
		c.resetTimeout()
		progress.Do(func() { a.printNote("Checking for earlier payments: %d of %d rows", finishedCount, totalCount) })
	}
	config := run.Config{Client: c.Client, Genesis: c.config.Genesis, Member: member, OnLookup: onLookup}
	return run.Run{Config: config, File: file}
}

// checkRows finds the rows that refuse the whole file: one with an unknown account, and any refused row of a table.
// A conflict can show that the rows were numbered again, so that a new ID belongs to a paid row.
func (r *paymentRun) checkRows(members []client.Member) error {
	counts, problems := countAccounts(members), r.NewRowErrors()
	for index, transfer := range r.Transfers {
		if problem := counts.findUnknownAccount(transfer.From, transfer.To); problem != nil {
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
	readers, err := r.connection.fetchReaders(ctx)
	if err != nil {
		return err
	}
	r.connection.timer.Stop()
	defer r.connection.resetTimeout()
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

func (r *paymentRun) sendRemaining(ctx context.Context) error {
	rowCount, remainingCount := len(r.Transfers), len(r.RemainingIndexes)
	r.app.printNote("%d rows are valid, and %d of them were final before. Sending %d, in total %s.",
		rowCount, r.SummarizeResults().RepeatedCount, remainingCount, r.formatSum(table.SumAmounts(r.ListRemaining())))
	progress := rate.Sometimes{Interval: payProgressInterval}
	return r.SendRemaining(ctx, r.key, func(finishedCount int) {
		r.connection.resetTimeout()
		printProgress := func() {
			r.app.printNote("%d of %d rows are final", rowCount-remainingCount+finishedCount, rowCount)
		}
		if finishedCount == remainingCount {
			printProgress()
		} else {
			progress.Do(printProgress)
		}
	})
}

func (r *paymentRun) formatSum(sum *table.Sum) string { return sum.FormatAmount(r.Genesis.Decimals) }

// answerRefusal writes the status of a message that is refused as a whole.
func (r *paymentRun) answerRefusal(ctx context.Context, cause error) error {
	result, err := r.BuildGroupResult(ctx, cause)
	if err != nil {
		return fmt.Errorf("no rejection was written to %s: %w", r.results.path, err)
	}
	return r.results.write(func(output io.Writer) error { return r.Message.WriteGroupStatus(output, result) })
}

// paymentSummary is the JSON output of "marrow pay".
type paymentSummary struct {
	run.Summary
	ResultsFile   string `json:"results_file"`
	GenesisSource string `json:"genesis_source"`
}

// reportResults writes what is known about each row, also after sendErr.
func (r *paymentRun) reportResults(sendErr error) error {
	summary, path := r.SummarizeResults(), r.results.path
	output := paymentSummary{summary, path, r.app.getGenesisSource()}
	outputErr := errors.Join(r.writeResultsFile(), r.app.printResult(output, func() {
		r.app.printTable(
			row{"Settled:", fmt.Sprintf("%d of %d rows, in total %s; receipts verified",
				summary.SettledCount, summary.RowCount, summary.SettledAmount)},
			row{"Rejected:", summary.RejectedCount}, row{"Conflicts and duplicates:", summary.ConflictCount},
			row{"Expired:", summary.ExpiredCount}, row{"Unknown:", summary.UnknownCount},
			row{"Final before this run:", summary.RepeatedCount}, row{"Results:", path})
	}))
	causes := r.ListCauses()
	switch err := errors.Join(sendErr, outputErr); {
	case err != nil:
		return WithExitCode(ExitUnknownOutcome,
			fmt.Errorf("the run is incomplete: %w\nRun the same file again, which pays nothing twice", err))
	case summary.UnknownCount > 0:
		return WithExitCode(ExitUnknownOutcome,
			fmt.Errorf("the outcomes of %d rows are unknown:\n%s", summary.UnknownCount, causes))
	case summary.ExpiredCount > 0:
		return fmt.Errorf("%d rows expired without an outcome: check this machine's clock and 'marrow status', "+
			"and run the same file again", summary.ExpiredCount)
	case summary.ConflictCount > 0:
		return fmt.Errorf("%d of %d rows are refused in %s; another run may have paid them: check each with "+
			"'marrow receipt' before you change its id:\n%s", summary.ConflictCount, summary.RowCount, path, causes)
	case summary.RejectedCount > 0:
		return fmt.Errorf("%d of %d rows were rejected, and %s has the reasons; a new attempt needs a new id for each",
			summary.RejectedCount, summary.RowCount, path)
	}
	return nil
}
