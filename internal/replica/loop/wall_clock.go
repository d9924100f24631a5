package loop

import (
	"sync"
	"time"
)

// maxClockStep, plus a slot, is the largest forward step of the wall clock that needs no confirmation.
const maxClockStep = 10 * time.Second

// InitialClockSyncPeriod is the time after a start in which every step is followed. NTP may not have
// set the clock yet, so the time before such a step is no more credible than the time after it.
const InitialClockSyncPeriod = 10 * time.Minute

// wallClock withholds large forward steps of the wall clock. Block times never decrease, so one wrong
// time source of a quorum would otherwise date receipts in the future for five times its error.
type wallClock struct {
	mutex sync.Mutex
	// startTime is the latest accepted wall time minus the time since the process started.
	startTime time.Time
	// confirmedStartTime is the highest startTime that has agreed with block time. A return to it is no step.
	confirmedStartTime time.Time
	// blockTime is that of the finalized block.
	blockTime    time.Time
	withheldStep time.Duration
}

// lockClock is first called while the chain is opened, before other goroutines have the Context.
func (c *Context) lockClock() *wallClock {
	if c.clock == nil {
		c.clock = new(wallClock)
	}
	c.clock.mutex.Lock()
	return c.clock
}

// RecordBlockTime tells Now the time of the finalized block.
func (c *Context) RecordBlockTime(blockTime time.Time) {
	clock := c.lockClock()
	defer clock.mutex.Unlock()
	clock.blockTime = blockTime
}

// Now returns the wall clock, less a large forward step after InitialClockSyncPeriod that the chain has not
// confirmed. It is safe on any goroutine on which Env.Now is.
func (c *Context) Now() time.Time {
	clock := c.lockClock()
	defer clock.mutex.Unlock()
	// Round drops the monotonic reading, by which Sub would miss the step.
	now, elapsed, maxStep := c.Env.Now().Round(0), c.Elapsed(), maxClockStep+c.Slot
	if c.ReadSuspendedDuration != nil {
		elapsed += c.ReadSuspendedDuration()
	}
	expected := clock.startTime.Add(elapsed)
	step, highestKnown := now.Sub(expected), expected
	if clock.confirmedStartTime.After(clock.startTime) {
		highestKnown = clock.confirmedStartTime.Add(elapsed)
	}
	// A quorum has reached the new time, or has shown that the earlier one was wrong.
	isConfirmed := now.Sub(clock.blockTime) <= maxStep || clock.blockTime.Sub(highestKnown) > maxStep
	if now.Sub(highestKnown) > maxStep && !isConfirmed && !clock.startTime.IsZero() && elapsed >= InitialClockSyncPeriod {
		if clock.withheldStep == 0 {
			c.Logger.Warn("the wall clock has jumped ahead, which the node ignores; if the new time is right, restart the node", "step", step)
		}
		clock.withheldStep = step
		return expected
	}
	clock.startTime, clock.withheldStep = now.Add(-elapsed), 0
	if now.Sub(clock.blockTime).Abs() <= maxStep && clock.startTime.After(clock.confirmedStartTime) {
		clock.confirmedStartTime = clock.startTime
	}
	return now
}

// ConfirmClockStep makes Now follow the step that it withholds.
func (c *Context) ConfirmClockStep() {
	clock := c.lockClock()
	defer clock.mutex.Unlock()
	clock.startTime, clock.withheldStep = clock.startTime.Add(clock.withheldStep), 0
}

// GetWithheldClockStep returns how far the wall clock was ahead of the last result of Now.
func (c *Context) GetWithheldClockStep() time.Duration {
	clock := c.lockClock()
	defer clock.mutex.Unlock()
	return clock.withheldStep
}
