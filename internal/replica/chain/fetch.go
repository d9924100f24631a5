package chain

import (
	"slices"
	"time"

	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/internal/replica/loop"
	"marlowe.example/marrow/internal/replica/wire"
	"marlowe.example/marrow/types"
)

// fetchTimeoutSlots is long enough for the largest block. Another peer is asked
// long before it, after fetchRetryFraction of a slot.
const (
	fetchTimeoutSlots  = 8
	fetchRetryFraction = 4
)

type fetchState struct {
	retryAt, retryDelay time.Duration
	isExecuting         bool
	// askedNodes are in the order of their last requests. A new instance keeps its node's index.
	askedNodes []types.NodeID
}

type servedBlock struct {
	peer wire.Peer
	hash types.Hash
}

type candidateResponse struct {
	// block is nil if the peer does not hold it.
	block *types.Block
}

func (r *candidateResponse) Code(c *codec.Coder) { codec.Optional(c, &r.block) }

// Fetch asks a peer for the block with hash, for which the caller has verified a
// permit or a certificate, and for its missing unfinalized ancestors. It calls
// requestSync with the height of a missing ancestor that is final. It does
// nothing while a recent request for hash is unanswered. listSources returns at least
// one peer. The first that was never asked is chosen, or else the least recently asked.
func (c *Chain) Fetch(listSources func() []wire.Peer, hash types.Hash, requestSync func(wire.Peer, uint64)) {
	previous := c.fetches[hash]
	if previous.isExecuting || c.ctx.Elapsed() < previous.retryAt {
		return
	}
	// The delay doubles, so that a large block is not requested many times over.
	delay := min(max(2*previous.retryDelay, c.ctx.Slot/fetchRetryFraction), 2*c.ctx.Slot)
	peer := slices.MinFunc(listSources(), func(left, right wire.Peer) int {
		return slices.Index(previous.askedNodes, left.Node) - slices.Index(previous.askedNodes, right.Node)
	})
	otherNodes := slices.DeleteFunc(previous.askedNodes, func(asked types.NodeID) bool { return asked == peer.Node })
	c.fetches[hash] = fetchState{retryAt: c.ctx.Elapsed() + delay, retryDelay: delay, askedNodes: append(otherNodes, peer.Node)}
	c.fetchWithAncestors(peer, hash, requestSync, func() {})
}

func (c *Chain) fetchWithAncestors(peer wire.Peer, hash types.Hash, requestSync func(wire.Peer, uint64), done func()) {
	loop.Call(c.ctx, peer, wire.KindCandidateRequest, &hash, fetchTimeoutSlots*c.ctx.Slot, func(response *candidateResponse, err error) {
		block := response.block
		if err != nil || block == nil || block.Header.Hash() != hash || c.fetches[hash].isExecuting {
			return
		}
		add := func() {
			c.fetches[hash] = fetchState{isExecuting: true}
			c.addBlock(block, trustNothing, func(err error) {
				delete(c.fetches, hash)
				if err != nil {
					c.fetches[hash] = fetchState{retryAt: c.ctx.Elapsed() + c.ctx.Slot/fetchRetryFraction}
					c.ctx.Logger.Debug("fetched block was not added", "peer", peer, "height", block.Header.Height, "error", err)
					return
				}
				done()
			})
		}
		parent := types.Justification{Certificates: block.Votes.Certificates}
		switch {
		case c.HasExecutedBlock(block.Header.ParentHash):
			add()
		case block.Header.Height <= c.finalizingTip.block.Header.Height+1:
		case parent.IsFinal():
			requestSync(peer, block.Header.Height-1)
		default:
			c.fetchWithAncestors(peer, block.Header.ParentHash, requestSync, add)
		}
	})
}

// serveCandidate sends a peer each block at most once per slot, because
// encoding copies the block on the loop.
func (c *Chain) serveCandidate(peer wire.Peer, hash *types.Hash, respond func(codec.Value)) {
	held, key := c.candidates[*hash], servedBlock{peer: peer, hash: *hash}
	if held == nil || held.result == nil || c.served[key] {
		respond(&candidateResponse{})
		return
	}
	c.served[key] = true
	c.ctx.After(c.ctx.Slot, func() { delete(c.served, key) })
	respond(&candidateResponse{block: held.block})
}
