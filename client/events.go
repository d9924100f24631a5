package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"marlowe.example/marrow/apitypes"
	"marlowe.example/marrow/types"
)

// maxExcerptsPerPage bounds the time of a page of events, because the details in each block cost a request.
const maxExcerptsPerPage = 256

// Event is an entry or a notice. A notice has the kind types.EntryNotice, and moves no money:
//
//	reserved, queued                the payment ID has opened
//	rejected, canceled, timed_out   it has ended without settling
//	settled                         a recall, or its refusal, for the payment whose ID is in Memo
//
// An open payment that settles is an entry of the kind types.EntryTransfer with a FirstHeight.
type Event = Entry

// EventQuery selects events. Its Cursor may also be an Event.CountedCursor.
type EventQuery = EntryQuery

// WatchEvents is WatchEntries with the notices, in one order. For a member, it compares the number of events with the
// state root once it has caught up, and then every 64 blocks. It fails with ErrInvalidResponse if one is missing.
// To have that check cover the time between two calls, resume from Event.GetResumeCursor.
func (c *Client) WatchEvents(ctx context.Context, query EventQuery, handle func(*Event) error) error {
	const path = "/v1/stream/events?"
	query.includesNotices = true
	counter, err := c.newEventCounter(&query)
	if err != nil {
		return err
	} else if counter == nil {
		return c.watchStream(ctx, path, query, handle)
	}
	if !counter.isCounted {
		query.Cursor, handle = rewindCursor(query.Cursor, handle)
	}
	return c.followVerified(ctx, newEntryScope(query), handle, func(ctx context.Context, handle func(*Event) error) error {
		return counter.followCounted(ctx, path+query.encodeSelector(), query.Cursor, handle)
	})
}

// WatchIncomingHolds is WatchEvents for only the notices of the holds to query's accounts, which are a quarter of the
// events of two-phase payments. Each is proven, but no count shows that none is missing. An omitted hold times out.
func (c *Client) WatchIncomingHolds(ctx context.Context, query EventQuery, handle func(*Event) error) error {
	query.Cursor, _, _ = strings.Cut(query.Cursor, countSeparator)
	query.includesNotices = true
	scope := newEntryScope(query)
	scope.openDetails = nil
	checkHold := func(event *Event) error {
		if event.Status != types.StatusReserved || !scope.selector.Matches(event.To) {
			return fmt.Errorf("event %.48q is not the notice of a hold to %v", event.Cursor, scope.selector)
		}
		return nil
	}
	return c.followVerified(ctx, scope, handle, func(ctx context.Context, handle func(*Event) error) error {
		handlers := eventHandlers{apitypes.EventNotice: decodeEvent(prependCheck(checkHold, handle))}
		return c.followStream(ctx, "/v1/stream/incoming-holds?"+query.encodeSelector(), query.Cursor, handlers)
	})
}

// ListEvents is ListEntries with the notices. A member's events have a CountedCursor if query has one or no cursor.
// With query.ProvesCompleteness, the last page fails if an event since the start of that count is missing. After
// a cursor without a count, it proves nothing, and starts the count in the page's ResumeCursor.
// It returns the problem not_ready if a current block still precedes the cursor, or has no proof of the count.
// After that, or after ErrInvalidResponse, further calls use another node, so repeat the call from the last proven cursor.
func (c *Client) ListEvents(ctx context.Context, query EventQuery) (list *EntryList, _ error) {
	var listErr error
	var node *endpoint
	isUnproven := false
	err := c.ReadCurrent(ctx, func() (isConclusive bool, _ error) {
		node = c.selectListNode()
		list, listErr = c.listEventsOnce(context.WithValue(ctx, firstNodeKey{}, node.index), query)
		problem, isProblem := errors.AsType[*Problem](listErr)
		isUnproven = isProblem && !problem.IsRemote && problem.Code == CodeNotReady
		return !isUnproven, nil
	})
	if isUnproven || errors.Is(listErr, ErrInvalidResponse) {
		node.falseListAt.Store(new(time.Now()))
	}
	return list, cmp.Or(listErr, err)
}

