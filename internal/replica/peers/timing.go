package peers

import (
	"slices"
	"time"

	"marlowe.example/marrow/internal/base/quantile"
	"marlowe.example/marrow/internal/replica/wire"
	"marlowe.example/marrow/types"
)

// minSteadyCount repetitions of a round trip replace a lower minimum.
const minSteadyCount = 2

// timing is what the answers to probes show about one connection.
type timing struct {
	// roundTrip is the latest, measured at measuredAt. It is zero without a sample.
	roundTrip, measuredAt time.Duration
	// answerDelay and answeredAt are like roundTrip and measuredAt, but include late answers.
	answerDelay, answeredAt time.Duration
	// minRoundTrip estimates the propagation delay, without queueing. It is zero while unknown.
	minRoundTrip time.Duration
	clockOffset  time.Duration
	// steadyCount counts the latest samples that were each close to the one before.
	steadyCount int
	// isListed says that Table.answered has the instance.
	isListed bool
	// receivedBytes is the last sample of the connection's counter, and receivedAt when it was last seen to change.
	receivedBytes uint64
	receivedAt    time.Duration
}

// networkEstimate summarizes the validators' timings, weighted by stake.
type networkEstimate struct {
	// propagation is the minRoundTrip within which two thirds of the measured stake are. The
	// median would hide the other sites from a site with half of it. probeQueueing is the median
	// excess over minRoundTrip. A slow minority changes neither, and overload changes the second.
	propagation, probeQueueing time.Duration
	// queueing is the higher of probeQueueing and the lag of the own loop.
	queueing  time.Duration
	expiresAt time.Duration
}

// SetTransportRoundTrip gives a new connection the round trip that its transport has measured. Unlike
// a probe's, it includes no wait for a core, so a crowded host is not mistaken for a distant one.
// Behind a proxy it is too low, until steady probes replace it.
func (t *Table) SetTransportRoundTrip(peer wire.Peer, roundTrip time.Duration) {
	if found := t.find(peer); found != nil {
		found.minRoundTrip = min(roundTrip, t.tuning.MaxPropagation)
	}
}

func (t *Table) recordRoundTrip(sender *instance, roundTrip time.Duration, remoteClock time.Time) {
	sender.answerDelay, sender.answeredAt = roundTrip, t.ctx.Elapsed()
	if !sender.isListed {
		sender.isListed, t.answered = true, append(t.answered, sender)
	}
	// A later answer measures a pause or a partition, not the network.
	if sender.wasLate = roundTrip > 2*t.getProbeTimeout(); sender.wasLate {
		return
	}
	if sender.minRoundTrip == 0 {
		sender.minRoundTrip = t.tuning.MaxPropagation
	}
	if sender.steadyCount++; (roundTrip - sender.roundTrip).Abs() > roundTrip/8 {
		sender.steadyCount = 0
	}
	// Queueing varies, so a delay that stays the same is a longer route.
	if sender.steadyCount >= minSteadyCount {
		sender.minRoundTrip = min(sender.roundTrip, t.tuning.MaxPropagation)
	}
	sender.roundTrip, sender.measuredAt, sender.minRoundTrip = roundTrip, t.ctx.Elapsed(), min(sender.minRoundTrip, roundTrip)
	sender.clockOffset = remoteClock.Sub(t.ctx.Now().Add(-roundTrip / 2))
}

func (t *Table) hasRecentSample(target *instance) bool {
	return target.roundTrip > 0 && t.ctx.Elapsed()-target.measuredAt < t.tuning.SampleLifetime
}

func (t *Table) estimateNetwork() *networkEstimate {
	now := t.ctx.Elapsed()
	if now < t.estimate.expiresAt {
		return &t.estimate
	}
	t.estimate.expiresAt = now + t.tuning.EstimateLifetime
	t.answered = slices.DeleteFunc(t.answered, func(source *instance) bool {
		source.isListed = now-source.answeredAt < t.tuning.DistanceLifetime
		return !source.isListed
	})
	distances := t.listSamples(func(source *instance) (time.Duration, bool) {
		return source.minRoundTrip, now-source.measuredAt < t.tuning.DistanceLifetime
	})
	t.estimate.propagation = distances.FindQuantile(2, 3)
	excesses := t.listSamples(func(source *instance) (time.Duration, bool) {
		return source.roundTrip - source.minRoundTrip, t.hasRecentSample(source)
	})
	if len(excesses) > 0 {
		t.estimate.probeQueueing = min(excesses.FindMedian(), t.tuning.MaxQueueing)
	}
	t.estimate.queueing = max(t.estimate.probeQueueing, t.ctx.GetLag())
	return &t.estimate
}

// listSamples returns at most one sample for each validator that has recently answered a probe, however
// many instances it runs. getValue reports whether the instance has a value.
func (t *Table) listSamples(getValue func(*instance) (time.Duration, bool)) (samples quantile.Samples[time.Duration]) {
	for _, source := range t.answered {
		if node := source.peer.Node; source.roundTrip > 0 && t.getStake(node) > 0 {
			if value, hasValue := getValue(source); hasValue && (!t.hasPairs() || t.findPreferred(node) == source) {
				samples.Add(value, t.getStake(node))
			}
		}
	}
	return samples
}

// TypicalRoundTrip returns the time within which a quorum has recently answered. It is capped.
func (t *Table) TypicalRoundTrip() time.Duration {
	estimate := t.estimateNetwork()
	return estimate.propagation + estimate.queueing
}

// TypicalPropagation is TypicalRoundTrip without the queueing, so overload does not raise it.
func (t *Table) TypicalPropagation() time.Duration { return t.estimateNetwork().propagation }

// IsCongested reports whether the probes of most of the stake wait for a link or a core. A late
// message then says little about its sender or its path.
func (t *Table) IsCongested() bool { return t.estimateNetwork().queueing >= t.tuning.CongestedQueueing }

// EstimateLatency returns the one-way delay to node, with the network's recent queueing.
func (t *Table) EstimateLatency(node types.NodeID) time.Duration {
	if t.IsSelf(node) {
		return 0
	}
	estimate := t.estimateNetwork()
	propagation := estimate.propagation
	if preferred := t.findPreferred(node); preferred != nil && preferred.minRoundTrip > 0 && t.IsWideArea() {
		propagation = preferred.minRoundTrip
	}
	// The median queueing is less than what a message meets in the burst before a seal.
	return propagation/2 + min(2*estimate.probeQueueing, t.tuning.MaxBurstQueueing)
}

// GetTiming returns the last round trip to node, and how far its clock is ahead.
func (t *Table) GetTiming(node types.NodeID) (roundTrip, clockOffset time.Duration) {
	if preferred := t.findPreferred(node); preferred != nil {
		return preferred.roundTrip, preferred.clockOffset
	}
	return 0, 0
}

// EstimateClockOffset returns how far the local clock is ahead of the median, by stake, of
// the validators that have answered a probe.
func (t *Table) EstimateClockOffset() time.Duration {
	offsets := t.listSamples(func(source *instance) (time.Duration, bool) { return -source.clockOffset, true })
	return offsets.FindMedian()
}
