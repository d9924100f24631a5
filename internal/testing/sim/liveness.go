package sim

import (
	"maps"
	"slices"
	"time"

	"marlowe.example/marrow/internal/replica/peers"
	"marlowe.example/marrow/types"
)

const (
	// finalityDeadline is promise 5's two epochs, and finalityTarget half of that.
	finalityDeadline = 8 * Slot
	finalityTarget   = 4 * Slot
	// maxClockError is the offset up to which a clock counts as right.
	maxClockError = Slot / 10
	// maxExcusedPerView bounds the time that one Byzantine leader may add to a deadline.
	maxExcusedPerView = 2 * Slot
	// maxViewDuration is how long rule 7 lets a view last under the highest limits.
	maxViewDuration = 6 * Slot
)

// livenessMonitor measures the deadlines of promises 4 and 5.
type livenessMonitor struct {
	// clock stops during views with a Byzantine leader, because a random draw can give
	// any number of those in a row. The other times in this struct are on this clock.
	clock       time.Duration
	finalizedAt time.Duration
	// connectedAt has the pairs of keys, lower or equal index first, whose running
	// hosts are all healthy and connected. It ignores passive instances.
	connectedAt map[[2]types.NodeID]time.Duration

	// waitingSince is when a connected quorum lost its last possible permit. It is valid if isWaiting.
	isWaiting    bool
	waitingSince time.Duration
	// firstWaitAt is like waitingSince, but a Byzantine leader's block does not end the wait. That leader may approve
	// only its own blocks, and omit the registrations. It is valid if hasWaited.
	hasWaited   bool
	firstWaitAt time.Duration
	// confirmedAt is the last confirmation that has changed a process.
	confirmedAt time.Duration
	// waitTicks has the times of the ticks of waits. A key that is a quorum alone stays in connectedAt across a change of host.
	waitTicks []time.Duration

	// targetTicks has the times of the ticks that count toward finalityTarget and penaltyTarget.
	targetTicks []time.Duration

	// leader is that of view at the correct hosts. The cluster's registry can be that of a block which only a Byzantine host has.
	leader types.NodeID
	// view began at viewStartedAt. Its leader has stopped the clock for excusedTime, and targetTicks for targetExcusedTime more.
	view                                          types.View
	viewStartedAt, excusedTime, targetExcusedTime time.Duration
}

func (m *livenessMonitor) recordFinality(continuesWait bool) {
	m.finalizedAt, m.hasWaited = m.clock, m.hasWaited && continuesWait
}

// isWaitingFor reports whether a required wait has lasted for duration, apart from Byzantine leaders' blocks.
func (m *livenessMonitor) isWaitingFor(duration time.Duration) bool {
	return m.isWaiting && m.clock-m.firstWaitAt >= duration
}

// excludeWaits returns the earlier start of a deadline from since, if the ticks of required waits do not count.
func (m *livenessMonitor) excludeWaits(since time.Duration) time.Duration {
	for index := len(m.waitTicks) - 1; index >= 0 && m.waitTicks[index] >= since; index-- {
		since -= tickInterval
	}
	return since
}

// findTargetStart returns the time since which targetTicks add up to target. It is negative until they do.
func (m *livenessMonitor) findTargetStart(target time.Duration) time.Duration {
	if index := len(m.targetTicks) - 1 - int(target/tickInterval); index >= 0 {
		return m.targetTicks[index]
	}
	return -1
}

// resetConnectivity records that a start or a fault has left h without connections. A tick
// cannot tell that from deferred dials. A node that is a quorum alone needs none, so its deadlines keep running.
func (m *livenessMonitor) resetConnectivity(h *Host) {
	if h.IsRunning() {
		clear(h.process.linkedAt)
		clear(h.process.partnerLinkedAt)
	}
	for _, other := range h.listPartners() {
		if other.IsRunning() {
			delete(other.process.partnerLinkedAt, h)
		}
	}
	if !h.isPassiveInstance() {
		maps.DeleteFunc(m.connectedAt, func(pair [2]types.NodeID, _ time.Duration) bool {
			return pair[0] != pair[1] && slices.Contains(pair[:], h.Node)
		})
	}
}

