package node

import (
	"sync/atomic"
	"time"
)

// forkSuspicion covers the time in which a node syncs a branch from halted peers. It can
// verify their fork only afterwards, because a report needs a conflict with its own history.
type forkSuspicion struct {
	// firstHeight is the first block that the node has finalized since it met a halted peer, or 0.
	firstHeight atomic.Uint64
	// claimedAt is when it met that peer.
	claimedAt time.Time
}

// haltObserver is the part of peers.Table that a forkSuspicion reads.
type haltObserver interface {
	HasHaltedPeer() bool
	IsQuorumVoting() bool
}

// updateHeight runs on the loop, before the block at nextHeight is readable. A peer's halt is an unverified
// claim, so it counts only while no quorum votes, and tipTime, the last block's time, precedes the claim.
func (s *forkSuspicion) updateHeight(table haltObserver, nextHeight uint64, tipTime, now time.Time) {
	if s.firstHeight.Load() == 0 && !table.HasHaltedPeer() {
		s.claimedAt = time.Time{}
		return
	}
	if s.claimedAt.IsZero() {
		s.claimedAt = now
	}
	if tipTime.After(s.claimedAt) || table.IsQuorumVoting() {
		s.firstHeight.Store(0)
	} else {
		s.firstHeight.CompareAndSwap(0, nextHeight)
	}
}

func (n *node) updateSuspicion(nextHeight uint64) {
	r := n.replica
	n.suspicion.updateHeight(r.Peers, nextHeight, n.home.Genesis.SlotEnd(r.Chain.Finality().Header.Slot), r.Context.Now())
}

// GetSuspectedHeight implements api.Node.
func (n *node) GetSuspectedHeight() uint64 { return n.suspicion.firstHeight.Load() }
