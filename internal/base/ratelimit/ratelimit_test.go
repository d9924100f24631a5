package ratelimit

import (
	"testing"
	"time"
)

func TestDelayIsTheDebtAboveTheBurst(t *testing.T) {
	var budget Budget
	budget.Charge(time.Hour, 5*time.Second)
	if delay := budget.GetDelay(time.Hour+time.Second, time.Second); delay != 3*time.Second {
		t.Errorf("delay is %v, expected 3s", delay)
	}
	budget.LimitDebt(time.Hour, 2*time.Second)
	if delay := budget.GetDelay(time.Hour, time.Second); delay != time.Second {
		t.Errorf("delay after LimitDebt is %v, expected 1s", delay)
	}
}

func TestEachKeyHasItsOwnBurstAndRate(t *testing.T) {
	var limiter PerKey[string]
	for _, step := range []struct {
		key           string
		now           time.Duration
		expectedCount int
	}{{"a", 0, 4}, {"b", 0, 4}, {"a", time.Second / 2, 2}, {"a", time.Hour, 4}} {
		allowedCount := 0
		for range 100 {
			if limiter.Allow(step.key, step.now, 4, time.Second) {
				allowedCount++
			}
		}
		if allowedCount != step.expectedCount {
			t.Errorf("key %s has %d events at %v, expected %d", step.key, allowedCount, step.now, step.expectedCount)
		}
	}
}
