package broadcast

import (
	"crypto/sha256"
	"math/rand/v2"
	"slices"

	"marlowe.example/marrow/internal/codec"
	"marlowe.example/marrow/internal/crypto/ed25519"
	"marlowe.example/marrow/internal/schedule"
	"marlowe.example/marrow/types"
)

// Shape is the form of a segment's tree: the leader sends to RootCount
// validators, and each validator to up to FanOut more.
type Shape struct {
	RootCount uint32
	FanOut    uint8
}

// maxFanOut bounds the copies that a leader can make another validator send.
const maxFanOut = 32

// segment is one signed part of a view's stream.
type segment struct {
	signature ed25519.Signature
	view      types.View
	index     uint32
	shape     Shape
	// relays are the validators that answer the leader. The others are leaves, so
	// that a silent one delays nobody.
	relays  types.Bitmap
	payload []byte
}

func (s *segment) Code(c *codec.Coder) {
	c.Fixed(s.signature[:])
	s.view.Code(c)
	c.Uint32(&s.index)
	c.Uint32(&s.shape.RootCount)
	c.Uint8(&s.shape.FanOut)
	s.relays.Code(c)
	c.Rest(&s.payload)
}

// buildSignedMessage returns what the leader signs for an encoded segment.
func buildSignedMessage(genesisHash types.Hash, encoded []byte) []byte {
	contentHash := types.Hash(sha256.Sum256(encoded[len(ed25519.Signature{}):]))
	return types.EncodeInDomain("segment", &genesisHash, &contentHash)
}

// listChildren returns the validators to which node forwards the segment. Each
// segment has its own pseudo-random tree, which spreads the sending evenly.
func (s *segment) listChildren(leaders *schedule.Schedule, node types.NodeID) []types.NodeID {
	leader, validators := leaders.FindLeader(s.view), leaders.Set.Validators()
	order := make([]types.NodeID, 0, len(validators))
	var leaves []types.NodeID
	for position := range validators {
		switch index := validators[position].Index; {
		case index == leader:
		case s.relays.Has(index):
			order = append(order, index)
		default:
			leaves = append(leaves, index)
		}
	}
	// The shuffle is part of the protocol, so it depends on PCG's output alone.
	source := rand.NewPCG(uint64(s.view), uint64(s.index))
	for count := len(order); count > 1; count-- {
		other := source.Uint64() % uint64(count)
		order[count-1], order[other] = order[other], order[count-1]
	}
	order = append(order, leaves...)

	rootCount, fanOut := min(int(s.shape.RootCount), len(order)), min(int(s.shape.FanOut), maxFanOut)
	if node == leader {
		return order[:rootCount]
	}
	position := slices.Index(order, node)
	if position < 0 {
		return nil
	}
	first := min(rootCount+position*fanOut, len(order))
	return order[first:min(first+fanOut, len(order))]
}
