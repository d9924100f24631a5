package gateway

import (
	"cmp"
	"context"
	"io"
	"net/http"
	"time"

	"marlowe.example/marrow/internal/payment"
	"marlowe.example/marrow/internal/payment/iso20022"
	"marlowe.example/marrow/internal/payment/run"
	"marlowe.example/marrow/types"
)

func (g *Gateway) handleMessage(ctx context.Context, w http.ResponseWriter, content []byte, options answerOptions) error {
	kind, err := iso20022.DetectKind(content)
	if err != nil {
		return newInvalidRequest("the body is neither a JSON object nor a supported ISO 20022 message: %.500v", err)
	} else if !kind.IsPayment() {
		return g.handleActionMessage(ctx, w, content, options)
	}
	fileOptions := g.fileOptions
	fileOptions.Now = time.Now()
	var file *payment.File
	var refusal error
	g.workers.runJob(len(content), func() { file, refusal = payment.ParseMessage(content, fileOptions) })
	if file == nil {
		return markInvalid(refusal)
	}
	if g.config.ConfirmsNewMessages {
		// After an error the check remains, and reports it.
		if activation, _ := g.config.Client.GetVersion5Activation(ctx); activation.IsActive {
			file.ConfirmNewSince(activation.Time)
		}
	}
	if refusal != nil && (!isDivisible(file) || len(file.Refusals) == 0) {
		return g.refuseMessage(ctx, w, file, refusal)
	}
	g.applyGatewayRules(file, fileOptions.Now)
	turn := newAnswerTurn(options)
	defer turn.sendAnswer(w)
	results, refusal := g.settleFile(ctx, file, turn)
	if refusal != nil {
		return g.refuseMessage(ctx, w, file, refusal)
	}
	if options.waitsForFinal {
		g.waitForFinalResults(ctx, results)
	}
	if len(file.Refusals) > 0 {
		g.metrics.countProblem(codeRefusedMessage)
	}
	g.metrics.countOutcomes(results...)
	reported := make([]iso20022.Result, len(results))
	for index := range results {
		reported[index] = convertResult(&results[index])
	}
	return writeDocument(w, selectHTTPStatus(results...), mediaTypeXML, func(output io.Writer) error {
		return file.Message.WriteStatusReport(output, reported)
	})
}

// applyGatewayRules makes each instant payment a hold, and omits the content digests: a hub assigns its own references,
// and two of its payments may have the same content.
//
// A late payment is sent too. The ledger then answers with the outcome of a copy that was in time, or else ends the
// ID as timed_out. A refusal by the gateway's clock could precede the settlement of such a copy.
func (g *Gateway) applyGatewayRules(file *payment.File, now time.Time) {
	for index := range file.Transfers {
		transfer, summary := &file.Transfers[index], &file.Message.Payments[index]
		// The ID of a payment with only an InstrId changes with its message.
		if references := summary.RemovePlaceholders(); cmp.Or(references.UETR, references.TransactionID, references.EndToEndID) != "" {
			transfer.SecondaryIDs[1] = ""
		}
		if !summary.IsInstant || file.Message.Kind != iso20022.KindCreditTransfer {
			continue
		}
		acceptedAt, err := summary.ParseAcceptanceTime()
		if err != nil {
			file.RefusePayment(index, err)
			continue
		}
		// A hub's clock that is ahead must not reserve the amount for longer.
		deadline := min(types.NewDeadline(acceptedAt), types.NewDeadline(now)) + types.Deadline(g.config.InstantTimeout.Milliseconds())
		transfer.Kind, transfer.Deadline = types.ItemHold, max(deadline, voidDeadline+1)
	}
}

// convertResult returns result as a status report has it.
func convertResult(result *run.Result) iso20022.Result {
	converted := result.ConvertForReport()
	if receipt := result.Receipt; isVoid(receipt) {
		converted.Status, converted.Reason = types.StatusRejected, cmp.Or(converted.Reason, reasonRefused)
	} else if result.Status == types.StatusTimedOut && receipt.Kind == types.ItemHold && receipt.FirstHeight == 0 {
		converted.ReasonCode = iso20022.ReasonTooLate
	}
	return converted
}
