package client

import (
	"cmp"
	"context"
	"errors"
	"slices"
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
	const budgetedCount = callCount + throttleBurst + minRequestsPerSecond*durationSeconds + 1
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

func TestMajorityOfTheNodesShowsThatAnIDIsInherited(t *testing.T) {
	inherited, pruned, unreachable := apitypes.NewProblem(CodePruned, ""), apitypes.NewProblem(CodePruned, ""), errors.New("connection refused")
	inherited.IsInherited = true
	for name, test := range map[string]struct {
		answers  [3]error
		expected error
	}{
		"majority":                 {[3]error{inherited, inherited, unreachable}, inherited},
		"majority after a failure": {[3]error{unreachable, inherited, inherited}, inherited},
		"minority":                 {[3]error{inherited, unreachable, unreachable}, context.DeadlineExceeded},
		"node with an answer":      {[3]error{inherited, inherited, nil}, nil},
		"majority that has pruned": {[3]error{pruned, pruned, unreachable}, context.DeadlineExceeded},
	} {
		synctest.Test(t, func(t *testing.T) {
			c, err := New(Config{URLs: []string{"http://127.0.0.1:0/a", "http://127.0.0.1:0/b", "http://127.0.0.1:0/c"}})
			if err != nil {
				t.Fatal(err)
			}
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			err = c.retry(ctx, func(current *attempt) error { return test.answers[current.index] })
			if !errors.Is(cmp.Or(ctx.Err(), err), test.expected) {
				t.Errorf("%s: error is %v, expected %v", name, err, test.expected)
			}
		})
	}
}

func TestLoadOfAFailoverSpreadsOverTheSubstitutes(t *testing.T) {
	c, err := New(Config{URLs: slices.Repeat([]string{"http://127.0.0.1:0"}, 5)})
	if err != nil {
		t.Fatal(err)
	}
	c.endpoints[0].openBytes.Store(10 * maxSubstituteBytes)
	c.endpoints[4].failedAt.Store(new(time.Now()))
	if index := c.avoidFullSubstitute(0); index != 0 {
		t.Errorf("a call for the first node starts at node %d", index)
	}
	for _, expected := range []int{3, 1, 2, 3} {
		index := c.avoidFullSubstitute(3)
		if c.endpoints[index].openBytes.Add(maxSubstituteBytes); index != expected {
			t.Fatalf("the call starts at node %d, expected %d", index, expected)
		}
	}
	c.recordService(t.Context(), -1)
	c.recordService(t.Context(), 3)
	if index := c.avoidFullSubstitute(3); index != 0 {
		t.Errorf("after an outage the excess starts at node %d, expected 0", index)
	}
	c.endpoints[0].failedAt.Store(new(time.Now().Add(time.Minute)))
	if index := c.avoidFullSubstitute(3); index != 4 {
		t.Errorf("while the first node fails the excess starts at node %d, expected 4", index)
	}
}
