package api

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"math"
	"runtime"
	"sync"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/sync/semaphore"

	"marlowe.example/marrow/apitypes"
	"marlowe.example/marrow/internal/ledger"
	"marlowe.example/marrow/internal/storage/history"
	"marlowe.example/marrow/types"
)

const (
	// feedChunkBytes leaves capacity for one more event in a buffer of 128 KiB.
	feedChunkBytes = 120 << 10
	// maxFeedChunks bounds the shared chunks to about 32 MiB.
	maxFeedChunks = 256
	// Subscribers within sharedFeedBlocks of the tip share their chunks, which are live reads.
	sharedFeedBlocks = 4
	// feedWritersPerCore keeps a block's receipts from queueing behind hundreds of runnable
	// subscribers. A write that outlasts feedWriteLease is waiting for the network.
	feedWritersPerCore = 4
	feedWriteLease     = 2 * time.Millisecond
)

// feedRange selects the entries of selection from a position through lastHeight.
type feedRange struct {
	selection history.Selection
	// hasOnlyIncomingHolds narrows selection to the notices of holds that its accounts receive.
	hasOnlyIncomingHolds bool
	// payer, unless empty, selects the final outcomes of its payments instead of entries.
	payer      string
	from       history.Position
	lastHeight uint64
	// disputedHeight keeps a chunk that was encoded before a fork from later subscribers.
	disputedHeight uint64
}

// feedChunk holds the first events of a feedRange. next is the position after them.
type feedChunk struct {
	events []byte
	next   history.Position
}

type entryStreamInput struct {
	EntryFilter
	Resumption
}

// feedServer has the handlers of the streams that follow the chain.
type feedServer struct {
	*Server
	writers *semaphore.Weighted
	chunks  *lru.Cache[feedRange, func() (feedChunk, error)]
}

func newFeedServer(shared *Server) *feedServer {
	s := &feedServer{Server: shared, writers: semaphore.NewWeighted(int64(feedWritersPerCore * runtime.GOMAXPROCS(0)))}
	s.chunks, _ = lru.New[feedRange, func() (feedChunk, error)](maxFeedChunks) // Only a size below 1 fails.
	return s
}

func (s *feedServer) streamEntries(stream *eventStream, input *entryStreamInput) error {
	return s.streamFeed(stream, input, feedRange{})
}

func (s *feedServer) streamEvents(stream *eventStream, input *entryStreamInput) error {
	return s.streamFeed(stream, input, feedRange{selection: history.Selection{IncludesNotices: true}})
}

func (s *feedServer) streamIncomingHolds(stream *eventStream, input *entryStreamInput) error {
	selection := history.Selection{IncludesNotices: true, OmitsItemFields: true}
	return s.streamFeed(stream, input, feedRange{selection: selection, hasOnlyIncomingHolds: true})
}

// streamFeed completes feed with the accounts and the positions of input.
func (s *feedServer) streamFeed(stream *eventStream, input *entryStreamInput, feed feedRange) error {
	selector, selectorErr := s.parseSelector(input.Account)
	feed.selection.Accounts = selector
	from, cursorErr := s.parseEntryCursor(cmp.Or(input.LastEventID, input.Cursor))
	err := cmp.Or(cursorErr, s.describeSelectorError(selectorErr, from))
	stream.disputedHeader = s.formatDisputedHeader(apitypes.AtBlock{Height: math.MaxUint64})
	if err != nil {
		return err
	}
	feed.from = from
	return s.followFeed(stream, feed)
}

// followFeed writes the events of feed from its first position on, until that fails. The stream's buffer must be empty.
func (s *feedServer) followFeed(stream *eventStream, feed feedRange) (err error) {
	// A chunk can be shared, so it has a worker of its own.
	getContextExchange(stream.ctx).releaseWorker()
	for isFirst := true; err == nil; isFirst = false {
		// A cursor from a node that is ahead must not move back. One at the tip gets a progress event.
		if tipHeight := s.config.History.Coverage().Height; feed.from.Height <= tipHeight || (isFirst && feed.from == history.Position{Height: tipHeight + 1}) {
			var chunk feedChunk
			feed.lastHeight, feed.disputedHeight = tipHeight, s.config.Node.GetStatus().DisputedHeight
			if chunk, err = s.readFeedChunk(stream.ctx, feed); err == nil {
				feed.from, err = chunk.next, s.writeFeedChunk(stream, chunk)
			}
		} else {
			err = stream.waitUntil(func(ctx context.Context) error { return s.waitForNextBlock(ctx, feed.from.Height) })
		}
	}
	return err
}

