package gateway

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"marlowe.example/marrow/client"
	"marlowe.example/marrow/internal/payment/iso20022"
	"marlowe.example/marrow/internal/payment/returns"
	"marlowe.example/marrow/internal/payment/run"
	"marlowe.example/marrow/internal/payment/statement"
	"marlowe.example/marrow/types"
)

const (
	// maxConcurrentConversions share lookups. maxConcurrentOriginals of them read an event, which a node limits.
	maxConcurrentConversions = 1024
	maxConcurrentOriginals   = 16
	// maxPageMessageBytes ends a page early. The XML of many short lines has 50 times the size of their details.
	maxPageMessageBytes = 8 << 20
)

// eventConverter converts the events of one page.
type eventConverter struct {
	*Gateway
	writesISO bool
	originals *semaphore.Weighted
	// earlierReadCount is the number of earlier events that the conversion of the registered ones reads.
	earlierReadCount int
	// shiftsByHeight has the first block of each registered event for which needsFirstCursor holds.
	shiftsByHeight map[uint64]*indexShift
}

// indexShift is the difference between the indexes of a block's events and those of its items.
type indexShift struct {
	once  sync.Once
	value uint64
	err   error
}

// registerEvent must get each event before convertEvents does.
func (c *eventConverter) registerEvent(event *client.Event) {
	if c.needsFirstCursor(event) && c.shiftsByHeight[event.FirstHeight] == nil {
		c.shiftsByHeight[event.FirstHeight] = new(indexShift)
		c.earlierReadCount++
	} else if c.writesISO && c.citesOriginal(event) {
		c.earlierReadCount++
	}
}

// citesOriginal reports whether event is a recall or a refusal of one, or claims to be a return.
func (c *eventConverter) citesOriginal(event *client.Event) bool {
	_, claimsReturn := (&types.Transfer{ID: event.ID, To: event.To, Memo: event.Memo}).ParseReturn()
	return event.ItemKind.IsMessage() || (claimsReturn && classifyEvent(event, c.member) == EventPayment)
}

// needsFirstCursor reports whether the message of event quotes the MsgId with which the inbox has delivered its hold.
func (c *eventConverter) needsFirstCursor(event *client.Event) bool {
	return c.writesISO && event.To.Member == c.member && classifyEvent(event, c.member) == EventStatus
}

func (g *Gateway) newDetailsReader() *statement.DetailsReader {
	return &statement.DetailsReader{Keyring: g.registry.Load().keyring}
}

// convertEvents converts those events concurrently that need a lookup, so that one member's recalls or returns
// do not delay another's holds by a round trip each. It covers the first eventCount events.
func (c *eventConverter) convertEvents(ctx context.Context, events []*client.Event) (_ []InboxEvent, eventCount int, err error) {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentConversions)
	c.originals = semaphore.NewWeighted(maxConcurrentOriginals)
	results, notices := make([]*InboxEvent, len(events)), make([]*iso20022.Notice, len(events))
	for index := 0; index < len(events) && err == nil; index++ {
		event := events[index]
		convert := func() (err error) {
			results[index], notices[index], err = c.convertEvent(ctx, event)
			return err
		}
		if c.citesOriginal(event) || c.needsFirstCursor(event) {
			group.Go(convert)
		} else {
			err = convert()
		}
	}
	if err = cmp.Or(group.Wait(), err); err != nil {
		return nil, 0, err
	}
	// The messages are written in order, so that later events cannot use up maxPageMessageBytes.
	converted := make([]InboxEvent, 0, len(events))
	for messageBytes := 0; eventCount < len(events) && messageBytes < maxPageMessageBytes; eventCount++ {
		if result := results[eventCount]; result != nil {
			if c.writesISO {
				result.setMessage(events[eventCount], notices[eventCount])
			}
			converted, messageBytes = append(converted, *result), messageBytes+len(result.Message)
		}
	}
	return converted, eventCount, nil
}

// lookUpShared is a returns.OutcomeSource whose single IDs join the lookups of other events.
func (c *eventConverter) lookUpShared(ctx context.Context, query client.LookupRequest) ([]client.Lookup, error) {
	if len(query.IDs) > 1 {
		return c.config.Client.LookupCorroboratedOutcomes(ctx, query)
	}
	name := paymentName{query.Member, query.IDs[0]}
	result, err := c.lookUpPayment(ctx, name)
	if result.Receipt == nil || !result.Status.IsFinal() {
		other, otherErr := c.corroborations.submitInput(ctx, name)
		if otherErr != nil || other.Receipt != nil {
			return []client.Lookup{other}, otherErr
		}
	}
	if result.Reason == run.ReasonPruned {
		err = client.NewProblem(client.CodePruned, "%v", result.Cause)
	}
	return []client.Lookup{{ID: query.IDs[0], Status: result.Status, Receipt: result.Receipt}}, err
}

