// Package broadcast delivers a leader's segments to every validator, in order.
// Segments travel down pseudo-random trees, and gaps are pulled from peers.
package broadcast

import (
	"bytes"
	"cmp"
	"errors"
	"maps"
	"math/big"
	"time"

	"marlowe.example/marrow/internal/codec"
	"marlowe.example/marrow/internal/crypto/ed25519"
	"marlowe.example/marrow/internal/loop"
	"marlowe.example/marrow/internal/peers"
	"marlowe.example/marrow/internal/schedule"
	"marlowe.example/marrow/internal/wire"
	"marlowe.example/marrow/types"
)

const (
	// maxSegmentsPerStream leaves room for votes and empty segments.
	maxSegmentsPerStream = types.MaxBatchesPerBlock + 256
	maxStreamBytes       = wire.MaxBlockMessageBytes
	// droppedSegmentCostBytes is charged, besides its size, for a segment that is not needed.
	droppedSegmentCostBytes = 1 << 10
)

// stream holds the segments of one view.
type stream struct {
	view types.View
	// segments has one element for each index known to exist.
	segments       []heldSegment
	deliveredCount int
	sizeBytes      int
	isSealed       bool
	servedCounts   map[types.NodeID]int
	// receivedIndexes has, by sender, the indexes that it has sent.
	receivedIndexes map[types.NodeID]*big.Int
	// inquiryCount counts the inquiries since the last useful offer.
	inquiryCount       int
	isInquiryScheduled bool
}

type heldSegment struct {
	// encoded is nil while the segment is missing.
	encoded, payload []byte
	// repairAt and requestedFrom apply while it is missing.
	repairAt      time.Duration
	requestedFrom []types.NodeID
	offeredTo     []types.NodeID
	offersResetAt time.Duration
}

// Handler receives the segments of other validators' streams.
type Handler interface {
	// HandleArrival reports a new segment, in any order.
	HandleArrival(view types.View)
	// HandlePayload delivers each segment of view once, in order.
	HandlePayload(sender wire.Peer, view types.View, payload []byte)
}

// Broadcaster sends, forwards and repairs streams.
type Broadcaster struct {
	ctx     *loop.Context
	peers   *peers.Table
	key     *ed25519.PrivateKey
	handler Handler
	turn    schedule.Turn
	streams map[types.View]*stream
	// relays is shared by the segments of one cut.
	relays         types.Bitmap
	relaysExpireAt time.Duration
}

// New returns a broadcaster that signs with the transport key.
func New(ctx *loop.Context, table *peers.Table, key *ed25519.PrivateKey, handler Handler) *Broadcaster {
	b := &Broadcaster{ctx: ctx, peers: table, key: key, handler: handler, streams: map[types.View]*stream{}}
	ctx.HandlePayload(wire.KindSegment, b.handleSegment)
	loop.Handle(ctx, wire.KindSegmentInquiry, b.handleInquiry)
	loop.Handle(ctx, wire.KindSegmentOffer, b.handleOffer)
	loop.Handle(ctx, wire.KindSegmentRequest, b.handleRequest)
	return b
}

// HandleTurn drops the streams of views that have passed.
func (b *Broadcaster) HandleTurn(turn schedule.Turn) {
	b.turn = turn
	maps.DeleteFunc(b.streams, func(view types.View, _ *stream) bool { return !turn.IsNear(view) })
}

func (b *Broadcaster) getStream(view types.View) *stream {
	if b.streams[view] == nil {
		b.streams[view] = &stream{view: view, servedCounts: map[types.NodeID]int{}, receivedIndexes: map[types.NodeID]*big.Int{}}
	}
	return b.streams[view]
}

// Publish appends payload to the stream of the current view, which this
// validator leads, and returns the stream's segment count.
func (b *Broadcaster) Publish(payload []byte, shape Shape) uint32 {
	s := b.getStream(b.turn.View)
	if now := b.ctx.Elapsed(); now >= b.relaysExpireAt {
		b.relays, b.relaysExpireAt = b.peers.ListValidators(peers.Healthy), now+b.ctx.Slot/100
	}
	published := &segment{view: s.view, index: uint32(len(s.segments)), shape: shape, relays: b.relays, payload: payload}
	encoded := codec.Encode(published)
	signature := b.key.SignMessage(buildSignedMessage(b.ctx.GenesisHash, encoded))
	copy(encoded, signature[:])
	s.segments = append(s.segments, heldSegment{encoded: encoded})
	s.deliveredCount = len(s.segments)
	b.forward(published, encoded)
	return uint32(len(s.segments))
}

func (b *Broadcaster) forward(received *segment, encoded []byte) {
	if self, isRegistered := b.peers.Self(); isRegistered {
		for _, child := range received.listChildren(b.turn.Schedule, self) {
			b.peers.SendTo(child, wire.KindSegment, encoded)
		}
	}
}

func (b *Broadcaster) handleSegment(sender wire.Peer, encoded []byte) error {
	var received segment
	if err := codec.Decode(encoded, &received); err != nil {
		return err
	}
	b.ctx.SetMessageCost(len(encoded) + droppedSegmentCostBytes)
	if !b.isReceivable(received.view) || received.index >= maxSegmentsPerStream {
		return nil
	}
	s, index := b.getStream(received.view), int(received.index)
	isFirstCopy := s.recordCopy(sender.Node, index)
	isNew := !s.has(index) && s.sizeBytes+len(encoded) <= maxStreamBytes
	if !isNew && !isFirstCopy {
		return nil
	}
	isKnown := s.has(index) && bytes.Equal(encoded, s.segments[index].encoded)
	if !isKnown && !b.turn.VerifyLeaderSignature(s.view, buildSignedMessage(b.ctx.GenesisHash, encoded), received.signature) {
		return errors.New("segment is not signed by the leader of its view")
	}
	// A faulty leader can make every correct validator forward one copy of each index.
	b.ctx.ExemptMessage()
	if !isNew {
		return nil
	}
	b.forward(&received, encoded)
	b.expectSegments(s, index)
	if index == len(s.segments) {
		s.segments = append(s.segments, heldSegment{})
	}
	s.segments[index] = heldSegment{encoded: encoded, payload: received.payload}
	s.sizeBytes += len(encoded)
	b.handler.HandleArrival(s.view)
	for s.has(s.deliveredCount) {
		s.deliveredCount++
		b.handler.HandlePayload(sender, s.view, s.segments[s.deliveredCount-1].payload)
	}
	return nil
}

// isReceivable excludes the own views, whose segments can only come from the
// other instance of a failover pair.
func (b *Broadcaster) isReceivable(view types.View) bool {
	return b.turn.IsNear(view) && !b.peers.IsSelf(b.turn.FindLeader(view))
}

// Seal records the segment count that the leader of view has signed.
func (b *Broadcaster) Seal(view types.View, segmentCount uint32) {
	if b.isReceivable(view) && segmentCount <= maxSegmentsPerStream {
		s := b.getStream(view)
		s.isSealed = true
		b.expectSegments(s, int(segmentCount))
	}
}

// recordCopy reports whether this is sender's first copy of index.
func (s *stream) recordCopy(sender types.NodeID, index int) bool {
	indexes := cmp.Or(s.receivedIndexes[sender], new(big.Int))
	isFirst := indexes.Bit(index) == 0
	s.receivedIndexes[sender] = indexes.SetBit(indexes, index, 1)
	return isFirst
}

func (s *stream) has(index int) bool {
	return index < len(s.segments) && s.segments[index].encoded != nil
}
