package peers

import "time"

// EstimateOwnQueueing returns the queueing that the answers of three quarters of the recently measured
// stake have in common, and whose probable cause is therefore at this node. It includes the late
// answers, because a long queue delivers no others.
func (m *Timing) EstimateOwnQueueing() time.Duration {
	return m.listSamples(func(source *Record) (time.Duration, bool) {
		isRecent := m.ctx.Elapsed()-source.answeredAt < m.tuning.SampleLifetime
		return source.answerDelay - source.minRoundTrip, isRecent
	}).FindQuantile(1, 4)
}

// MeasureLinkQueueing probes a few peers, and passes done the least excess of a round trip over its
// propagation, up to maxQueueing. Only the node's own link and cores delay all the answers.
func (m *Timing) MeasureLinkQueueing(maxQueueing time.Duration, done func(queueing time.Duration)) {
	const sampleCount = 3
	sample, startedAt := m.table.Detector.SampleLive(sampleCount), m.ctx.Elapsed()
	var propagation time.Duration
	for _, peer := range sample {
		m.table.Probes.Probe(peer.Node)
		propagation = max(propagation, m.EstimatePropagation(peer))
	}
	m.ctx.After(propagation+maxQueueing, func() {
		queueing := maxQueueing
		for _, peer := range sample {
			if probed := m.table.FindPreferredRecord(peer.Node); probed != nil && probed.measuredAt >= startedAt {
				queueing = min(queueing, probed.roundTrip-probed.minRoundTrip)
			}
		}
		done(queueing)
	})
}
