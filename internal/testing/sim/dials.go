package sim

import (
	"time"

	"marlowe.example/marrow/internal/replica/wire"
)

// maxBackgroundDialDelay stands for a deferred dial's wait behind those of a large network.
const maxBackgroundDialDelay = 4 * Slot

// dialState is a process's side of the mesh's dial schedule.
type dialState struct {
	plan wire.DialPlan
	// deferredUntil has the processes that are not connected and whose dial has been deferred.
	deferredUntil map[*process]time.Duration
}

// isDialDue reports whether p dials other, to which it has no connection.
func (p *process) isDialDue(other *process) bool {
	state, c := &p.dials, p.cluster
	if state.plan.Deferred.Has(other.peer.Node) && !state.plan.Urgent.Has(other.peer.Node) {
		if state.deferredUntil == nil {
			state.deferredUntil = map[*process]time.Duration{}
		}
		if state.deferredUntil[other] == 0 {
			state.deferredUntil[other] = c.Elapsed() + state.plan.DeferralDelay + c.drawDuration(maxBackgroundDialDelay)
		}
		if c.Elapsed() < state.deferredUntil[other] {
			return false
		}
	}
	delete(state.deferredUntil, other)
	delete(other.dials.deferredUntil, p)
	return true
}

// dialHosts connects the pairs of running hosts of which either dials the other.
func (c *Cluster) dialHosts(running []*Host) {
	for _, h := range running {
		if h.isResponsive() {
			h.process.dials.plan = h.Replica().BuildDialPlan()
		}
	}
	for index, first := range running {
		for _, second := range running[:index] {
			if canConnect(first, second) &&
				(first.process.isDialDue(second.process) || second.process.isDialDue(first.process)) {
				c.Schedule(c.drawDuration(tickInterval), func() { connectHosts(first, second) })
			}
		}
	}
}

// isLinkedTo is the connectivity that the promises assume. A deferred dial excuses no delay.
func (h *Host) isLinkedTo(other *Host) bool {
	hasDeferredDials := len(h.Replica().Peers.ListNonHubs()) > 0
	return (h.isConnectedTo(other) && other.isConnectedTo(h)) || (hasDeferredDials && canConnect(h, other))
}
