package gateway

import (
	"context"
	"errors"
	"io"
	"net/http"
	"sync"

	"marlowe.example/marrow/client"
	"marlowe.example/marrow/internal/payment/iso20022"
	"marlowe.example/marrow/internal/payment/returns"
	"marlowe.example/marrow/internal/payment/run"
	"marlowe.example/marrow/types"
)

// maxActionsPerMessage run concurrently, so that they share a block.
const maxActionsPerMessage = 1024

// refusalCodes has the ISO 20022 reasons of the refusals that every gateway repeats at any time.
var refusalCodes = map[client.Code]string{
	returns.CodeExceedsPayment: "AM09", client.CodeIDConflict: "AM05", client.CodeInvalidRequest: "AG01",
}

// handleActionMessage answers a pacs.002, pacs.004, pacs.028, camt.029 or camt.056.
func (g *Gateway) handleActionMessage(ctx context.Context, w http.ResponseWriter, content []byte, options answerOptions) error {
	if len(content) > iso20022.MaxRequestBytes {
		return newTooLarge("the message has %d bytes, the limit is %d", len(content), iso20022.MaxRequestBytes)
	}
	request, err := iso20022.ParseRequest(content)
	if err != nil {
		return markInvalid(err)
	} else if len(request.Actions) > maxActionsPerMessage {
		return newTooLarge("the message has %d transactions, the limit is %d", len(request.Actions), maxActionsPerMessage)
	}
	// A message whose payments cannot all be named is refused before anything is sent.
	actions, reported := make([]action, len(request.Actions)), make([]iso20022.Result, len(request.Actions))
	for index := range actions {
		if actions[index], err = g.convertAction(request.Kind, &request.Actions[index]); err != nil {
			return err
		}
	}
	if request.Kind == iso20022.KindReturn {
		setMessageNames(actions, request.Actions)
	}
	results := make([]run.Result, len(actions))
	forEachConcurrently(len(actions), func(index int) {
		results[index], reported[index] = g.answerAction(ctx, actions[index], &request.Actions[index], options)
	})
	refuseRepeatedReturns(actions, results, reported)
	return writeDocument(w, selectHTTPStatus(results...), mediaTypeXML, func(output io.Writer) error {
		return request.WriteStatusReport(output, reported)
	})
}

func forEachConcurrently(count int, visit func(index int)) {
	var group sync.WaitGroup
	for index := 1; index < count; index++ {
		group.Go(func() { visit(index) })
	}
	visit(0)
	group.Wait()
}

// convertAction returns an action without a kind for a message that only asks for, or gets, the payment's status.
func (g *Gateway) convertAction(kind iso20022.Kind, source *iso20022.Action) (a action, err error) {
	switch {
	case kind == iso20022.KindStatusReport && source.IsAccepted:
		a.kind = actionAccept
	case kind == iso20022.KindStatusReport:
		a.kind = actionReject
	case kind == iso20022.KindRecall:
		a.kind, a.cancelsQueued = actionRecall, true
	case kind == iso20022.KindRecallAnswer && source.IsAccepted:
		return a, newInvalidRequest("a camt.029 can only refuse a recall: accept it with a pacs.004, which returns the money")
	case kind == iso20022.KindRecallAnswer:
		a.kind = actionRefuseRecall
	case kind == iso20022.KindReturn:
		a.kind, a.returnName = actionReturn, source.ID
		if err := g.fileOptions.CheckCurrency(source.Currency); err != nil {
			return a, markInvalid(err)
		}
		if a.amount, err = g.parseReturnAmount(source.Amount); err != nil {
			return a, err
		}
	}
	copy(a.reason[:], source.ReasonCode)
	return a, checkIdentifiesPayment(a.kind, source)
}

// answerAction performs a on the payment that agrees with source.
func (g *Gateway) answerAction(ctx context.Context, a action, source *iso20022.Action, options answerOptions) (run.Result, iso20022.Result) {
	var err error
	if a.payment, err = g.findQuotedPayment(ctx, &quotation{source, a.kind}); err == nil {
		return g.performMessageAction(ctx, a, options)
	} else if a.kind == actionReturn && a.payment.id != "" {
		// A gateway of commit 6412435f has compared less, and may have paid this return.
		if earlier, _ := returns.Prepare(ctx, g.config.Client.LookupOutcomes, g.config.Genesis.Decimals, g.newReturnRequest(a)); earlier != nil && earlier.IsRepeat {
			result := g.runConfig.ConvertReceipt(earlier.Receipt)
			return result, convertResult(&result)
		}
	}
	return g.reportRefusal(a, run.Result{}, err)
}

func (g *Gateway) performMessageAction(ctx context.Context, a action, options answerOptions) (result run.Result, _ iso20022.Result) {
	var err error
	if a.kind == nil {
		if result, err = g.lookUpLatest(ctx, a.payment, options); err == nil && run.MayRejectResend(result.Receipt) {
			return result, iso20022.Result{Status: types.StatusPending, Reason: "the payment repeats one of another message, and may be its resend: ask for that one"}
		}
	} else if result, err = g.performAction(ctx, a); a.kind == actionRecall && result.Status == types.StatusQueued {
		// A cancellation request for a payment that still waits for funds needs no consent.
		a.kind, a.reason = actionCancel, types.ReasonCode{}
		if result, err = g.performAction(ctx, a); result.Status == types.StatusCanceled {
			g.metrics.countOutcomes(result)
			return result, iso20022.Result{Status: types.StatusSettled, Reason: "the queued payment is canceled"}
		} else if result.Status == types.StatusSettled {
			result, err = newUnknownResult(errors.New("the payment has just settled")), nil
		}
	} else if a.kind == actionRecall && result.Status == types.StatusCanceled {
		return result, iso20022.Result{Status: types.StatusSettled, Reason: "the queued payment is canceled"}
	}
	if err == nil {
		if a.kind != nil {
			g.metrics.countOutcomes(result)
		}
		return result, convertResult(&result)
	}
	return g.reportRefusal(a, result, err)
}

// reportRefusal returns the status of a after err. result is that of its payment, or zero.
func (g *Gateway) reportRefusal(a action, result run.Result, err error) (run.Result, iso20022.Result) {
	problem := g.reportProblem(err)
	reported := iso20022.Result{Status: types.StatusPending, Reason: problem.Error()}
	switch code, isFinal := refusalCodes[problem.Code]; {
	case problem.IsRetryable() || (isFinal && problem.IsRemote):
		return newUnknownResult(err), reported
	case problem.Code == client.CodeNotFound:
		reported.Status = types.StatusUnknown
	case a.kind == nil || a.kind.finalStatus != "":
		// The report is about the payment, of which a refusal says nothing.
	case isFinal || (problem.Code == codeWrongStatus && result.Status.IsFinal()):
		reported.Status, reported.ReasonCode = types.StatusRejected, code
	}
	return run.Result{}, reported
}
