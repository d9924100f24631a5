package enforcer

import (
	"marlowe.example/marrow/internal/replica/wire"
	"marlowe.example/marrow/internal/storage/voteindex"
	"marlowe.example/marrow/types"
)

const (
	knownLinksPerGeneration = 512
	maxDeferredVotesPerPeer = 64
)

// knownVotes remembers the signers of recent links, in two generations.
type knownVotes struct {
	current, previous map[types.Link]types.Bitmap
}

func (k *knownVotes) findSigners(link *types.Link) types.Bitmap {
	if signers, isCurrent := k.current[*link]; isCurrent {
		return signers
	}
	return k.previous[*link]
}

func (k *knownVotes) hasVotes(votes *types.Aggregate) bool {
	return voteindex.IsSubset(votes.Signers, k.findSigners(&votes.Link))
}

func (k *knownVotes) addVotes(votes *types.Aggregate) {
	signers := k.findSigners(&votes.Link).Union(votes.Signers)
	if k.current == nil || len(k.current) >= knownLinksPerGeneration {
		k.current, k.previous = map[types.Link]types.Bitmap{}, k.current
	}
	k.current[votes.Link] = signers
}

// ObserveVerified indexes verified votes for a link that has a permit.
func (e *Enforcer) ObserveVerified(votes types.Aggregate) {
	if !e.known.hasVotes(&votes) {
		e.indexPermitted(votes)
	}
}

// indexPermitted is separate so that known votes do not escape to the heap.
func (e *Enforcer) indexPermitted(votes types.Aggregate) {
	e.known.addVotes(&votes)
	e.runSlasher(func(s *voteindex.Slasher) error { return s.AddVotes(votes, voteindex.Permitted) }, nil)
}

// ObserveEvidence pools verified records.
func (e *Enforcer) ObserveEvidence(records []types.Evidence) {
	e.storeSubmissions(newSubmissions(nil, records), func() {})
}

// ObserveUnverified verifies and indexes votes from a peer's message, unless
// they are known.
func (e *Enforcer) ObserveUnverified(sender wire.Peer, votes types.Aggregate) {
	if !e.known.hasVotes(&votes) && e.deferredCounts[sender.Node] < maxDeferredVotesPerPeer && areRegistered(e.registry, votes.Signers) {
		e.deferVotes(sender.Node, votes)
	}
}

// deferVotes waits half a slot, in which consensus usually verifies the same
// votes. That saves a signature check, and keeps a legal vote whose permit is
// still in transit from becoming a stray vote.
func (e *Enforcer) deferVotes(node types.NodeID, votes types.Aggregate) {
	e.deferredCounts[node]++
	e.ctx.After(e.ctx.Slot/2, func() {
		e.deferredCounts[node]--
		e.enqueueSubmissions(&e.observedVotes, sender{node: node}, []*submission{{votes: &votes}})
	})
}
