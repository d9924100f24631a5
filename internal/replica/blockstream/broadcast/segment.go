package broadcast

import (
	"crypto/sha256"
	"encoding/binary"

	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/internal/base/crypto/ed25519"
	"marlowe.example/marrow/internal/replica/wire"
	"marlowe.example/marrow/types"
)

const (
	// maxSealedPayloads cover about the time that a repair takes.
	maxSealedPayloads = 4
	// Above maxSealedBytes, which the leader sends to every validator, a seal repeats no further payload.
	maxSealedBytes = 768
)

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

// Seal ends a stream. It is a signed part of the proposal, which comes straight from the leader.
type Seal struct {
	SegmentCount uint32
	// lastPayloads are repeated, so that no approval waits for the repair of their segments.
	lastPayloads [][]byte
}

// Code defines the binary layout.
func (s *Seal) Code(c *codec.Coder) {
	c.Uint32(&s.SegmentCount)
	codec.SliceFunc(c, &s.lastPayloads, maxSealedPayloads, func(payload *[]byte) { c.Bytes(payload, types.MaxBatchBytes) })
}

// PublishSegment appends payload to the stream of the current view, which this validator leads.
func (b *Broadcaster) PublishSegment(payload []byte, shape Shape) {
	b.leaderRelays[0] = b.listHealthy()
	b.refreshSites()
	path := route{signer: b.turn.Leader, leader: b.turn.Leader, shape: shape, relays: b.leaderRelays[0], sites: b.sites}
	message := &segment{view: b.turn.View, index: uint32(len(b.ownPayloads)), route: path, payload: payload}
	published := item{wire.KindSegment, codec.Encode(message)}
	message.signature = b.key.SignMessage(buildSegmentMessage(b.ctx.GenesisHash, published.encoded))
	copy(published.encoded, message.signature[:])
	key := newSegmentKey(message.view, len(b.ownPayloads))
	b.ownPayloads, b.held[key] = append(b.ownPayloads, payload), &heldItem{item: published, segment: message}
	b.relayItem(key, published, &path)
}

// BuildSeal returns the end of the own stream.
func (b *Broadcaster) BuildSeal() Seal {
	count := len(b.ownPayloads)
	first := count
	for sizeBytes := 0; first > max(1, count-maxSealedPayloads) && sizeBytes < maxSealedBytes; first-- {
		sizeBytes += len(b.ownPayloads[first-1])
	}
	return Seal{SegmentCount: uint32(count), lastPayloads: b.ownPayloads[first:]}
}
