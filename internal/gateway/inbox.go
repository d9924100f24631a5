package gateway

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"strings"
	"time"

	"marlowe.example/marrow/client"
	"marlowe.example/marrow/internal/node/api"
	"marlowe.example/marrow/internal/payment/iso20022"
)

const (
	defaultInboxPage = 1000
	maxInboxPage     = 10_000
	// minEventsPerRead lets a small page skip many of the member's own payments.
	minEventsPerRead = 64
	// maxEarlierReadsPerPage bounds the earlier events that the messages of one page quote. Each costs several round trips.
	maxEarlierReadsPerPage = 256

	cursorHeader = "Marrow-Cursor"
	formatJSON   = "json"
	formatISO    = "iso20022"
	formatXML    = "xml"
)

type inboxQuery struct {
	cursor, format string
	limit          int
	wait           time.Duration
}

func (g *Gateway) parseInboxQuery(r *api.Request) (query inboxQuery, err error) {
	query = inboxQuery{cursor: r.Query.Get("cursor"), limit: defaultInboxPage}
	if query.format, err = parseChoice(r, "format", formatJSON, formatISO, formatXML); err != nil {
		return query, err
	}
	if text := r.Query.Get("limit"); text != "" {
		if query.limit, err = strconv.Atoi(text); err != nil || query.limit < 1 || query.limit > maxInboxPage {
			return query, newInvalidRequest("query parameter limit is %.32q, expected 1 to %d", text, maxInboxPage)
		}
	}
	if text := r.Query.Get("wait"); text != "" {
		if query.wait, err = time.ParseDuration(text); err != nil || query.wait < 0 || query.wait > client.MaxWait {
			return query, newInvalidRequest("query parameter wait is %.32q, expected a duration such as 20s, of at most %v", text, client.MaxWait)
		}
	}
	if query.format == formatXML {
		query.limit = 1
	}
	if query.format != formatJSON {
		err = g.requireCurrency()
	}
	return query, err
}

func (g *Gateway) handleInbox(w http.ResponseWriter, r *api.Request) error {
	query, err := g.parseInboxQuery(r)
	if err != nil {
		return err
	}
	waitEnd := time.Now().Add(query.wait)
	ctx, cancel := context.WithDeadline(r.Context(), waitEnd.Add(g.config.Timeout))
	defer cancel()
	page, err := g.readInboxPage(ctx, query)
	// Without a wait, a reader still skips the member's own payments, for a bounded time.
	for skipEnd := time.Now().Add(time.Second); err == nil && len(page.Events) == 0; {
		isSkipping := page.HasMore && time.Now().Before(skipEnd)
		if query.cursor = page.NextCursor; !isSkipping && !g.waitForEvent(ctx, query.cursor, waitEnd) {
			break
		}
		page, err = g.readInboxPage(ctx, query)
	}
	if err != nil {
		return err
	}
	for index := range page.Events {
		g.metrics.inboxEvents.WithLabelValues(string(page.Events[index].Type)).Inc()
	}
	if query.format != formatXML {
		return writeJSON(w, http.StatusOK, page)
	}
	if w.Header().Set(cursorHeader, page.NextCursor); len(page.Events) == 0 {
		w.WriteHeader(http.StatusNoContent)
		return nil
	}
	return writeDocument(w, http.StatusOK, mediaTypeXML, page.Events[0].writeXML)
}

// writeXML writes the message of e, or else a notice about e. An error would keep the hub from the later events.
func (e *InboxEvent) writeXML(output io.Writer) error {
	if e.MessageError != "" {
		description := fmt.Sprintf("read the %s %q from %v to %v as JSON: %s", e.Type, e.ID, e.From, e.To, e.MessageError)
		return iso20022.WriteSystemEvent(output, e.Cursor, description)
	}
	_, err := io.WriteString(output, e.Message)
	return err
}

