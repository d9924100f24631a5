package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"marlowe.example/marrow/apitypes"
	"marlowe.example/marrow/types"
)

// countSeparator precedes the count in an Event.CountedCursor.
const countSeparator = "~"

// eventCounter detects omitted events of a member. The state root has the number of its debits and credits, and that of
// its sides in notices and later outcomes. Each event is proven and none repeats, so an omission lowers the sum for good.
type eventCounter struct {
	client   *Client
	selector types.AccountSelector
	// count is that sum through the latest event, if isCounted is set.
	count     uint64
	isCounted bool
	// height is that of the latest event. No check covers the blocks after startHeight until isCounted is set.
	height, startHeight, nextAuditHeight uint64
	hasStartHeight                       bool
	lastAuditTime                        time.Time
	// running has at most one audit. It runs beside the stream, which stopStream ends.
	running    errgroup.Group
	stopStream context.CancelFunc
}

// newEventCounter removes the count from the cursor of query. It returns nil unless the client can check the count.
func (c *Client) newEventCounter(query *EventQuery) (counter *eventCounter, err error) {
	cursor, countText, hasCount := strings.Cut(query.Cursor, countSeparator)
	counter = &eventCounter{client: c, selector: types.SelectMember(query.Member), isCounted: hasCount}
	if hasCount {
		if counter.count, err = strconv.ParseUint(countText, 10, 64); err != nil || cursor == CursorLatest {
			return nil, NewProblem(CodeInvalidRequest, "cursor is %.64q, expected HEIGHT:INDEX%sCOUNT", query.Cursor, countSeparator)
		}
	}
	if query.Cursor = cursor; query.Member == "" || !query.From.IsZero() || !c.verifiesEntries() {
		return nil, nil
	}
	if counter.height = parseCursor(cursor).height; !hasCount && (cursor == "" || cursor == "0") {
		counter.isCounted = c.config.Genesis.ProtocolVersion().Rules().CountsEntries
	}
	return counter, nil
}

// countEvent adds event, and sets its CountedCursor.
func (e *eventCounter) countEvent(event *Event) {
	sideCount := countSides(e.selector, event.From, event.To)
	if event.Kind == types.EntryTransfer && event.FirstHeight != 0 {
		sideCount *= 2
	}
	if e.count, e.height = e.count+sideCount, event.Height; e.isCounted {
		event.CountedCursor = e.appendCount(event.Cursor)
	}
}

func (e *eventCounter) appendCount(cursor string) string {
	return cursor + countSeparator + strconv.FormatUint(e.count, 10)
}

// fetchCount returns the proven count after the block at height. isKnown is false unless that block is recent.
func (e *eventCounter) fetchCount(ctx context.Context, height uint64) (count uint64, isKnown bool, _ error) {
	c := e.client
	if height == 0 {
		return 0, c.config.Genesis.ProtocolVersion().Rules().CountsEntries, nil
	}
	header, err := c.readFinalHeader(ctx, height)
	if err != nil {
		return 0, false, err
	}
	prover := balanceProver{client: c, selector: e.selector, isSummed: true}
	hasProof, err := prover.ensureProof(ctx, header)
	if err == nil && prover.isNodeHalted {
		err = c.reportDispute(0)
	}
	if err != nil || !hasProof || height < prover.proven.FirstHeight {
		return 0, false, err
	}
	state, err := prover.computeState(ctx, header)
	if err != nil {
		return 0, false, err
	}
	return state.entryCount + state.eventCount, state.isCounted, nil
}

// checkCount compares listedCount with the proven count after the block at height, if there is one.
func (e *eventCounter) checkCount(ctx context.Context, height, listedCount uint64) (isProven bool, _ error) {
	provenCount, isKnown, err := e.fetchCount(ctx, height)
	if isKnown && provenCount != listedCount {
		return false, fmt.Errorf("%w: the cursor and the node's events give %v the count %d through height %d, but the proven count is %d",
			ErrInvalidResponse, e.selector, listedCount, height, provenCount)
	}
	return isKnown, err
}

// countPage counts the events of list, and gives its cursors their counts.
func (e *eventCounter) countPage(ctx context.Context, list *EntryList, needsProof bool) (err error) {
	for index := range list.Entries {
		e.countEvent(&list.Entries[index])
	}
	if list.NextCursor != "" && len(list.Entries) > 0 {
		list.NextCursor = list.Entries[len(list.Entries)-1].GetResumeCursor()
		return nil
	}
	// An empty page is the last, so that no cursor of the node's choice can end the count.
	list.NextCursor = ""
	list.ResumeCursor, err = e.endList(ctx, list.Height, needsProof)
	return err
}

