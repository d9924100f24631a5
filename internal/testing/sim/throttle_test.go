package sim

import (
	"crypto/sha256"
	"testing"

	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/internal/base/crypto/ed25519"
	"marlowe.example/marrow/internal/replica/blockstream/broadcast"
	"marlowe.example/marrow/internal/replica/wire"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/types"
)

type emptySegment struct {
	signature ed25519.Signature
	view      types.View
	index     uint32
	relays    types.Bitmap
}

func (s *emptySegment) Code(c *codec.Coder) {
	c.Fixed(s.signature[:])
	s.view.Code(c)
	c.Uint32(&s.index)
	c.Uint64(new(uint64)) // Validator 0 is the signer and the leader.
	c.Uint8(new(uint8(broadcast.ShapeBulk)))
	s.relays.Code(c)
	codec.Slice(c, &[]types.Bitmap{types.NewBitmap(1, 2, 3)}, 1) // The others are one site.
}

// Each validator gets its own variant of each segment, and forwards it to all others.
// The cluster reports a violation if one correct host throttles another.
func TestLeaderCannotMakeCorrectRelaysThrottleEachOther(t *testing.T) {
	const firstIndex, segmentCount = 100, 2500
	s := startScript(t, Config{Byzantine: types.NewBitmap(0)})
	leader := s.Hosts[0]
	view := s.FindViewLedBy(leader, leader.View()+2)
	s.WaitForView(view, s.Hosts...)
	for _, relay := range s.Hosts[1:] {
		for offset := range uint32(segmentCount) {
			encoded := codec.Encode(&emptySegment{view: view, index: firstIndex + offset, relays: types.NewBitmap(relay.Node)})
			hash := types.Hash(sha256.Sum256(encoded[len(ed25519.Signature{}):]))
			signature := s.TransportKeys[0].SignMessage(types.EncodeInDomain("segment", &s.GenesisHash, &hash))
			copy(encoded, signature[:])
			testnet.Must(0, relay.Replica().Context.Dispatch(leader.Peer(), wire.KindSegment, encoded))
		}
	}
	leader.Kill()
	height := s.Height()
	s.WaitWithin(finalityTarget, "finality", func() bool { return s.Height() > height })
}
