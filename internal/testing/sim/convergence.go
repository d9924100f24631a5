package sim

import (
	"fmt"
	"slices"
	"strings"

	"marlowe.example/marrow/internal/replica/chain"
	"marlowe.example/marrow/internal/replica/peers"
)

const (
	// convergenceTimeout bounds the time from the last fault to a converged cluster.
	convergenceTimeout = 40 * Slot
	// catchUpDeadline bounds how long a host that is connected to a quorum may lack its
	// proper role, or be more than maxLagBlocks behind.
	catchUpDeadline = 12 * Slot
	maxLagBlocks    = 3
)

// hasProperRole reports whether a running host is its key's only active host, that
// host's standby, or an observer because the key is not in the set.
func (h *Host) hasProperRole() bool {
	if h.cluster.Registry().Set.Find(h.Node) == nil {
		return h.HasRole(peers.RoleObserver)
	}
	active := h.cluster.listHosts(func(other *Host) bool { return other.Node == h.Node && other.HasRole(peers.RoleActive) })
	// A falsely confirmed host stays active beside the registered one.
	return (len(active) == 1 || h.cluster.untrustedKeys.Has(h.Node)) &&
		(slices.Contains(active, h) || h.HasRole(peers.RoleStandby))
}

// checkCatchUp finds a host that is stuck while the others finalize without it.
func (c *Cluster) checkCatchUp() {
	since := c.liveness.excludeWaits(c.liveness.clock - catchUpDeadline)
	for _, h := range c.listHosts((*Host).IsRunning) {
		if h.hasProperRole() && h.Height()+maxLagBlocks >= c.Height() {
			h.process.caughtUpAt = c.liveness.clock
		} else if h.process.caughtUpAt < since && c.hasConnectedQuorum(since, h) {
			c.reportViolation(PropertyConvergence, "%v has not caught up within %v of reaching a quorum%v", h, catchUpDeadline, (*hostSummary)(c))
		}
	}
}

// checkActiveHeight requires that an active process has the blocks that were final at its start. Restored
// disks, second hosts and Byzantine keys can state lower heights, so it applies only to runs without them.
func (p *process) checkActiveHeight() {
	c, height := p.cluster, p.host.Height()
	mayUnderstate := func(h *Host) bool { return h.restoreCount > 0 || h.isPaired() || h.isByzantine() }
	if height+chain.MaxUnfinalizedDepth < p.startHeight && !slices.ContainsFunc(c.Hosts, mayUnderstate) &&
		p.replica.Chain.Registry().NextVersion().Rules().HasIncarnations {
		c.reportViolation(PropertyCatchUp, "%v is active at height %d, and has started at the cluster's height %d", p.host, height, p.startHeight)
	}
}

// CheckConvergence runs until every running correct host has its proper role and all
// blocks, new ones included, and no request or penalty is pending. A fork ends it early.
func (c *Cluster) CheckConvergence() { c.checkConvergenceUntil(func() bool { return false }) }

// checkConvergenceUntil is like CheckConvergence, and also ends once isExcused holds.
func (c *Cluster) checkConvergenceUntil(isExcused func() bool) {
	height, deadline := c.Height()+2, c.Elapsed()+convergenceTimeout
	isBehind := func(h *Host) bool {
		return h.isCorrect() && h.IsRunning() && c.Registry().FindValidator(h.Node) != nil && !h.hasLeft() &&
			(h.Height() < height || h.lacksAvailableBlock() || h.lacksAvailableIDs() ||
				h.lacksArchivableBlock() || !h.hasProperRole())
	}
	for !c.history.hasFork && !isExcused() &&
		(slices.ContainsFunc(c.Hosts, isBehind) || c.hasPendingRequest() || c.hasPendingPenalty()) {
		if c.RunFor(tickInterval); c.Elapsed() > deadline {
			c.reportViolation(PropertyConvergence, "not reached within %v; pending request %t, pending penalty %t%v",
				convergenceTimeout, c.hasPendingRequest(), c.hasPendingPenalty(), (*hostSummary)(c))
			return
		}
	}
}

// hostSummary formats the state of all hosts.
type hostSummary Cluster

func (s *hostSummary) String() string {
	var summary strings.Builder
	for _, h := range s.Hosts {
		if fmt.Fprintf(&summary, "\n  %v: running %t, Byzantine %t", h, h.IsRunning(), h.isByzantine()); h.IsRunning() {
			report := h.Replica().Consensus.BuildReport()
			fmt.Fprintf(&summary, ", %v, height %d, view %d, %d blocks to backfill; %s",
				report.Role, h.Height(), report.View, h.Replica().Syncer.Progress().MissingBlockCount, report.WaitingReason)
		}
		if s.config.SelectStorage != nil {
			summary.WriteString(h.describeStorage())
		}
	}
	return summary.String()
}

func (h *Host) describeStorage() string {
	settings := fmt.Sprintf("\n    %+v", h.storage)
	if !h.IsRunning() {
		return settings
	}
	missing, _ := h.Replica().Store.ListMissing()
	return fmt.Sprintf("%s, pruned height %d, missing heights %v, %+v", settings, h.Replica().Store.PrunedHeight(), missing, h.process.index.Coverage())
}
