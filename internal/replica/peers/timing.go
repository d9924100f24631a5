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

// connectionTiming is what the answers to probes show about one connection.
type connectionTiming struct {
	// roundTrip is the latest, measured at measuredAt. It is zero without a sample.
	roundTrip, measuredAt time.Duration
	// answerDelay and answeredAt are like roundTrip and measuredAt, but include late answers.
	answerDelay, answeredAt time.Duration
	// lateSince is when the first of the consecutive late answers arrived.
	lateSince time.Duration
	// minRoundTrip estimates the propagation delay, without queueing. It is zero while unknown.
	minRoundTrip time.Duration
	clockOffset  time.Duration
	// steadyCount counts the latest samples that were each close to the one before.
	steadyCount int
	// isListed says that Timing.answered has the instance.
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

// Timing measures round trips, and separates their propagation from their queueing.
type Timing struct {
	component
	// answered has the connected instances that have answered a probe within DistanceLifetime.
	answered []*Record
	estimate networkEstimate
}

// SetTransportRoundTrip gives a new connection the round trip that its transport has measured. Unlike
// a probe's, it includes no wait for a core, so an overloaded host is not mistaken for a distant one.
// Behind a proxy it is too low, until steady probes replace it.
func (m *Timing) SetTransportRoundTrip(peer wire.Peer, roundTrip time.Duration) {
	if found := m.table.FindRecord(peer); found != nil {
		found.minRoundTrip = min(roundTrip, m.tuning.MaxPropagation)
	}
}

func (m *Timing) recordRoundTrip(sender *Record, roundTrip time.Duration, remoteClock time.Time) {
	followsLateAnswer := sender.wasLate && sender.ConfirmedAt >= sender.lateSince
	sender.answerDelay, sender.answeredAt = roundTrip, m.ctx.Elapsed()
	if !sender.isListed {
		sender.isListed, m.answered = true, append(m.answered, sender)
	}
	// A later answer measures a pause or a partition, unless its probe has followed another such answer.
	isLate := roundTrip > 2*m.table.Probes.GetTimeout()
	if isLate && !sender.wasLate {
		sender.lateSince = m.ctx.Elapsed()
	}
	if sender.wasLate = isLate; isLate && !followsLateAnswer {
		return
	}
	if sender.minRoundTrip == 0 {
		sender.minRoundTrip = m.tuning.MaxPropagation
	}
	if sender.steadyCount++; (roundTrip - sender.roundTrip).Abs() > roundTrip/8 {
		sender.steadyCount = 0
	}
	// Queueing varies, so a delay that stays the same is a longer route.
	if sender.steadyCount >= minSteadyCount {
		sender.minRoundTrip = min(sender.roundTrip, m.tuning.MaxPropagation)
	}
	sender.roundTrip, sender.measuredAt, sender.minRoundTrip = roundTrip, m.ctx.Elapsed(), min(sender.minRoundTrip, roundTrip)
	if !isLate {
		sender.clockOffset = remoteClock.Sub(m.ctx.Now().Add(-roundTrip / 2))
	}
}

func (m *Timing) hasRecentSample(target *Record) bool {
	return target.roundTrip > 0 && m.ctx.Elapsed()-target.measuredAt < m.tuning.SampleLifetime
}

func (m *Timing) estimateNetwork() *networkEstimate {
	now := m.ctx.Elapsed()
	if now < m.estimate.expiresAt {
		return &m.estimate
	}
	m.estimate.expiresAt = now + m.tuning.EstimateLifetime
	m.answered = slices.DeleteFunc(m.answered, func(source *Record) bool {
		source.isListed = now-source.answeredAt < m.tuning.DistanceLifetime
		return !source.isListed
	})
	distances := m.listSamples(func(source *Record) (time.Duration, bool) {
		return source.minRoundTrip, now-source.measuredAt < m.tuning.DistanceLifetime
	})
	m.estimate.propagation = distances.FindQuantile(2, 3)
	excesses := m.listSamples(func(source *Record) (time.Duration, bool) {
		return source.roundTrip - source.minRoundTrip, m.hasRecentSample(source)
	})
	if len(excesses) > 0 {
		m.estimate.probeQueueing = min(excesses.FindMedian(), m.tuning.MaxQueueing)
	}
	m.estimate.queueing = max(m.estimate.probeQueueing, m.ctx.GetLag())
	return &m.estimate
}

// listSamples returns at most one sample for each validator that has recently answered a probe, however
// many instances it runs. getValue reports whether the instance has a value.
func (m *Timing) listSamples(getValue func(*Record) (time.Duration, bool)) (samples quantile.Samples[time.Duration]) {
	t := m.table
	for _, source := range m.answered {
		if node := source.Peer.Node; source.roundTrip > 0 && t.GetStake(node) > 0 {
			if value, hasValue := getValue(source); hasValue && (!t.Pairs.hasPairs() || t.FindPreferredRecord(node) == source) {
				samples.Add(value, t.GetStake(node))
			}
		}
	}
	return samples
}

// TypicalRoundTrip returns the time within which a quorum has recently answered. It is capped.
func (m *Timing) TypicalRoundTrip() time.Duration {
	estimate := m.estimateNetwork()
	return estimate.propagation + estimate.queueing
}

// TypicalPropagation is TypicalRoundTrip without the queueing, so overload does not raise it.
func (m *Timing) TypicalPropagation() time.Duration { return m.estimateNetwork().propagation }

// IsCongested reports whether the probes of most of the stake wait for a link or a core. A late
// message then says little about its sender or its path.
func (m *Timing) IsCongested() bool {
	return m.estimateNetwork().queueing >= m.tuning.CongestedQueueing
}

// getSlowRoundTrip does not count the distance of a remote validator against it.
func (m *Timing) getSlowRoundTrip(target *Record) time.Duration {
	estimate := m.estimateNetwork()
	return m.tuning.SlowMargin + 2*max(estimate.propagation, target.minRoundTrip) + 3*estimate.queueing
}

// GetTypicalSlowRoundTrip returns the round trip above which a validator at the typical distance is Slow.
func (m *Timing) GetTypicalSlowRoundTrip() time.Duration { return m.getSlowRoundTrip(&Record{}) }

// EstimateLatency returns the one-way delay to node, with the network's recent queueing.
func (m *Timing) EstimateLatency(node types.NodeID) time.Duration {
	if m.table.IsSelf(node) {
		return 0
	}
	estimate := m.estimateNetwork()
	propagation := estimate.propagation
	if preferred := m.table.FindPreferredRecord(node); preferred != nil && preferred.minRoundTrip > 0 && m.table.Sites.IsWideArea() {
		propagation = preferred.minRoundTrip
	}
	// The median queueing is less than what a message meets in the burst before a seal.
	return propagation/2 + min(2*estimate.probeQueueing, m.tuning.MaxBurstQueueing)
}

// EstimatePropagation returns the round trip to peer without queueing.
func (m *Timing) EstimatePropagation(peer wire.Peer) time.Duration {
	if found := m.table.FindRecord(peer); found != nil && found.minRoundTrip > 0 {
		return found.minRoundTrip
	}
	return m.TypicalPropagation()
}

// GetTiming returns the last round trip to node, and how far its clock is ahead.
func (m *Timing) GetTiming(node types.NodeID) (roundTrip, clockOffset time.Duration) {
	if preferred := m.table.FindPreferredRecord(node); preferred != nil {
		return preferred.roundTrip, preferred.clockOffset
	}
	return 0, 0
}
