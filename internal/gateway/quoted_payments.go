package gateway

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"time"

	"marlowe.example/marrow/client"
	"marlowe.example/marrow/internal/payment/identity"
	"marlowe.example/marrow/internal/payment/iso20022"
	"marlowe.example/marrow/internal/payment/run"
	"marlowe.example/marrow/types"
)

// These bound the cache of delivered events. It keeps their details encrypted.
const maxCachedEvents, maxCachedDetailsBytes = 1 << 16, 2 << 10

// messageIDPattern matches the MsgId of a pacs.008 in the inbox, which is the cursor of its event.
var messageIDPattern = regexp.MustCompile(`^([1-9]\d{0,15}):(\d{1,9})(-[0-9a-f]{8})?$`)

// listCursors returns the values of q that have the form of a MsgId of the inbox.
func (q *quotation) listCursors() []string {
	cursors := slices.Compact([]string{q.OriginalMessageID, q.ClearingReference})
	return slices.DeleteFunc(cursors, func(text string) bool { return q.kind == actionRecall || !messageIDPattern.MatchString(text) })
}

// listIDs returns the ID that follows from the references of q, and then those that a payment in JSON or of an earlier
// release can have.
func (q *quotation) listIDs() (ids []string) {
	r := q.RemovePlaceholders()
	for _, id := range []string{identity.DeriveOriginalID(q.Action), r.EndToEndID, r.TransactionID, identity.FormatLocalID(r), r.InstructionID} {
		if types.ValidateID(id) == nil && !slices.Contains(ids, id) {
			ids = append(ids, id)
		}
	}
	return ids
}

// checkIdentifiesPayment fails if no gateway can find a payment by source.
func checkIdentifiesPayment(kind *actionKind, source *iso20022.Action) error {
	q, debtor := &quotation{source, kind}, &source.Debtor
	hasDebtor := debtor.IBAN != "" || debtor.AccountNumber != "" || !slices.Equal(debtor.Bank, []string{iso20022.NotProvided})
	switch {
	case len(q.listCursors()) > 0:
	case len(q.listIDs()) == 0:
		return newInvalidRequest("the transaction %.40q has no OrgnlUETR, OrgnlTxId or OrgnlEndToEndId", source.ID)
	case q.isByPayee() && len(source.InstructedAgent) == 0 && !hasDebtor:
		return newInvalidRequest("the transaction %.40q does not identify the payer: quote the MsgId of the inbox's pacs.008 as OrgnlMsgId", source.ID)
	}
	return nil
}

// resolvePayer returns the member under whose IDs the references of q are, or "".
func (g *Gateway) resolvePayer(q *quotation) string {
	if !q.isByPayee() {
		return g.member
	}
	recipient := g.resolveBank(q.InstructedAgent)
	if recipient != "" && recipient != g.member {
		return recipient
	}
	debtor, _ := g.config.Directory.ResolveDebtor(&iso20022.Payment{Debtor: q.Debtor.Party, IsInterbank: true}, types.Account{})
	return cmp.Or(debtor.Member, g.resolveBank(q.Debtor.Bank), recipient)
}

// paymentFinder checks the candidates for one quotation.
type paymentFinder struct {
	*Gateway
	quotation *quotation
	// found is the candidate that agrees, and mismatched the first that does not, for the cause mismatch.
	found, mismatched  paymentName
	mismatch           error
	isSearchIncomplete bool
}

