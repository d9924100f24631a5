package gateway

import (
	"context"
	"fmt"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/sync/singleflight"

	"marlowe.example/marrow/client"
	"marlowe.example/marrow/internal/node/limiter"
)

const (
	// A scan keeps the cursors of its first maxProvenEvents/2 events, and that of each page's end.
	maxProvenEvents, maxProvenPageEnds = 1 << 15, 1 << 16
	// It also keeps its first pages, briefly, so that a hub that is a few blocks behind causes no second read.
	maxCachedPages, maxCachedPageAge = 16, 5 * time.Second
)

// countProver proves that no event before a cursor is missing. A cursor has the count of the member's events, and a
// state root proves that count only for a recent block. So it scans from the cursor to such a block, or to a proven cursor.
type countProver struct {
	scans     singleflight.Group
	scanLimit *limiter.Limiter
	// provenEvents and provenPageEnds are sets of cursors with the right count.
	provenEvents, provenPageEnds *lru.Cache[string, struct{}]
	// pagesByCursor has proven pages, by the cursor that they follow.
	pagesByCursor *lru.Cache[string, cachedPage]
}

type cachedPage struct {
	cursor string
	list   *client.EntryList
	readAt time.Time
}

func newCountProver(timeout time.Duration) *countProver {
	p := &countProver{scanLimit: limiter.New("scans of the inbox", maxBulkReads, maxInboxReaders, timeout)}
	// Only a size below 1 fails.
	p.provenEvents, _ = lru.New[string, struct{}](maxProvenEvents)
	p.provenPageEnds, _ = lru.New[string, struct{}](maxProvenPageEnds)
	p.pagesByCursor, _ = lru.New[string, cachedPage](maxCachedPages)
	return p
}

func (p *countProver) isProven(cursor string) bool {
	return p.provenEvents.Contains(cursor) || p.provenPageEnds.Contains(cursor)
}

func (g *Gateway) listInboxEvents(ctx context.Context, cursor string, limit int) (*client.EntryList, error) {
	return g.config.Client.ListEvents(ctx, client.EventQuery{Member: g.member, Cursor: cursor, Limit: limit, ProvesAbsentDetails: true, ProvesCompleteness: true})
}

// readCompleteEvents returns the member's next events after cursor. If that has a count, none of them is missing.
func (g *Gateway) readCompleteEvents(ctx context.Context, cursor string, limit int) (*client.EntryList, error) {
	if page, isCached := g.counts.pagesByCursor.Peek(cursor); isCached && g.counts.pagesByCursor.Remove(cursor) && time.Since(page.readAt) < maxCachedPageAge {
		return page.list, nil
	}
	list, err := g.listInboxEvents(ctx, cursor, limit)
	if err != nil || list.NextCursor == "" || list.Entries[0].CountedCursor == "" || g.counts.isProven(list.NextCursor) {
		return list, err
	}
	// A scan outlasts its request, so the repeat of that continues to wait for it.
	scan := g.counts.scans.DoChan(list.NextCursor, func() (any, error) { return nil, g.scanToProvenCount(list.NextCursor, max(limit, defaultInboxPage)) })
	select {
	case result := <-scan:
		return list, result.Err
	case <-ctx.Done():
		return nil, fmt.Errorf("the gateway still counts the events after the cursor: %w", ctx.Err())
	}
}

// scanToProvenCount proves the count of startCursor, and of the cursors that it passes.
func (g *Gateway) scanToProvenCount(startCursor string, limit int) error {
	p := g.counts
	if err := p.scanLimit.Acquire(g.lifetime); err != nil {
		return err
	}
	defer p.scanLimit.Release()
	var eventCursors, pageEnds []string
	var pages []cachedPage
	for cursor, isProven := startCursor, false; !isProven; {
		ctx, cancel := g.limitDuration(g.lifetime)
		list, err := g.listInboxEvents(ctx, cursor, limit)
		if cancel(); err != nil {
			return err
		}
		// The events after a proven one are not proven.
		provenCount := len(list.Entries)
		isProven = list.NextCursor == ""
		for index := len(list.Entries) - 1; index >= 0 && !isProven; index-- {
			if isProven = p.isProven(list.Entries[index].CountedCursor); isProven {
				provenCount = index + 1
			}
		}
		for index := 0; index < provenCount && len(eventCursors) < maxProvenEvents/2; index++ {
			eventCursors = append(eventCursors, list.Entries[index].CountedCursor)
		}
		if provenCount > 0 && len(pages) < maxCachedPages {
			// Later blocks may have events by the time of its use, so it is never the last page.
			entries := list.Entries[:provenCount]
			pages = append(pages, cachedPage{cursor, &client.EntryList{Entries: entries, NextCursor: entries[provenCount-1].CountedCursor}, time.Now()})
		}
		pageEnds, cursor = append(pageEnds, cursor), list.NextCursor
	}
	for _, cursor := range eventCursors {
		p.provenEvents.Add(cursor, struct{}{})
	}
	for _, cursor := range pageEnds[:min(len(pageEnds), maxProvenPageEnds)] {
		p.provenPageEnds.Add(cursor, struct{}{})
	}
	for _, page := range pages {
		p.pagesByCursor.Add(page.cursor, page)
	}
	return nil
}
