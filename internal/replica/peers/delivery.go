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

// Deliveries has the Delivery of each connection.
type Deliveries struct{ component }

// FindDelivery returns the record that the resolver updates, or nil unless peer is connected.
func (d *Deliveries) FindDelivery(peer wire.Peer) *Delivery {
	if found := d.table.FindRecord(peer); found != nil {
		return &found.delivery
	}
	return nil
}

// IsStalled reports whether peer has failed to serve requests for longer than any queueing explains.
func (d *Deliveries) IsStalled(peer wire.Peer) bool {
	delivery, now := d.FindDelivery(peer), d.ctx.Elapsed()
	isUnserved := delivery != nil && delivery.UnservedSince != 0 && now-delivery.UnservedSince > d.tuning.MaxQueueing
	return isUnserved && now < delivery.AvoidedUntil && !d.table.Timing.IsCongested()
}