// isPassiveInstance reports whether h cannot vote, beside an active instance of its key. Its starts and faults excuse no delay.
func (h *Host) isPassiveInstance() bool {
	return (!h.IsRunning() || !h.Replica().Peers.Role().CanVote()) &&
		slices.ContainsFunc(h.cluster.Hosts, func(other *Host) bool { return other.Node == h.Node && other.HasRole(peers.RoleActive) })
}

func (h *Host) isHealthy() bool {
	return h.isResponsive() && h.isCorrect() && h.ExtraDelay == 0 && h.getStore().Delay == 0 &&
		h.process.storeDelayEndsAt <= h.cluster.Elapsed() && h.Limits == h.cluster.getUsualLimits(h.index) &&
		h.ClockOffset.Abs() <= maxClockError
}

func (c *Cluster) checkLiveness() {
	m := &c.liveness
	previousClock := m.clock
	c.advanceDeadlineClock()
	c.updateConnectivity()
	for _, h := range c.listHosts((*Host).IsRunning) {
		h.process.observeIncarnation()
	}
	c.measureRequiredWait()
	if m.clock > previousClock {
		c.recordTargetTick()
	}
	c.checkFinalityGap(finalityDeadline, m.clock-finalityDeadline, PropertyLiveness)
	c.checkFinalityGap(finalityTarget, m.findTargetStart(finalityTarget), PropertyTargets)
}

func (c *Cluster) checkFinalityGap(limit, since time.Duration, property Property) {
	if since = c.liveness.excludeWaits(since); c.liveness.finalizedAt < since && c.hasConnectedQuorum(since) {
		c.reportViolation(property, "no finality for %v with a connected quorum%v", limit, (*hostSummary)(c))
	}
}

// recordTargetTick omits the wait for a failed leader that rule 7 requires. Only the full deadlines bound that.
func (c *Cluster) recordTargetTick() {
	if m := &c.liveness; m.excusedTime+m.targetExcusedTime < maxViewDuration && c.hasLeaderFailed() {
		m.targetExcusedTime += tickInterval
	} else {
		m.targetTicks = append(m.targetTicks, m.clock)
	}
}

// hasLeaderFailed reports whether the current leader is Byzantine, or has been unhealthy or without connections to a quorum in its view.
func (c *Cluster) hasLeaderFailed() bool {
	m, set, leader := &c.liveness, c.Registry().Set, c.liveness.leader
	var stake uint64
	for _, validator := range set.Validators() {
		if connectedAt, isConnected := m.connectedAt[sortPair(leader, validator.Index)]; isConnected && connectedAt <= m.viewStartedAt {
			stake += validator.Stake
		}
	}
	return !set.IsQuorum(stake)
}

func sortPair(first, second types.NodeID) [2]types.NodeID {
	return [2]types.NodeID{min(first, second), max(first, second)}
}

func (c *Cluster) advanceDeadlineClock() {
	m := &c.liveness
	for _, h := range c.Hosts {
		if h.IsRunning() && h.isCorrect() && h.View() > m.view {
			m.view, m.viewStartedAt, m.excusedTime, m.targetExcusedTime = h.View(), m.clock, 0, 0
			m.leader = h.process.turn.Leader
		}
	}
	if m.excusedTime < maxExcusedPerView && c.config.Byzantine.Has(m.leader) {
		m.excusedTime += tickInterval
	} else {
		m.clock += tickInterval
	}
}

