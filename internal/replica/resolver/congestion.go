package resolver

import "time"

// maxLinkIdleSlots is the longest pause of a link that still counts as delivering.
const maxLinkIdleSlots = 2

// duplicateLatencyFactor is the multiple of its SyncLatency after which a slow source may duplicate a request to
// another slow one. Responses differ in size, so a lower value duplicates each large one.
const duplicateLatencyFactor = 4

// linkActivity is the last sample of the bytes received from all peers, and when it was last seen to change.
type linkActivity struct {
	receivedBytes uint64
	changedAt     time.Duration
}

// isOwnLinkCongested reports whether the connection of overdue is still open, data still arrives, and
// each other connected peer has an open request and a failure since its last timely response.
func (r *Resolver) isOwnLinkCongested(overdue *attempt) bool {
	if r.peers.FindDelivery(overdue.peer) != overdue.delivery {
		return false
	}
	var receivedBytes uint64
	for _, peer := range r.peers.ListConnected() {
		delivery := r.peers.FindDelivery(peer)
		if peer != overdue.peer && (delivery == nil || delivery.PendingBytes == 0 || delivery.FailureCount == 0) {
			return false
		}
		receivedBytes += r.ctx.GetReceivedBytes(peer)
	}
	now := r.ctx.Elapsed()
	if receivedBytes != r.link.receivedBytes {
		r.link = linkActivity{receivedBytes: receivedBytes, changedAt: now}
	}
	return receivedBytes > 0 && now-r.link.changedAt < maxLinkIdleSlots*r.ctx.Slot
}

// recordSyncLatency updates the source of a, whose response has arrived. A slow source stays slow until it
// responds within BackgroundHedgeDelay of a.expectedAt plus the server's wait, or sends no response before SlowUntil.
func (r *Resolver) recordSyncLatency(a *attempt, response *Envelope) {
	now, delivery, threshold := r.ctx.Elapsed(), a.delivery, r.tuning.SlowSourceLatency
	if now < delivery.SlowUntil {
		threshold = min(threshold, a.expectedAt-a.sentAt+response.getServerWait()+r.tuning.BackgroundHedgeDelay)
		r.resumeThrottledTasks()
	}
	a.isAnswered, delivery.AnsweredRequestAt = true, max(delivery.AnsweredRequestAt, a.sentAt)
	if response.IsRefused && now-a.sentAt <= threshold {
		return // A refusal is too small to show the rate of the link.
	}
	delivery.SyncLatency, delivery.SlowUntil = now-a.sentAt, 0
	if delivery.SyncLatency > threshold {
		delivery.SlowUntil = now + 2*min(max(delivery.SyncLatency, r.tuning.SlowSourceLatency), r.tuning.ResponseTimeout)
	}
}

// resumeThrottledTasks queues the tasks that have found only throttled sources.
func (r *Resolver) resumeThrottledTasks() {
	for _, t := range r.throttledTasks {
		t.isInThrottledTasks = false
		t.continueTask()
	}
	r.throttledTasks = nil
}

// isThrottled reports whether candidate is slow, and either has an unanswered sync request, or would duplicate a
// recent request of t to a slow source. A source that responds in time is never throttled, whatever the others do.
func (t *Task) isThrottled(candidate source, now time.Duration) bool {
	delivery := candidate.delivery
	if now >= delivery.SlowUntil || !t.isPaced() || t.class == Blocking {
		return false
	}
	for _, last := range t.attempts {
		if !last.isAnswered && now < last.delivery.SlowUntil && now < last.sentAt+duplicateLatencyFactor*delivery.SyncLatency {
			return true
		}
	}
	return delivery.AnsweredRequestAt < delivery.LastRequestAt
}
