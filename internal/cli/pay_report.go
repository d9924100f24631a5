package cli

import (
	"errors"
	"fmt"
	"io"
	"math/big"
	"strconv"

	"marlowe.example/marrow/internal/safetext"
	"marlowe.example/marrow/types"
)

var resultColumns = []string{"row", "id", "from", "to", "amount", "memo", "status", "reason", "height"}

// paymentSummary is the JSON output of "marrow pay". The first four counts add up to RowCount.
type paymentSummary struct {
	SettledCount  int `json:"settled_count"`
	RejectedCount int `json:"rejected_count"`
	ExpiredCount  int `json:"expired_count"`
	UnknownCount  int `json:"unknown_count"`
	RowCount      int `json:"row_count"`
	// RepeatedCount counts the rows that had their outcome before this run.
	RepeatedCount int    `json:"repeated_count"`
	SettledAmount string `json:"settled_amount"`
	ResultsFile   string `json:"results_file"`
	GenesisSource string `json:"genesis_source"`
}

// amountSum adds amounts without overflow: a file's total may exceed the supply.
type amountSum struct{ total, operand big.Int }

func (s *amountSum) addAmount(amount uint64) { s.total.Add(&s.total, s.operand.SetUint64(amount)) }

func (r *paymentRun) formatSum(sum *amountSum) string {
	decimals := int64(r.connection.config.Genesis.Decimals)
	unit := new(big.Int).Exp(big.NewInt(10), big.NewInt(decimals), nil)
	return new(big.Rat).SetFrac(&sum.total, unit).FloatString(int(decimals))
}

func (r *paymentRun) formatRemainingAmount() string {
	var sum amountSum
	for _, transfer := range r.remaining {
		sum.addAmount(transfer.Amount)
	}
	return r.formatSum(&sum)
}

func (r *paymentRun) printPlan() error {
	views, total := buildTransferViews(r.remaining, r.connection.config.Genesis.Decimals), r.formatRemainingAmount()
	plan := map[string]any{"row_count": len(r.Transfers), "repeated_count": len(r.Transfers) - len(views), "amount": total, "transfers": views}
	return r.app.printResult(plan, func() {
		rows := []row{{"ID", "FROM", "TO", "AMOUNT", "MEMO"}}
		for _, view := range views {
			rows = append(rows, row{view.ID, view.From, view.To, view.Amount, view.Memo})
		}
		r.app.printTable(rows...)
		r.app.printLine("All %d rows are valid. Without --dry-run, the %d above would be sent, in total %s.", len(r.Transfers), len(views), total)
	})
}

func (r *paymentRun) summarizeOutcomes() paymentSummary {
	summary := paymentSummary{RowCount: len(r.Transfers), RepeatedCount: len(r.Transfers) - len(r.remaining), GenesisSource: r.app.getGenesisSource()}
	var settled amountSum
	for index := range r.outcomes {
		switch status, _ := getStatus(&r.outcomes[index]); status {
		case types.StatusSettled:
			summary.SettledCount++
			settled.addAmount(r.Transfers[index].Amount)
		case types.StatusRejected, statusRefused:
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

func (r *paymentRun) writeResults(output io.Writer) error {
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
func (r *paymentRun) reportResults(results outputFile, sendErr error) error {
	summary := r.summarizeOutcomes()
	summary.ResultsFile = results.path
	err := errors.Join(sendErr, results.write(r.writeResults), r.app.printResult(summary, func() {
		r.app.printTable(
			row{"Settled:", fmt.Sprintf("%d of %d rows, in total %s; receipts verified", summary.SettledCount, summary.RowCount, summary.SettledAmount)},
			row{"Rejected:", summary.RejectedCount}, row{"Expired:", summary.ExpiredCount}, row{"Unknown:", summary.UnknownCount},
			row{"Final before this run:", summary.RepeatedCount}, row{"Results:", results.path})
	}))
	switch {
	case err != nil:
		return WithExitCode(ExitUnknownOutcome, fmt.Errorf("the run is incomplete: %w\nRun the same file again, which pays nothing twice", err))
	case summary.ExpiredCount > 0:
		return fmt.Errorf("%d rows expired unpaid: check this machine's clock and 'marrow status', and run the same file again", summary.ExpiredCount)
	case summary.RejectedCount > 0:
		return fmt.Errorf("%d of %d rows were rejected, and %s has the reasons; a new attempt needs a new id for each", summary.RejectedCount, summary.RowCount, results.path)
	}
	return nil
}
