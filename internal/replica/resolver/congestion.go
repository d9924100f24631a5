package resolver

import "time"

// maxLinkIdleSlots is the longest pause of a link that still counts as delivering.
const maxLinkIdleSlots = 2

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