// endList takes a list that claims to have all events through the latest block, at height. It returns the counted cursor of that block, or "".
func (e *eventCounter) endList(ctx context.Context, height uint64, needsProof bool) (cursor string, err error) {
	if height < e.height {
		return "", NewProblem(CodeNotReady, "the node's events end at height %d, before the cursor at height %d", height, e.height)
	}
	isProven := false
	if needsProof && e.isCounted {
		isProven, err = e.checkCount(ctx, height, e.count)
	} else if needsProof {
		e.count, e.isCounted, err = e.fetchCount(ctx, height)
		isProven = e.isCounted
	}
	if err == nil && needsProof && !isProven {
		err = NewProblem(CodeNotReady, "the events end at height %d, for which the node has no proof of their count", height)
	}
	if err != nil || !e.isCounted {
		return "", err
	}
	return e.appendCount(strconv.FormatUint(height, 10) + apitypes.FormatCursorSuffix(e.client.config.Genesis)), nil
}

// followCounted follows the stream at path from cursor, which names no event unless isCounted is set. It passes
// events to handle before their verification, which ends the stream at a false one.
func (e *eventCounter) followCounted(ctx context.Context, path, cursor string, handle func(*Event) error) error {
	ctx, e.stopStream = context.WithCancel(ctx)
	e.startHeight, e.hasStartHeight, e.lastAuditTime = parseCursor(cursor).height, cursor != CursorLatest, time.Now()
	e.height = e.startHeight
	handleEvent := decodeEvent(func(event *Event) error {
		// A node can withhold its progress events.
		isOverdue := time.Since(e.lastAuditTime) > 2*auditIntervalBlocks*e.client.config.Genesis.SlotDuration()
		if event.Height > e.height && (isOverdue || (!e.isCounted && e.nextAuditHeight == 0)) {
			if err := e.auditThrough(ctx, event.Height-1); err != nil {
				return err
			}
			// The stream may still be catching up, so its next progress event is audited too.
			e.nextAuditHeight = event.Height
		}
		e.countEvent(event)
		return handle(event)
	})
	err := e.client.followStream(ctx, path, cursor, eventHandlers{
		EventEntry: handleEvent, apitypes.EventNotice: handleEvent,
		EventProgress: decodeEvent(func(at *AtBlock) error {
			if at.IsDisputed || at.Height < max(e.height, e.nextAuditHeight) {
				return nil
			}
			return e.auditThrough(ctx, at.Height)
		}),
	})
	e.stopStream()
	if !e.isCounted {
		e.reportUnprovenRange(e.height)
	}
	return cmp.Or(e.running.Wait(), err)
}

// auditThrough takes the height of a block whose events, and no later ones, are counted.
func (e *eventCounter) auditThrough(ctx context.Context, height uint64) error {
	if err := cmp.Or(e.running.Wait(), ctx.Err()); err != nil {
		return err
	}
	isFirst, listedCount := e.nextAuditHeight == 0, e.count
	e.height, e.nextAuditHeight, e.lastAuditTime = height, height+auditIntervalBlocks, time.Now()
	if !e.isCounted {
		if err := e.anchorCount(ctx, isFirst, height); err != nil || !e.isCounted || e.startHeight == height {
			return err
		}
		listedCount = e.count
	}
	e.running.Go(func() error {
		_, err := e.checkCount(ctx, height, listedCount)
		if errors.Is(err, ErrInvalidResponse) || (err != nil && ctx.Err() == nil) {
			e.stopStream()
			return err
		}
		return nil
	})
	return nil
}

// anchorCount makes count absolute: by a proof for the cursor's block on the first call, or else for the block at height.
func (e *eventCounter) anchorCount(ctx context.Context, isFirst bool, height uint64) error {
	if !e.hasStartHeight {
		e.startHeight, e.hasStartHeight = height, true
	} else if isFirst && e.startHeight < height {
		startCount, isKnown, err := e.fetchCount(ctx, e.startHeight)
		if e.count, e.isCounted = e.count+startCount, isKnown; err != nil || isKnown {
			return err
		}
	}
	count, isKnown, err := e.fetchCount(ctx, height)
	if isKnown {
		e.reportUnprovenRange(height)
		e.count, e.isCounted, e.startHeight = count, true, height
	} else {
		// The stream is catching up, and its next progress event is for a recent block.
		e.nextAuditHeight = height + 1
	}
	return err
}

func (e *eventCounter) reportUnprovenRange(lastHeight uint64) {
	if report := e.client.config.OnUnprovenRange; report != nil && e.hasStartHeight && lastHeight > e.startHeight {
		report(e.startHeight+1, lastHeight)
	}
}