// findQuotedPayment returns the payment that agrees with q. With an error, the name is zero or that of a payment that does not.
// A disagreement is never a rejection, because the payment that q means may be in flight, or resent under another MsgId.
func (g *Gateway) findQuotedPayment(ctx context.Context, q *quotation) (paymentName, error) {
	f := &paymentFinder{Gateway: g, quotation: q}
	if err := f.checkCursors(ctx); err != nil || f.found.id != "" {
		return f.found, err
	}
	payer := g.resolvePayer(q)
	// A payee's cursor names one payment. In a status request, it may also be the MsgId of the hub's own message.
	if payer != "" && len(q.listIDs()) > 0 && (f.mismatch == nil || q.kind == nil) {
		if err := f.checkReferencedPayments(ctx, payer); err != nil || f.found.id != "" {
			return f.found, err
		}
	}
	switch {
	case f.mismatch != nil:
		return f.mismatched, client.NewProblem(client.CodeNotFound,
			"the message does not agree with the payment %q of member %q: %v", f.mismatched.id, f.mismatched.payer, f.mismatch)
	case len(q.listCursors()) > 0 && q.kind != nil:
		return paymentName{}, client.NewProblem(client.CodeNotFound, "the original message %q is no payment of the inbox", q.listCursors()[0])
	case payer == "":
		return paymentName{}, client.NewProblem(client.CodeNotFound,
			"the directory lists neither the recipient %.64q nor the debtor: add a row, or quote the MsgId of the inbox's pacs.008", q.InstructedAgent)
	case f.isSearchIncomplete:
		return paymentName{}, client.NewProblem(client.CodeNotFound,
			"no ID of member %q follows from these references so far, and the search has not covered its period: quote the UETR, or the MsgId of the inbox", payer)
	}
	return paymentName{}, client.NewProblem(client.CodeNotFound, "no final block has a payment of member %q with these references so far", payer)
}

func (f *paymentFinder) recordResult(name paymentName, mismatch error) {
	if mismatch == nil {
		f.found = name
	} else if f.mismatch == nil {
		f.mismatched, f.mismatch = name, mismatch
	}
}

func (f *paymentFinder) checkCursors(ctx context.Context) error {
	for _, cursor := range f.quotation.listCursors() {
		event, err := f.findDeliveredEvent(ctx, cursor)
		if err != nil {
			return err
		} else if event == nil {
			continue
		}
		decrypted, err := f.newDetailsReader().ReadDetails(event)
		if err == nil {
			f.recordResult(paymentName{event.From.Member, event.ID}, f.checkQuotation(f.quotation, f.describePayment(event, decrypted), ""))
		}
		return err
	}
	return nil
}

// checkReferencedPayments checks the payments whose IDs follow from the references, and then searches for one that has them.
func (f *paymentFinder) checkReferencedPayments(ctx context.Context, payer string) error {
	unusedIDs := f.quotation.listIDs()
	err := f.config.Client.ReadCurrent(ctx, func() (isFound bool, err error) {
		unusedIDs = slices.DeleteFunc(unusedIDs, func(id string) (isUsed bool) {
			if err == nil && f.found.id == "" {
				isUsed, err = f.checkPayment(ctx, paymentName{payer, id})
			}
			return isUsed
		})
		return f.found.id != "", err
	})
	if err != nil || f.found.id != "" || !f.quotation.isSearchable() {
		return err
	}
	match, err := f.quotationSearches.submitInput(ctx, quotationSearch{f.quotation, payer})
	f.isSearchIncomplete = match.isIncomplete
	if err = cmp.Or(err, match.err); err == nil && match.id != "" {
		_, err = f.checkPayment(ctx, paymentName{payer, match.id})
	}
	return err
}

// checkPayment checks the payment of name, if a final block has one.
func (f *paymentFinder) checkPayment(ctx context.Context, name paymentName) (isUsed bool, _ error) {
	result, err := f.lookUpPayment(ctx, name)
	if err == nil && result.Reason == run.ReasonPruned {
		err = client.NewProblem(client.CodePruned, "%v", result.Cause)
	}
	receipt, lookupID, q := result.Receipt, name.id, f.quotation
	if err != nil || receipt == nil {
		return false, err
	} else if name.id = receipt.ID; !isPayment(receipt) {
		f.recordResult(name, errors.New("it is not a payment"))
		return true, nil
	}
	original, err := f.readPayment(ctx, receipt)
	if err != nil {
		return false, err
	}
	if isVoid(receipt) && lookupID == identity.DeriveOriginalID(q.Action) {
		// It has only the ID and the amount of the payment that it has replaced.
		q = &quotation{&iso20022.Action{References: iso20022.References{EndToEndID: lookupID}, OriginalAmounts: q.OriginalAmounts}, q.kind}
	}
	mismatch := f.checkQuotation(q, original, lookupID)
	if errors.Is(mismatch, errUnverifiable) && !hasEvent(receipt) {
		if original.Details, err = f.readBlockDetails(ctx, receipt); err != nil {
			return false, err
		}
		mismatch = f.checkQuotation(q, original, lookupID)
	}
	f.recordResult(name, mismatch)
	return true, nil
}

