package sim

import (
	"slices"
	"time"

	"marlowe.example/marrow/internal/replica/peers"
	"marlowe.example/marrow/internal/testing/testnet"
)

const (
	// waitDeadline bounds a transfer's wait at a host that is connected to a quorum: one stall, and
	// then a failed disseminator.
	waitDeadline = finalityDeadline + finalityTarget
	// normalWait bounds it once the faults have ended: the rest of a slot, the next one, and the votes.
	// A Byzantine disseminator can still add finalityTarget.
	normalWait = 5 * Slot / 2
)

// timedTransfer was accepted by one process, at a time on the clock of livenessMonitor. No client
// sends it again, so a retry cannot hide its loss.
type timedTransfer struct {
	*request
	process    *process
	acceptedAt time.Duration
	deadline   time.Duration
}

// submitTimedTransfer starts the deadline of signed if h is active, at the tip, and accepts it.
func (c *Cluster) submitTimedTransfer(h *Host, signed []byte, deadline time.Duration) (isRefused bool) {
	if !h.isResponsive() || h.isByzantine() || !h.HasRole(peers.RoleActive) || h.Height()+1 < c.Height() {
		return false
	}
	submitted, p := parseRequest(signed), h.process // The process can crash while it adds the transaction.
	if !h.addTransaction(submitted) {
		c.recordEvent("refused_transfer", h)
		return p.isStopped || c.hasKeeper(submitted.getMember(), h)
	}
	c.recordEvent("timed_transfer", h, len(signed))
	c.timedTransfers = append(c.timedTransfers, timedTransfer{submitted, p, c.liveness.clock, deadline})
	return false
}

// readmitTimedTransfers is called after a snapshot sync, which empties the pool: the skipped blocks may
// have any of its IDs. Ingress then repeats the admission, and the deadlines keep running.
func (p *process) readmitTimedTransfers() {
	for _, t := range p.cluster.timedTransfers {
		if t.process == p && !p.isStopped && !p.cluster.history.usedIDs[t.id] {
			p.cluster.recordEvent("readmitted_transfer", p.host)
			p.host.addTransaction(t.request)
		}
	}
}

func (c *Cluster) checkWaits() {
	for index, t := range c.timedTransfers {
		if !t.process.isStopped && !c.hasKeeper(t.getMember(), t.process.host) {
			c.timedTransfers[index].acceptedAt = c.liveness.clock
		}
	}
	c.timedTransfers = slices.DeleteFunc(c.timedTransfers, func(t timedTransfer) bool {
		isExpired := c.Genesis.SlotEnd(c.Registry().Slot).After(t.transaction.Expiry)
		if c.history.usedIDs[t.id] || t.process.isStopped || c.hasOutdatedFormat(t.request) || isExpired {
			return true
		}
		h, since := t.process.host, c.liveness.clock-t.deadline
		if t.acceptedAt < since && c.Registry().Set.Find(h.Node) != nil && c.hasConnectedQuorum(since, h) {
			c.reportViolation(PropertyWait,
				"a transfer of %d bytes has waited at %v for %v, of which %v with a connected quorum%v",
				len(t.transaction.Bytes), h, c.liveness.clock-t.acceptedAt, t.deadline, (*hostSummary)(c))
			return true
		}
		return false
	})
}

// checkNormalService requires that each host of a converged cluster accepts a transfer and settles it in time.
func (c *Cluster) checkNormalService() {
	deadline := normalWait
	if len(c.config.Byzantine) > 0 {
		deadline += finalityTarget
	}
	// A transfer without keepers keeps its deadline, in case one returns.
	hasKeepers := func(t timedTransfer) bool { return !c.hasLostKeepers(t.getMember()) }
	isIdle := func() bool { return !slices.ContainsFunc(c.timedTransfers, hasKeepers) }
	c.RunUntil(convergenceTimeout, isIdle)
	// A host's quota counts the earlier transactions until it has their block.
	height := c.Height()
	c.RunUntil(Slot, func() bool {
		return !slices.ContainsFunc(c.Hosts, func(h *Host) bool { return h.HasRole(peers.RoleActive) && h.Height() < height })
	})
	for _, h := range c.Hosts {
		if c.submitTimedTransfer(h, c.signRandomTransfers(1, false), deadline) {
			c.reportViolation(PropertyWait, "%v refuses a transfer after the faults have ended%v", h, (*hostSummary)(c))
		}
	}
	// checkWaits has no deadline for a host that never connects to a quorum again.
	if !c.RunUntil(convergenceTimeout, isIdle) {
		c.reportViolation(PropertyWait, "a transfer still waits at %v after %v without faults%v",
			c.timedTransfers[slices.IndexFunc(c.timedTransfers, hasKeepers)].process.host, convergenceTimeout, (*hostSummary)(c))
	}
}

// checkPoolsDrain requires each pool to be empty once, within convergenceTimeout after the expiry of a transaction signed now.
// It finds a transaction that is never removed, but not one that waits for its expiry or is dropped without an outcome.
// It checks nothing while a member lacks keepers, and skips a host that is Byzantine, is once not active, or must keep
// history in a run with SelectStorage.
func (c *Cluster) checkPoolsDrain() {
	for index := range c.MemberKeys {
		if c.hasLostKeepers(testnet.FormatMemberName(index)) {
			return
		}
	}
	slot := c.Registry().Slot
	timeout, pending := c.ComputeExpiry(slot).Sub(c.Genesis.SlotEnd(slot))+convergenceTimeout, slices.Clone(c.Hosts)
	isDrained := func(h *Host) bool {
		// With small groups of blocks, an archive node can always have an attestation that waits for its interval.
		isAttesting := c.config.SelectStorage != nil && c.Registry().MustKeepHistory(h.Node)
		return h.isByzantine() || !h.HasRole(peers.RoleActive) || isAttesting || h.Replica().Pool.Len() == 0
	}
	if !c.RunUntil(timeout, func() bool {
		pending = slices.DeleteFunc(pending, isDrained)
		return len(pending) == 0
	}) {
		c.reportViolation(PropertyWait, "%v have neither settled nor refused a transaction after %v without faults%v",
			pending, timeout, (*hostSummary)(c))
	}
}
