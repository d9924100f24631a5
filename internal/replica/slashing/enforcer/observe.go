package enforcer

import (
	"maps"
	"slices"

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
	if !e.known.hasVotes(&votes) {
		e.observeNewVotes(sender.Node, votes)
	}
}

// observeNewVotes is separate so that known votes do not escape to the heap.
func (e *Enforcer) observeNewVotes(node types.NodeID, votes types.Aggregate) {
	switch held := e.unregisteredVotes[node]; {
	case areRegistered(e.registry, votes.Signers) && e.deferredCounts[node] < maxDeferredVotesPerPeer:
		e.deferVotes(node, votes)
	case areRegistered(e.registry, votes.Signers):
		e.enqueueObservedVotes(node, votes)
	case !slices.ContainsFunc(held, func(other types.Aggregate) bool { return other.Signature == votes.Signature }):
		// These cannot be verified yet, so their number needs a bound.
		e.unregisteredVotes[node] = append(held[max(len(held)+1-maxDeferredVotesPerPeer, 0):], votes)
	}
}

// retryUnregisteredVotes runs after a block has registered a key.
func (e *Enforcer) retryUnregisteredVotes() {
	held := e.unregisteredVotes
	e.unregisteredVotes = map[types.NodeID][]types.Aggregate{}
	for _, node := range slices.Sorted(maps.Keys(held)) {
		for _, votes := range held[node] {
			e.observeNewVotes(node, votes)
		}
	}
}

func (e *Enforcer) enqueueObservedVotes(node types.NodeID, votes types.Aggregate) {
	e.enqueueSubmissions(&e.observedVotes, sender{node: node}, []*submission{{votes: &votes, isObserved: true}})
}

// deferVotes waits half a slot, in which consensus usually verifies the same
// votes. That saves a signature check, and keeps a legal vote whose permit is
// still in transit from becoming a stray vote.
func (e *Enforcer) deferVotes(node types.NodeID, votes types.Aggregate) {
	e.deferredCounts[node]++
	e.ctx.After(e.ctx.Slot/2, func() {
		e.deferredCounts[node]--
		e.enqueueObservedVotes(node, votes)
	})
}