// readBlockDetails downloads the block of receipt, which alone has the details of a payment without an event.
func (g *Gateway) readBlockDetails(ctx context.Context, receipt *types.Receipt) (iso20022.Details, error) {
	block, err, _ := g.blockReads.Do(strconv.FormatUint(receipt.Height, 10), func() (any, error) {
		if err := g.searches.Acquire(ctx); err != nil {
			return nil, err
		}
		defer g.searches.Release()
		return run.ReadVerifiedBlock(ctx, g.config.Client, receipt.Finality.ProvenHeader())
	})
	if err != nil {
		return nil, err
	}
	event := &client.Event{ID: receipt.ID, From: receipt.From, To: receipt.To, Amount: receipt.Amount, Memo: receipt.Memo}
	for item := range block.(*types.Block).Items() {
		if uint32(item.Index) == receipt.Index {
			event.Details = types.Ciphertext(item.Details())
			break
		}
	}
	return g.newDetailsReader().ReadDetails(event)
}

// readPayment returns the payment of receipt as the inbox has delivered it, or as the hub has sent it.
// Without an event of the member, its details are unreadable.
func (g *Gateway) readPayment(ctx context.Context, receipt *types.Receipt) (*iso20022.LedgerPayment, error) {
	if receipt.From.Member == g.member || receipt.To.Member == g.member {
		// A node of protocol version 4 has no path for events.
		if event, err := g.readPaymentEvent(ctx, receipt); err != nil && client.GetCode(err) != client.CodeNotFound {
			return nil, err
		} else if event != nil {
			decrypted, err := g.newDetailsReader().ReadDetails(event)
			return g.describePayment(event, decrypted), err
		}
	}
	return &iso20022.LedgerPayment{
		ID: receipt.ID, From: receipt.From, To: receipt.To, Amount: receipt.Amount, Currency: g.config.Currency, Time: receipt.BlockTime,
		Details: iso20022.NewUnreadableDetails(fmt.Errorf("no event has the details of ID %q", receipt.ID)),
	}, nil
}

// cacheDeliveredEvent keeps what findDeliveredEvent returns for event.
func (g *Gateway) cacheDeliveredEvent(event *client.Event) {
	if len(event.Details) <= maxCachedDetailsBytes {
		g.eventsByCursor.Add(event.Cursor, &client.Event{
			Cursor: event.Cursor, ID: event.ID, From: event.From, To: event.To, Amount: event.Amount, Memo: event.Memo, Details: event.Details,
		})
	}
}

// findDeliveredEvent returns the event at cursor if it is that of an incoming payment, and otherwise nil.
func (g *Gateway) findDeliveredEvent(ctx context.Context, cursor string) (*client.Event, error) {
	event, isCached := g.eventsByCursor.Get(cursor)
	if isCached {
		return event, nil
	}
	position := parseEventPosition(cursor)
	if position.height > g.config.Genesis.CountSlots(time.Since(g.config.Genesis.Time)+time.Hour) {
		return nil, nil // A node would wait for that block.
	}
	err := g.config.Client.ReadCurrent(ctx, func() (isFound bool, err error) {
		event, err = g.readEvent(ctx, position, func(event *client.Event) bool { return event.Cursor == cursor })
		return event != nil, err
	})
	if client.GetCode(err) == client.CodeInvalidRequest {
		return nil, nil
	} else if event == nil || event.To.Member != g.member || !event.HasItem() || event.ItemKind.IsMessage() {
		return nil, err
	}
	return event, nil
}
