package retrybudget

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

type fixture struct {
	*Budget
	t           *testing.T
	passedCount atomic.Int64
}

// newFixture has 100 waiters, of which the burst has released 10.
func newFixture(t *testing.T) *fixture {
	config := Config{Burst: 10, FloorPerSecond: 1, RecoveryPeriod: 4 * time.Second, MaxWaiters: 90}
	f := &fixture{t: t, Budget: New(config)}
	f.startWaiters(100)
	f.checkPassedCount(10)
	return f
}

func (f *fixture) startWaiters(count int) {
	for range count {
		go func() {
			f.Wait(f.t.Context(), 1)
			f.passedCount.Add(1)
		}()
	}
}

func (f *fixture) checkPassedCount(expected int64) {
	f.t.Helper()
	if synctest.Wait(); f.passedCount.Load() != expected {
		f.t.Fatalf("%d waiters have passed, expected %d", f.passedCount.Load(), expected)
	}
}

func TestRetriesFollowTheFloorAndTheSuccessesUntilTheOverloadEnds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		time.Sleep(3 * time.Second)
		f.checkPassedCount(13)
		f.RecordSuccess(5)
		f.checkPassedCount(18)
		time.Sleep(time.Second)
		f.RecordSuccess(0)
		f.checkPassedCount(100)
	})
}

func TestFirstSuccessAfterAnOutageReleasesAllWaiters(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		time.Sleep(5 * time.Second)
		f.startWaiters(1)
		f.checkPassedCount(15)
		f.RecordSuccess(0)
		f.checkPassedCount(101)
	})
}

func TestFullQueueReleasesTheOldestWaiters(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		f.startWaiters(7)
		f.checkPassedCount(17)
	})
}

func TestChargeDelaysWaitersByAtMostOneBurst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		f.Charge(1000)
		time.Sleep(9 * time.Second)
		f.checkPassedCount(10)
		time.Sleep(4 * time.Second)
		f.checkPassedCount(13)
	})
}
