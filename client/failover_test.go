package client

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sync/errgroup"

	"marlowe.example/marrow/apitypes"
)

func TestBackoffIsASmallPartOfAnOutage(t *testing.T) {
	for _, test := range []struct {
		previous, elapsed time.Duration
		isOverloaded      bool
		expected          time.Duration
	}{
		{0, 0, false, 20 * time.Millisecond},
		{160 * time.Millisecond, 3 * time.Second, false, 200 * time.Millisecond},
		{400 * time.Millisecond, 8 * time.Second, false, 500 * time.Millisecond},
		{time.Second, time.Hour, false, time.Second},
		{0, 0, true, 250 * time.Millisecond},
		{time.Second, 2 * time.Second, true, time.Second},
	} {
		if actual := computeBackoff(test.previous, test.elapsed, test.isOverloaded); actual != test.expected {
			t.Errorf("backoff is %v for %+v", actual, test)
		}
	}
}

func TestOnlyRetriesAfterOverloadHaveABudget(t *testing.T) {
	const callCount, durationSeconds = 500, 20
	const budgetedCount = callCount + retryBurst + minRetriesPerSecond*durationSeconds + 1
	for _, code := range []Code{CodeOverloaded, CodeRecovering} {
		synctest.Test(t, func(t *testing.T) {
			c, err := New(Config{URLs: []string{"http://127.0.0.1:0"}})
			if err != nil {
				t.Fatal(err)
			}
			recoveredAt := time.Now().Add(durationSeconds * time.Second)
			var calls errgroup.Group
			var failureCount atomic.Int64
			try := func(*attempt) error {
				if time.Now().After(recoveredAt) {
					return nil
				}
				failureCount.Add(1)
				return apitypes.NewProblem(code, "")
			}
			for range callCount {
				calls.Go(func() error { return c.retry(t.Context(), try) })
			}
			if err := calls.Wait(); err != nil || time.Since(recoveredAt) > maxBackoff {
				t.Errorf("%s: calls returned %v, %v after the recovery", code, err, time.Since(recoveredAt))
			}
			if isWithinBudget := failureCount.Load() <= budgetedCount; isWithinBudget != (code == CodeOverloaded) {
				t.Errorf("%s: %d attempts failed, and the budget is %d", code, failureCount.Load(), budgetedCount)
			}
		})
	}
}
