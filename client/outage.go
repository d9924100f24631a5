package client

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"marlowe.example/marrow/apitypes"
	"marlowe.example/marrow/internal/base/backoff"
)

const (
	// Fewer calls than minPolledWaiters find a returning node as cheaply by their own retries.
	minPolledWaiters = 4
	// Polls are outagePollInterval apart, or 1/outagePollDivisor of a long outage, up to maxBackoff.
	outagePollInterval, outagePollDivisor = 60 * time.Millisecond, 100
	// In an outage, each waiting call adds backoffPerWaiter to the backoff of all, up to maxOutageBackoff.
	// Their remaining retries find a node whose status is unavailable or wrong.
	backoffPerWaiter, maxOutageBackoff = 100 * time.Millisecond, 8 * time.Second
	// Once another node serves, a first node that is still recovering has firstNodeGracePeriod. It is
	// usually the member's own, which needs no other node to attest the IDs.
	firstNodeGracePeriod = 400 * time.Millisecond
	// The calls resume over resumeDuration in the order of their starts, because a node forwards in the order of arrival.
	resumeDuration = 300 * time.Millisecond
	// For readinessGracePeriod after an outage no call requires a ready node, because all have an old last block.
	readinessGracePeriod = 2 * time.Second
)

// outageMonitor replaces the retries of many calls by one poll of the nodes' status, while none of them serves.
// The backlog then reaches one node, as soon as that serves. See journal/restart-of-all.md.
type outageMonitor struct {
	endedAt           atomic.Pointer[time.Time]
	isFirstRecovering atomic.Bool

	mutex       sync.Mutex
	waiterCount int
	// oldestStart is that of the oldest call that has waited since waiterCount was 0.
	oldestStart time.Time
	// cancelPoll is nil unless pollNodes runs.
	cancelPoll context.CancelFunc
	// ended is nil unless the last poll has found no node that serves. It is closed once one does.
	ended chan struct{}
	// graceEnd is zero until any node has served during the outage.
	graceEnd time.Time
}

// waitForRetry sleeps for a random part of delay, and longer in an outage. It reports whether
// an outage has ended meanwhile. startedAt is the start of the call.
func (c *nodePool) waitForRetry(ctx context.Context, delay time.Duration, startedAt time.Time) (hasOutageEnded bool) {
	monitor := &c.outage
	monitor.mutex.Lock()
	if monitor.waiterCount == 0 || startedAt.Before(monitor.oldestStart) {
		monitor.oldestStart = startedAt
	}
	if monitor.waiterCount++; monitor.waiterCount >= minPolledWaiters && monitor.cancelPoll == nil {
		var pollCtx context.Context
		pollCtx, monitor.cancelPoll = context.WithCancel(context.Background())
		go c.pollNodes(pollCtx)
	}
	ended, oldestStart, waiterCount := monitor.ended, monitor.oldestStart, monitor.waiterCount
	monitor.mutex.Unlock()
	defer func() {
		monitor.mutex.Lock()
		defer monitor.mutex.Unlock()
		if monitor.waiterCount--; monitor.waiterCount == 0 && monitor.cancelPoll != nil {
			monitor.cancelPoll()
			monitor.ended = nil
		}
	}()
	if delay = backoff.ApplyJitter(delay); ended != nil {
		delay += rand.N(min(time.Duration(waiterCount)*backoffPerWaiter, maxOutageBackoff))
	}
	select {
	case <-ended:
		rank := float64(startedAt.Sub(oldestStart)) / float64(time.Since(oldestStart)+1)
		sleepFor(ctx, time.Duration(rank*float64(resumeDuration)))
		return true
	case <-time.After(delay):
	case <-ctx.Done():
	}
	return false
}

// pollNodes runs until a node serves or ctx ends.
func (c *nodePool) pollNodes(ctx context.Context) {
	monitor, startedAt := &c.outage, time.Now()
	for round, isOutage := 0, true; isOutage && ctx.Err() == nil; round++ {
		otherIndex := 0
		if len(c.endpoints) > 1 {
			otherIndex = 1 + round%(len(c.endpoints)-1)
		}
		servingIndex, isFirstRecovering := c.findServingNode(ctx, otherIndex)
		monitor.isFirstRecovering.Store(isFirstRecovering)
		isOutage = c.recordService(ctx, servingIndex)
		waitBackoff(ctx, min(max(outagePollInterval, time.Since(startedAt)/outagePollDivisor), maxBackoff))
	}
	monitor.mutex.Lock()
	defer monitor.mutex.Unlock()
	monitor.cancelPoll()
	monitor.cancelPoll = nil
}

// recordService starts or ends the outage, after a poll or the success of a retry. servingIndex is -1 if no node serves.
func (c *nodePool) recordService(ctx context.Context, servingIndex int) (isOutage bool) {
	monitor, now := &c.outage, time.Now()
	monitor.mutex.Lock()
	defer monitor.mutex.Unlock()
	switch {
	case ctx.Err() != nil:
	case servingIndex < 0 && monitor.ended == nil:
		monitor.ended, monitor.graceEnd = make(chan struct{}), time.Time{}
	case servingIndex < 0 || monitor.ended == nil:
	default:
		if monitor.graceEnd.IsZero() {
			monitor.graceEnd = now.Add(firstNodeGracePeriod)
		}
		if servingIndex == 0 || !monitor.isFirstRecovering.Load() || now.After(monitor.graceEnd) {
			for _, node := range c.endpoints {
				node.failedAt.Store(nil)
			}
			c.failbackCheckedAt.Store(new(now.Add(2*firstNodeGracePeriod - failbackInterval))) // The first node returns soon too.
			c.preferredIndex.Store(int32(servingIndex))
			monitor.endedAt.Store(&now)
			close(monitor.ended)
			monitor.ended = nil
		}
	}
	return monitor.ended != nil
}

// findServingNode returns 0 or otherIndex, in that order of preference, or -1 if neither node serves.
func (c *nodePool) findServingNode(ctx context.Context, otherIndex int) (index int, isFirstRecovering bool) {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout/2)
	defer cancel()
	isOtherServing := make(chan bool, 1)
	go func() {
		isServing := false
		if otherIndex > 0 {
			isServing, _ = c.checkService(ctx, c.endpoints[otherIndex])
		}
		if isOtherServing <- isServing; isServing {
			time.AfterFunc(outagePollInterval, cancel) // The first node's machine may be silent.
		}
	}()
	isFirstServing, isFirstRecovering := c.checkService(ctx, c.endpoints[0])
	switch {
	case isFirstServing:
		return 0, false
	case <-isOtherServing:
		return otherIndex, isFirstRecovering
	}
	return -1, isFirstRecovering
}

// checkService counts any answer but the state recovering as service, so that other failures keep their usual retries.
func (c *nodePool) checkService(ctx context.Context, node *endpoint) (isServing, isRecovering bool) {
	status, err := c.fetchStatus(ctx, node)
	if err != nil {
		return GetCode(err) != "" || errors.Is(err, ErrInvalidResponse), false
	}
	isRecovering = status.State == apitypes.StateRecovering && !status.IsReady
	return !isRecovering, isRecovering
}
