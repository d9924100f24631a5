package gateway

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"marlowe.example/marrow/client"
	"marlowe.example/marrow/internal/node/api"
	"marlowe.example/marrow/internal/payment"
	"marlowe.example/marrow/internal/payment/run"
	"marlowe.example/marrow/types"
)

// answerOptions are the query parameters that shape an answer.
type answerOptions struct{ hasReceipt, waitsForFinal bool }

func parseAnswerOptions(r *api.Request) (answerOptions, error) {
	receipt, receiptErr := parseChoice(r, "receipt", "true", "false")
	wait, waitErr := parseChoice(r, "wait", "first", "final")
	return answerOptions{hasReceipt: receipt == "true", waitsForFinal: wait == "final"}, cmp.Or(receiptErr, waitErr)
}

// handleSubmission selects the format by the body, because many clients send a default Content-Type.
func (g *Gateway) handleSubmission(ctx context.Context, w http.ResponseWriter, r *api.Request) error {
	options, err := parseAnswerOptions(r)
	switch content := bytes.TrimLeft(r.Content, "\ufeff \t\r\n"); {
	case err != nil:
		return err
	case len(content) == 0:
		return newInvalidRequest("the body is empty, expected a JSON object or an ISO 20022 message")
	case content[0] == '{' || content[0] == '[':
		return g.payJSON(ctx, w, content, options)
	}
	// The body is garbage once it is parsed, and the request may wait for seconds.
	content := r.Content
	r.Content = nil
	return g.handleMessage(ctx, w, content, options)
}

func (g *Gateway) payJSON(ctx context.Context, w http.ResponseWriter, content []byte, options answerOptions) error {
	var request PaymentRequest
	if err := decodeJSON(content, &request); err != nil {
		return err
	}
	file, err := g.convertRequest(ctx, &request)
	if err == nil && file.Transfers[0].Kind != 0 {
		err = g.requireVersion5(ctx)
	}
	if err != nil {
		return err
	}
	turn := newAnswerTurn(options)
	defer turn.sendAnswer(w)
	results, err := g.settleFile(ctx, file, turn)
	if err == nil && results[0].Reason == run.ReasonConflict && file.Details != nil {
		results[0], err = g.recheckTagConflict(ctx, file.Transfers[0], request.Details, results[0])
	}
	if err != nil {
		return err
	}
	if options.waitsForFinal {
		g.waitForFinalResults(ctx, results)
	}
	g.metrics.countOutcomes(results...)
	return g.writeStatus(ctx, w, paymentName{g.member, request.ID}, results[0], options)
}

func (g *Gateway) convertRequest(ctx context.Context, request *PaymentRequest) (*payment.File, error) {
	transfer := types.Transfer{ID: request.ID, Memo: request.Memo, From: g.fileOptions.Source}
	var fromErr, toErr, amountErr error
	if request.From != "" {
		transfer.From, fromErr = types.ParseAccount(request.From)
	}
	transfer.To, toErr = types.ParseAccount(request.To)
	transfer.Amount, amountErr = types.ParseAmount(request.Amount, g.config.Genesis.Decimals)
	err := cmp.Or(nameField("id", types.ValidateID(request.ID)), nameField("from", fromErr), nameField("to", toErr),
		nameField("amount", amountErr), request.applyTerms(&transfer), g.fileOptions.CheckTransfer(&transfer))
	file := payment.NewSignedFile([]types.Transfer{transfer}, nil)
	if err != nil || len(request.Details) == 0 {
		return file, markInvalid(err)
	}
	plaintext, err := request.Details.Encode()
	if err != nil {
		return nil, markInvalid(nameField("details", err))
	}
	memo, err := g.tagger.computeTag(g.signer.bindContext(ctx), request.ID, plaintext)
	if request.Memo != "" {
		memo = request.Memo + " " + memo
	}
	file.Details, file.Transfers[0].Memo = [][]byte{plaintext}, memo
	return file, cmp.Or(err, markInvalid(nameField("memo, with the tag of the details", types.ValidateMemo(memo))))
}

func nameField(name string, err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("field %s: %w", name, err)
}

// applyTerms makes transfer a hold or a queued payment, if r asks for one.
func (r *PaymentRequest) applyTerms(transfer *types.Transfer) error {
	name, text := "hold", r.Hold
	switch transfer.Kind, transfer.Priority = types.ItemHold, r.Priority; {
	case r.Hold != "" && r.Queue != "":
		return errors.New("the payment has both hold and queue, expected at most one")
	case r.Queue != "":
		name, text, transfer.Kind = "queue", r.Queue, types.ItemQueued
	case r.Priority != 0:
		return errors.New("the payment has a priority, which needs queue")
	case r.Hold == "":
		transfer.Kind = 0
		return nil
	}
	duration, err := time.ParseDuration(text)
	if err != nil || duration <= 0 || duration > types.MaxOpenDuration {
		return fmt.Errorf("field %s is %.32q, expected a duration such as 7s, of at most %v", name, text, types.MaxOpenDuration)
	}
	transfer.Deadline = types.NewDeadline(time.Now().Add(duration))
	return nil
}

// describeResult returns the status of name, or the problem of a result that is a proven refusal.
func (g *Gateway) describeResult(ctx context.Context, name paymentName, result run.Result, options answerOptions) (*PaymentStatus, error) {
	status := &PaymentStatus{Payment: Payment{Member: name.payer, ID: name.id, Status: result.Status, Reason: result.Reason}, Detail: result.DescribeCause()}
	receipt := result.Receipt
	if receipt == nil {
		if result.Status == run.StatusRefused || result.Reason == run.ReasonPruned {
			return nil, client.NewProblem(client.Code(result.Reason), "%s", status.Detail)
		}
		return status, nil
	}
	status.Member = receipt.Member
	status.ID, status.From, status.To, status.Amount, status.Memo = receipt.ID, receipt.From, receipt.To, receipt.Amount, receipt.Memo
	status.ReasonCode, status.Deadline = receipt.ReasonCode, convertDeadline(receipt.Deadline)
	status.Height, status.BlockTime = receipt.Height, receipt.BlockTime
	if isVoid(receipt) {
		status.Detail = "a gateway could not pay its message, and has used up the ID"
	}
	if options.hasReceipt {
		// The outcome is verified, so a failure to complete its receipt must not hide it.
		complete := *receipt
		if err := g.config.Client.AttachEras(ctx, &complete); err != nil {
			status.Detail = "the receipt is unavailable: look the payment up later"
		} else {
			status.Receipt = &complete
		}
	}
	return status, nil
}

// writeStatus answers a request that may have sent something.
func (g *Gateway) writeStatus(ctx context.Context, w http.ResponseWriter, name paymentName, result run.Result, options answerOptions) error {
	status, err := g.describeResult(ctx, name, result, options)
	if err != nil {
		return err
	}
	return writeJSON(w, selectHTTPStatus(result), status)
}

// selectHTTPStatus returns 202 if the hub must repeat its request to learn an outcome, and 409 if a repeat alone gives none.
// It returns 422 if no payment could be sent.
func selectHTTPStatus(results ...run.Result) int {
	if !slices.ContainsFunc(results, func(result run.Result) bool { return result.Reason != reasonNotSent }) {
		return http.StatusUnprocessableEntity
	}
	status := http.StatusOK
	for index := range results {
		if result := &results[index]; result.Reason == reasonOutcomeUnknown {
			return http.StatusAccepted
		} else if (result.Status == run.StatusRefused && !result.IsDuplicate) || result.Reason == run.ReasonPruned {
			status = http.StatusConflict
		}
	}
	return status
}