// waitForEvent reports whether an event after cursor may have appeared before end.
func (g *Gateway) waitForEvent(ctx context.Context, cursor string, end time.Time) bool {
	ctx, cancel := context.WithDeadline(ctx, end)
	defer cancel()
	ticker := time.NewTicker(g.getPollDelay())
	defer ticker.Stop()
	for ctx.Err() == nil && !g.isDraining.Load() {
		if page, err := g.config.Client.ListEvents(ctx, client.EventQuery{Member: g.member, Cursor: cursor, Limit: 1}); err != nil || len(page.Entries) > 0 {
			return ctx.Err() == nil
		}
		select {
		case <-ticker.C:
		case <-ctx.Done():
		}
	}
	return false
}

// readInboxPage reads one page of the member's events, which also has those that the inbox omits.
func (g *Gateway) readInboxPage(ctx context.Context, query inboxQuery) (*InboxPage, error) {
	limit := max(query.limit, minEventsPerRead)
	list, err := g.readCompleteEvents(ctx, query.cursor, limit)
	if client.GetCode(err) == client.CodeDisputed {
		g = g.newForkReader()
		list, err = g.readUndisputedEvents(ctx, query.cursor, limit, err)
	}
	if err != nil {
		return nil, err
	}
	page := &InboxPage{NextCursor: query.cursor, HasMore: list.NextCursor != ""}
	converter := &eventConverter{Gateway: g, writesISO: query.format != formatJSON, shiftsByHeight: map[uint64]*indexShift{}}
	var selected []*client.Event
	for index := range list.Entries {
		if len(selected) == query.limit || converter.earlierReadCount == maxEarlierReadsPerPage {
			page.HasMore = true
			break
		}
		event := &list.Entries[index]
		if page.NextCursor = event.GetResumeCursor(); classifyEvent(event, g.member) != "" {
			selected = append(selected, event)
			converter.registerEvent(event)
		}
	}
	if !page.HasMore {
		page.NextCursor = cmp.Or(list.ResumeCursor, page.NextCursor)
	}
	var eventCount int
	if page.Events, eventCount, err = converter.convertEvents(ctx, selected); err == nil && eventCount < len(selected) {
		page.NextCursor, page.HasMore = selected[eventCount-1].GetResumeCursor(), true
	}
	return page, err
}

// eventPosition is a parsed cursor. suffix names a successor network.
type eventPosition struct {
	height, index uint64
	suffix        string
}

// parseEventPosition requires a cursor that matches messageIDPattern.
func parseEventPosition(cursor string) (p eventPosition) {
	match := messageIDPattern.FindStringSubmatch(cursor)
	// The pattern bounds the digits.
	p.height, _ = strconv.ParseUint(match[1], 10, 64)
	p.index, _ = strconv.ParseUint(match[2], 10, 64)
	p.suffix = match[3]
	return p
}

func (p eventPosition) String() string {
	return strings.Join([]string{strconv.FormatUint(p.height, 10), ":", strconv.FormatUint(p.index, 10), p.suffix}, "")
}

// formatPrevious returns the cursor after which the events from p on follow.
func (p eventPosition) formatPrevious() string {
	if p.index == 0 {
		return strconv.FormatUint(p.height-1, 10) + p.suffix
	}
	return eventPosition{p.height, p.index - 1, p.suffix}.String()
}

// readEvent returns the member's first event from start on, in the same block, that isExpected accepts, or nil.
// An item's index in the outcome tree is a valid start, because only penalties precede the items in a block's events.
func (g *Gateway) readEvent(ctx context.Context, start eventPosition, isExpected func(*client.Event) bool) (*client.Event, error) {
	query := client.EventQuery{Member: g.member, Cursor: start.formatPrevious(), Limit: 1, ProvesAbsentDetails: true}
	for query.Cursor != "" {
		page, err := g.config.Client.ListEvents(ctx, query)
		if err != nil {
			return nil, err
		}
		for index := range page.Entries {
			if event := &page.Entries[index]; event.Height > start.height {
				return nil, nil
			} else if isExpected(event) {
				return event, nil
			}
		}
		query.Cursor, query.Limit = page.NextCursor, defaultInboxPage
	}
	return nil, nil
}
