package api

import (
	"bytes"
	"cmp"
	"context"
	"net/http"
	"time"

	"github.com/danielgtaylor/huma/v2"

	"marlowe.example/marrow/apitypes"
	"marlowe.example/marrow/internal/format/statementcsv"
	"marlowe.example/marrow/internal/storage/history"
	"marlowe.example/marrow/types"
)

// TimeRange is exported because Huma skips unexported embedded structs.
type TimeRange struct {
	From time.Time `query:"from" doc:"The earliest block time, inclusive"`
	To   time.Time `query:"to" doc:"The latest block time, exclusive"`
	// hasEnd tells an absent To from the zero time.
	hasEnd bool
}

// Resolve implements huma.Resolver.
func (r *TimeRange) Resolve(ctx huma.Context) []error {
	r.hasEnd = ctx.Query("to") != ""
	return nil
}

// findHeights returns the first and last height of the blocks in times, up to
// finalizedHeight. For an empty range, firstHeight is lastHeight+1.
func (s *Server) findHeights(times TimeRange, finalizedHeight uint64) (firstHeight, lastHeight uint64, err error) {
	if times.hasEnd && times.From.After(times.To) {
		return 0, 0, newInvalidRequest("from (%s) is after to (%s)", times.From.Format(time.RFC3339), times.To.Format(time.RFC3339))
	}
	firstHeight, endHeight := 1, finalizedHeight+1
	if !times.From.IsZero() {
		firstHeight, err = s.config.History.FindHeight(times.From)
	}
	if err == nil && times.hasEnd {
		endHeight, err = s.config.History.FindHeight(times.To)
	}
	return min(firstHeight, finalizedHeight+1), min(endHeight-1, finalizedHeight), err
}

// StatementRange is exported because Huma skips unexported embedded structs.
type StatementRange struct {
	TimeRange
	Resumption
	Cursor string `query:"cursor" doc:"Resumes after this event ID, without the opening event"`
	Format string `query:"format" default:"events" enum:"events,csv"`
}

type accountStatementInput struct {
	AccountPath
	StatementRange
}

type memberStatementInput struct {
	MemberPath
	StatementRange
}

func (s *balanceServer) streamAccountStatement(stream *eventStream, input *accountStatementInput) error {
	return s.streamStatement(stream, types.SelectAccount(types.Account(input.AccountPath)), input.StatementRange)
}

func (s *balanceServer) streamMemberStatement(stream *eventStream, input *memberStatementInput) error {
	return s.streamStatement(stream, types.SelectMember(input.Member), input.StatementRange)
}

// csvFormat has no row for a problem, so it aborts the response: a download must not end early unnoticed.
var csvFormat = streamFormat{mediaType: "text/csv; charset=utf-8", encodeEvent: func(buffer *bytes.Buffer, _, _ string, data any) error {
	switch data := data.(type) {
	case apitypes.StatementOpening:
		buffer.Write(statementcsv.AppendOpening(buffer.AvailableBuffer(), &data))
	case *apitypes.Entry:
		buffer.Write(statementcsv.AppendEntry(buffer.AvailableBuffer(), data, time.UTC))
	case apitypes.StatementClosing:
		buffer.Write(statementcsv.AppendClosing(buffer.AvailableBuffer(), &data))
	default:
		panic(http.ErrAbortHandler)
	}
	return nil
}}

// statementBounds are the first position and the last height of a statement.
type statementBounds struct {
	from       history.Position
	lastHeight uint64
	// tip is the finalized block at which they were determined.
	tip       apitypes.AtBlock
	isResumed bool
}

// firstExclusiveStartVersion is the first genesis version in which a successor's time is later than that of its predecessor's last block.
const firstExclusiveStartVersion = 4

// checkAfterPredecessor refuses a range of which a part precedes a successor network, which has no earlier entries or balances.
func (s *balanceServer) checkAfterPredecessor(times TimeRange) error {
	genesis := s.config.Genesis
	start := genesis.Time
	if genesis.Version < firstExclusiveStartVersion {
		start = start.Add(time.Millisecond)
	}
	if earliest := cmp.Or(times.From, times.To, start); genesis.Predecessor != nil && earliest.Before(start) {
		return apitypes.NewProblem(apitypes.CodePruned, "the statement's period includes %s, but this successor network starts at %s: request the earlier part "+
			"from a node of its predecessor, and the later part without from", earliest.Format(time.RFC3339Nano), start.Format(time.RFC3339Nano))
	}
	return nil
}

