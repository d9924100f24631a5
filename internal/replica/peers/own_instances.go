package peers

import (
	"slices"
	"time"

	"marlowe.example/marrow/types"
)

// IdleInstance identifies another instance of the own key that does not vote. An instance that
// votes first changes its lastSkippedView (rule 13.2), so two equal values exclude a vote between them.
type IdleInstance struct {
	id              uint64
	lastSkippedView types.View
}

// ListIdleInstances returns the connected instances of the own key that do not vote.
// Unless probedSince is zero, each has answered a probe that was sent at that elapsed time or later.
func (t *Table) ListIdleInstances(probedSince time.Duration) (idle []IdleInstance) {
	for _, other := range t.instances[t.self.Node] {
		if other.isIdle() && other.confirmedAt >= probedSince {
			idle = append(idle, IdleInstance{id: other.peer.Instance, lastSkippedView: other.lastSkippedView})
		}
	}
	return idle
}

// HasInterruptedInstance reports whether a connected instance of the own key has voted later than this
// process, has stopped voting, and is not slow. Only that instance can still have current state.
func (t *Table) HasInterruptedInstance() bool {
	return slices.ContainsFunc(t.instances[t.self.Node], func(other *instance) bool {
		return other.isIdle() && !other.isSlow && other.lastSkippedView > t.lastSkippedView
	})
}

func (i *instance) isIdle() bool { return i.role == RoleStandby || i.role == RoleSyncing }
