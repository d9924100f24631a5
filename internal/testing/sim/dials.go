package sim

import "marlowe.example/marrow/internal/replica/wire"

// dialHosts connects the pairs of running hosts of which either needs the other.
func (c *Cluster) dialHosts(running []*Host) {
	plans := make([]wire.DialPlan, len(running))
	for index, h := range running {
		if h.isResponsive() {
			plans[index] = h.Replica().BuildDialPlan()
		}
	}
	for index, first := range running {
		for otherIndex, second := range running[:index] {
			isNeeded := plans[index].IsNeeded(second.Node) || plans[otherIndex].IsNeeded(first.Node)
			if isNeeded && canConnect(first, second) {
				c.Schedule(c.drawDuration(tickInterval), func() { connectHosts(first, second) })
			}
		}
	}
}

// isLinkedTo is the connectivity that the promises assume. A connection that nobody has dialed excuses no delay.
func (h *Host) isLinkedTo(other *Host) bool {
	isSparse := h.Replica().Peers.IsSparse()
	return (h.isConnectedTo(other) && other.isConnectedTo(h)) || (isSparse && canConnect(h, other))
}
