package gateway

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"net/http"

	"marlowe.example/marrow/client"
	"marlowe.example/marrow/internal/node/api"
	"marlowe.example/marrow/internal/payment/returns"
	"marlowe.example/marrow/internal/payment/run"
	"marlowe.example/marrow/types"
)

// maxMessagesPerPayment bounds the recalls of one payment, and their refusals.
const maxMessagesPerPayment = 8

// actionKind is something that the payer or the payee does with a payment.
type actionKind struct {
	name, summary string
	// item is the kind of what is signed, or zero for a return.
	item types.ItemKind
	// isByPayer is false for an action of the payee.
	isByPayer bool
	// finalStatus is what a resolution makes the status of its payment.
	finalStatus types.Status
}

var (
	actionAccept       = &actionKind{"accept", "Settle an incoming hold", types.ItemAccept, false, types.StatusSettled}
	actionReject       = &actionKind{"reject", "Release an incoming hold, with a reason", types.ItemReject, false, types.StatusRejected}
	actionCancel       = &actionKind{"cancel", "Remove an own payment from its queue", types.ItemCancel, true, types.StatusCanceled}
	actionReturn       = &actionKind{"return", "Pay back all or part of a received payment", 0, false, ""}
	actionRecall       = &actionKind{"recall", "Ask the payee to return an own payment, with a reason", types.ItemRecall, true, ""}
	actionRefuseRecall = &actionKind{"refuse-recall", "Decline a recall, with a reason", types.ItemRecallRefusal, false, ""}

	actionKinds = []*actionKind{actionAccept, actionReject, actionCancel, actionReturn, actionRecall, actionRefuseRecall}
)

// action is a request of JSON or of ISO 20022. Repeating it has no further effect.
type action struct {
	kind    *actionKind
	payment paymentName
	reason  types.ReasonCode
	// amount, returnName and messageNames are those of returns.Request.
	amount       uint64
	returnName   string
	messageNames []string
	// cancelsQueued is set for a recall whose caller cancels the payment instead if it is queued.
	cancelsQueued bool
}

// statusConflict is the problem of a resolution whose payment has ended otherwise.
type statusConflict struct {
	*client.Problem
	Payment *PaymentStatus `json:"payment"`
}

func (g *Gateway) newActionHandler(kind *actionKind) func(context.Context, http.ResponseWriter, *api.Request) error {
	return func(ctx context.Context, w http.ResponseWriter, r *api.Request) error {
		options, optionsErr := parseAnswerOptions(r)
		a, err := g.parseAction(kind, r)
		if err = cmp.Or(optionsErr, err); err != nil {
			return err
		}
		result, err := g.performAction(ctx, a)
		if err != nil {
			return err
		}
		g.metrics.countOutcomes(result)
		if kind.finalStatus == "" || result.Receipt == nil || result.Status == kind.finalStatus {
			return g.writeStatus(ctx, w, a.payment, result, options)
		}
		conflict := statusConflict{Problem: g.reportProblem(newWrongStatus("the payment is %s, not %s", result.Status, kind.finalStatus))}
		if conflict.Payment, err = g.describeResult(ctx, a.payment, result, options); err != nil {
			return err
		}
		return writeDocument(w, conflict.Status, conflict.ContentType(""), func(output io.Writer) error { return encodeJSON(output, conflict) })
	}
}

func (g *Gateway) parseAction(kind *actionKind, r *api.Request) (a action, err error) {
	var request ActionRequest
	if len(bytes.TrimSpace(r.Content)) > 0 {
		if err := decodeJSON(r.Content, &request); err != nil {
			return a, err
		}
	}
	a = action{kind: kind, payment: paymentName{r.PathValue("member"), r.PathValue("id")}, returnName: request.ID}
	switch isReturn := kind == actionReturn; {
	case !isReturn && (request.Amount != "" || request.ID != ""):
		return a, newInvalidRequest("the fields amount and id apply only to a return, not to %s", kind.name)
	case !isReturn && !kind.item.HasReasonCode() && request.Reason != "":
		return a, newInvalidRequest("the field reason does not apply to %s", kind.name)
	case kind.item.HasReasonCode() || request.Reason != "":
		if a.reason, err = types.ParseReasonCode(request.Reason); err != nil {
			return a, markInvalid(nameField("reason", err))
		}
	}
	if request.Amount != "" {
		a.amount, err = g.parseReturnAmount(request.Amount)
	}
	return a, err
}

// parseReturnAmount refuses zero, which in a returns.Request means all that remains.
func (g *Gateway) parseReturnAmount(text string) (uint64, error) {
	amount, err := types.ParseAmount(text, g.config.Genesis.Decimals)
	if err == nil && amount == 0 {
		err = errors.New("amount must be positive")
	}
	return amount, markInvalid(err)
}

// performAction returns the payment's latest result for a resolution, and otherwise the result of the return or
// the message. An error is a refusal, after which this call has sent nothing.
func (g *Gateway) performAction(ctx context.Context, a action) (run.Result, error) {
	original, err := g.findPayment(ctx, a)
	switch {
	case err != nil:
		return original, err
	case a.kind.finalStatus != "":
		return g.resolvePayment(ctx, a, original)
	case original.Status != types.StatusSettled:
		return original, newWrongStatus("the payment is %s, and %s needs a settled one", original.Status, a.kind.name)
	case a.kind == actionReturn:
		return g.returnPayment(ctx, a)
	}
	return g.sendMessage(ctx, a, original.Receipt)
}

