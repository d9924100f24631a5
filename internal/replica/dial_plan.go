package replica

import (
	"marlowe.example/marrow/internal/replica/peers"
	"marlowe.example/marrow/internal/replica/wire"
)

// BuildDialPlan is that of consensus, except that no dial is deferred while stray votes are overdue:
// any other node can hold the vote that conflicts with one of them (rule 17).
func (r *Replica) BuildDialPlan() wire.DialPlan {
	plan := r.Consensus.BuildDialPlan()
	if r.Enforcer.HasOverdueVotes() {
		plan.Deferred = nil
	}
	// The missing peers may have transport keys that only later blocks list.
	plan.NeedsSyncSources = !r.Forks.IsHalted() && (r.Peers.Role() == peers.RoleSyncing || !r.Peers.IsQuorumResponsive())
	return plan
}
