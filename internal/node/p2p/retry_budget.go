package p2p

import "time"

const (
	// A node earns one retry per backgroundDialInterval, and saves up to maxRetryCredit.
	backgroundDialInterval = 200 * time.Millisecond
	maxRetryCredit         = 16
	// retriesPerRecovery are earned when a failed address is connected again, by a dial of either end. So the
	// retries multiply after a partition, but one node's return causes only a few dials to the others.
	retriesPerRecovery = 4

	// All intervals between retries grow with the number of connected peers, from peersPerSlowdown on and up to
	// maxSlowdown times. Those peers dial the failed addresses too, and a node that returns dials by itself.
	peersPerSlowdown = 16
	maxSlowdown      = 10
)

// retryBudget limits the dials that follow a failed one, for all addresses together.
type retryBudget struct {
	credit    float64
	updatedAt time.Time
	// slowdown is that of the last advance.
	slowdown float64
}

// advance adds the credit that a node with peerCount connections has earned until now.
func (b *retryBudget) advance(now time.Time, peerCount int) {
	b.slowdown = min(max(float64(peerCount)/peersPerSlowdown, 1), maxSlowdown)
	b.addCredit(float64(now.Sub(b.updatedAt)) / float64(b.scaleInterval(backgroundDialInterval)))
	b.updatedAt = now
}

func (b *retryBudget) addCredit(credit float64) { b.credit = min(b.credit+credit, maxRetryCredit) }

func (b *retryBudget) scaleInterval(interval time.Duration) time.Duration {
	return time.Duration(float64(interval) * b.slowdown)
}

// takeRetries returns how many of requestedCount retries may start.
func (b *retryBudget) takeRetries(requestedCount int) int {
	count := min(requestedCount, int(b.credit))
	b.credit -= float64(count)
	return count
}

// getDelay returns the time from the last advance until a retry may start.
func (b *retryBudget) getDelay() time.Duration {
	return time.Duration(max(1-b.credit, 0) * float64(b.scaleInterval(backgroundDialInterval)))
}
