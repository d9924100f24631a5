package gateway

import (
	"context"
	"fmt"
	"io"
	"net/http"

	"marlowe.example/marrow/internal/payment"
	"marlowe.example/marrow/internal/payment/iso20022"
	"marlowe.example/marrow/internal/payment/run"
	"marlowe.example/marrow/types"
)

const (
	// voidDeadline marks a void payment: a hold that only uses up an ID, because its deadline has passed.
	voidDeadline types.Deadline = 1
	// reasonRefused is the reason of a void payment.
	reasonRefused = "refused"
)

// canVoidMessage reports whether file is an interbank message with valid IDs, which another gateway may be able to pay.
func (g *Gateway) canVoidMessage(ctx context.Context, file *payment.File) bool {
	return file.Message.Kind == iso20022.KindCreditTransfer && !file.IsUnpayable && g.requireVersion5(ctx) == nil
}

// voidMessage rejects the payments of file on the ledger. A bank needs a final answer, and the gateway's own
// refusal is none: one with another directory may be sending the same message.
func (g *Gateway) voidMessage(ctx context.Context, file *payment.File, cause error) ([]run.Result, error) {
	file.Details = nil
	for index := range file.Transfers {
		transfer, own := &file.Transfers[index], types.Account{Member: g.member}
		transfer.From, transfer.To, transfer.Details, transfer.SecondaryIDs = own, own, "", types.SecondaryIDs{}
		transfer.Kind, transfer.Terms = types.ItemHold, types.Terms{Deadline: voidDeadline}
	}
	results, err := g.settleFile(ctx, file, nil)
	for index := range results {
		if isVoid(results[index].Receipt) {
			results[index] = newVoidResult(results[index].Receipt, cause)
		}
	}
	return results, err
}

func isVoid(receipt *types.Receipt) bool {
	return receipt != nil && receipt.Kind == types.ItemHold && receipt.Deadline == voidDeadline && receipt.From == receipt.To
}

func newVoidResult(receipt *types.Receipt, cause error) run.Result {
	return run.Result{Status: types.StatusRejected, Reason: reasonRefused, Cause: cause, Height: receipt.Height, Receipt: receipt}
}

// explainVoidConflicts gives a message that a gateway has voided its first outcome, also once it could be paid.
func (g *Gateway) explainVoidConflicts(file *payment.File, results []run.Result) {
	var indexes []int
	for index := range results {
		if isOpenConflict(&results[index]) {
			indexes = append(indexes, index)
		}
	}
	names := make([]paymentName, len(indexes))
	for position, index := range indexes {
		names[position] = paymentName{g.member, file.Transfers[index].ID}
	}
	if len(names) == 0 {
		return
	}
	found, _ := g.lookUpBatch(names) // After an error, the conflicts remain.
	for position, index := range indexes {
		if receipt := found[position].Receipt; isVoid(receipt) {
			results[index] = newVoidResult(receipt, fmt.Errorf("a gateway has rejected it at height %d: send it with new references", receipt.Height))
		}
	}
}

// isOpenConflict reports whether the ID has other content, which this very message may have sent.
func isOpenConflict(result *run.Result) bool {
	return result.Reason == run.ReasonConflict && !result.IsDuplicate
}

// refuseMessage answers a message of which this request has sent nothing.
func (g *Gateway) refuseMessage(ctx context.Context, w http.ResponseWriter, file *payment.File, cause error) error {
	r := run.Run{Config: g.runConfig, File: file}
	result, err := r.BuildGroupResult(ctx, cause)
	if err != nil {
		result = iso20022.Result{Status: types.StatusPending, Reason: fmt.Sprintf("%v; an earlier message may have paid it: %v", cause, err)}
	}
	g.metrics.countProblem(codeRefusedMessage)
	return writeDocument(w, http.StatusUnprocessableEntity, mediaTypeXML, func(output io.Writer) error {
		return file.Message.WriteGroupStatus(output, result)
	})
}
