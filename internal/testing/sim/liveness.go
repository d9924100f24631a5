package sim

import (
	"maps"
	"slices"
	"time"

	"marlowe.example/marrow/internal/replica/peers"
	"marlowe.example/marrow/internal/replica/wire"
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

	// isCurrentObserver has the last result of requiresCurrentState for each process.
	isCurrentObserver map[wire.Peer]bool

	// targetTicks has the times of the ticks that count toward finalityTarget and penaltyTarget.
	targetTicks []time.Duration

	// view began at viewStartedAt. Its leader has stopped the clock for excusedTime, and targetTicks for targetExcusedTime more.
	view                                          types.View
	viewStartedAt, excusedTime, targetExcusedTime time.Duration
}

func (m *livenessMonitor) recordFinality() { m.finalizedAt = m.clock }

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
	return h.isResponsive() && h.isCorrect() && h.ExtraDelay == 0 && h.Limits == h.cluster.config.Limits &&
		h.ClockOffset.Abs() <= maxClockError
}

func (c *Cluster) checkLiveness() {
	m := &c.liveness
	previousClock := m.clock
	c.advanceDeadlineClock()
	c.updateConnectivity()
	if m.isCurrentObserver == nil {
		m.isCurrentObserver = map[wire.Peer]bool{}
	}
	for _, h := range c.listHosts((*Host).IsRunning) {
		if !h.HasRole(peers.RoleSyncing) && !h.HasRole(peers.RoleObserver) {
			m.isCurrentObserver[h.process.peer] = false
		}
		// A joining validator can have current state in the next era. Its own claim can only start a deadline earlier.
		if p := h.process; h.HasRole(peers.RoleObserver) && p.isCurrent != (p.requiresCurrentState() || p.replica.Consensus.HasCurrentState()) {
			p.isCurrent, p.currentAt = !p.isCurrent, m.clock
		}
		if (h.HasRole(peers.RoleSyncing) || h.HasRole(peers.RoleRecovering)) && !h.isPassiveInstance() {
			h.process.recordNextSet()
		}
		if h.HasRole(peers.RoleActive) && h.vouchedProcess != h.process {
			h.vouchedProcess, h.vouchedAt = h.process, m.clock
		}
	}
	if m.clock > previousClock {
		c.recordTargetTick()
	}
	c.checkFinalityGap(finalityDeadline, m.clock-finalityDeadline, PropertyLiveness)
	c.checkFinalityGap(finalityTarget, m.findTargetStart(finalityTarget), PropertyTargets)
}

// requiresCurrentState runs in each tick for an observer. It reports whether rule 12 certainly gives it current state:
// it is the only host of a joining key, and no block that ends its era was proposed before its first query ended.
func (p *process) requiresCurrentState() bool {
	c, m, registry := p.cluster, &p.cluster.liveness, p.replica.Chain.Registry()
	if _, isKnown := m.isCurrentObserver[p.peer]; !isKnown {
		for _, proposal := range c.signatures.proposals {
			addCondition(m.isCurrentObserver, p.peer, !proposal.Header.EndsEra || proposal.View.Era() < registry.Set.Era())
		}
		addCondition(m.isCurrentObserver, p.peer, !p.replica.Chain.Finality().Header.EndsEra)
	}
	node := p.host.Node
	validator := registry.FindValidator(node)
	_, isListed := registry.FindNodeByKey(p.replica.Consensus.TransportKey.PublicKey())
	isJoining := isListed && validator != nil && p.replica.Consensus.Signer.HasKey(validator.Key) && registry.Set.Find(node) == nil
	hasOtherHost := slices.ContainsFunc(c.Hosts, func(other *Host) bool { return other != p.host && other.Node == node })
	addCondition(m.isCurrentObserver, p.peer, isJoining && len(validator.Addresses) <= 1 && !hasOtherHost)
	return m.isCurrentObserver[p.peer]
}

func (c *Cluster) checkFinalityGap(limit, since time.Duration, property Property) {
	if c.liveness.finalizedAt < since && c.hasConnectedQuorum(since) {
		c.reportViolation(property, "no finality for %v with a connected quorum%v", limit, (*hostSummary)(c))
	}
}

// recordTargetTick omits the waits that rules 7 and 12 require. Only the full deadlines bound those.
func (c *Cluster) recordTargetTick() {
	m := &c.liveness
	switch {
	case m.excusedTime+m.targetExcusedTime < maxViewDuration && c.hasLeaderFailed():
		m.targetExcusedTime += tickInterval
	case !slices.ContainsFunc(c.Hosts, (*Host).awaitsClaimedHeight):
		m.targetTicks = append(m.targetTicks, m.clock)
	}
}

