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
)

// livenessMonitor measures the deadlines of promises 4 and 5.
type livenessMonitor struct {
	// clock stops during views with a Byzantine leader, because a random draw can give
	// any number of those in a row. The other times in this struct are on this clock.
	clock       time.Duration
	finalizedAt time.Duration
	// connectedAt has the pairs of keys, lower or equal index first, whose running
	// hosts are all healthy and connected. votersConnectedAt ignores passive instances.
	connectedAt, votersConnectedAt map[[2]types.NodeID]time.Duration

	view           types.View
	excusedTime    time.Duration
	isTargetMissed bool
}

func (m *livenessMonitor) recordFinality() { m.finalizedAt, m.isTargetMissed = m.clock, false }

// resetConnectivity records that a start or a fault has left h without connections. A tick
// cannot tell that from deferred dials. A node that is a quorum alone needs none, so its deadlines keep running.
func (m *livenessMonitor) resetConnectivity(h *Host) {
	isReset := func(pair [2]types.NodeID, _ time.Duration) bool {
		return pair[0] != pair[1] && slices.Contains(pair[:], h.Node)
	}
	if maps.DeleteFunc(m.connectedAt, isReset); !h.isPassiveInstance() {
		maps.DeleteFunc(m.votersConnectedAt, isReset)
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
	c.advanceDeadlineClock()
	c.updateConnectivity(m.connectedAt, c.listHosts((*Host).IsRunning))
	c.updateConnectivity(m.votersConnectedAt, c.listHosts(func(h *Host) bool { return h.IsRunning() && !h.isPassiveInstance() }))
	for _, h := range c.Hosts {
		if h.HasRole(peers.RoleSyncing) || h.HasRole(peers.RoleRecovering) {
			h.process.recordNextSet()
		}
		if h.HasRole(peers.RoleActive) && h.vouchedProcess != h.process {
			h.vouchedProcess, h.vouchedAt = h.process, m.clock
		}
	}
	hasStalled := func(limit time.Duration) bool {
		return m.clock-m.finalizedAt > limit && c.hasConnectedQuorum(m.clock-limit, nil)
	}
	if !m.isTargetMissed && hasStalled(finalityTarget) {
		m.isTargetMissed = true
		c.recordEvent("finality_over_4_slots")
	}
	if hasStalled(finalityDeadline) {
		c.reportViolation(PropertyLiveness, "no finality for %v with a connected quorum%v", finalityDeadline, (*hostSummary)(c))
	}
}

func (c *Cluster) advanceDeadlineClock() {
	m := &c.liveness
	for _, h := range c.Hosts {
		if h.IsRunning() && h.isCorrect() && h.View() > m.view {
			m.view, m.excusedTime = h.View(), 0
		}
	}
	if m.excusedTime < maxExcusedPerView && c.FindLeader(m.view).isByzantine() {
		m.excusedTime += tickInterval
	} else {
		m.clock += tickInterval
	}
}

func (c *Cluster) updateConnectivity(connectedAt map[[2]types.NodeID]time.Duration, running []*Host) {
	m := &c.liveness
	isConnected := make(map[[2]types.NodeID]bool, len(connectedAt))
	for index, first := range running {
		for _, second := range running[:index+1] {
			pair := [2]types.NodeID{min(first.Node, second.Node), max(first.Node, second.Node)}
			if areOthersConnected, hasOthers := isConnected[pair]; !hasOthers || areOthersConnected {
				isConnected[pair] = first.isHealthy() && second.isHealthy() && (first == second || first.isLinkedTo(second))
			}
			if _, wasConnected := connectedAt[pair]; !wasConnected {
				connectedAt[pair] = m.clock
			}
		}
	}
	for pair := range connectedAt {
		if !isConnected[pair] || len(c.dropRules) > 0 {
			delete(connectedAt, pair)
		}
	}
}

// hasConnectedQuorum reports whether required and a quorum have all been connected
// to each other from before since. A deadline with required keys may be that of a passive instance.
func (c *Cluster) hasConnectedQuorum(since time.Duration, required types.Bitmap) bool {
	connections := c.liveness.connectedAt
	if required == nil {
		connections = c.liveness.votersConnectedAt
	}
	var search func(clique []types.NodeID, next types.NodeID) bool
	search = func(clique []types.NodeID, next types.NodeID) bool {
		if int(next) == len(c.Signers) {
			nodes := types.NewBitmap(clique...)
			return c.canFinalize(nodes, since) && c.canRecoverInNextEra(nodes, since)
		}
		extended := append(slices.Clip(clique), next)
		isClique := !slices.ContainsFunc(extended, func(member types.NodeID) bool {
			connectedAt, isConnected := connections[[2]types.NodeID{member, next}]
			return !isConnected || connectedAt >= since
		})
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

// canRecoverInNextEra reports whether nodes satisfy rule 12 under the set that follows the highest
// permitted block of each of them that recovers. To such a node, that era may have begun.
func (c *Cluster) canRecoverInNextEra(nodes types.Bitmap, since time.Duration) bool {
	return !slices.ContainsFunc(c.Hosts, func(h *Host) bool {
		return nodes.Has(h.Node) && h.IsRunning() && h.process.nextSet != nil && h.process.nextSetAt > since && !c.canFinalizeUnder(h.process.nextSet, nodes, since)
	})
}

// recordNextSet runs in each tick for a host that recovers.
func (p *process) recordNextSet() {
	for _, proposal := range slices.Backward(p.cluster.signatures.proposals) {
		if proposal.View.Era() < p.turn.View.Era() {
			return
		}
		if !proposal.Header.EndsEra {
			continue
		}
		if _, result := p.replica.Chain.FindUnfinalized(proposal.Header.Hash()); result != nil && p.cluster.BuildProof(proposal, StepPermitJ) != nil {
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
	return validators.Count() == len(set.Validators()) || (set.ExceedsThird(set.SumStake(current)) && !slices.ContainsFunc(c.Hosts, lacksCurrentState))
}
