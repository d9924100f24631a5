// Package limiter bounds concurrent work, and the queue in front of it.
package limiter

import (
	"context"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"marlowe.example/marrow/apitypes"
)

// Limiter is a FIFO semaphore whose queue is bounded in length and in delay.
type Limiter struct {
	permits     *semaphore.Weighted
	queuedCount atomic.Int64
	maxQueued   int64
	maxDelay    time.Duration
	overloaded  *apitypes.Problem
}

// New returns a limiter with permitCount permits. name appears in its errors.
func New(name string, permitCount, maxQueued int, maxDelay time.Duration) *Limiter {
	return &Limiter{
		permits: semaphore.NewWeighted(int64(permitCount)), maxQueued: int64(maxQueued), maxDelay: maxDelay,
		overloaded: apitypes.NewProblem(apitypes.CodeOverloaded, "the server is at its limit of concurrent %s (%d)", name, permitCount),
	}
}

// Acquire takes a permit. It fails with the problem overloaded if none is
// available before the queue's limits are reached or ctx ends.
func (l *Limiter) Acquire(ctx context.Context) error {
	if l.TryAcquire() {
		return nil
	}
	defer l.queuedCount.Add(-1)
	if l.queuedCount.Add(1) > l.maxQueued {
		return l.overloaded
	}
	return l.AcquireWithin(ctx, l.maxDelay)
}

// TryAcquire takes a permit if one is free and no request is queued.
func (l *Limiter) TryAcquire() bool { return l.permits.TryAcquire(1) }

// AcquireWithin waits for a permit for at most timeout, whatever the length of the queue.
func (l *Limiter) AcquireWithin(ctx context.Context, timeout time.Duration) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	if l.permits.Acquire(ctx, 1) != nil {
		return l.overloaded
	}
	return nil
}

// Release returns a permit.
func (l *Limiter) Release() { l.permits.Release(1) }
