package client

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"marlowe.example/marrow/apitypes"
)

func newNetworkWideProblem() *Problem {
	problem := apitypes.NewProblem(CodeOverloaded, "")
	problem.IsNetworkWide = true
	return problem
}

func newClientOfThreeNodes(t *testing.T) *Client {
	t.Helper()
	c, err := New(Config{URLs: []string{"http://127.0.0.1:0/a", "http://127.0.0.1:0/b", "http://127.0.0.1:0/c"}})
	if err != nil {
		t.Fatal(err)
	}
	return c
}

func TestCallStaysWithItsNodeInAnOverloadOfTheNetworkButEscapesAFalseClaim(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, firstNodeCount := newClientOfThreeNodes(t), 0
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		err := c.retry(ctx, func(current *attempt) error {
			if current.index != 0 {
				return nil
			}
			firstNodeCount++
			return newNetworkWideProblem()
		})
		if err != nil || firstNodeCount < overloadedAttemptsPerFailover || c.preferredIndex.Load() != 0 {
			t.Errorf("the call returned %v after %d attempts at the first node, and node %d is preferred; expected nil, %d and 0",
				err, firstNodeCount, c.preferredIndex.Load(), overloadedAttemptsPerFailover)
		}
	})
}

// runSteadyCalls starts callCount calls, 30 per second, and returns the longest duration of one. Each has a minute.
func runSteadyCalls(t *testing.T, c *Client, callCount int, try func(*attempt) error) time.Duration {
	var calls sync.WaitGroup
	durations := make([]time.Duration, callCount)
	for index := range durations {
		calls.Go(func() {
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			startedAt := time.Now()
			_ = c.retry(ctx, try) // A failure shows as a duration of a minute.
			durations[index] = time.Since(startedAt)
		})
		time.Sleep(time.Second / 30)
	}
	calls.Wait()
	return slices.Max(durations)
}

func TestSteadyCallsEscapeAFalseClaimOfAnOverloadedNetwork(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		maxDuration := runSteadyCalls(t, newClientOfThreeNodes(t), 2000, func(current *attempt) error {
			if current.index != 0 {
				return nil
			}
			return newNetworkWideProblem()
		})
		if limit := 30 * time.Second; maxDuration > limit {
			t.Errorf("the slowest call took %v, expected at most %v", maxDuration, limit)
		}
	})
}

func TestSteadyCallsStayWithTheirNodeWhileOthersConfirmTheOverload(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newClientOfThreeNodes(t)
		var attemptCounts [3]atomic.Int64
		runSteadyCalls(t, c, 2000, func(current *attempt) error {
			attemptCounts[current.index].Add(1)
			return newNetworkWideProblem()
		})
		firstCount, otherCount := attemptCounts[0].Load(), attemptCounts[1].Load()+attemptCounts[2].Load()
		if otherCount > firstCount/8 || c.preferredIndex.Load() != 0 {
			t.Errorf("the first node got %d attempts and the others %d, and node %d is preferred; expected at most an eighth as many, and 0",
				firstCount, otherCount, c.preferredIndex.Load())
		}
	})
}

func TestFailuresAtOtherNodesDoNotPostponeTheFailback(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newClientOfThreeNodes(t)
		c.selectNextNode(c.endpoints[0], 1, errors.New("connection refused"))
		leftAt := time.Now()
		time.Sleep(time.Second)
		c.selectNextNode(c.endpoints[2], 1, apitypes.NewProblem(CodeOverloaded, ""))
		if checkedAt := *c.failbackCheckedAt.Load(); !checkedAt.Equal(leftAt) {
			t.Errorf("the wait for the failback starts %v after the failover, expected 0", checkedAt.Sub(leftAt))
		}
	})
}

// The client is a small member's, so its successes are further apart than those of an outage.
func TestRareSuccessesDoNotReleaseTheBacklogAndANewCallOvertakesIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const callCount, durationSeconds, successInterval = 2000, 60, 6 * time.Second
		c := newClientOfThreeNodes(t)
		ctx, cancel := context.WithCancel(t.Context())
		var calls sync.WaitGroup
		defer calls.Wait()
		defer cancel()
		var attemptCount atomic.Int64
		for range callCount {
			calls.Go(func() {
				_ = c.retry(ctx, func(*attempt) error { // Only cancel ends it.
					attemptCount.Add(1)
					time.Sleep(time.Millisecond)
					return newNetworkWideProblem()
				})
			})
		}
		for start := time.Now(); time.Since(start) < durationSeconds*time.Second; {
			time.Sleep(successInterval)
			startedAt := time.Now()
			err := c.retry(ctx, func(current *attempt) error {
				if !current.followsOverload {
					return newNetworkWideProblem()
				}
				return nil
			})
			if err != nil || time.Since(startedAt) > time.Second {
				t.Fatalf("a new call returned %v after %v, expected nil within 1s", err, time.Since(startedAt))
			}
		}
		if limit := int64(callCount + 2*throttleBurst + 2*minRequestsPerSecond*durationSeconds); attemptCount.Load() > limit {
			t.Errorf("the backlog made %d attempts, expected at most %d", attemptCount.Load(), limit)
		}
	})
}
