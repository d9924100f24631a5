package peers

import "time"

// EstimateOwnQueueing returns the queueing that the answers of three quarters of the recently measured
// stake have in common, and whose probable cause is therefore at this node. It includes the late
// answers, because a long queue delivers no others.
func (t *Table) EstimateOwnQueueing() time.Duration {
	return t.listSamples(func(source *instance) (time.Duration, bool) {
		isRecent := t.ctx.Elapsed()-source.answeredAt < t.tuning.SampleLifetime
		return source.answerDelay - source.minRoundTrip, isRecent
	}).FindQuantile(1, 4)
}