// describeSelectorError replaces err by a retryable problem if the selector may exist in a block that
// the node lacks: one that its peers have finalized, or one before from, which the reader has received.
func (s *feedServer) describeSelectorError(err error, from history.Position) error {
	if !errors.Is(err, ledger.ErrUnknownAccount) && !errors.Is(err, ledger.ErrUnknownMember) && apitypes.GetCode(err) != apitypes.CodeUnknownMember {
		return err
	}
	if end := (history.Position{Height: s.config.Ledger.Registry().Height + 1}); from.Compare(end) > 0 {
		return newBehindProblem(end.Height)
	}
	if s.checkRecovered() != nil || s.isBehind(new(s.config.Node.GetStatus())) {
		return s.newOutdatedProblem()
	}
	return err
}

func (s *feedServer) writeFeedChunk(stream *eventStream, chunk feedChunk) error {
	if err := s.writers.Acquire(stream.ctx, 1); err != nil {
		return err
	}
	defer startLease(func() { s.writers.Release(1) }, feedWriteLease, nil)()
	return stream.writeEvents(chunk.events)
}

// waitForNextBlock fails once a fork has halted the node: no block follows, and a
// subscriber must learn that entries which it has received are disputed.
func (s *feedServer) waitForNextBlock(ctx context.Context, height uint64) error {
	if err := s.checkUndisputed(math.MaxUint64); err != nil && s.config.History.Coverage().Height < height {
		return err
	}
	return s.config.History.WaitForHeight(ctx, height)
}

// readFeedChunk encodes recent entries once for all subscribers with the same selector.
func (s *feedServer) readFeedChunk(ctx context.Context, entries feedRange) (feedChunk, error) {
	if err := s.checkUnsuspected(entries.lastHeight); err != nil {
		return feedChunk{}, err
	}
	if entries.from.Height+sharedFeedBlocks <= entries.lastHeight {
		return s.encodeFeedChunk(ctx, bulkRead, entries)
	}
	s.config.Yield()
	entries.lastHeight = min(entries.lastHeight, entries.from.Height)
	// The other subscribers need the chunk even if the first one leaves.
	encode := sync.OnceValues(func() (feedChunk, error) { return s.encodeFeedChunk(context.WithoutCancel(ctx), liveRead, entries) })
	if shared, exists, _ := s.chunks.PeekOrAdd(entries, encode); exists {
		encode = shared
	}
	chunk, err := encode()
	if err != nil {
		s.chunks.Remove(entries)
	}
	return chunk, err
}

func (s *feedServer) encodeFeedChunk(ctx context.Context, class readClass, feed feedRange) (feedChunk, error) {
	release, err := s.acquireWorker(ctx, class)
	if err != nil {
		return feedChunk{}, err
	}
	defer release()
	if feed.payer != "" {
		return s.encodeFinalOutcomes(ctx, feed)
	}
	return s.encodeEntries(feed)
}

func (s *feedServer) encodeEntries(entries feedRange) (feedChunk, error) {
	var buffer bytes.Buffer
	scannedCount := 0
	for entry, err := range s.addBlockTimes(s.config.History.ScanForward(entries.selection, entries.from, entries.lastHeight)) {
		if err != nil {
			return feedChunk{}, err
		}
		if scannedCount++; buffer.Len() >= feedChunkBytes || scannedCount > entriesPerStep {
			if buffer.Len() == 0 {
				buffer.WriteString(heartbeat)
			}
			return feedChunk{buffer.Bytes(), history.Position{Height: entry.Height, Index: entry.Index}}, nil
		}
		if entries.hasOnlyIncomingHolds && (entry.Outcome != types.OutcomeReserved || !entries.selection.Accounts.Matches(entry.To)) {
			continue
		}
		described, name := s.describeEntry(entry), apitypes.EventEntry
		if entry.Kind == types.EntryNotice {
			name = apitypes.EventNotice
		}
		if err := encodeServerSentEvent(&buffer, name, described.Cursor, &described); err != nil {
			return feedChunk{}, err
		}
	}
	at, err := s.readBlockTime(entries.lastHeight)
	if err == nil {
		err = encodeServerSentEvent(&buffer, apitypes.EventProgress, s.formatBlockCursor(at.Height), at)
	}
	return feedChunk{buffer.Bytes(), history.Position{Height: entries.lastHeight + 1}}, err
}
