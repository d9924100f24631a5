package relay

import (
	"crypto/sha256"
	"fmt"
	"time"

	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/internal/base/crypto/ed25519"
	"marlowe.example/marrow/internal/replica/wire"
	"marlowe.example/marrow/types"
)

// Envelope is a message on its way through a relay. Its origin signs it, so a relay can
// drop or delay it, but can neither change, redirect nor repeat it.
type Envelope struct {
	Signature ed25519.Signature
	Header
	Payload []byte
}

// Header is what an envelope says about its message.
type Header struct {
	// The destination of a probe has AnyInstance.
	Origin, Destination wire.Peer
	// Sequence counts the origin's envelopes to the destination's key, from 1.
	Sequence uint64
	// Height is the origin's finalized height, by which the envelope expires.
	Height uint64
	Kind   wire.Kind
}

// AnyInstance stands for the instance that the relay prefers.
const AnyInstance = 0

// Code defines the binary layout.
func (h *Header) Code(c *codec.Coder) {
	for _, peer := range []*wire.Peer{&h.Origin, &h.Destination} {
		peer.Node.Code(c)
		c.Uint64(&peer.Instance)
	}
	c.Uint64(&h.Sequence)
	c.Uint64(&h.Height)
	c.Uint8((*uint8)(&h.Kind))
	if !h.Kind.IsRelayable() {
		c.Fail(fmt.Errorf("%v messages cannot be relayed", h.Kind))
	}
}

// Code defines the binary layout.
func (e *Envelope) Code(c *codec.Coder) {
	c.Fixed(e.Signature[:])
	e.Header.Code(c)
	c.Rest(&e.Payload)
}

// BuildSignedMessage returns what the origin signs.
func (e *Envelope) BuildSignedMessage(genesisHash types.Hash) []byte {
	return types.EncodeInDomain("envelope", &genesisHash, &e.Header, new(types.Hash(sha256.Sum256(e.Payload))))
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
