package mempool

import (
	"slices"
	"time"

	"marlowe.example/marrow/internal/base/backoff"
	"marlowe.example/marrow/internal/base/fairqueue"
	"marlowe.example/marrow/internal/ledger"
	"marlowe.example/marrow/internal/replica/peers"
	"marlowe.example/marrow/internal/replica/schedule"
	"marlowe.example/marrow/types"
)

// computeTimeout returns for how long the disseminator keeps a new bundle. Every validator
// receives and verifies each copy of a transaction, so the timeout doubles after each failure.
func (p *Pool) computeTimeout(hasBacklog bool) time.Duration {
	policy := backoff.Policy{Initial: 2 * p.getAcknowledgmentDelay(), Max: p.tuning.MaxBundleTimeout}
	if hasBacklog {
		policy.Initial += p.ctx.Slot // The disseminator's queue may wait for the next block.
	}
	return policy.GetDelay(p.failureCount)
}

// getAcknowledgmentDelay is the longest that a healthy disseminator takes.
func (p *Pool) getAcknowledgmentDelay() time.Duration {
	return getRoundInterval(p.ctx, p.batches) + p.tuning.ProcessingDelay + 2*p.peers.Timing.TypicalRoundTrip()
}

// isUnconfirmed reports whether nothing shows yet that the disseminator of sent works.
// Only validators receive batches. Any recent one counts, since a relay may have failed.
func (p *Pool) isUnconfirmed(sent *bundle) bool {
	if !sent.isAcknowledged {
		return true
	}
	return p.peers.Role().CanVote() && p.batches.Find(sent.key) == nil && p.batches.FindLastArrival(sent.disseminator) < sent.changedAt-p.ctx.Slot
}

// checkDelivery probes a disseminator that is late, and replaces one that has failed.
func (p *Pool) checkDelivery() {
	index := slices.IndexFunc(p.bundles, p.isUnconfirmed)
	if index < 0 {
		return
	}
	oldest, now, delay := p.bundles[index], p.ctx.Elapsed(), p.getAcknowledgmentDelay()
	node, waitingSince := oldest.disseminator, oldest.changedAt
	deadline := waitingSince + oldest.timeout
	if !oldest.isAcknowledged {
		deadline += delay - p.tuning.CollectionDelay // The acknowledgment may be in transit.
	}
	switch {
	case now < waitingSince+delay:
		p.deliveryTimer.RunBy(waitingSince + delay)
		return
	case p.peers.Detector.GetHealth(node) >= peers.Behind || now >= deadline:
		p.failureCount++
		p.recordLoss(node)
		p.requeueBundles(func(sent *bundle) bool { return sent.disseminator == node && p.isUnconfirmed(sent) })
	case p.probedSequence != oldest.sequence:
		// Its replacements may have failed with it.
		p.probedSequence = oldest.sequence
		usable := p.listUsableDisseminators()
		p.probeDisseminators(append(usable[:min(len(usable), 2*p.countPreferred(), schedule.MaxDisseminators/2)], node))
	}
	if deadline <= now || deadline > now+delay/4 {
		deadline = now + delay/4 // The disseminator's health can change earlier.
	}
	p.deliveryTimer.RunBy(deadline)
}

// reviewBundles runs after each block. It ends the bundles that are resolved, and forwards
// again those whose batch no block can still take.
func (p *Pool) reviewBundles(registry *ledger.Registry) {
	sinceSeal := p.getTimeSinceSeal()
	p.logMissedSeal(p.ctx.Elapsed() - sinceSeal)
	p.requeueBundles(func(sent *bundle) bool {
		if !slices.ContainsFunc(sent.entries, (*entry).isUnresolved) {
			if p.failureCount = 0; !p.peers.Duties.IsSuspended(sent.disseminator, peers.DutyDisseminate) {
				p.peers.Duties.RecordSuccess(sent.disseminator, peers.DutyDisseminate)
			}
			return true
		}
		// Only a block whose leader had time and budget to order the batch counts.
		if p.ctx.Elapsed()-sent.changedAt > sinceSeal+2*p.tuning.CollectionDelay && (!p.batches.WasBudgetReached() || p.batches.Find(sent.key) == nil) {
			sent.missedBlockCount++
		}
		isLost := p.isLost(sent)
		if isLost {
			p.removeRefusedEntries(sent, registry)
		}
		// Blocks limit operations, so only a lost transfer counts against the disseminator.
		if isLost && slices.ContainsFunc(sent.entries, func(pending *entry) bool { return pending.isUnresolved() && !pending.transaction.IsOperation }) {
			p.recordLoss(sent.disseminator)
		}
		return isLost
	})
}

// logMissedSeal tells how long before sealedAt the oldest transaction that the block omits has reached each stage.
func (p *Pool) logMissedSeal(sealedAt time.Duration) {
	for _, sent := range p.bundles {
		index := slices.IndexFunc(sent.entries, (*entry).isUnresolved)
		if index < 0 {
			continue
		}
		if lead := sealedAt - sent.entries[index].addedAt; lead > p.tuning.CollectionDelay {
			p.ctx.Logger.Debug("transaction missed a seal", "height", p.tip.Height, "added", lead,
				"forwarded", sealedAt-sent.sentAt, "is_acknowledged", sent.isAcknowledged,
				"last_step", sealedAt-sent.changedAt, "disseminator", sent.disseminator)
		}
		return
	}
}

// recordLoss suspends a disseminator that has lost a bundle. Without an outage or congestion as the
// cause it may be faulty, and so may the next one.
func (p *Pool) recordLoss(disseminator types.NodeID) {
	p.peers.Duties.RecordFailure(disseminator, peers.DutyDisseminate)
	p.prefersSelf = p.peers.Detector.GetHealth(disseminator) < peers.Behind && !p.peers.Timing.IsCongested()
}

func (p *Pool) isLost(sent *bundle) bool {
	switch batch := p.batches.Find(sent.key); {
	case !sent.isAcknowledged:
		return false // checkDelivery applies its timeout.
	case batch != nil:
		// A faulty disseminator can name another batch, or give it to this node only.
		return !batch.IsPending() || sent.missedBlockCount >= p.tuning.MaxMissedBlocks
	}
	return sent.missedBlockCount > 0
}

// requeueBundles removes the bundles for which isEnded holds, and puts their unresolved
// transactions before the unsent ones.
func (p *Pool) requeueBundles(isEnded func(*bundle) bool) {
	hasRequeued := false
	p.bundles = slices.DeleteFunc(p.bundles, func(sent *bundle) bool {
		if !isEnded(sent) {
			return false
		}
		if !sent.isAcknowledged {
			p.window.inFlightBytes -= sent.sizeBytes
		}
		for _, pending := range sent.entries {
			pending.isSent, hasRequeued = false, hasRequeued || pending.unresolvedCount > 0
		}
		return true
	})
	if hasRequeued {
		p.unsent, p.unsentBytes, p.byMember, p.fairCount = nil, 0, fairqueue.Queue[string, *entry]{}, 0
		for _, pending := range p.entries {
			if pending.isChecked && !pending.isSent {
				p.queueEntry(pending)
			}
		}
	}
	if len(p.unsent) > 0 {
		p.sendTimer.RunSoon()
	}
}
