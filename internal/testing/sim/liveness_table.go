package sim

import (
	"slices"
	"time"

	"marlowe.example/marrow/internal/replica/peers"
	"marlowe.example/marrow/types"
)

// eraCondition says whether nodes have satisfied something under set from before since.
type eraCondition func(set *types.ValidatorSet, nodes types.Bitmap, since time.Duration) bool

// holdsInEachEra applies condition to every era from the latest that one of nodes
// knew at since. Validators that left may have finalized the change on their own.
func (c *Cluster) holdsInEachEra(condition eraCondition, nodes types.Bitmap, since time.Duration) bool {
	for era := c.Registry().Set.Era(); condition(c.history.sets[era][0], nodes, since); era-- {
		if era == 0 || slices.ContainsFunc(c.Hosts, func(h *Host) bool {
			return nodes.Has(h.Node) && h.IsRunning() && h.View().Era() == era && h.process.eraEnteredAt <= since
		}) {
			return true
		}
	}
	return false
}

func isQuorum(set *types.ValidatorSet, nodes types.Bitmap, _ time.Duration) bool {
	return set.IsQuorum(set.SumStake(nodes))
}

// canPermit is the table of promise 5. Under version 4, recovery needs over a third that is active or confirmed.
func (c *Cluster) canPermit(set *types.ValidatorSet, nodes types.Bitmap, since time.Duration) bool {
	if !isQuorum(set, nodes, since) {
		return false
	}
	entries := c.incarnations.entries[set.Era()]
	var registered, restarting, signers types.Bitmap
	isSigner := func(h *Host) bool { return nodes.Has(h.Node) && h.IsRunning() && h.incarnationAt <= since }
	for _, h := range c.listHosts(isSigner) {
		if h.isRegisteredSince(entries, since) {
			registered.Add(h.Node)
		}
		if signers.Add(h.Node); h.canMassRestartSince(since) {
			restarting.Add(h.Node)
		}
	}
	if entries == nil {
		return set.ExceedsThird(set.SumStake(registered))
	}
	return c.meetsThresholds(set, types.PermitMajority, registered, signers) ||
		c.meetsThresholds(set, types.PermitMassRestart, registered.Intersect(restarting), restarting)
}

// canMassRestartSince applies rule 14 to a running host. Any key with a second host may be known as a pair.
func (h *Host) canMassRestartSince(since time.Duration) bool {
	validator := h.cluster.Registry().FindValidator(h.Node)
	mayBePaired := h.isPaired() || h.markedUntil > since || (validator != nil && len(validator.Addresses) > 1)
	for other, linkedAt := range h.process.partnerLinkedAt {
		mayBePaired = mayBePaired && (linkedAt >= since || other.incarnationAt > since)
	}
	return !mayBePaired || h.hasConfirmationAttemptsSince(since)
}

// isRegisteredSince reports whether a running host counts as registered under entries, which is nil in version 4.
// Its own opinion can only start a deadline earlier.
func (h *Host) isRegisteredSince(entries map[types.NodeID]types.IncarnationID, since time.Duration) bool {
	p, entry := h.process, entries[h.Node]
	if entries != nil && (h.mayLoseIncarnation || h.getStore().Outage != OutageNone) && !h.hasLeftItsStore() {
		return h.hasConfirmationAttemptsSince(since)
	}
	isInEra := entries == nil || h.cluster.incarnations.entries[h.View().Era()][h.Node] == entry
	if (isInEra && h.HasRole(peers.RoleActive) && p.roleAt <= since) || h.hasConfirmationAttemptsSince(since) {
		return true
	}
	isConfirmed := p.confirmedEntry != nil && *p.confirmedEntry == entry && p.confirmedAt <= since
	return entries != nil && !h.incarnation.IsZero() && (h.incarnation == entry || isConfirmed)
}

// hasLeftItsStore reports whether a running host continues without its best store, whose faults then cannot affect it.
func (h *Host) hasLeftItsStore() bool { return h.Replica().Consensus.Signer.GetState().StoreErr != nil }

// measureRequiredWait runs in each tick. A wait that the table requires is no violation of promise 5. It is
// one of PropertyNoRequiredWait once it exceeds finalityTarget, so a test must state that it expects it.
func (c *Cluster) measureRequiredWait() {
	m := &c.liveness
	wasWaiting, now := m.isWaiting, m.clock+1
	m.isWaiting = m.clock > m.finalizedAt+Slot && c.hasClique(now, isQuorum) && !c.hasConnectedQuorum(now)
	if !wasWaiting {
		m.waitingSince = m.clock
	}
	if !m.isWaiting {
		m.hasWaited = m.hasWaited && m.clock <= m.finalizedAt+Slot
		return
	}
	if !m.hasWaited {
		m.hasWaited, m.firstWaitAt = true, m.clock
	}
	if len(m.waitTicks) == 0 || m.waitTicks[len(m.waitTicks)-1] < m.clock {
		m.waitTicks = append(m.waitTicks, m.clock)
	}
	wait := m.clock - m.waitingSince
	if c.LongestRequiredWait = max(c.LongestRequiredWait, wait); wait == finalityTarget {
		c.recordEvent("required_wait")
		c.reportViolation(PropertyNoRequiredWait, "no permit has been possible for %v%v", wait, (*hostSummary)(c))
	}
}
