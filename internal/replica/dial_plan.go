package replica

import (
	"marlowe.example/marrow/internal/replica/peers"
	"marlowe.example/marrow/internal/replica/wire"
	"marlowe.example/marrow/types"
)

// oldestNodeCount nodes with the lowest IDs are dialed urgently. If all validators of an earlier set are restored, a dial
// must reach one of them before an operator confirms it, and background dials are late if many addresses fail.
const oldestNodeCount = 4

// BuildDialPlan is that of consensus, except that no dial is deferred while stray votes are overdue:
// any other node can hold the vote that conflicts with one of them (rule 17).
func (r *Replica) BuildDialPlan() wire.DialPlan {
	plan := r.Consensus.BuildDialPlan()
	if r.Enforcer.HasOverdueVotes() {
		plan.Deferred = nil
	}
	nodes, _ := r.Trust.ListNodes()
	for _, node := range nodes[:min(len(nodes), oldestNodeCount)] {
		if node.ID < types.FirstObserverID && !plan.Deferred.Has(node.ID) {
			plan.Urgent.Add(node.ID)
		}
	}
	plan.Silent = r.Peers.ListSilent()
	// The missing peers may have transport keys that only later blocks list.
	plan.NeedsSyncSources = !r.Forks.IsHalted() && (r.Peers.Role() == peers.RoleSyncing || !r.Peers.IsQuorumResponsive())
	return plan
}
