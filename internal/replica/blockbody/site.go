package blockbody

import (
	"cmp"
	"encoding/binary"
	"math/rand/v2"
	"slices"

	"marlowe.example/marrow/internal/replica/wire"
	"marlowe.example/marrow/types"
)

// The nodes of a site that was cut off all lack the same blocks. Each piece has one owner among
// them, which fetches it early from another site, and from which the others fetch it. So about
// one copy crosses the wide-area network. An owner is only one more source: nothing depends on it.

// listSite returns the responsive peers at the own site, followed by the own node.
func (e *Exchange) listSite() []wire.Peer {
	self, _ := e.Peers.Self()
	return append(slices.DeleteFunc(e.Peers.ListConnected(), func(peer wire.Peer) bool {
		return peer.Node == self || !e.Peers.IsSameSite(peer.Node) || e.Peers.IsSilent(peer.Node)
	}), wire.Peer{Node: self})
}

// selectOwner uses rendezvous hashing, so that nodes whose lists differ agree on most pieces.
func selectOwner(site []wire.Peer, blockHash types.Hash, pieceIndex int) wire.Peer {
	getScore := func(peer wire.Peer) uint64 {
		return rand.NewPCG(binary.BigEndian.Uint64(blockHash[:]), uint64(pieceIndex)<<32|uint64(peer.Node)).Uint64()
	}
	return slices.MaxFunc(site, func(left, right wire.Peer) int { return cmp.Compare(getScore(left), getScore(right)) })
}
