package sim

import (
	"errors"
	"slices"
	"time"

	"marlowe.example/marrow/internal/replica/consensus"
	"marlowe.example/marrow/internal/replica/signer"
)

// confirmationDelay exceeds finalityDeadline, so that no confirmation hides a missed deadline.
const confirmationDelay = finalityDeadline + 2*Slot

// ConfirmIntactDisk acts as `marrow confirm-intact`, whether or not the statement is true, and
// reports whether the process has accepted it.
func (h *Host) ConfirmIntactDisk() bool { return h.confirmDisk(false) }

// ConfirmRolledBackDisk is like ConfirmIntactDisk for an operator who accepts a rollback.
func (h *Host) ConfirmRolledBackDisk() bool { return h.confirmDisk(true) }

func (h *Host) confirmDisk(acceptsRollback bool) bool {
	if !h.isResponsive() || !h.Replica().Consensus.BuildReport().CanConfirmDisk {
		return false
	}
	c, p, isTrue := h.cluster, h.process, h.canBeConfirmed()
	if p.observeIncarnation(); !p.submitConfirmation(consensus.Confirmation{AcceptsRollback: acceptsRollback}, isTrue) {
		return false
	}
	if c.recordEvent("disk_confirmed", h); !isTrue {
		c.recordEvent("false_confirmation", h)
		c.untrustedKeys.Add(h.Node)
	}
	if entries := c.incarnations.entries[p.turn.View.Era()]; entries != nil {
		if p.confirmedEntry == nil || *p.confirmedEntry != entries[h.Node] {
			p.confirmedAt, c.liveness.confirmedAt = c.liveness.clock, c.liveness.clock
		}
		c.incarnations.confirmedAt[h.incarnation], p.confirmedEntry = c.Elapsed(), new(entries[h.Node])
	}
	h.confirmedEraCount = p.turn.View.Era() + 1
	p.recordConfirmationAttempt()
	return true
}

// submitConfirmation reports whether the process has not refused at once. If it then names stores that it cannot
// reach, the operator states that they are erased, and erases them if isTrue.
func (p *process) submitConfirmation(confirmation consensus.Confirmation, isTrue bool) (isSubmitted bool) {
	isSubmitted = true
	p.replica.Consensus.ConfirmIntactDisk(confirmation, func(err error) {
		isSubmitted = err == nil
		unreachable, isUnreachable := errors.AsType[*signer.UnreachableStoresError](err)
		if !isUnreachable {
			return
		}
		for _, id := range unreachable.ListIDs() {
			if store := p.cluster.incarnations.stores[id]; store != nil && isTrue {
				p.cluster.recordEvent("store_erased", p.host, id)
				p.host.deleteEntries(store, p.getIdentity().ID)
			}
		}
		confirmation.ErasedStores = append(confirmation.ErasedStores, unreachable.ListIDs()...)
		p.submitConfirmation(confirmation, isTrue)
	})
	return isSubmitted
}

// canBeConfirmed reports whether the operator's statement is true: the disk has
// everything that its key has signed, and no other host of the key can resume.
func (h *Host) canBeConfirmed() bool {
	hasRunElsewhere := func(other *Host) bool {
		return other.signedEraCount > 0 && (!h.IsRunning() || other.signedEraCount > h.View().Era())
	}
	return !h.isRolledBack && !slices.ContainsFunc(h.listPartners(), func(other *Host) bool {
		return !other.isDisabled || hasRunElsewhere(other)
	})
}

// isConfirmationInForce reports whether the other host must stay disabled. That holds from a confirmation
// until h has entered a later era, and the registry lists its incarnation.
func (h *Host) isConfirmationInForce() bool {
	if h.confirmedEraCount == 0 {
		return false
	}
	entry := h.cluster.Registry().Validators[h.Node].Incarnation.ID
	return !h.IsRunning() || h.View().Era() < h.confirmedEraCount || entry != h.incarnation
}

// canAttemptConfirmation adds the runbook's conditions that the process uses its digest store, and shows no rollback.
func (h *Host) canAttemptConfirmation() bool {
	return h.canBeConfirmed() && !h.mayShowRollback && h.getStore().Outage == OutageNone && !h.hasLeftItsStore() &&
		h.volatileStore.Outage == OutageNone
}

// attemptConfirmation starts the deadlines of promise 5 whether or not the process shows a confirmation code.
func (h *Host) attemptConfirmation() {
	if h.isResponsive() && h.canAttemptConfirmation() {
		h.process.recordConfirmationAttempt()
		h.ConfirmIntactDisk()
	}
}

// confirmDisksAfterHalts follows the runbook. Once a required wait has lasted reactionTime, one more operator
// confirms in each slot. All do whenever finality has stopped for confirmationDelay.
func (c *Cluster) confirmDisksAfterHalts(reactionTime time.Duration) {
	m := &c.liveness
	c.runEvery(Slot, func() {
		if m.isWaitingFor(reactionTime) {
			idle := c.listHosts(func(h *Host) bool {
				return h.isHealthy() && h.canAttemptConfirmation() && !h.hasConfirmationAttemptsSince(m.clock)
			})
			if len(idle) > 0 {
				drawElement(c.random, idle...).attemptConfirmation()
			}
		}
	})
	c.runEvery(tickInterval, func() {
		for _, h := range c.Hosts {
			hasHalted := m.clock-m.finalizedAt >= confirmationDelay || m.isWaitingFor(confirmationDelay)
			if hasHalted || h.hasConfirmationAttemptsSince(m.clock) {
				h.attemptConfirmation()
			}
			if h.IsRunning() && !h.canAttemptConfirmation() {
				h.process.confirmationAttemptedAt = 0
			}
		}
	})
}

func (p *process) recordConfirmationAttempt() {
	if m := &p.cluster.liveness; p.confirmationAttemptedAt <= m.finalizedAt {
		p.confirmationAttemptedAt = m.clock
	}
}

// hasConfirmationAttemptsSince reports whether the operator has tried to confirm the disk from since on.
func (h *Host) hasConfirmationAttemptsSince(since time.Duration) bool {
	return h.IsRunning() && h.canAttemptConfirmation() &&
		h.process.confirmationAttemptedAt > h.cluster.liveness.finalizedAt &&
		h.process.confirmationAttemptedAt <= since
}

// confirmAllDisks plays operators who confirm whenever a node lets them, even falsely. Without
// them, a pair's second instance does not approve on the smaller side of a partition.
func (c *Cluster) confirmAllDisks() {
	c.runEvery(Slot/2, func() {
		for _, h := range c.Hosts {
			h.ConfirmRolledBackDisk()
		}
	})
}
