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

const (
	// relayRetentionSlots covers the views of a next leader and of a leader.
	relayRetentionSlots = 4
	// strayFanOut is the peers per slot that get the stray votes of a detached node.
	strayFanOut = 2
)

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
	// recorded are the votes of recent blocks.
	recorded knownVotes
}

// listForwardedVotes returns as many pending votes as a block records, or the oldest of each key if those are more.
// All nodes send them to the same two leaders in each view, so a flood must not make them longer.
func (e *Enforcer) listForwardedVotes() []types.Aggregate {
	var keys types.Bitmap
	for index := range e.pending.StrayVotes {
		keys.Add(voteindex.GetFirstSigner(&e.pending.StrayVotes[index]))
	}
	return e.pending.StrayVotes[:min(len(e.pending.StrayVotes), max(keys.Count(), types.MaxStrayVotesPerBlock))]
}

func (e *Enforcer) forwardStrayVotes() {
	var message strayMessage
	for _, votes := range e.listForwardedVotes() {
		if !e.forwarded[votes.Signature] && e.needsRecording(e.registry, &votes) {
			e.forwarded[votes.Signature] = true
			message = append(message, votes)
		}
	}
	if len(message) > 0 {
		e.sendToLeaders(wire.KindStrayVotes, &message)
	}
}

// spreadStrayVotes runs once per slot on a detached node. Its peers forward the votes to the leaders. One
// of them compares all overdue votes again, because this node does not see those that blocks record.
func (e *Enforcer) spreadStrayVotes() {
	if len(e.pending.StrayVotes)+len(e.voteChecks.overdue) > 0 {
		message := strayMessage(e.pending.StrayVotes)
		for index, peer := range e.peers.SampleLive(strayFanOut) {
			e.ctx.Send(peer, wire.KindStrayVotes, codec.Encode(&message))
			if cursor := e.voteChecks.cursors[peer]; index == 0 && cursor != nil && !cursor.isWaiting {
				cursor.acknowledgedSequence = 0
			}
		}
	}
	e.sendVoteChecks(math.MaxUint64)
}

// needsRecording reports whether votes, in a child of parent, can still lead to
// a new conviction.
func (e *Enforcer) needsRecording(parent *ledger.Registry, votes *types.Aggregate) bool {
	return areRegistered(parent, votes.Signers) && e.needsComparison(parent, votes)
}

// needsComparison also passes signers that registry does not list, as after a rewind.
func (e *Enforcer) needsComparison(registry *ledger.Registry, votes *types.Aggregate) bool {
	return !e.recorded.hasVotes(votes) && !voteindex.IsSubset(voteindex.FilterSigners(votes.Signers, newDepositPredicate(registry)), e.pending.Offenders)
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
	e.heldCopies.appendOldest(bySender)
	rotation := uint64(e.view) * types.MaxStrayVotesPerBlock
	byValidator, isListed := map[types.NodeID][]types.Aggregate{}, map[bls.Signature]bool{}
	for _, votes := range voteindex.TakeRoundRobin(bySender, rotation, math.MaxInt) {
		if validator := voteindex.GetFirstSigner(&votes); !isListed[votes.Signature] && e.needsRecording(parent, &votes) {
			byValidator[validator], isListed[votes.Signature] = append(byValidator[validator], votes), true
		}
	}
	return voteindex.TakeRoundRobin(byValidator, rotation, types.MaxStrayVotesPerBlock)
}
