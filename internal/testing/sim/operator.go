package sim

import (
	"slices"
	"time"

	"marlowe.example/marrow/internal/replica/consensus/recovery"
	"marlowe.example/marrow/internal/replica/peers"
)

const (
	// confirmationDelay exceeds finalityDeadline, so that no confirmation hides a missed deadline.
	confirmationDelay = finalityDeadline + 2*Slot
	// launchConfirmationDelay keeps a silent Byzantine validator from using up a short run before its first block.
	launchConfirmationDelay = 2 * Slot
)

// ConfirmIntactDisk acts as `marrow confirm-intact`, whether or not the disk is intact, and
// reports whether the process has accepted it.
func (h *Host) ConfirmIntactDisk() bool {
	if !h.isResponsive() || !h.Replica().Consensus.BuildReport().CanConfirmDisk {
		return false
	}
	p := h.process
	h.cluster.recordEvent("disk_confirmed", h)
	now := h.cluster.liveness.clock
	p.isCurrent, p.currentAt, h.vouchedProcess, h.vouchedAt = true, now, p, now
	return p.replica.Consensus.ConfirmIntactDisk(false) == nil
}

// confirmDisksAfterHalts follows the runbook whenever finality has stopped for confirmationDelay.
func (c *Cluster) confirmDisksAfterHalts() {
	c.runEvery(Slot, func() {
		isLaunchBlocked := c.Height() == 0 && len(c.config.Byzantine) > 0 && c.Elapsed() >= launchConfirmationDelay
		if !isLaunchBlocked && c.liveness.clock-c.liveness.finalizedAt < confirmationDelay {
			return
		}
		for _, h := range c.Hosts {
			if !h.isRolledBack && !h.isPaired() {
				h.recordConfirmationAttempt()
				h.ConfirmIntactDisk()
			}
			if c.isTipAgeUnknown() && h.isResponsive() && h.Height() == c.Height() {
				h.Replica().Consensus.ConfirmLatestBlock()
			}
		}
	})
}

// getBlockTimeLead returns how far the last block's time is ahead of the true time.
func (c *Cluster) getBlockTimeLead() time.Duration {
	return c.Genesis.SlotEnd(c.Registry().Slot).Sub(c.Genesis.Time) - c.Elapsed()
}

// isTipAgeUnknown reports whether rule 12 must derive the last block's age from a stored lead that a slow clock may have raised.
func (c *Cluster) isTipAgeUnknown() bool {
	return c.getBlockTimeLead() > recovery.MaxOutage && slices.ContainsFunc(c.Hosts, (*Host).mayHaveFalseLead)
}

// recordLeadError runs for each block that h publishes.
func (h *Host) recordLeadError() {
	if h.ClockOffset < -recovery.MaxOutage && h.cluster.getBlockTimeLead() > recovery.MaxOutage {
		h.hasStoredFalseLead, h.correctLeadCount = true, 0
	} else if h.HasRole(peers.RoleActive) {
		h.correctLeadCount++
	}
}

// mayHaveFalseLead allows one block for the fsync of the corrected lead. A restore can undo that.
func (h *Host) mayHaveFalseLead() bool {
	return h.hasStoredFalseLead && (h.correctLeadCount < 2 || h.restoreCount > 0)
}

// awaitsLatestConfirmation reports whether the replies of all validators may need a `marrow confirm-latest` that was not due at since.
func (c *Cluster) awaitsLatestConfirmation(since time.Duration) bool {
	return c.isTipAgeUnknown() && since < c.liveness.finalizedAt+confirmationDelay+Slot
}

func (h *Host) recordConfirmationAttempt() {
	if p, m := h.process, &h.cluster.liveness; p != nil && p.isIntact && p.confirmationAttemptedAt <= m.finalizedAt {
		p.confirmationAttemptedAt = m.clock
	}
}

// hasConfirmationAttemptsSince reports whether the operator has tried to confirm the disk in each slot from since.
// The deadlines then run whether or not the process has shown a confirmation code.
func (h *Host) hasConfirmationAttemptsSince(since time.Duration) bool {
	return h.IsRunning() && !h.isPaired() && h.process.confirmationAttemptedAt > h.cluster.liveness.finalizedAt &&
		h.process.confirmationAttemptedAt <= since
}

// confirmAllDisks plays operators who confirm whenever a node lets them, even falsely. Without
// them, a pair's second instance does not sign on the smaller side of a partition.
func (c *Cluster) confirmAllDisks() {
	c.runEvery(Slot/2, func() {
		for _, h := range c.Hosts {
			h.ConfirmIntactDisk()
		}
	})
}
