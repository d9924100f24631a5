package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strconv"

	"marlowe.example/marrow/client"
	"marlowe.example/marrow/internal/base/safetext"
	"marlowe.example/marrow/internal/payment/iso20022"
	payfile "marlowe.example/marrow/internal/payment/table"
	"marlowe.example/marrow/types"
)

var resultColumns = []string{"row", "id", "from", "to", "amount", "memo", "status", "reason", "height"}

// paymentSummary is the JSON output of "marrow pay". The first five counts add up to RowCount.
type paymentSummary struct {
	SettledCount  int `json:"settled_count"`
	RejectedCount int `json:"rejected_count"`
	// ConflictCount counts the rows whose ID has a receipt for other content. Another run may have paid them.
	ConflictCount int `json:"conflict_count"`
	ExpiredCount  int `json:"expired_count"`
	UnknownCount  int `json:"unknown_count"`
	RowCount      int `json:"row_count"`
	// RepeatedCount counts the rows that had their outcome before this run.
	RepeatedCount int    `json:"repeated_count"`
	SettledAmount string `json:"settled_amount"`
	ResultsFile   string `json:"results_file"`
	GenesisSource string `json:"genesis_source"`
}

func (r *paymentRun) formatSum(sum *payfile.Sum) string {
	return sum.FormatAmount(r.connection.config.Genesis.Decimals)
}

func (r *paymentRun) summarizeOutcomes() paymentSummary {
	summary := paymentSummary{RowCount: len(r.Transfers), RepeatedCount: len(r.Transfers) - len(r.remaining), GenesisSource: r.app.getGenesisSource()}
	var settled payfile.Sum
	for index := range r.outcomes {
		switch status, _ := getStatus(&r.outcomes[index]); status {
		case types.StatusSettled:
			summary.SettledCount++
			settled.AddAmount(r.Transfers[index].Amount)
		case statusRefused:
			summary.ConflictCount++
		case types.StatusRejected:
			summary.RejectedCount++
		case types.StatusExpired:
			summary.ExpiredCount++
		default:
			summary.UnknownCount++
		}
	}
	summary.SettledAmount = r.formatSum(&settled)
	return summary
}

// answerRefusal writes the status of a refused message, unless the node knows a payment
// of it. A sender issues rejected payments again, and no lookup proves that no other run
// has paid them. So the status is pending unless no run can pay the message.
func (r *paymentRun) answerRefusal(ctx context.Context, cause error) error {
	var ids []string
	for index, transfer := range r.Transfers {
		if types.ValidateID(transfer.ID) == nil {
			ids = append(ids, transfer.ID)
		}
		for _, alias := range r.ListAliases(index) {
			ids = append(ids, alias.ID)
		}
	}
	err := r.lookUpIDs(ctx, ids, func(_ int, lookup *client.Lookup) error {
		if isIDUsed(lookup) {
			return fmt.Errorf("ID %q is %s", lookup.ID, lookup.Status)
		}
		return nil
	})
	if err != nil {
		return fmt.Errorf("no rejection was written to %s: %w", r.results.path, err)
	}
	result := iso20022.Result{Status: types.StatusPending, Reason: cause.Error()}
	if r.IsUnpayable {
		result.Status = types.StatusRejected
	}
	return r.results.write(func(output io.Writer) error { return r.Message.WriteGroupStatus(output, result) })
}

func (r *paymentRun) writeStatusReport(output io.Writer) error {
	results := make([]iso20022.Result, len(r.outcomes))
	for index := range results {
		// An ID conflict is no rejection: a run with another directory may have paid the row.
		status, reason := getStatus(&r.outcomes[index])
		results[index] = iso20022.Result{Status: status, Reason: reason}
	}
	if err := r.Message.WriteStatusReport(output, results); err != nil {
		return err
	}
	_, err := io.WriteString(output, r.inputComment)
	return err
}

func (r *paymentRun) writeResults(output io.Writer) error {
	if r.Message != nil {
		return r.writeStatusReport(output)
	}
	record := safetext.AppendCSVRecord(nil, resultColumns...)
	_, err := output.Write(record)
	for index := 0; index < len(r.Transfers) && err == nil; index++ {
		transfer, outcome, height := &r.Transfers[index], &r.outcomes[index], ""
		if outcome.HasReceipt() {
			height = strconv.FormatUint(outcome.Height, 10)
		}
		status, reason := getStatus(outcome)
		record = safetext.AppendCSVRecord(record[:0], strconv.Itoa(r.RowNumbers[index]), transfer.ID, transfer.From.String(), transfer.To.String(),
			types.FormatAmount(transfer.Amount, r.connection.config.Genesis.Decimals), transfer.Memo, string(status), reason, height)
		_, err = output.Write(record)
	}
	return err
}

// reportResults writes what is known about each row, also after sendErr.
func (r *paymentRun) reportResults(sendErr error) error {
	summary := r.summarizeOutcomes()
	summary.ResultsFile = r.results.path
	outputErr := errors.Join(r.writeResultsFile(), r.app.printResult(summary, func() {
		r.app.printTable(
			row{"Settled:", fmt.Sprintf("%d of %d rows, in total %s; receipts verified", summary.SettledCount, summary.RowCount, summary.SettledAmount)},
			row{"Rejected:", summary.RejectedCount}, row{"ID conflicts:", summary.ConflictCount},
			row{"Expired:", summary.ExpiredCount}, row{"Unknown:", summary.UnknownCount},
			row{"Final before this run:", summary.RepeatedCount}, row{"Results:", r.results.path})
	}))
	switch err := errors.Join(sendErr, outputErr); {
	case r.isRefused && outputErr == nil:
		return fmt.Errorf("%d of %d rows are settled, as %s shows, and this run sends no more: %w", summary.SettledCount, summary.RowCount, r.results.path, err)
	case err != nil:
		return WithExitCode(ExitUnknownOutcome, fmt.Errorf("the run is incomplete: %w\nRun the same file again, which pays nothing twice", err))
	case summary.ExpiredCount > 0:
		return fmt.Errorf("%d rows expired without an outcome: check this machine's clock and 'marrow status', and run the same file again", summary.ExpiredCount)
	case summary.ConflictCount > 0:
		return fmt.Errorf("%d of %d rows have the reason %s in %s; another run may have paid them: check each with "+
			"'marrow receipt' before you change its id",
			summary.ConflictCount, summary.RowCount, client.CodeIDConflict, r.results.path)
	case summary.RejectedCount > 0:
		return fmt.Errorf("%d of %d rows were rejected, and %s has the reasons; a new attempt needs a new id for each", summary.RejectedCount, summary.RowCount, r.results.path)
	}
	return nil
}
