package node

import (
	"context"
	"errors"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"marlowe.example/marrow/internal/replica/loop"
	"marlowe.example/marrow/internal/replica/wire"
)

// runForAMinute runs a loop in virtual time after setUp, and returns why it stopped.
func runForAMinute(t *testing.T, setUp func(*eventLoop)) (cause error) {
	t.Helper()
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		l := newEventLoop(ctx, time.Now)
		setUp(l)
		l.run()
		cause = context.Cause(l.ctx)
	})
	return cause
}

func TestConsensusOvertakesBulkEventsWithoutStarvingThem(t *testing.T) {
	const eventCount = 2000
	var order []wire.Priority
	_ = runForAMinute(t, func(l *eventLoop) {
		for _, priority := range []wire.Priority{wire.PriorityBackground, wire.PriorityBlock, wire.PriorityConsensus} {
			for range eventCount {
				l.events.push(priority, func() { order = append(order, priority) })
			}
		}
	})
	if len(order) != wire.PriorityCount*eventCount || order[0] != wire.PriorityConsensus {
		t.Fatalf("%d events ran, the first with priority %d", len(order), order[0])
	}
	if index := slices.Index(order, wire.PriorityBackground); index >= eventCount {
		t.Fatalf("the first background event ran at index %d, after all consensus events", index)
	}
}

func TestLaneKeepsItsOrderAndDelaysNoOtherLane(t *testing.T) {
	var order []string
	_ = runForAMinute(t, func(l *eventLoop) {
		l.Run(loop.LaneDisk, func() { time.Sleep(time.Second) }, func() { order = append(order, "slow write") })
		l.Run(loop.LaneDisk, func() {}, func() { order = append(order, "fast write") })
		l.Run(loop.LaneProofs, func() {}, func() { order = append(order, "proof") })
	})
	if expected := []string{"proof", "slow write", "fast write"}; !slices.Equal(order, expected) {
		t.Fatalf("order is %q, expected %q", order, expected)
	}
}

func TestNoEventRunsAfterFail(t *testing.T) {
	failure := errors.New("fsync failed")
	cause := runForAMinute(t, func(l *eventLoop) {
		l.After(0, func() { l.Fail(failure) })
		l.After(0, func() { t.Error("an event ran after Fail") })
	})
	if !errors.Is(cause, failure) {
		t.Fatalf("cause is %v, expected %v", cause, failure)
	}
}

func TestOnlyBackgroundLanesYieldInTheCriticalWindow(t *testing.T) {
	var startedAt [loop.LaneCount]time.Duration
	_ = runForAMinute(t, func(l *eventLoop) {
		l.setCriticalWindow(0, time.Second)
		for lane := range loop.LaneCount {
			l.Run(lane, func() { startedAt[lane] = l.Elapsed() }, nil)
		}
	})
	for lane, elapsed := range startedAt {
		if hasYielded := elapsed >= time.Second; hasYielded != (loop.Lane(lane) >= loop.LaneSlasher) {
			t.Errorf("lane %d started at %v, and the window ended at 1s", lane, elapsed)
		}
	}
}

func TestCallOnLoopReturnsWhenTheLoopStops(t *testing.T) {
	errs := make(chan error, 1)
	_ = runForAMinute(t, func(l *eventLoop) {
		go func() {
			_, err := callOnLoop(context.Background(), l, wire.PriorityBlock, func(func(int)) {})
			errs <- err
		}()
	})
	if err := <-errs; !errors.Is(err, context.DeadlineExceeded) {
		t.Fatalf("callOnLoop returned %v, expected the loop's error", err)
	}
}
