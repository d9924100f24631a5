package broadcast

import (
	"bytes"
	"errors"
	"fmt"
	"maps"

	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/internal/replica/schedule"
	"marlowe.example/marrow/internal/replica/wire"
	"marlowe.example/marrow/types"
)

const (
	// maxSegmentsPerStream leaves capacity for votes and empty segments.
	maxSegmentsPerStream = types.MaxBatchesPerBlock + 256
	// maxStreamBytes holds the largest prologue and that many other segments.
	maxStreamBytes = 8 << 20
)

// SegmentHandler receives the segments of other validators' streams.
type SegmentHandler interface {
	// HandleArrival reports a new segment, in any order.
	HandleArrival(view types.View)
	// HandlePayload delivers each segment of view once, in order.
	HandlePayload(sender wire.Peer, view types.View, payload []byte)
}

// stream is the state of one view's segments.
type stream struct {
	view   types.View
	leader types.NodeID
	// payloads has one element for each index known to exist, which is nil until it has arrived.
	payloads       []*[]byte
	deliveredCount int
	sizeBytes      int
}

// StreamReceiver checks arriving segments, and passes them to its handler and down their trees.
type StreamReceiver struct {
	*Repairer
	handler SegmentHandler
	streams map[types.View]*stream
}

// NewStreamReceiver registers the handler of segments.
func NewStreamReceiver(repairer *Repairer, handler SegmentHandler) *StreamReceiver {
	r := &StreamReceiver{Repairer: repairer, handler: handler, streams: map[types.View]*stream{}}
	r.handleItems(r.receiveSegment, wire.KindSegment)
	return r
}

// HandleTurn passes turn to the Repairer, and drops the streams of views that have passed.
func (r *StreamReceiver) HandleTurn(turn schedule.Turn) {
	r.Repairer.HandleTurn(turn)
	maps.DeleteFunc(r.streams, func(view types.View, s *stream) bool { return !turn.IsExpected(view, s.leader) })
	if s := r.streams[turn.View]; s != nil {
		r.adoptRoute(s)
	}
}

func (r *StreamReceiver) getStream(view types.View) *stream {
	if r.streams[view] == nil {
		r.streams[view] = &stream{view: view, leader: r.turn.FindLeader(view)}
	}
	return r.streams[view]
}

// adoptRoute takes the relays and sites of the current view's latest segment.
func (r *StreamReceiver) adoptRoute(s *stream) {
	if latest := r.held[newSegmentKey(s.view, len(s.payloads)-1)]; latest != nil && s.view == r.turn.View {
		r.leaderRelays[0], r.sites = latest.segment.relays, latest.segment.sites
	}
}

// HandleSeal takes a seal that the leader of view has signed.
func (r *StreamReceiver) HandleSeal(sender wire.Peer, view types.View, seal Seal) {
	first := int(seal.SegmentCount) - len(seal.lastPayloads)
	if !r.isReceivable(view) || seal.SegmentCount > maxSegmentsPerStream || first < 0 {
		return
	}
	s := r.getStream(view)
	r.expectSegments(s, int(seal.SegmentCount))
	for offset, payload := range seal.lastPayloads {
		s.payloads[first+offset] = &payload
		r.removeMissing(newSegmentKey(view, first+offset))
	}
	r.deliverPayloads(sender, s)
}

// isReceivable excludes the own views, whose segments can only come from the
// other instance of a failover pair.
func (r *StreamReceiver) isReceivable(view types.View) bool {
	return r.turn.IsInViewWindow(view) && !r.peers.IsSelf(r.turn.FindLeader(view))
}

func (r *StreamReceiver) hasCapacity(message *segment, sizeBytes int) bool {
	if !r.isReceivable(message.view) || message.index >= maxSegmentsPerStream || message.isOversized(r.turn.Set) {
		return false
	}
	s := r.getStream(message.view)
	return message.signer == s.leader && s.sizeBytes+sizeBytes <= maxStreamBytes
}

func (r *StreamReceiver) receiveSegment(received delivery) (costBytes int, err error) {
	message := new(segment)
	if err := codec.Decode(received.encoded, message); err != nil {
		return 0, err
	}
	key := newSegmentKey(message.view, int(message.index))
	if received.requested != nil && *received.requested != key {
		return 0, fmt.Errorf("response has the segment %x, expected %x", key, *received.requested)
	}
	held := r.held[key]
	// A faulty leader can make every correct validator relay one copy of each index.
	isFirstCopy := held != nil && r.recordCopy(held, received)
	isNew := held == nil && r.hasCapacity(message, len(received.encoded))
	switch {
	case !isNew && !isFirstCopy:
		return len(received.encoded) + droppedItemCostBytes, nil
	case isFirstCopy && bytes.Equal(received.encoded, held.encoded):
	case !r.turn.VerifySignature(message.signer, buildSegmentMessage(r.ctx.GenesisHash, received.encoded), message.signature):
		return 0, errors.New("segment has an invalid signature")
	case isNew:
		r.acceptSegment(key, received, message)
	}
	return 0, nil
}

func (r *StreamReceiver) acceptSegment(key Key, received delivery, message *segment) {
	s := r.getStream(message.view)
	r.held[key] = r.recordArrival(key, received)
	r.held[key].segment = message
	r.relayItem(key, received.item, &message.route)
	r.expectSegments(s, int(message.index)+1)
	s.payloads[message.index], s.sizeBytes = &message.payload, s.sizeBytes+len(received.encoded)
	r.adoptRoute(s)
	r.handler.HandleArrival(s.view)
	r.deliverPayloads(received.sender, s)
}

func (r *StreamReceiver) deliverPayloads(sender wire.Peer, s *stream) {
	for r.streams[s.view] == s && s.deliveredCount < len(s.payloads) && s.payloads[s.deliveredCount] != nil {
		s.deliveredCount++
		r.handler.HandlePayload(sender, s.view, *s.payloads[s.deliveredCount-1])
	}
}

// expectSegments records that count segments exist.
func (r *StreamReceiver) expectSegments(s *stream, count int) {
	for len(s.payloads) < count {
		r.Expect(s.view, newSegmentKey(s.view, len(s.payloads)), NeedOrdered)
		s.payloads = append(s.payloads, nil)
	}
}

// HasGap reports whether a segment of view is known to be missing.
func (r *StreamReceiver) HasGap(view types.View) bool {
	s := r.streams[view]
	return s != nil && s.deliveredCount < len(s.payloads)
}
