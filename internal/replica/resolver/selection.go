package resolver

import (
	"slices"
	"time"

	"marlowe.example/marrow/internal/base/backoff"
	"marlowe.example/marrow/internal/replica/peers"
	"marlowe.example/marrow/internal/replica/wire"
)

// source is a connected peer, or for a relayed request any listed one.
type source struct {
	peer     wire.Peer
	delivery *peers.Delivery
}

// sourceRank orders sources lexicographically. The zero value is the best possible.
type sourceRank [7]int

func convertToInt(condition bool) int {
	if condition {
		return 1
	}
	return 0
}

func (t *Task) rankSource(candidate source, now time.Duration) sourceRank {
	r, node, delivery := t.resolver, candidate.peer.Node, candidate.delivery
	requestCount := 0
	if last := t.attempts[node]; last != nil {
		requestCount = last.requestCount
	}
	// A sync uses a source again once it is no longer avoided. It may need that link, and nothing else would clear the record.
	hasFailed := delivery.FailureCount > 0 && !t.isPaced()
	return sourceRank{
		requestCount,
		convertToInt(now < delivery.AvoidedUntil || r.peers.IsSilent(node)),
		convertToInt(delivery.PendingBytes >= r.tuning.PeerBacklogBytes),
		convertToInt(!r.peers.IsSameSite(node)),
		convertToInt(hasFailed),
		delivery.PendingBytes,
		int(r.peers.GetHealth(node)),
	}
}

// selectSource returns the best source that may be asked now, or nil. Ties are broken at random.
func (t *Task) selectSource() (best *source) {
	r, candidates := t.resolver, slices.Clone(t.listSources())
	now := r.ctx.Elapsed()
	var bestRank sourceRank
	hasThrottledSource := false
	for count := len(candidates); count > 0 && (best == nil || bestRank != sourceRank{}); count-- {
		index := r.ctx.Random().IntN(count)
		candidate := source{peer: candidates[index], delivery: r.peers.FindDelivery(candidates[index])}
		candidates[index] = candidates[count-1]
		if candidate.delivery == nil && t.kind.IsRelayedRequest() {
			candidate.delivery = new(peers.Delivery) // Only a connection has a record.
		}
		last := t.attempts[candidate.peer.Node]
		isTooSoon := last != nil && (now < last.repeatAt || t.onFailure != nil)
		if candidate.delivery == nil || isTooSoon || (r.ctx.IsBlocked(candidate.peer.Node) && !t.usesBlocked) {
			continue
		}
		if t.isThrottled(candidate, now) {
			hasThrottledSource = true
			continue
		}
		if rank := t.rankSource(candidate, now); best == nil || slices.Compare(rank[:], bestRank[:]) < 0 {
			best, bestRank = new(candidate), rank
		}
	}
	if best == nil && hasThrottledSource && !t.isInThrottledTasks {
		t.isInThrottledTasks, r.throttledTasks = true, append(r.throttledTasks, t)
	}
	return best
}

// waitForSource queues the task again when a backoff ends. It also polls, since peers connect
// and their blocks expire without a call of RefreshSources.
func (t *Task) waitForSource() {
	now, delay := t.resolver.ctx.Elapsed(), t.resolver.tuning.MaxBackoff
	for _, last := range t.attempts {
		if last.repeatAt > now {
			delay = min(delay, last.repeatAt-now)
		}
	}
	t.sourceTimer.RunAt(now + delay)
}

// computeBackoff doubles base for each request after the first, up to MaxBackoff.
func (r *Resolver) computeBackoff(base time.Duration, requestCount int) time.Duration {
	return backoff.Policy{Initial: base, Max: r.tuning.MaxBackoff}.GetDelay(requestCount - 1)
}
