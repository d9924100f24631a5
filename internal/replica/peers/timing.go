package peers

import (
	"slices"
	"time"

	"marlowe.example/marrow/types"
)

// sampleLifetimeSlots is how long a round trip counts towards the network's estimate.
const sampleLifetimeSlots = 8

// minSteadyCount repetitions of a round trip replace a lower minimum.
const minSteadyCount = 2

// timing is what the answers to probes show about one connection.
type timing struct {
	// roundTrip is the latest, measured at measuredAt. It is zero without a sample.
	roundTrip, measuredAt time.Duration
	// minRoundTrip estimates the propagation delay, without queueing.
	minRoundTrip time.Duration
	clockOffset  time.Duration
	// steadyCount counts the latest samples that were each close to the one before.
	steadyCount int
}

// networkEstimate summarizes the recent timings of all connections.
type networkEstimate struct {
	// propagation is the mean of minRoundTrip. queueing is the median excess over it,
	// so that a minority of slow peers does not change it, and general overload does.
	propagation, queueing time.Duration
	expiresAt             time.Duration
}

func (t *Table) recordRoundTrip(sender *instance, roundTrip time.Duration, remoteClock time.Time) {
	// A later answer measures a pause or a partition, not the network.
	if sender.wasLate = roundTrip > 2*t.getProbeTimeout(); sender.wasLate {
		return
	}
	if sender.roundTrip == 0 {
		sender.minRoundTrip = t.getMaxPropagation()
	}
	if sender.steadyCount++; (roundTrip - sender.roundTrip).Abs() > roundTrip/8 {
		sender.steadyCount = 0
	}
	// Queueing varies, so a delay that stays the same is a longer route.
	if sender.steadyCount >= minSteadyCount {
		sender.minRoundTrip = min(sender.roundTrip, t.getMaxPropagation())
	}
	sender.roundTrip, sender.measuredAt, sender.minRoundTrip = roundTrip, t.ctx.Elapsed(), min(sender.minRoundTrip, roundTrip)
	sender.clockOffset = remoteClock.Sub(t.ctx.Now().Add(-roundTrip / 2))
}

// getMaxPropagation is the longest round trip that is taken for distance.
func (t *Table) getMaxPropagation() time.Duration { return t.ctx.Slot / 10 }

func (t *Table) hasRecentSample(target *instance) bool {
	return target.roundTrip > 0 && t.ctx.Elapsed()-target.measuredAt < sampleLifetimeSlots*t.ctx.Slot
}

func (t *Table) estimateNetwork() *networkEstimate {
	if t.ctx.Elapsed() < t.estimate.expiresAt {
		return &t.estimate
	}
	t.estimate.expiresAt = t.ctx.Elapsed() + t.ctx.Slot/8
	var propagationSum time.Duration
	var excesses []time.Duration
	for _, candidate := range t.connected {
		if t.hasRecentSample(candidate) {
			propagationSum += candidate.minRoundTrip
			excesses = append(excesses, candidate.roundTrip-candidate.minRoundTrip)
		}
	}
	if len(excesses) > 0 {
		t.estimate.propagation, t.estimate.queueing = propagationSum/time.Duration(len(excesses)), findMedian(excesses)
	}
	return &t.estimate
}

// findMedian sorts durations, which must not be empty.
func findMedian(durations []time.Duration) time.Duration {
	slices.Sort(durations)
	return durations[len(durations)/2]
}

// TypicalRoundTrip returns the recent round trip to an average peer.
func (t *Table) TypicalRoundTrip() time.Duration {
	estimate := t.estimateNetwork()
	return estimate.propagation + estimate.queueing
}

// TypicalPropagation is TypicalRoundTrip without the queueing, so overload does not raise it.
func (t *Table) TypicalPropagation() time.Duration { return t.estimateNetwork().propagation }

// EstimateLatency returns the one-way delay to node, with the network's recent queueing.
func (t *Table) EstimateLatency(node types.NodeID) time.Duration {
	if t.IsSelf(node) {
		return 0
	}
	estimate := t.estimateNetwork()
	propagation := estimate.propagation
	if preferred := t.findPreferred(node); preferred != nil && preferred.roundTrip > 0 && t.IsWideArea() {
		propagation = preferred.minRoundTrip
	}
	// The median queueing is less than what a message meets in the burst before a seal.
	return propagation/2 + min(2*estimate.queueing, t.ctx.Slot/20)
}

// GetTiming returns the last round trip to node, and how far its clock is ahead.
func (t *Table) GetTiming(node types.NodeID) (roundTrip, clockOffset time.Duration) {
	if preferred := t.findPreferred(node); preferred != nil {
		return preferred.roundTrip, preferred.clockOffset
	}
	return 0, 0
}

// EstimateClockOffset returns how far the local clock is ahead of the median
// clock of the peers that have answered a probe.
func (t *Table) EstimateClockOffset() time.Duration {
	var offsets []time.Duration
	for _, candidate := range t.connected {
		if candidate.roundTrip > 0 {
			offsets = append(offsets, -candidate.clockOffset)
		}
	}
	if len(offsets) == 0 {
		return 0
	}
	return findMedian(offsets)
}
