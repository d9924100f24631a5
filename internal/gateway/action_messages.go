package gateway

import (
	"cmp"
	"context"
	"errors"
	"io"
	"maps"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"marlowe.example/marrow/client"
	"marlowe.example/marrow/internal/payment/identity"
	"marlowe.example/marrow/internal/payment/iso20022"
	"marlowe.example/marrow/internal/payment/returns"
	"marlowe.example/marrow/internal/payment/run"
	"marlowe.example/marrow/types"
)

const (
	// maxActionsPerMessage run concurrently, so that they share a block.
	maxActionsPerMessage = 1024
	maxCachedNames       = 1 << 16
)

// messageIDPattern matches the MsgId of a pacs.008 in the inbox, which is the cursor of its event.
var messageIDPattern = regexp.MustCompile(`^([1-9]\d{0,15}):(\d{1,9})(-[0-9a-f]{8})?$`)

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
	err = forEachConcurrently(len(actions), func(index int) (err error) {
		actions[index], err = g.convertAction(ctx, request.Kind, &request.Actions[index])
		return err
	})
	if err != nil {
		return err
	}
	results := make([]run.Result, len(actions))
	_ = forEachConcurrently(len(actions), func(index int) error { // Each error becomes a status.
		results[index], reported[index] = g.performMessageAction(ctx, actions[index], options)
		return nil
	})
	return writeDocument(w, selectHTTPStatus(results...), mediaTypeXML, func(output io.Writer) error {
		return request.WriteStatusReport(output, reported)
	})
}

func forEachConcurrently(count int, visit func(index int) error) error {
	var group errgroup.Group
	for index := 1; index < count; index++ {
		group.Go(func() error { return visit(index) })
	}
	return cmp.Or(visit(0), group.Wait())
}

// convertAction returns an action without a kind for a message that only asks for, or gets, the payment's status.
func (g *Gateway) convertAction(ctx context.Context, kind iso20022.Kind, source *iso20022.Action) (a action, err error) {
	switch {
	case kind == iso20022.KindStatusReport && source.IsAccepted:
		a.kind = actionAccept
	case kind == iso20022.KindStatusReport:
		a.kind = actionReject
	case kind == iso20022.KindRecall:
		a.kind = actionRecall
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
	a.payment, err = g.nameOriginal(ctx, a.kind, source)
	return a, cmp.Or(err, a.payment.validate())
}

// nameOriginal returns the payment that source is about. kind is nil for a status request, which either side can send.
func (g *Gateway) nameOriginal(ctx context.Context, kind *actionKind, source *iso20022.Action) (paymentName, error) {
	name := paymentName{g.member, identity.DeriveOriginalID(source)}
	if cursor := cmp.Or(source.ClearingReference, source.OriginalMessageID); kind != actionRecall && messageIDPattern.MatchString(cursor) {
		switch delivered, err := g.findDeliveredPayment(ctx, cursor); {
		case err != nil:
			return name, err
		case delivered.hasReferences(source.References):
			return delivered.name, nil
		case kind != nil:
			return name, newInvalidRequest("the original message %q is no payment of the inbox with the references %+v", cursor, source.References)
		}
	}
	if name.id == "" {
		return name, newInvalidRequest("the transaction %.40q has no OrgnlUETR, OrgnlTxId or OrgnlEndToEndId", source.ID)
	}
	if kind != nil && !kind.isByPayer {
		if name.payer = source.InstructedMember; name.payer == "" {
			debtor, _ := g.config.Directory.ResolveDebtor(&iso20022.Payment{Debtor: source.Debtor, IsInterbank: true}, types.Account{})
			if name.payer = debtor.Member; name.payer == "" {
				return name, newInvalidRequest("the transaction %.40q does not identify the payer: quote the MsgId of the inbox's pacs.008 as OrgnlMsgId", source.ID)
			}
		}
	}
	return name, nil
}

// deliveredPayment is an incoming payment, or the zero value.
type deliveredPayment struct {
	name paymentName
	// references has only the elements of PmtId.
	references iso20022.Details
}

func newDeliveredPayment(event *client.Event, decrypted iso20022.Details) deliveredPayment {
	references := make(iso20022.Details, len(decrypted)/4)
	for path := range maps.Keys(decrypted) {
		if strings.HasPrefix(path, "PmtId/") {
			references[path] = strings.Clone(decrypted[path]) // A substring would retain the customers' details.
		}
	}
	return deliveredPayment{paymentName{event.From.Member, event.ID}, references}
}

// hasReferences reports whether p is a payment that has each of the given references.
func (p *deliveredPayment) hasReferences(given iso20022.References) bool {
	given = given.RemovePlaceholders()
	isForeign := func(text string) bool { return text != "" && text != p.name.id && !p.references.HasReference(text) }
	return p.name.id != "" && !slices.ContainsFunc([]string{given.UETR, given.TransactionID, given.EndToEndID, given.InstructionID}, isForeign)
}

// findDeliveredPayment returns the incoming payment whose event has cursor, or else the zero value.
func (g *Gateway) findDeliveredPayment(ctx context.Context, cursor string) (deliveredPayment, error) {
	if cached, isCached := g.namesByCursor.Get(cursor); isCached {
		return cached, nil
	}
	var event *client.Event
	position := parseEventPosition(cursor)
	if position.height > g.config.Genesis.CountSlots(time.Since(g.config.Genesis.Time)+time.Hour) {
		return deliveredPayment{}, nil // A node would wait for that block.
	}
	err := g.confirmAbsence(ctx, func() (isFound bool, err error) {
		event, err = g.readEvent(ctx, position, func(event *client.Event) bool { return event.Cursor == cursor })
		return event != nil, err
	})
	if client.GetCode(err) == client.CodeInvalidRequest {
		return deliveredPayment{}, nil
	} else if event == nil || event.To.Member != g.member || !event.HasItem() || event.ItemKind.IsMessage() {
		return deliveredPayment{}, err
	}
	decrypted, err := g.newDetailsReader().ReadDetails(event)
	return newDeliveredPayment(event, decrypted), err
}

func (g *Gateway) performMessageAction(ctx context.Context, a action, options answerOptions) (result run.Result, _ iso20022.Result) {
	var err error
	if a.kind == nil {
		result, err = g.lookUpLatest(ctx, a.payment, options)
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
