package api

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestBulkReadsGetHalfOfTheCoresOnlyAtALowTransferRate(t *testing.T) {
	const coreCount = 8
	canceled, cancel := context.WithCancel(t.Context())
	cancel()
	workers := newReadWorkers(coreCount)
	for _, test := range []struct {
		transferRate  float64
		expectedCount int
	}{{coreCount * minBusyRatePerCore, 2}, {coreCount*minBusyRatePerCore - 1, 4}, {coreCount * minBusyRatePerCore, 2}} {
		var releases []func()
		for len(releases) <= coreCount {
			release, err := workers.acquirePermit(canceled, new(newWorkerSet(64)), bulkRead, test.transferRate)
			if err != nil {
				break
			}
			releases = append(releases, release)
		}
		if len(releases) != test.expectedCount {
			t.Errorf("%d readers run at %v transfers/s, expected %d", len(releases), test.transferRate, test.expectedCount)
		}
		for _, release := range releases {
			release()
		}
	}
}

func TestLiveReadsDoNotQueueBehindBulkReads(t *testing.T) {
	canceled, cancel := context.WithCancel(t.Context())
	cancel()
	workers := newReadWorkers(2)
	for index, class := range []readClass{bulkRead, liveRead, pointRead, bulkRead, liveRead, pointRead} {
		if _, err := workers.acquirePermit(canceled, new(newWorkerSet(64)), class, 0); (err == nil) != (index < 3) {
			t.Errorf("read %d has the error %v, expected one worker for each class", index, err)
		}
	}
}

func TestRoutesTakeTurnsAtTheWorkers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const readDuration = 10 * time.Millisecond
		workers, flooded := newReadWorkers(2), newWorkerSet(2)
		var readers sync.WaitGroup
		defer readers.Wait()
		for range 100 {
			readers.Go(func() {
				if release, err := workers.acquirePermit(t.Context(), &flooded, bulkRead, 0); err == nil {
					time.Sleep(readDuration)
					release()
				}
			})
		}
		synctest.Wait()
		start := time.Now()
		release, err := workers.acquirePermit(t.Context(), new(newWorkerSet(2)), bulkRead, 0)
		if err != nil {
			t.Fatal(err)
		}
		if release(); time.Since(start) > readDuration {
			t.Errorf("another route has waited for %v, expected at most one read of %v", time.Since(start), readDuration)
		}
	})
}

func TestLeaseDoesNotExpireWhileItIsRenewed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var releaseCount atomic.Int32
		var isSaturated atomic.Bool
		isSaturated.Store(true)
		release := startLease(func() { releaseCount.Add(1) }, maxWorkerLease, isSaturated.Load)
		if time.Sleep(10 * maxWorkerLease); releaseCount.Load() != 0 {
			t.Error("the lease expired while the cores were saturated")
		}
		isSaturated.Store(false)
		if time.Sleep(2 * maxWorkerLease); releaseCount.Load() != 1 {
			t.Error("the lease did not expire while a core was available")
		}
		if release(); releaseCount.Load() != 1 {
			t.Errorf("the permit was released %d times, expected once", releaseCount.Load())
		}
	})
}
