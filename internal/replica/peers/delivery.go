package peers

import (
	"time"

	"marlowe.example/marrow/internal/replica/wire"
)

// Delivery is how an instance has answered the resolver's requests on its present connection.
type Delivery struct {
	// PendingBytes have been requested, and have neither arrived nor timed out.
	PendingBytes int
	// FailureCount counts the refused and overdue requests since the last timely, valid response.
	FailureCount int
	// AvoidedUntil is the elapsed time until which every other source is preferable.
	AvoidedUntil time.Duration
}

// FindDelivery returns the record that the resolver updates, or nil unless peer is connected.
func (t *Table) FindDelivery(peer wire.Peer) *Delivery {
	if found := t.find(peer); found != nil {
		return &found.delivery
	}
	return nil
}

// EstimatePropagation returns the round trip to peer without queueing.
func (t *Table) EstimatePropagation(peer wire.Peer) time.Duration {
	if found := t.find(peer); found != nil && found.minRoundTrip > 0 {
		return found.minRoundTrip
	}
	return t.TypicalPropagation()
}

// MeasureLinkQueueing probes a few peers, and passes done the least excess of a round trip over its
// propagation, up to maxQueueing. Only the node's own link and cores delay all the answers.
func (t *Table) MeasureLinkQueueing(maxQueueing time.Duration, done func(queueing time.Duration)) {
	const sampleCount = 3
	sample, startedAt := t.SampleLive(sampleCount), t.ctx.Elapsed()
	var propagation time.Duration
	for _, peer := range sample {
		t.Probe(peer.Node)
		propagation = max(propagation, t.EstimatePropagation(peer))
	}
	t.ctx.After(propagation+maxQueueing, func() {
		queueing := maxQueueing
		for _, peer := range sample {
			if probed := t.findPreferred(peer.Node); probed != nil && probed.measuredAt >= startedAt {
				queueing = min(queueing, probed.roundTrip-probed.minRoundTrip)
			}
		}
		done(queueing)
	})
}