// corroborateBatch asks several nodes for names. A refusal by all of them gives no receipts, and no error.
func (g *Gateway) corroborateBatch(names []paymentName) ([]client.Lookup, error) {
	ctx, cancel := g.limitDuration(g.lifetime)
	defer cancel()
	lookups, indexesByPayer := make([]client.Lookup, len(names)), map[string][]int{}
	for index, name := range names {
		indexesByPayer[name.payer] = append(indexesByPayer[name.payer], index)
	}
	for payer, indexes := range indexesByPayer {
		query := client.LookupRequest{Member: payer}
		for _, index := range indexes {
			query.IDs = append(query.IDs, names[index].id)
		}
		found, err := g.config.Client.LookupCorroboratedOutcomes(client.WithSingleInheritedAnswer(ctx), query)
		if err != nil && (client.GetCode(err) == "" || ctx.Err() != nil) {
			return lookups, err
		}
		for position, lookup := range found {
			lookups[indexes[position]] = lookup
		}
	}
	return lookups, nil
}

// classifyEvent returns "" for an event that the inbox omits. It leaves a return as a payment.
func classifyEvent(event *client.Event, member string) EventType {
	isIncoming, isLater := event.To.Member == member, event.FirstHeight != 0
	switch {
	case !event.HasItem():
		return ""
	case isLater && isIncoming && event.ItemKind == types.ItemQueued && event.Status == types.StatusSettled:
		return EventPayment // The payee has not heard of it before.
	case isLater && (event.ItemKind == types.ItemHold || event.From.Member == member):
		return EventStatus
	case !isIncoming || isLater || event.Status == types.StatusQueued:
		return ""
	case event.ItemKind == types.ItemRecall:
		return EventRecall
	case event.ItemKind == types.ItemRecallRefusal:
		return EventRecallRefusal
	case event.Status == types.StatusReserved:
		return EventHold
	case event.Kind == types.EntryTransfer:
		return EventPayment
	}
	return ""
}

// convertEvent returns nil for a message about a foreign payment. Nothing that another member sends makes it fail.
// The notice for its message is nil unless c.writesISO is set.
func (c *eventConverter) convertEvent(ctx context.Context, event *client.Event) (*InboxEvent, *iso20022.Notice, error) {
	converted := &InboxEvent{Type: classifyEvent(event, c.member), Cursor: event.GetResumeCursor(), Payment: Payment{
		Member: event.From.Member, ID: event.ID, Status: cmp.Or(event.Status, types.StatusSettled), ReasonCode: event.ReasonCode,
		From: event.From, To: event.To, Amount: event.Amount, Memo: event.Memo, Deadline: convertDeadline(event.Deadline),
		Height: event.Height, BlockTime: event.BlockTime,
	}}
	switch converted.Type {
	case EventStatus:
		if event.Status == types.StatusRejected {
			converted.Reason = types.OutcomeRejectedByPayee.Reason()
		}
	case EventRecall, EventRecallRefusal:
		payer, id := (&types.Transfer{Kind: event.ItemKind, From: event.From, To: event.To, Memo: event.Memo}).GetSubject()
		converted.Original, converted.Amount, converted.Memo = &PaymentReference{payer, id}, "", ""
	case EventPayment:
		claim, err := returns.ConfirmEntry(ctx, c.lookUpShared, c.config.Genesis.Decimals, event)
		if err != nil {
			return nil, nil, err
		} else if claim.OriginalID != "" {
			converted.Type, converted.ReasonCode, converted.Original = EventReturn, claim.Reason, &PaymentReference{c.member, claim.OriginalID}
		}
	}
	reader := c.newDetailsReader()
	decrypted, err := reader.ReadDetails(event)
	if err != nil {
		return nil, nil, err
	} else if reader.MissingKeyCount > 0 {
		c.metrics.unreadableDetails.Inc()
	}
	if converted.DetailsError = decrypted.GetCause(); converted.DetailsError == "" {
		converted.Details = decrypted
	}
	var original *types.Receipt
	if converted.Original != nil {
		if original, err = c.findOriginal(ctx, converted); original == nil {
			return nil, nil, err
		}
	}
	if !c.writesISO {
		return converted, nil, nil
	}
	notice, err := c.buildNotice(ctx, converted, event, decrypted, original)
	return converted, notice, err
}

// setMessage sets e.Message or e.MessageError.
func (e *InboxEvent) setMessage(event *client.Event, notice *iso20022.Notice) {
	var message strings.Builder
	// An amount can have more digits than the schemas allow. That must not block the later events.
	if err := writeMessage(&message, e, event, notice); err != nil {
		e.MessageError = err.Error()
	} else {
		e.Message = message.String()
	}
}

