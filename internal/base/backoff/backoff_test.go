package backoff

import (
	"math"
	"testing"
	"time"
)

func TestDelayDoublesFromInitialToMax(t *testing.T) {
	for policy, expectedDelays := range map[Policy][]time.Duration{
		{Initial: 3, Max: 20}:        {3, 6, 12, 20, 20},
		{Initial: 30, Max: 20}:       {30, 30},
		{Initial: 1, Max: Unlimited}: {1, 2, 4},
	} {
		var previous time.Duration
		for retryCount, expected := range expectedDelays {
			previous = policy.GetNextDelay(previous)
			if delay := policy.GetDelay(retryCount); delay != expected || previous != expected {
				t.Errorf("%+v gives %v and %v after %d retries, expected %v", policy, delay, previous, retryCount, expected)
			}
		}
	}
}

func TestDelayDoesNotOverflow(t *testing.T) {
	if delay := (Policy{Initial: time.Second, Max: Unlimited}).GetDelay(math.MaxInt); delay != Unlimited {
		t.Errorf("delay is %v, expected %v", delay, Unlimited)
	}
}

func TestJitterCoversTheUpperHalfOfTheDelay(t *testing.T) {
	lowest, highest := Unlimited, time.Duration(0)
	for range 1000 {
		delay := ApplyJitter(8)
		lowest, highest = min(lowest, delay), max(highest, delay)
	}
	if lowest != 4 || highest != 8 {
		t.Errorf("delays range from %v to %v, expected 4ns to 8ns", lowest, highest)
	}
}
