// Package keeper attests that IDs were not used in the part of history that execution has forgotten,
// and collects such attestations for the transactions that the node forwards.
package keeper

import (
	"math/rand/v2"

	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/internal/ledger"
	"marlowe.example/marrow/internal/replica/loop"
	"marlowe.example/marrow/internal/replica/peers"
	"marlowe.example/marrow/internal/replica/resolver"
	"marlowe.example/marrow/internal/replica/wire"
	"marlowe.example/marrow/types"
)

const (
	// MaxIDsPerRequest exceeds the items of the largest transaction.
	MaxIDsPerRequest = 4096
	// maxRequestsPerPeer exceeds the bundles of a full forwarding window.
	maxRequestsPerPeer = 256
)

// Chain is the part of chain.Chain that a Keeper reads.
type Chain interface {
	Registry() *ledger.Registry
	Finality() *types.Justification
}

// Dependencies are the other parts of the replica.
type Dependencies struct {
	Chain        Chain
	Peers        *peers.Table
	Resolver     *resolver.Resolver
	TransportKey *types.PrivateKey
}

// Keeper is used on the loop only.
type Keeper struct {
	Dependencies
	ctx *loop.Context
	sourceHistory
}

// New registers the request handler.
func New(ctx *loop.Context, dependencies Dependencies) *Keeper {
	k := &Keeper{Dependencies: dependencies, ctx: ctx, sourceHistory: newSourceHistory()}
	resolver.Serve(k.Resolver, resolver.Service[request]{
		Kind: wire.KindAttestationRequest, Class: resolver.Live, MaxQueuedPerNode: maxRequestsPerPeer,
		// A requester asks other keepers by itself, and a refusal can fail its collection.
		BacklogWait: ctx.Tuning().Fetch.LookupTimeout * 3 / 4, MaxWait: ctx.Tuning().Fetch.LookupTimeout,
		SelectShard: k.SelectShard, Handle: k.serveRequest,
	})
	return k
}

// SelectShard lets an archive node search for several peers at once. Each process groups the peers in
// another way, so that one peer's slow requests delay no other at most archive nodes.
func (k *Keeper) SelectShard(node types.NodeID) int {
	if self := k.Peers.SelfPeer(); k.Chain.Registry().MustKeepHistory(self.Node) {
		return int(rand.NewPCG(self.Instance, uint64(node)).Uint64() % loop.ShardCount)
	}
	return 0
}

// request names the block, because its sender cannot check a block that it has not finalized.
type request struct {
	height    uint64
	blockHash types.Hash
	scope     ledger.Scope
	ids       []types.IDDigest
}

func (r *request) Code(c *codec.Coder) {
	c.Uint64(&r.height)
	r.blockHash.Code(c)
	c.Uint8((*uint8)(&r.scope))
	codec.SliceFunc(c, &r.ids, MaxIDsPerRequest, func(id *types.IDDigest) { c.Fixed(id[:]) })
}

func (r *request) buildSignedMessage(genesisHash types.Hash) []byte {
	return ledger.AppendAttestedMessage(nil, &genesisHash, &r.blockHash, new(ledger.HashIDs(r.ids)), r.scope)
}

// response has the indexes of the used IDs, or else a signature.
type response struct {
	usedIndexes []uint16
	signature   types.Signature
}

func (r *response) Code(c *codec.Coder) {
	if codec.SliceFunc(c, &r.usedIndexes, MaxIDsPerRequest, c.Uint16); len(r.usedIndexes) == 0 {
		c.Fixed(r.signature[:])
	}
}

// findBlockHash returns the hash of the finalized block at height, if an attestation can name it.
func (k *Keeper) findBlockHash(height uint64) (hash types.Hash, isFound bool) {
	registry := k.Chain.Registry()
	switch depth := registry.Height - height; {
	case height > registry.Height, depth > uint64(len(registry.RecentHashes)):
		return hash, false
	case depth == 0:
		return k.Chain.Finality().Header.Hash(), true
	default:
		return registry.RecentHashes[len(registry.RecentHashes)-int(depth)], true
	}
}

func (k *Keeper) serveRequest(peer wire.Peer, received *request, respond func(codec.Value)) {
	attest := k.prepareAttestation(received)
	if attest == nil {
		respond(nil)
		return
	}
	lane := loop.LaneKeeper + loop.Lane(k.SelectShard(peer.Node))
	k.Resolver.RespondFromLane(resolver.Live, lane, respond, func() codec.Value {
		if answer := attest(); answer != nil {
			return answer
		}
		return nil
	})
}

// prepareAttestation returns the job that answers received, or nil. The job returns nil if the index has a gap.
func (k *Keeper) prepareAttestation(received *request) func() *response {
	registry := k.Chain.Registry()
	rules := registry.NextVersion().Rules()
	self, isRegistered := k.Peers.Self()
	// The own history says nothing about the IDs of another branch.
	if hash, isFound := k.findBlockHash(received.height); !isFound || hash != received.blockHash {
		return nil
	}
	var member string
	switch {
	case !rules.HasKeepers || !isRegistered:
		return nil
	case received.scope == ledger.ScopeOwnMember:
		member = registry.FindNodeMember(self)
	case received.scope != ledger.ScopeAllMembers || !registry.MustKeepHistory(self):
		return nil
	}
	index, attestedHeight := k.ctx.IDs, ledger.ComputeAttestedHeight(rules, received.height)
	return func() *response {
		usedHeights, coveredHeight, err := index.FindKeptIDs(member, received.ids)
		if err != nil || coveredHeight < attestedHeight {
			return nil
		}
		answer := new(response)
		for position, usedHeight := range usedHeights {
			if usedHeight <= attestedHeight {
				answer.usedIndexes = append(answer.usedIndexes, uint16(position))
			}
		}
		if len(answer.usedIndexes) == 0 {
			answer.signature = k.TransportKey.SignMessage(received.buildSignedMessage(k.ctx.GenesisHash))
		}
		return answer
	}
}