// findOriginal returns the receipt of the payment that event is about. The ledger does not check a message's subject,
// so the result is nil if a receipt shows that the subject is no payment between the two members.
func (c *eventConverter) findOriginal(ctx context.Context, event *InboxEvent) (*types.Receipt, error) {
	name, payee := paymentName{event.Original.Member, event.Original.ID}, event.From.Member
	if event.Type == EventRecall {
		payee = event.To.Member
	}
	result, err := c.lookUpPayment(ctx, name)
	if err == nil && result.Receipt != nil && result.Receipt.SecondaryID != "" {
		result, err = c.lookUpPayment(ctx, paymentName{name.payer, result.Receipt.ID})
	}
	switch receipt := result.Receipt; {
	case err != nil:
		return nil, err
	case receipt == nil:
		// The payment may be pruned, and a node's claim that it is unknown must not hide the event.
		return &types.Receipt{ID: name.id, From: types.Account{Member: name.payer}, To: types.Account{Member: payee}}, nil
	case receipt.To.Member == payee && isPayment(receipt):
		event.Original.ID = receipt.ID
		return receipt, nil
	}
	return nil, nil
}

// describePayment gives an incoming payment the cursor of event as its MsgId. An own one keeps that of the hub.
func (g *Gateway) describePayment(event *client.Event, decrypted iso20022.Details) *iso20022.LedgerPayment {
	p := &iso20022.LedgerPayment{
		ID: event.ID, From: event.From, To: event.To, Amount: event.Amount, Currency: g.config.Currency, Memo: event.Memo,
		Time: event.BlockTime, Details: decrypted,
	}
	if event.To.Member == g.member {
		p.MessageID = event.Cursor
	}
	if event.ItemKind == types.ItemHold {
		p.Deadline = event.Deadline.Time()
	}
	return p
}

// buildNotice returns event for its message. Notice.Original is the payment of event, unless that has an original.
func (c *eventConverter) buildNotice(
	ctx context.Context, converted *InboxEvent, event *client.Event, decrypted iso20022.Details, original *types.Receipt,
) (notice *iso20022.Notice, err error) {
	notice = &iso20022.Notice{
		MessageID: event.Cursor, Time: event.BlockTime, Original: c.describePayment(event, decrypted), ReasonCode: converted.ReasonCode.String(),
	}
	switch {
	case original != nil:
		notice.ID, notice.Amount = event.ID, converted.Amount
		notice.Original, err = c.describeOriginal(ctx, original)
	case converted.Type != EventStatus:
		c.cacheDeliveredEvent(event)
	case c.needsFirstCursor(event):
		notice.Original.MessageID, err = c.findFirstCursor(ctx, event)
	}
	return notice, err
}

func writeMessage(output io.Writer, converted *InboxEvent, event *client.Event, notice *iso20022.Notice) error {
	switch converted.Type {
	case EventStatus:
		return iso20022.WritePaymentStatus(output, notice, iso20022.Result{
			Status: event.Status, FirstStatus: event.ItemKind.GetOpenOutcome().Status(), Reason: converted.Reason, ReasonCode: notice.ReasonCode,
		})
	case EventReturn:
		return iso20022.WriteReturn(output, notice)
	case EventRecall:
		return iso20022.WriteRecall(output, notice)
	case EventRecallRefusal:
		return iso20022.WriteRecallAnswer(output, notice)
	}
	return iso20022.WriteCreditTransfer(output, notice.Original)
}

// readItemEvent returns the member's event for the leaf of name at height and index.
func (g *Gateway) readItemEvent(ctx context.Context, name paymentName, height uint64, index uint32) (*client.Event, error) {
	start := eventPosition{height, uint64(index), g.cursorSuffix}
	event, err := g.readEvent(ctx, start, func(event *client.Event) bool { return event.From.Member == name.payer && event.ID == name.id })
	if event == nil && err == nil {
		err = fmt.Errorf("%w: block %d lacks the event of ID %q", client.ErrInvalidResponse, height, name.id)
	}
	return event, err
}

// findFirstCursor returns the cursor of the event with which the payment of the later event has opened.
func (c *eventConverter) findFirstCursor(ctx context.Context, later *client.Event) (string, error) {
	shift := c.shiftsByHeight[later.FirstHeight]
	shift.once.Do(func() { shift.value, shift.err = c.readIndexShift(ctx, later) })
	return eventPosition{later.FirstHeight, uint64(later.FirstIndex) + shift.value, c.cursorSuffix}.String(), shift.err
}

func (c *eventConverter) readIndexShift(ctx context.Context, later *client.Event) (uint64, error) {
	if err := c.originals.Acquire(ctx, 1); err != nil {
		return 0, err
	}
	defer c.originals.Release(1)
	first, err := c.readItemEvent(ctx, paymentName{later.From.Member, later.ID}, later.FirstHeight, later.FirstIndex)
	if err != nil {
		return 0, err
	}
	return uint64(first.Index - later.FirstIndex), nil
}

// describeOriginal is readPayment within the limit of one page.
func (c *eventConverter) describeOriginal(ctx context.Context, receipt *types.Receipt) (*iso20022.LedgerPayment, error) {
	if err := c.originals.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer c.originals.Release(1)
	return c.readPayment(ctx, receipt)
}
