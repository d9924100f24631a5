package peers

import (
	"crypto/sha256"
	"fmt"
	"time"

	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/internal/base/crypto/ed25519"
	"marlowe.example/marrow/internal/replica/wire"
	"marlowe.example/marrow/types"
)

// envelope is a message on its way through a relay. Its origin signs it, so a relay can
// drop or delay it, but can neither change, redirect nor repeat it.
type envelope struct {
	signature ed25519.Signature
	envelopeHeader
	payload []byte
}

type envelopeHeader struct {
	// The destination of a probe has anyInstance.
	origin, destination wire.Peer
	// sequence counts the origin's envelopes to the destination's key, from 1.
	sequence uint64
	// height is the origin's finalized height, by which the envelope expires.
	height uint64
	kind   wire.Kind
}

// anyInstance stands for the instance that the relay prefers.
const anyInstance = 0

func (h *envelopeHeader) Code(c *codec.Coder) {
	for _, peer := range []*wire.Peer{&h.origin, &h.destination} {
		peer.Node.Code(c)
		c.Uint64(&peer.Instance)
	}
	c.Uint64(&h.sequence)
	c.Uint64(&h.height)
	c.Uint8((*uint8)(&h.kind))
	if !h.kind.IsRelayable() {
		c.Fail(fmt.Errorf("%v messages cannot be relayed", h.kind))
	}
}

func (e *envelope) Code(c *codec.Coder) {
	c.Fixed(e.signature[:])
	e.envelopeHeader.Code(c)
	c.Rest(&e.payload)
}

func (e *envelope) buildSignedMessage(genesisHash types.Hash) []byte {
	return types.EncodeInDomain("envelope", &genesisHash, &e.envelopeHeader, new(types.Hash(sha256.Sum256(e.payload))))
}

// replayWindow has the sequence numbers that one instance has used, as in RFC 4303.
type replayWindow struct {
	instance, highest uint64
	// height is the highest of the accepted envelopes.
	height uint64
	// acceptedAt is the time of the last accepted envelope.
	acceptedAt time.Duration
	// Bit i of used stands for highest-i.
	used uint64
}

func (w *replayWindow) isFresh(sequence uint64) bool {
	return sequence > w.highest || ^w.used>>(w.highest-sequence)&1 == 1
}

func (w *replayWindow) markUsed(sequence uint64) {
	if sequence > w.highest {
		w.used, w.highest = w.used<<(sequence-w.highest), sequence
	}
	w.used |= 1 << (w.highest - sequence)
}
