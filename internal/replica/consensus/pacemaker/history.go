package pacemaker

import (
	"maps"
	"slices"
	"time"

	"marlowe.example/marrow/internal/replica/peers"
	"marlowe.example/marrow/types"
)

const (
	// scaleGrowth is also the margin that the limits keep over a finalized view's usage.
	scaleGrowth = 1.5
	scaleDecay  = 0.5
	maxScale    = 8
	// maxScaleWithFinality keeps a validator whose clock is wrong from slowing the
	// view changes that need it.
	maxScaleWithFinality = 2

	// maxMeasuredScale bounds what one slow view change can cause. From overloadScale on,
	// the network counts as overloaded.
	maxMeasuredScale = 4
	overloadScale    = 2

	// After maxOptionalViewChanges without finality, a view is no longer ended merely to save
	// time. Wrong verdicts could otherwise change views as fast as the network allows.
	maxOptionalViewChanges = 8

	// A leader that has failed counts as slow for suspensionSlots, and for twice as
	// long after each further failure.
	suspensionSlots        = 32
	maxSuspensionDoublings = 6
)

// history is what earlier views have shown about the network and the leaders.
type history struct {
	// scale multiplies the limits.
	scale float64
	// failedViewCount counts the views that were left since the last finalized block.
	failedViewCount int
	// failures has the leaders that answered probes, but did not finalize their last view.
	failures map[types.NodeID]failure
}

type failure struct {
	count          int
	suspendedUntil time.Duration
}

func (h *history) scaleLimit(limit time.Duration) time.Duration {
	return time.Duration(float64(limit) * h.scale)
}

// recordOutcome runs on leaving a view. That takes a quorum, so a halt changes nothing.
func (p *Pacemaker) recordOutcome(now time.Duration) {
	h, view := &p.history, &p.view
	if view.hasFinality {
		delete(h.failures, view.Leader)
		h.failedViewCount = 0
		h.scale = min(max(h.scale*scaleDecay, view.usage*scaleGrowth, 1), max(h.scale, maxScaleWithFinality))
		return
	}
	h.failedViewCount++
	// A view change is one round of signatures, like each step of a view. A much longer
	// one measures a halt instead.
	if view.timeout != nil && now-view.timeout.startedAt < stallSlots*p.slot {
		usage := float64(now-view.timeout.startedAt) / float64(p.getIdleLimit())
		h.scale = max(h.scale, min(usage*scaleGrowth, maxMeasuredScale))
	}
	hasFailed := view.timeout != nil && (view.timeout.isLate || view.timeout.isRefusal)
	if !hasFailed || p.assessLeader(now, view.Leader) >= peers.Behind {
		return
	}
	previous := h.failures[view.Leader]
	// A leader that fails again may be faulty, which says nothing about the network.
	if view.timeout.isLate && previous.count == 0 {
		h.scale = min(h.scale*scaleGrowth, maxScale)
	}
	duration := suspensionSlots * p.slot << min(previous.count, maxSuspensionDoublings)
	h.failures[view.Leader] = failure{count: previous.count + 1, suspendedUntil: now + duration}
	// Not all of so many leaders can be faulty, so the network is the cause.
	if failed := types.NewBitmap(slices.Collect(maps.Keys(h.failures))...); view.Set.ExceedsThird(view.Set.SumStake(failed)) {
		clear(h.failures)
	}
}

// assessLeader adds to the detector's verdict the performance of node as a leader, and
// the scale, which follows a sudden overload sooner than the detector's round trips do.
func (p *Pacemaker) assessLeader(now time.Duration, node types.NodeID) peers.Health {
	health, silence := p.detector.GetHealth(node), p.detector.GetSilence(node)
	mayStillAnswer := silence > 0 && silence < p.history.scaleLimit(p.slot/2)-p.slot/4
	isSuspended := now < p.history.failures[node].suspendedUntil
	if (health == peers.Down && mayStillAnswer) || (health == peers.Healthy && isSuspended) {
		return peers.Slow
	}
	return health
}