func (c *Client) listEventsOnce(ctx context.Context, query EventQuery) (*EntryList, error) {
	query.includesNotices = true
	counter, err := c.newEventCounter(&query)
	if err != nil {
		return nil, err
	}
	if query.ProvesCompleteness && counter == nil {
		return nil, errors.New("ProvesCompleteness needs a client that verifies entries, and a query with a Member and no From")
	}
	list, err := callChecked[EntryList](ctx, c.nodePool, "/v1/events?"+query.encode(), nil, nil)
	if err != nil || !c.verifiesEntries() {
		return list, err
	}
	scope := newEntryScope(query)
	if truncatePage(list, scope); counter != nil {
		// Only a recent block has a proof of the count, so that must not wait for the proofs of the events.
		err = counter.countPage(ctx, list, query.ProvesCompleteness)
	}
	if err = cmp.Or(c.verifyEntries(ctx, list.Entries, scope), err); err != nil {
		return nil, err
	}
	return list, nil
}

// truncatePage ends list before the event with which its proofs would need over maxExcerptsPerPage blocks.
func truncatePage(list *EntryList, scope *entryScope) {
	heights := map[uint64]bool{}
	for index := range list.Entries {
		if event := &list.Entries[index]; needsExcerpt(event, scope) {
			heights[event.Height] = true
		} else if event.FirstHeight != 0 && (event.Details != "" || scope.provesAbsentDetails) {
			heights[event.FirstHeight] = true
		}
		if len(heights) > maxExcerptsPerPage {
			list.Entries, list.NextCursor = list.Entries[:index], list.Entries[index-1].Cursor
			return
		}
	}
}

// ListEventsBackward is ListEvents with the newest event first, and without counts. query.Cursor selects the events before it.
func (c *Client) ListEventsBackward(ctx context.Context, query EventQuery) (*EntryList, error) {
	query.Cursor, _, _ = strings.Cut(query.Cursor, countSeparator)
	list, err := getJSON[EntryList](ctx, c.nodePool, "/v1/events?order=descending&%s", query.encode())
	if err != nil || !c.verifiesEntries() {
		return list, err
	}
	end := parseCursor(query.Cursor)
	scope := newEntryScope(EventQuery{Account: query.Account, Member: query.Member, ProvesAbsentDetails: query.ProvesAbsentDetails, includesNotices: true})
	truncatePage(list, scope)
	events := slices.Clone(list.Entries)
	if slices.Reverse(events); len(events) > 0 && end.height > 0 && !end.isAfter(parseCursor(list.Entries[0].Cursor)) {
		return nil, fmt.Errorf("%w: event %.48q does not precede the cursor %.48q", ErrInvalidResponse, list.Entries[0].Cursor, query.Cursor)
	}
	if err := c.verifyEntries(ctx, events, scope); err != nil {
		return nil, err
	}
	return list, nil
}

// convertEventStatus returns the outcome of an event with status. No event has the result for an unknown status.
func convertEventStatus(status types.Status) types.Outcome {
	switch status {
	case "", types.StatusSettled:
		return types.OutcomeSettled
	case types.StatusRejected:
		return types.OutcomeRejectedByPayee
	}
	outcome, err := types.ParseStatus(status, "")
	if err != nil {
		return types.OutcomeDuplicate
	}
	return outcome
}

// isWellFormed reports whether the kind of event agrees with the fields that its leaf covers.
func isWellFormed(event *Event) bool {
	isLater, outcome, kind := event.FirstHeight != 0, convertEventStatus(event.Status), event.ItemKind
	switch {
	case kind == 0:
		return event.Kind != types.EntryNotice && event.Status == "" && event.Terms == types.Terms{} &&
			!isLater && event.FirstIndex == 0 && !event.IsGrouped
	case event.Status == "" || event.Validator != nil || event.EvidenceIndex != nil:
		return false
	case kind.MovesMoney(outcome):
		return event.Kind == types.EntryTransfer && (!event.IsGrouped || (isLater && kind == types.ItemQueued))
	}
	return event.Kind == types.EntryNotice && !event.IsGrouped && (isLater || kind.HasNotice(outcome))
}