func (c *Cluster) updateConnectivity() {
	m := &c.liveness
	voters := c.listHosts(func(h *Host) bool { return h.IsRunning() && !h.isPassiveInstance() })
	isConnected := make(map[[2]types.NodeID]bool, len(m.connectedAt))
	for _, h := range c.listHosts((*Host).IsRunning) {
		isLinked, isVoter := map[types.NodeID]bool{}, slices.Contains(voters, h)
		for _, voter := range voters {
			hasLink := h.isHealthy() && voter.isHealthy() && (h == voter || h.isLinkedTo(voter) || voter.isLinkedTo(h))
			if addCondition(isLinked, voter.Node, hasLink); isVoter {
				addCondition(isConnected, sortPair(h.Node, voter.Node), hasLink)
			}
		}
		updateStartTimes(h.process.linkedAt, isLinked, m.clock)
		isPartnerLinked := map[*Host]bool{}
		for _, other := range h.listPartners() {
			isPartnerLinked[other] = h.isHealthy() && other.isHealthy() && h.isLinkedTo(other) && other.isLinkedTo(h)
		}
		updateStartTimes(h.process.partnerLinkedAt, isPartnerLinked, m.clock)
	}
	if len(c.dropRules) > 0 {
		clear(isConnected)
	}
	updateStartTimes(m.connectedAt, isConnected, m.clock)
}

// addCondition makes conjunctions[key] true if condition and all earlier conditions of key are.
func addCondition[K comparable](conjunctions map[K]bool, key K, condition bool) {
	previous, hasPrevious := conjunctions[key]
	conjunctions[key] = condition && (previous || !hasPrevious)
}

// updateStartTimes keeps in startTimes the keys whose conditions are true, and gives the new ones the time now.
func updateStartTimes[K comparable](startTimes map[K]time.Duration, conditions map[K]bool, now time.Duration) {
	maps.DeleteFunc(startTimes, func(key K, _ time.Duration) bool { return !conditions[key] })
	for key, condition := range conditions {
		if _, hasStarted := startTimes[key]; condition && !hasStarted {
			startTimes[key] = now
		}
	}
}

// listLinkedKeys returns the keys to which the process has been connected from before since. That includes the own
// one, unless another host votes for it.
func (p *process) listLinkedKeys(since time.Duration) (keys types.Bitmap) {
	if !p.host.isPassiveInstance() {
		keys.Add(p.host.Node)
	}
	for key, linkedAt := range p.linkedAt {
		if linkedAt < since {
			keys.Add(key)
		}
	}
	return keys
}

// hasConnectedQuorum reports whether requiredHosts, which must be running, and a quorum with a possible
// permit have all been connected to each other from before since.
func (c *Cluster) hasConnectedQuorum(since time.Duration, requiredHosts ...*Host) bool {
	return c.hasClique(since, c.canPermit, requiredHosts...)
}

// hasClique is like hasConnectedQuorum for the keys that satisfy condition.
func (c *Cluster) hasClique(since time.Duration, condition eraCondition, requiredHosts ...*Host) bool {
	var required types.Bitmap
	for _, h := range requiredHosts {
		if !h.isPassiveInstance() {
			required.Add(h.Node)
		}
	}
	isLinked := func(first, second types.NodeID) bool {
		connectedAt, isConnected := c.liveness.connectedAt[sortPair(first, second)]
		return isConnected && connectedAt < since
	}
	// Each of candidates is linked to all of clique. A further key never makes condition false.
	var search func(clique types.Bitmap, candidates []types.NodeID) bool
	search = func(clique types.Bitmap, candidates []types.NodeID) bool {
		all := clique.Union(types.NewBitmap(candidates...))
		if required.Subtract(all).Count() > 0 || !c.holdsInEachEra(condition, all, since) {
			return false
		}
		for index, next := range candidates {
			others := slices.Delete(slices.Clone(candidates), index, index+1)
			isUnlinked := func(other types.NodeID) bool { return !isLinked(next, other) }
			if linked := slices.DeleteFunc(slices.Clone(others), isUnlinked); len(linked) < len(others) {
				return search(clique.Union(types.NewBitmap(next)), linked) || search(clique, others)
			}
		}
		return true
	}
	var candidates []types.NodeID
	for key := range types.NodeID(len(c.Signers)) {
		lacksLink := func(h *Host) bool { return !h.process.listLinkedKeys(since).Has(key) }
		if isLinked(key, key) && !slices.ContainsFunc(requiredHosts, lacksLink) {
			candidates = append(candidates, key)
		}
	}
	return search(nil, candidates)
}