// findPayment returns a result with the receipt of a payment for which the member may perform a.
func (g *Gateway) findPayment(ctx context.Context, a action) (result run.Result, _ error) {
	if err := a.payment.validate(); err != nil {
		return run.Result{}, err
	}
	err := g.config.Client.ReadCurrent(ctx, func() (isFound bool, err error) {
		result, err = g.lookUpPayment(ctx, a.payment)
		// The ledger decides whether a resolution finds the payment still open.
		sendsResolution := a.kind.finalStatus != "" || (a.cancelsQueued && result.Status == types.StatusQueued)
		return result.Status.IsFinal() || (result.Status.IsOpen() && sendsResolution), err
	})
	switch receipt := result.Receipt; {
	case err != nil:
	case result.Reason == run.ReasonPruned:
		err = client.NewProblem(client.CodePruned, "%v", result.Cause)
	case receipt == nil:
		err = client.NewProblem(client.CodeNotFound, "no final block has a payment %q of member %q so far", a.payment.id, a.payment.payer)
	case !isPayment(receipt):
		err = newInvalidRequest("ID %q of member %q is not a payment", a.payment.id, a.payment.payer)
	case a.kind.isByPayer && receipt.From.Member != g.member:
		err = newInvalidRequest("only the payer may %s, but the payment is from %v, and this gateway is that of %q", a.kind.name, receipt.From, g.member)
	case !a.kind.isByPayer && receipt.To.Member != g.member:
		err = newInvalidRequest("only the payee may %s, but the payment is to %v, and this gateway is that of %q", a.kind.name, receipt.To, g.member)
	}
	return result, err
}

func isPayment(receipt *types.Receipt) bool {
	return receipt.Operation == nil && cmp.Or(receipt.Kind, types.ItemTransfer).IsPayment()
}

func (g *Gateway) resolvePayment(ctx context.Context, a action, original run.Result) (run.Result, error) {
	if !original.Status.IsOpen() {
		return original, nil
	} else if (original.Status == types.StatusQueued) != (a.kind == actionCancel) {
		return original, newWrongStatus("the payment is %s, to which %s does not apply", original.Status, a.kind.name)
	}
	name := paymentName{a.payment.payer, original.Receipt.ID}
	request := client.ResolutionRequest{Kind: a.kind.item, Member: g.member, Payer: name.payer, PaymentID: name.id, Reason: a.reason}
	item, err := request.BuildItem(1)
	if err != nil {
		return original, markInvalid(err)
	}
	sent, err := g.settleItem(ctx, item)
	if err != nil || sent.Reason == reasonOutcomeUnknown {
		return sent, err
	}
	latest, err := g.lookUpPayment(ctx, name)
	if err == nil && latest.Status.IsOpen() {
		// Another client has used the first attempt before the payment was in a block, or its deadline has just passed.
		if _, err = g.config.Client.Resolve(ctx, g.signer.bindContext(ctx), request); err == nil {
			latest, err = g.lookUpPayment(ctx, name)
		}
	}
	if err != nil || !latest.Status.IsFinal() {
		return newUnknownResult(err), nil
	}
	return latest, nil
}

func (g *Gateway) newReturnRequest(a action) returns.Request {
	return returns.Request{
		Payer: a.payment.payer, PaymentID: a.payment.id, Payee: g.member, Amount: a.amount, Reason: a.reason, Name: a.returnName,
		MessageNames: a.messageNames,
	}
}

func (g *Gateway) returnPayment(ctx context.Context, a action) (run.Result, error) {
	request := g.newReturnRequest(a)
	switch sent, err := returns.Execute(ctx, g.config.Client, g.config.Genesis, g.signer.bindContext(ctx), request); {
	case sent == nil:
		return run.Result{}, err
	case sent.Receipt == nil:
		return newUnknownResult(err), nil
	default:
		return g.runConfig.ConvertReceipt(sent.Receipt), nil
	}
}

// sendMessage sends a recall or a refusal once per payment and reason. It takes the first derived ID that is unused.
// An attempt that the ledger has rejected before this call has reached nobody, so it counts for nothing.
func (g *Gateway) sendMessage(ctx context.Context, a action, receipt *types.Receipt) (run.Result, error) {
	original, err := receipt.ParseTransfer(g.config.Genesis.Decimals)
	if err = cmp.Or(err, g.requireVersion5(ctx)); err != nil {
		return run.Result{}, err
	}
	newMessage := types.NewRecall
	if a.kind == actionRefuseRecall {
		newMessage = types.NewRecallRefusal
	}
	for number, usedCount := 1, 0; usedCount < maxMessagesPerPayment; number++ {
		item := newMessage(original, a.reason, number)
		result, err := g.lookUpPayment(ctx, paymentName{g.member, item.ID})
		if err = cmp.Or(err, ctx.Err()); err == nil && result.Status == types.StatusRejected {
			continue
		} else if err == nil && result.Receipt == nil {
			result, err = g.settleItem(ctx, item)
		}
		if err != nil || result.Reason == reasonOutcomeUnknown || (result.Receipt != nil && result.Receipt.Kind == item.Kind && result.Receipt.ReasonCode == a.reason) {
			return result, err
		}
		usedCount++
	}
	return run.Result{}, newWrongStatus("the payment has %d messages of the kind %s with other reasons, which is the limit", maxMessagesPerPayment, a.kind.name)
}
