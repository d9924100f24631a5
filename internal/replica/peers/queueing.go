package peers

import "time"

// listExcesses returns by how much the recent round trips exceed their minimum.
func (t *Table) listExcesses() []sample {
	return t.listSamples(func(source *instance) (time.Duration, bool) {
		return source.roundTrip - source.minRoundTrip, t.hasRecentSample(source)
	})
}

// EstimateOwnQueueing returns the queueing that the answers of three quarters of the recently
// measured stake have in common, and whose probable cause is therefore at this node.
func (t *Table) EstimateOwnQueueing() time.Duration { return findQuantile(t.listExcesses(), 1, 4) }