// hasLeaderFailed reports whether the current leader is Byzantine, or has been unhealthy or without connections to a quorum in its view.
func (c *Cluster) hasLeaderFailed() bool {
	m, set, leader := &c.liveness, c.Registry().Set, c.FindLeader(c.liveness.view).Node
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

// awaitsClaimedHeight reports whether rule 12 may delay the first query of h, because it reaches at most a third
// of the stake with current state, and a peer claims a later block or has stated no height.
func (h *Host) awaitsClaimedHeight() bool {
	if !h.HasRole(peers.RoleSyncing) || h.isByzantine() || h.isPassiveInstance() {
		return false
	}
	p := h.process
	if !p.replica.Peers.HasUnknownHeight() && p.replica.Peers.FindMaxHeight() <= h.Height() {
		return false
	}
	var current types.Bitmap
	for _, other := range h.cluster.listHosts((*Host).IsRunning) {
		if _, isLinked := p.linkedAt[other.Node]; isLinked && other.process.isCurrent {
			current.Add(other.Node)
		}
	}
	// The digest of a validator that is a quorum alone counts only beside another validator's reply.
	if h.vouchedProcess != p && p.listLinkedKeys(h.cluster.liveness.clock).Intersect(p.turn.Set.Indexes()).Count() == 1 {
		current = nil
	}
	lacksCurrentStake := func(set *types.ValidatorSet) bool { return set != nil && !set.ExceedsThird(set.SumStake(current)) }
	return lacksCurrentStake(p.turn.Set) || lacksCurrentStake(p.nextSet)
}

func (c *Cluster) advanceDeadlineClock() {
	m := &c.liveness
	for _, h := range c.Hosts {
		if h.IsRunning() && h.isCorrect() && h.View() > m.view {
			m.view, m.viewStartedAt, m.excusedTime, m.targetExcusedTime = h.View(), m.clock, 0, 0
		}
	}
	if m.excusedTime < maxExcusedPerView && c.FindLeader(m.view).isByzantine() {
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

// listLinkedKeys returns the own key, and those to which the process has been connected from before since.
func (p *process) listLinkedKeys(since time.Duration) types.Bitmap {
	keys := types.NewBitmap(p.host.Node)
	for key, linkedAt := range p.linkedAt {
		if linkedAt < since {
			keys.Add(key)
		}
	}
	return keys
}

// hasConnectedQuorum reports whether requiredHosts, which must be running, and a quorum have all been
// connected to each other from before since.
func (c *Cluster) hasConnectedQuorum(since time.Duration, requiredHosts ...*Host) bool {
	var required types.Bitmap
	for _, h := range requiredHosts {
		required.Add(h.Node)
	}
	var search func(clique []types.NodeID, next types.NodeID) bool
	search = func(clique []types.NodeID, next types.NodeID) bool {
		if int(next) == len(c.Signers) {
			nodes := types.NewBitmap(clique...)
			return c.canFinalize(nodes, since) && c.canRecoverInNextEra(nodes, since)
		}
		extended := append(slices.Clip(clique), next)
		isClique := !slices.ContainsFunc(extended, func(member types.NodeID) bool {
			connectedAt, isConnected := c.liveness.connectedAt[[2]types.NodeID{member, next}]
			return !isConnected || connectedAt >= since
		}) && !slices.ContainsFunc(requiredHosts, func(h *Host) bool { return !h.process.listLinkedKeys(since).Has(next) })
		return (isClique && search(extended, next+1)) || (!required.Has(next) && search(clique, next+1))
	}
	return search(nil, 0)
}

// canFinalize reports whether nodes can finalize in every era from the latest that one
// of them knew at since. Validators that left may have finalized the change on their own.
func (c *Cluster) canFinalize(nodes types.Bitmap, since time.Duration) bool {
	for era := c.Registry().Set.Era(); c.canFinalizeUnder(c.history.sets[era][0], nodes, since); era-- {
		if era == 0 || slices.ContainsFunc(c.Hosts, func(h *Host) bool {
			return nodes.Has(h.Node) && h.IsRunning() && h.View().Era() == era && h.process.eraEnteredAt <= since
		}) {
			return true
		}
	}
	return false
}

// canRecoverInNextEra reports whether each of nodes that recovers reaches repliers that satisfy rule 12 under
// the set that follows its highest permitted block. To such a node, that era may have begun.
func (c *Cluster) canRecoverInNextEra(nodes types.Bitmap, since time.Duration) bool {
	return !slices.ContainsFunc(c.Hosts, func(h *Host) bool {
		p := h.process
		return nodes.Has(h.Node) && h.IsRunning() && p.nextSet != nil && p.nextSetAt > since && !c.canFinalizeUnder(p.nextSet, p.listLinkedKeys(since), since)
	})
}

// recordNextSet runs in each tick for a host that recovers.
func (p *process) recordNextSet() {
	permittedView := types.View(p.replica.Consensus.GetHighestRound() / 2)
	for _, link := range slices.Backward(p.cluster.signatures.permitted) {
		if link.View() != permittedView {
			continue
		}
		if block, result := p.replica.Chain.FindUnfinalized(link.Target.Hash); result != nil && block.Header.EndsEra {
			// Rule 12 exempts a key that leaves, and current state except in the first query of a third of the stake.
			set := result.Registry.Set
			if own := set.Find(p.host.Node); own != nil && (!p.isCurrent || (p.host.HasRole(peers.RoleSyncing) && set.ReachesThird(own.Stake))) {
				p.nextSet, p.nextSetAt = set, p.cluster.liveness.clock
			}
			return
		}
	}
}

// canFinalizeUnder reports whether nodes are a quorum of set that rule 12
// has not kept waiting after since.
func (c *Cluster) canFinalizeUnder(set *types.ValidatorSet, nodes types.Bitmap, since time.Duration) bool {
	if !set.IsQuorum(set.SumStake(nodes)) {
		return false
	}
	var validators, current types.Bitmap
	for _, h := range c.Hosts {
		if nodes.Has(h.Node) && set.Find(h.Node) != nil {
			if validators.Add(h.Node); (h.IsRunning() && h.process.isCurrent && h.process.currentAt <= since) || h.hasConfirmationAttemptsSince(since) {
				current.Add(h.Node)
			}
		}
	}
	// The digest of a validator that is a quorum alone counts only beside another validator's reply.
	lacksCurrentState := func(h *Host) bool {
		return current.Has(h.Node) && h.IsRunning() && (h.vouchedProcess != h.process || h.vouchedAt > since) &&
			validators.Count() == 1 && !h.hasConfirmationAttemptsSince(since)
	}
	return (validators.Count() == len(set.Validators()) && !c.awaitsLatestConfirmation(since)) ||
		(set.ExceedsThird(set.SumStake(current)) && !slices.ContainsFunc(c.Hosts, lacksCurrentState))
}
