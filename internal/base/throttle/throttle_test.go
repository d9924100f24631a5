package throttle

import (
	"context"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

const period, requestsPerPeriod = 2 * time.Second, 10_000

var testConfig = Config{Period: period, Burst: 256, FloorPerSecond: 10}

// runPeriod offers requestsPerPeriod evenly, of which the receiver admits the first capacity.
func runPeriod(limit *Throttle, capacity int) (sentCount int) {
	for range requestsPerPeriod {
		if time.Sleep(period / requestsPerPeriod); limit.TryAcquire(1) {
			if sentCount++; sentCount > capacity {
				limit.RecordRefusal(1, time.Now())
			}
		}
	}
	if capacity > 0 {
		limit.RecordSuccess()
	}
	return sentCount
}

func TestSenderFillsTheReceiverWithLittleExcessAndThenRecovers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const capacity = requestsPerPeriod / 10
		limit := New(testConfig)
		for index := range 20 {
			if sentCount := runPeriod(limit, capacity); index > 0 && (sentCount < capacity || sentCount > 2*capacity) {
				t.Fatalf("sent %d requests in period %d, expected 1 to 2 times %d", sentCount, index, capacity)
			}
		}
		for range 5 {
			runPeriod(limit, requestsPerPeriod)
		}
		if sentCount := runPeriod(limit, requestsPerPeriod); sentCount != requestsPerPeriod {
			t.Fatalf("sent %d of %d requests after the overload", sentCount, requestsPerPeriod)
		}
	})
}

func TestFewRefusalsAndAnOutageLeaveNoLimit(t *testing.T) {
	for name, capacities := range map[string][]int{
		"few refusals": {requestsPerPeriod * 9 / 10, requestsPerPeriod * 9 / 10},
		"outage":       {requestsPerPeriod, 0, 0, requestsPerPeriod},
	} {
		synctest.Test(t, func(t *testing.T) {
			limit := New(testConfig)
			for _, capacity := range capacities {
				runPeriod(limit, capacity)
			}
			if sentCount := runPeriod(limit, requestsPerPeriod); sentCount != requestsPerPeriod {
				t.Errorf("%s: sent %d of %d requests afterwards", name, sentCount, requestsPerPeriod)
			}
		})
	}
}

func TestNewestWaiterPassesFirstAndOthersEndWithTheirContext(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limit := New(testConfig)
		runPeriod(limit, 0)
		canceled, cancel := context.WithTimeout(t.Context(), time.Millisecond)
		defer cancel()
		var waiters sync.WaitGroup
		passed := make(chan int, 4)
		for index, ctx := range []context.Context{t.Context(), t.Context(), t.Context(), canceled} {
			waiters.Go(func() {
				limit.Wait(ctx, 5, time.Unix([]int64{2, 3, 1, 4}[index], 0))
				passed <- index
			})
			synctest.Wait()
		}
		waiters.Wait()
		actual, expected := []int{<-passed, <-passed, <-passed, <-passed}, []int{3, 1, 0, 2}
		if !slices.Equal(actual, expected) {
			t.Fatalf("the order is %v, expected %v", actual, expected)
		}
	})
}

func TestDelayedRefusalsLowerTheRateToo(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const periodCount, refusalDelay = 12, 3 * period
		limit, lastSentCount := New(testConfig), 0
		for index := range periodCount * requestsPerPeriod {
			if time.Sleep(period / requestsPerPeriod); !limit.TryAcquire(1) {
				continue
			}
			sentAt := time.Now()
			time.AfterFunc(refusalDelay, func() { limit.RecordRefusal(1, sentAt) })
			if index >= (periodCount-1)*requestsPerPeriod {
				lastSentCount++
			}
		}
		if time.Sleep(refusalDelay); lastSentCount > requestsPerPeriod/10 {
			t.Fatalf("sent %d requests in the last period, expected at most %d", lastSentCount, requestsPerPeriod/10)
		}
	})
}

func TestBacklogLeavesALowRateWithinAFewPeriods(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const backlogCount, maxDuration = 6000, 5 * period
		config := testConfig
		config.HasSlowStart = true
		limit := New(config)
		for range 10 {
			runPeriod(limit, 60)
		}
		start := time.Now()
		for range backlogCount {
			limit.Wait(t.Context(), 1, time.Now())
		}
		if elapsed := time.Since(start); elapsed > maxDuration {
			t.Fatalf("%d requests took %v, expected at most %v", backlogCount, elapsed, maxDuration)
		}
	})
}
