package enforcer

import (
	"maps"
	"math"
	"slices"

	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/internal/base/crypto/bls"
	"marlowe.example/marrow/internal/ledger"
	"marlowe.example/marrow/internal/replica/wire"
	"marlowe.example/marrow/internal/storage/voteindex"
	"marlowe.example/marrow/types"
)

// relayRetentionSlots covers the views of a next leader and of a leader.
const relayRetentionSlots = 4

type strayMessage []types.Aggregate

func (m *strayMessage) Code(c *codec.Coder) {
	codec.Slice(c, (*[]types.Aggregate)(m), voteindex.MaxForwardedVotes)
}

// strayRelay is the state of rule 17's forwarding.
type strayRelay struct {
	// forwarded are the stray votes sent to the leaders in this view.
	forwarded map[bls.Signature]bool
	// relayed are the verified votes that each peer asks this node to record.
	// They bypass its quota: a key could otherwise fill every leader's quota,
	// and so keep the votes that other nodes have accepted out of all blocks.
	relayed map[types.NodeID][]types.Aggregate
	// recorded are the stray votes of recent blocks.
	recorded knownVotes
}

func (e *Enforcer) forwardStrayVotes() {
	var message strayMessage
	for _, votes := range e.pending.StrayVotes {
		if !e.forwarded[votes.Signature] && e.needsRecording(e.registry, &votes) {
			e.forwarded[votes.Signature] = true
			message = append(message, votes)
		}
	}
	if len(message) > 0 {
		e.sendToLeaders(wire.KindStrayVotes, &message)
	}
}

// needsRecording reports whether votes, in a child of parent, can still lead to
// a new conviction.
func (e *Enforcer) needsRecording(parent *ledger.Registry, votes *types.Aggregate) bool {
	return !e.recorded.hasVotes(votes) && areRegistered(parent, votes.Signers) &&
		!voteindex.IsSubset(voteindex.FilterSigners(votes.Signers, parent.HasDeposit), e.pending.Offenders)
}

func (e *Enforcer) markRecorded(strayVotes []types.Aggregate) {
	for index := range strayVotes {
		e.recorded.addVotes(&strayVotes[index])
	}
}

// handleStrayVotes drops the message if peer has a backlog. A peer sends its votes
// again in each view, and a longer queue would only hold stale copies.
func (e *Enforcer) handleStrayVotes(peer wire.Peer, message *strayMessage) {
	from := sender{node: peer.Node}
	if e.forwardedVotes.queue.CountValues(from) >= voteindex.MaxForwardedVotes {
		return
	}
	submissions := newSubmissions(*message, nil)
	for _, submitted := range submissions[:min(len(submissions), types.MaxStrayVotesPerBlock)] {
		submitted.done = func(Verdict) {
			if submitted.isVerified {
				e.relayVotes(peer.Node, submitted.votes)
			}
		}
	}
	e.enqueueSubmissions(&e.forwardedVotes, from, submissions)
}

// relayVotes keeps a verified vote for this node's next block.
func (e *Enforcer) relayVotes(sender types.NodeID, votes *types.Aggregate) {
	queue, isKnownSender := e.relayed[sender]
	if !isKnownSender {
		e.ctx.After(relayRetentionSlots*e.ctx.Slot, func() { delete(e.relayed, sender) })
	}
	queue = slices.DeleteFunc(queue, func(queued types.Aggregate) bool {
		return queued.Signature == votes.Signature || !e.needsRecording(e.registry, &queued)
	})
	if len(queue) < types.MaxStrayVotesPerBlock {
		queue = append(queue, *votes)
	}
	e.relayed[sender] = queue
}

// selectStrayVotes is fair across validators, and for one validator across the
// nodes that hold its votes.
func (e *Enforcer) selectStrayVotes(parent *ledger.Registry) []types.Aggregate {
	self, _ := e.peers.Self()
	bySender := maps.Clone(e.relayed)
	bySender[self] = e.pending.StrayVotes
	rotation := uint64(e.view) * types.MaxStrayVotesPerBlock
	byValidator, isListed := map[types.NodeID][]types.Aggregate{}, map[bls.Signature]bool{}
	for _, votes := range voteindex.TakeRoundRobin(bySender, rotation, math.MaxInt) {
		if validator := voteindex.GetFirstSigner(&votes); !isListed[votes.Signature] && e.needsRecording(parent, &votes) {
			byValidator[validator], isListed[votes.Signature] = append(byValidator[validator], votes), true
		}
	}
	return voteindex.TakeRoundRobin(byValidator, rotation, types.MaxStrayVotesPerBlock)
}
