package sim

import (
	"maps"
	"time"

	"marlowe.example/marrow/internal/replica/wire"
	"marlowe.example/marrow/types"
)

// dialState is a process's side of the mesh's dial schedule.
type dialState struct {
	plan wire.DialPlan
	// surveyedAt has the time of the last dial of each surveyed node, and retryAt that of the next repetition.
	surveyedAt map[types.NodeID]time.Duration
	retryAt    time.Duration
}

// updateDialPlan takes the replica's plan, and selects the surveyed nodes to dial now.
func (p *process) updateDialPlan() {
	state, now := &p.dials, p.cluster.Elapsed()
	if state.plan = p.replica.BuildDialPlan(); state.surveyedAt == nil {
		state.surveyedAt = map[types.NodeID]time.Duration{}
	}
	isConnected := func(node types.NodeID) bool { return len(p.replica.Peers.Pairs.ListInstances(node)) > 0 }
	maps.DeleteFunc(state.surveyedAt, func(node types.NodeID, _ time.Duration) bool {
		return !state.plan.IsSurveyed(node) || isConnected(node)
	})
	oldest, oldestAt := types.NodeID(0), now
	for _, node := range state.plan.Surveyed {
		if at, wasDialed := state.surveyedAt[node]; !wasDialed {
			state.surveyedAt[node] = now
		} else if at < oldestAt && !state.plan.IsNeeded(node) {
			oldest, oldestAt = node, at
		}
	}
	if oldestAt < now && now >= state.retryAt {
		state.surveyedAt[oldest], state.retryAt = now, now+wire.SurveyRetryInterval
	}
}

func (p *process) isDialing(node types.NodeID) bool {
	at, isSurveyed := p.dials.surveyedAt[node]
	return p.dials.plan.IsNeeded(node) || (isSurveyed && at == p.cluster.Elapsed())
}

// dialHosts connects the pairs of running hosts of which either dials the other.
func (c *Cluster) dialHosts(running []*Host) {
	for _, h := range running {
		if h.isResponsive() {
			h.process.updateDialPlan()
		}
	}
	for index, first := range running {
		for _, second := range running[:index] {
			if !first.isResponsive() || !second.isResponsive() {
				continue
			}
			if (first.process.isDialing(second.Node) || second.process.isDialing(first.Node)) && canConnect(first, second) {
				c.Schedule(c.drawDuration(tickInterval), func() { connectHosts(first, second) })
			}
		}
	}
}

// isLinkedTo is the connectivity that the promises assume. A connection that nobody has dialed excuses no delay.
func (h *Host) isLinkedTo(other *Host) bool {
	isSparse := h.Replica().Peers.Dials.IsSparse()
	return (h.isConnectedTo(other) && other.isConnectedTo(h)) || (isSparse && canConnect(h, other))
}
