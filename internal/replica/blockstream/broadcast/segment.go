package broadcast

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"

	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/internal/base/crypto/ed25519"
	"marlowe.example/marrow/internal/replica/wire"
	"marlowe.example/marrow/types"
)

const (
	// maxSegmentsPerStream leaves room for votes and empty segments.
	maxSegmentsPerStream = types.MaxBatchesPerBlock + 256
	// maxStreamBytes holds the largest prologue and that many other segments.
	maxStreamBytes = 8 << 20
	// maxSealedSegments cover about the time that a repair takes.
	maxSealedSegments = 4
)

// SegmentHandler receives the segments of other validators' streams.
type SegmentHandler interface {
	// HandleArrival reports a new segment, in any order.
	HandleArrival(view types.View)
	// HandlePayload delivers each segment of view once, in order.
	HandlePayload(sender wire.Peer, view types.View, payload []byte)
}

// segment is one signed part of a view's stream.
type segment struct {
	signature ed25519.Signature
	view      types.View
	index     uint32
	route
	payload []byte
}

func (s *segment) Code(c *codec.Coder) {
	c.Fixed(s.signature[:])
	s.view.Code(c)
	c.Uint32(&s.index)
	s.route.Code(c)
	c.Rest(&s.payload)
}

// buildSegmentMessage returns what the leader signs for an encoded segment.
func buildSegmentMessage(genesisHash types.Hash, encoded []byte) []byte {
	contentHash := types.Hash(sha256.Sum256(encoded[len(ed25519.Signature{}):]))
	return types.EncodeInDomain("segment", &genesisHash, &contentHash)
}

func newSegmentKey(view types.View, index int) (key Key) {
	binary.BigEndian.PutUint64(key[:], uint64(view))
	binary.BigEndian.PutUint64(key[8:], uint64(index))
	return key
}

// Seal ends a stream. It travels with the proposal, straight from the leader.
type Seal struct {
	SegmentCount uint32
	// lastSegments are repeated, so that no approval waits for their repair.
	lastSegments [][]byte
}

// Code defines the binary layout.
func (s *Seal) Code(c *codec.Coder) {
	c.Uint32(&s.SegmentCount)
	codec.SliceFunc(c, &s.lastSegments, maxSealedSegments, func(encoded *[]byte) { c.Bytes(encoded, types.MaxBatchBytes) })
}

// stream is the state of one view's segments.
type stream struct {
	view   types.View
	leader types.NodeID
	// payloads has one element for each index known to exist.
	payloads       [][]byte
	deliveredCount int
	sizeBytes      int
	// relays is from the latest segment.
	relays types.Bitmap
}

func (b *Broadcaster) getStream(view types.View) *stream {
	if b.streams[view] == nil {
		b.streams[view] = &stream{view: view, leader: b.turn.FindLeader(view)}
	}
	return b.streams[view]
}

// PublishSegment appends payload to the stream of the current view, which this validator leads.
func (b *Broadcaster) PublishSegment(payload []byte, shape Shape) {
	s := b.getStream(b.turn.View)
	s.relays = b.listHealthy()
	b.refreshSites()
	path := route{signer: b.turn.Leader, leader: b.turn.Leader, shape: shape, relays: s.relays, sites: b.sites}
	encoded := codec.Encode(&segment{view: s.view, index: uint32(len(s.payloads)), route: path, payload: payload})
	signature := b.key.SignMessage(buildSegmentMessage(b.ctx.GenesisHash, encoded))
	copy(encoded, signature[:])
	key := newSegmentKey(s.view, len(s.payloads))
	s.payloads = append(s.payloads, payload)
	b.holdItem(key, &heldItem{kind: wire.KindSegment, encoded: encoded})
	b.relayItem(key, &path)
}

// BuildSeal returns the end of the own stream.
func (b *Broadcaster) BuildSeal() Seal {
	s := b.getStream(b.turn.View)
	seal := Seal{SegmentCount: uint32(len(s.payloads))}
	for index := max(1, len(s.payloads)-maxSealedSegments); index < len(s.payloads); index++ {
		seal.lastSegments = append(seal.lastSegments, b.held[newSegmentKey(s.view, index)].encoded)
	}
	return seal
}

