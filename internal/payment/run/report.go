package run

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strconv"
	"time"

	"marlowe.example/marrow/client"
	"marlowe.example/marrow/internal/base/safetext"
	"marlowe.example/marrow/internal/payment/iso20022"
	"marlowe.example/marrow/internal/payment/table"
	"marlowe.example/marrow/types"
)

// ResultColumns is the header of the results of a table.
var ResultColumns = []string{"row", "id", "from", "to", "amount", "memo", "status", "reason", "height"}

// Summary counts the results. The counts before RowCount add up to it.
type Summary struct {
	SettledCount  int `json:"settled_count"`
	RejectedCount int `json:"rejected_count"`
	// ConflictCount counts the refused rows. Another run or file may have paid them.
	ConflictCount int `json:"conflict_count"`
	ExpiredCount  int `json:"expired_count"`
	UnknownCount  int `json:"unknown_count"`
	ReservedCount int `json:"reserved_count"`
	QueuedCount   int `json:"queued_count"`
	CanceledCount int `json:"canceled_count"`
	TimedOutCount int `json:"timed_out_count"`
	RowCount      int `json:"row_count"`
	// RepeatedCount counts the rows that had an outcome before this run.
	RepeatedCount int    `json:"repeated_count"`
	SettledAmount string `json:"settled_amount"`
}

// SummarizeResults requires that CheckPayments has succeeded.
func (r *Run) SummarizeResults() Summary {
	summary := Summary{RowCount: len(r.Transfers)}
	var settled table.Sum
	for index := range r.Results {
		if r.Results[index].Height > 0 {
			summary.RepeatedCount++
		}
		switch r.Results[index].Status {
		case types.StatusSettled:
			summary.SettledCount++
			settled.AddAmount(r.Transfers[index].Amount)
		case StatusRefused:
			summary.ConflictCount++
		case types.StatusRejected:
			summary.RejectedCount++
		case types.StatusExpired:
			summary.ExpiredCount++
		case types.StatusReserved:
			summary.ReservedCount++
		case types.StatusQueued:
			summary.QueuedCount++
		case types.StatusCanceled:
			summary.CanceledCount++
		case types.StatusTimedOut:
			summary.TimedOutCount++
		default:
			summary.UnknownCount++
		}
	}
	for _, index := range r.RemainingIndexes {
		if r.Results[index].Height > 0 {
			summary.RepeatedCount--
		}
	}
	summary.SettledAmount = settled.FormatAmount(r.Genesis.Decimals)
	return summary
}

// WriteResults writes each transfer's result: as CSV, or as the status report of a message.
func (r *Run) WriteResults(output io.Writer) error {
	if r.Message != nil {
		return r.writeStatusReport(output)
	}
	record := safetext.AppendCSVRecord(nil, ResultColumns...)
	_, err := output.Write(record)
	for index := 0; index < len(r.Transfers) && err == nil; index++ {
		transfer, result, height := &r.Transfers[index], &r.Results[index], ""
		if result.Height > 0 {
			height = strconv.FormatUint(result.Height, 10)
		}
		record = safetext.AppendCSVRecord(record[:0], strconv.Itoa(r.RowNumbers[index]), transfer.ID,
			transfer.From.String(), transfer.To.String(), types.FormatAmount(transfer.Amount, r.Genesis.Decimals),
			transfer.Memo, string(result.Status), FormatReason(result.Reason, result.ReasonCode), height)
		_, err = output.Write(record)
	}
	return err
}

func (r *Run) writeStatusReport(output io.Writer) error {
	results := make([]iso20022.Result, len(r.Results))
	for index := range r.Results {
		results[index] = r.Results[index].ConvertForReport()
	}
	return r.Message.WriteStatusReport(output, results)
}

// ConvertForReport returns r as a status report has it.
func (r *Result) ConvertForReport() iso20022.Result {
	converted := iso20022.Result{
		Status: r.Status, FirstStatus: r.FirstStatus, Reason: r.Reason, ReasonCode: r.ReasonCode.String(), IsDuplicate: r.IsDuplicate,
	}
	if r.Cause != nil {
		converted.Reason += ": " + r.DescribeCause()
	}
	return converted
}

// DescribeCause returns the text of r.Cause, without the code of a problem.
func (r *Result) DescribeCause() string {
	if problem, isProblem := errors.AsType[*client.Problem](r.Cause); isProblem {
		return problem.Detail
	} else if r.Cause != nil {
		return r.Cause.Error()
	}
	return ""
}

// BuildGroupResult returns the status of a message that is refused as a whole, and fails if the node knows a
// payment of it. A sender issues rejected payments again, and no lookup proves that no other run has paid them.
// So the status is pending unless no run can pay the message.
func (r *Run) BuildGroupResult(ctx context.Context, cause error) (iso20022.Result, error) {
	result := iso20022.Result{Status: types.StatusPending, Reason: cause.Error()}
	if r.IsUnpayable {
		result.Status = types.StatusRejected
	}
	activation, err := r.Client.GetVersion5Activation(ctx)
	if err != nil {
		return result, err
	} else if !activation.IsActive {
		activation.Time = time.Now()
	}
	listIDs := func(index int) (ids []string) {
		transfer := &r.Transfers[index]
		if payment := r.GetLegacyPayment(index); payment != nil && !activation.Time.IsZero() {
			ids = payment.ListIDs(transfer, activation.Time)
		}
		if types.ValidateID(transfer.ID) == nil {
			ids = append(ids, transfer.ID)
		}
		return ids
	}
	return result, r.lookUpRows(ctx, r.ListIndexes(), listIDs, false, func(_ int, lookups []client.Lookup) error {
		for _, lookup := range lookups {
			if lookup.Receipt != nil || lookup.Status == types.StatusPending {
				return fmt.Errorf("ID %q is %s", lookup.ID, lookup.Status)
			}
		}
		return nil
	})
}
