package replica

import "marlowe.example/marrow/internal/replica/wire"

// BuildDialPlan is that of consensus, except that no dial is deferred while stray votes are overdue:
// any other node can hold the vote that conflicts with one of them (rule 17).
func (r *Replica) BuildDialPlan() wire.DialPlan {
	plan := r.Consensus.BuildDialPlan()
	if r.Enforcer.HasOverdueVotes() {
		plan.Deferred = nil
	}
	return plan
}