// HandleSeal takes a seal that the leader of view has signed.
func (b *Broadcaster) HandleSeal(sender wire.Peer, view types.View, seal Seal) {
	if !b.isReceivable(view) || seal.SegmentCount > maxSegmentsPerStream {
		return
	}
	for _, encoded := range seal.lastSegments {
		var received segment
		if codec.Decode(encoded, &received) == nil && b.isNewSegment(&received, encoded) && b.verifySegment(&received, encoded) {
			b.acceptSegment(sender, &received, encoded)
			b.deliverSegments(sender, b.getStream(received.view))
		}
	}
	b.expectSegments(b.getStream(view), int(seal.SegmentCount))
}

// isReceivable excludes the own views, whose segments can only come from the
// other instance of a failover pair.
func (b *Broadcaster) isReceivable(view types.View) bool {
	return b.turn.IsNear(view) && !b.peers.IsSelf(b.turn.FindLeader(view))
}

func (b *Broadcaster) isNewSegment(received *segment, encoded []byte) bool {
	if !b.isReceivable(received.view) || received.index >= maxSegmentsPerStream || received.isOversized(b.turn.Set) {
		return false
	}
	s := b.getStream(received.view)
	return received.signer == s.leader && s.sizeBytes+len(encoded) <= maxStreamBytes && b.held[newSegmentKey(s.view, int(received.index))] == nil
}

func (b *Broadcaster) verifySegment(received *segment, encoded []byte) bool {
	return b.turn.VerifySignature(received.signer, buildSegmentMessage(b.ctx.GenesisHash, encoded), received.signature)
}

func (b *Broadcaster) handleSegment(sender wire.Peer, encoded []byte) error {
	var received segment
	if err := codec.Decode(encoded, &received); err != nil {
		return err
	}
	b.ctx.SetMessageCost(len(encoded) + droppedItemCostBytes)
	key := newSegmentKey(received.view, int(received.index))
	held, isNew := b.held[key], b.isNewSegment(&received, encoded)
	if !isNew && (held == nil || !held.recordCopy(sender.Node)) {
		return nil
	}
	if (isNew || !bytes.Equal(encoded, held.encoded)) && !b.verifySegment(&received, encoded) {
		return errors.New("segment has an invalid signature")
	}
	// A faulty leader can make every correct validator relay one copy of each index.
	b.ctx.ExemptMessage()
	if isNew {
		b.acceptSegment(sender, &received, encoded)
		b.relayItem(key, &received.route)
		b.deliverSegments(sender, b.getStream(received.view))
	}
	return nil
}

func (b *Broadcaster) acceptSegment(sender wire.Peer, received *segment, encoded []byte) {
	s, index := b.getStream(received.view), int(received.index)
	key := newSegmentKey(s.view, index)
	b.endRepair(key, sender)
	b.holdItem(key, &heldItem{kind: wire.KindSegment, encoded: encoded, senders: []types.NodeID{sender.Node}})
	b.expectSegments(s, index+1)
	s.payloads[index], s.sizeBytes = received.payload, s.sizeBytes+len(encoded)
	if index == len(s.payloads)-1 && s.view == b.turn.View {
		s.relays, b.sites = received.relays, received.sites
	}
}

func (b *Broadcaster) deliverSegments(sender wire.Peer, s *stream) {
	b.Segments.HandleArrival(s.view)
	for b.streams[s.view] == s && b.held[newSegmentKey(s.view, s.deliveredCount)] != nil {
		s.deliveredCount++
		b.Segments.HandlePayload(sender, s.view, s.payloads[s.deliveredCount-1])
	}
}

// expectSegments records that count segments exist.
func (b *Broadcaster) expectSegments(s *stream, count int) {
	for len(s.payloads) < count {
		b.Expect(s.view, newSegmentKey(s.view, len(s.payloads)))
		s.payloads = append(s.payloads, nil)
	}
}

// HasGap reports whether a segment of view is known to be missing.
func (b *Broadcaster) HasGap(view types.View) bool {
	s := b.streams[view]
	return s != nil && s.deliveredCount < len(s.payloads)
}

// GetLeaderRelays returns the validators that the current leader last stated to be healthy
// and not blocked, or nil.
func (b *Broadcaster) GetLeaderRelays() types.Bitmap {
	if s := b.streams[b.turn.View]; s != nil {
		return s.relays
	}
	return nil
}