func (s *balanceServer) findStatementBounds(ctx context.Context, input StatementRange) (bounds statementBounds, err error) {
	registry, cursor := s.config.Ledger.Registry(), cmp.Or(input.LastEventID, input.Cursor)
	bounds.tip, bounds.isResumed = s.describeBlock(registry.Height, registry.Slot), cursor != ""
	if err := s.waitForHeight(ctx, registry.Height); err != nil {
		return bounds, err
	}
	if err := s.checkAfterPredecessor(input.TimeRange); err != nil {
		return bounds, err
	}
	if bounds.from.Height, bounds.lastHeight, err = s.findHeights(input.TimeRange, registry.Height); err != nil || !bounds.isResumed {
		return bounds, err
	}
	start, end := bounds.from, history.Position{Height: registry.Height + 1}
	switch bounds.from, err = s.parseEntryCursor(cursor); {
	case err != nil:
	case bounds.from.Compare(end) > 0:
		err = newBehindProblem(end.Height)
	case bounds.from.Compare(start) < 0 || bounds.from.Compare(history.Position{Height: bounds.lastHeight + 1}) > 0:
		// An opening event from before the start of the range has an outdated balance.
		err = newInvalidRequest("cursor %.64q is outside the statement, which opens after height %d and closes at height %d: request it again without a cursor",
			cursor, start.Height-1, bounds.lastHeight)
	}
	return bounds, err
}

func (s *balanceServer) streamStatement(stream *eventStream, selector types.AccountSelector, input StatementRange) error {
	if input.Format == "csv" {
		stream.format = csvFormat
	}
	// Without input.To, the range ends at the network's latest block, which a recovering node may lack.
	isEndKnown := !input.To.IsZero() || s.checkRecovered() == nil
	bounds, err := s.findStatementBounds(stream.ctx, input)
	if err == nil {
		err = cmp.Or(s.checkSelector(selector), s.checkUnsuspected(bounds.lastHeight+1))
	}
	if err == nil {
		err = s.replaceWorker(stream.ctx, bulkRead)
	}
	if err != nil {
		return err
	}
	stream.disputedHeader = s.formatDisputedHeader(apitypes.AtBlock{Height: bounds.lastHeight + 1})
	from, lastSent, err := s.findStatementStart(selector, bounds.from)
	if err != nil {
		return err
	}
	balance, err := s.computeBalance(stream.ctx, selector, from)
	if err == nil && !bounds.isResumed {
		err = s.sendOpening(stream, selector, bounds.from.Height-1, balance)
	}
	if err != nil {
		return err
	}
	for entry, err := range s.addBlockTimes(s.scanStatement(selector, from, bounds.lastHeight)) {
		if err != nil {
			return err
		}
		balance = selector.ApplyMovement(balance, entry.From, entry.To, entry.Amount)
		if lastSent.Height != 0 {
			if entry.Index == lastSent.Index {
				lastSent = history.Position{}
			}
			continue
		}
		described := s.describeEntry(entry)
		described.Balance = s.formatAmount(balance)
		if err := stream.sendEvent(apitypes.EventEntry, described.Cursor, &described); err != nil {
			return err
		}
	}
	closing := apitypes.StatementClosing{AtBlock: bounds.tip, ClosingHeight: bounds.lastHeight, ClosingBalance: s.formatAmount(balance)}
	// The block after the range shows that the range has ended. On another branch that block may be inside it.
	closing.IsDisputed = s.isDisputed(bounds.lastHeight + 1)
	closing.IsComplete = isEndKnown && !closing.IsDisputed && !bounds.tip.BlockTime.Before(input.From) && !bounds.tip.BlockTime.Before(input.To)
	return stream.sendEvent(apitypes.EventClosing, "", closing)
}

func (s *balanceServer) sendOpening(stream *eventStream, selector types.AccountSelector, height, balance uint64) error {
	opening := apitypes.StatementOpening{OpeningHeight: height, OpeningBalance: s.formatAmount(balance), IsDisputed: s.isDisputed(height)}
	if selector.IsWildcard {
		opening.Member = selector.Member
	} else {
		opening.Account = selector.Account()
	}
	return stream.sendEvent(apitypes.EventOpening, s.formatBlockCursor(height), opening)
}
