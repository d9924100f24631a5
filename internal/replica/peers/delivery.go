package peers

import (
	"cmp"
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
	// UnservedSince is the elapsed time of the first refused or overdue request since the last valid response, or zero.
	UnservedSince time.Duration
	// LastRequestAt is when the last sync request was sent, and AnsweredRequestAt the same for the last answered one.
	LastRequestAt, AnsweredRequestAt time.Duration
	// SyncLatency is the response time of the last answered sync request. It limits further ones before SlowUntil.
	SyncLatency, SlowUntil time.Duration
}

// RecordFailure counts a refused or overdue request, and avoids the instance for penalty from now.
func (d *Delivery) RecordFailure(now, penalty time.Duration) {
	d.FailureCount++
	d.AvoidedUntil, d.UnservedSince = now+penalty, cmp.Or(d.UnservedSince, now)
}

// FindDelivery returns the record that the resolver updates, or nil unless peer is connected.
func (t *Table) FindDelivery(peer wire.Peer) *Delivery {
	if found := t.find(peer); found != nil {
		return &found.delivery
	}
	return nil
}

// IsStalled reports whether peer has failed to serve requests for longer than any queueing explains.
func (t *Table) IsStalled(peer wire.Peer) bool {
	delivery, now := t.FindDelivery(peer), t.ctx.Elapsed()
	isUnserved := delivery != nil && delivery.UnservedSince != 0 && now-delivery.UnservedSince > t.tuning.MaxQueueing
	return isUnserved && now < delivery.AvoidedUntil && !t.IsCongested()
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
