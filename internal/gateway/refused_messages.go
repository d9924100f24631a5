package gateway

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"slices"

	"marlowe.example/marrow/internal/payment"
	"marlowe.example/marrow/internal/payment/iso20022"
	"marlowe.example/marrow/internal/payment/run"
	"marlowe.example/marrow/types"
)

const (
	// voidDeadline marks a void payment: a hold with which a gateway of commit 6412435f has used up a refused payment's ID.
	voidDeadline types.Deadline = 1
	// reasonRefused is the reason of a void payment.
	reasonRefused = "refused"
	// reasonNotSent is that of a payment that this gateway cannot send now. Its ID stays unused, and its status is
	// pending, because a gateway with another directory or clock may be sending it.
	reasonNotSent = "not_sent"
)

// isDivisible reports whether the payments of file are sent without those in its Refusals. In an interbank message,
// each is another customer's.
func isDivisible(file *payment.File) bool {
	return file.Message != nil && file.Message.Kind == iso20022.KindCreditTransfer && !file.IsUnpayable
}

func isVoid(receipt *types.Receipt) bool {
	return receipt != nil && receipt.Kind == types.ItemHold && receipt.Deadline == voidDeadline && receipt.From == receipt.To
}

// recognizeResentPayments gives the first outcome to each payment of a message that conflicts only in its header or
// its route. The first gateway may have had another directory.
func (g *Gateway) recognizeResentPayments(ctx context.Context, r *run.Run) error {
	var indexes []int
	var names []paymentName
	for index := range r.Results {
		if result := &r.Results[index]; r.Message != nil && result.Reason == run.ReasonConflict && !result.IsDuplicate {
			indexes, names = append(indexes, index), append(names, paymentName{g.member, r.Transfers[index].ID})
		}
	}
	if len(names) == 0 {
		return nil
	}
	found, err := g.lookUpNames(ctx, names)
	isRecognized := map[string]bool{}
	for position, index := range indexes {
		switch first := found[position]; {
		case first.Receipt == nil:
			r.Results[index] = newUnknownResult(err)
		case !r.IsResentPayment(index, first.Receipt):
		case isRecognized[first.Receipt.ID]:
			r.Results[index].IsDuplicate = true // The message has the payment twice.
		case isVoid(first.Receipt):
			first.Status, first.Reason = types.StatusRejected, reasonRefused
			first.Cause = fmt.Errorf("a gateway has rejected it at height %d: send it with new references", first.Height)
			fallthrough
		default:
			r.Results[index], isRecognized[first.Receipt.ID] = first, true
		}
	}
	return err
}

// withholdRefusedPayments removes the payments in r.Refusals from r.RemainingIndexes.
func withholdRefusedPayments(r *run.Run) {
	r.RemainingIndexes = slices.DeleteFunc(r.RemainingIndexes, func(index int) bool {
		cause := r.Refusals[index]
		if cause != nil {
			r.Results[index] = run.Result{Status: run.StatusRefused, Reason: reasonNotSent, Cause: cause}
		}
		return cause != nil
	})
}

// refuseUnpreparedPayments withholds each remaining payment whose account or reader current lacks.
func refuseUnpreparedPayments(r *run.Run, current *registry) {
	for _, index := range r.RemainingIndexes {
		if err := current.prepareTransfers(r.File, []int{index}); err != nil {
			r.RefusePayment(index, err)
		}
	}
	withholdRefusedPayments(r)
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
