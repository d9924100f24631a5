package fencing

import (
	"marlowe.example/marrow/internal/replica/peers"
	"marlowe.example/marrow/types"
)

// Decision is what an unregistered process does about the other instances of its key (rule 14).
type Decision struct {
	// MustYield says that another instance signs, and MarksStandby that the registered one has answered a probe.
	MustYield, MarksStandby bool
}

// Decide compares self with the connected instances of its key, which has entry in the registry. hasQuorum
// says that self reaches a quorum, without which it would be no better than an impaired instance.
func Decide(self Process, others []Process, entry types.IncarnationID, hasQuorum bool) (decision Decision) {
	if self.isRegistered(entry) {
		return decision
	}
	ownRank := rankCandidate
	if self.Notice.IsMarkedStandby {
		ownRank = rankMarkedCandidate
	}
	for _, other := range others {
		switch rank := other.GetRank(entry); {
		case other.isRegistered(entry):
			decision.MustYield = decision.MustYield || rank != rankImpaired || !hasQuorum
			decision.MarksStandby = decision.MarksStandby || (rank != rankImpaired && other.HasAnswered)
		case other.Role == peers.RoleRecovering:
			isPreferred := rank < ownRank || (rank == ownRank && other.Peer.Instance < self.Peer.Instance)
			decision.MustYield = decision.MustYield || isPreferred || (self.Notice.IsImpaired && rank != rankImpaired)
		}
	}
	return decision
}
