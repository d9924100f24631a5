package api

import (
	"cmp"
	"context"
	"math"
	"runtime"
	runtimemetrics "runtime/metrics"
	"slices"
	"sync"
	"time"

	"marlowe.example/marrow/internal/node/limiter"
)

const (
	// maxWorkerLease exceeds the CPU time of the largest page. A reader that holds a worker for longer
	// while a core is available is waiting for a disk or an archive, and must not stall the others.
	maxWorkerLease = 100 * time.Millisecond
	// pointReadLease is that for a pointRead. It is renewed only briefly, because clients fail over if the status is late.
	pointReadLease = 2 * time.Millisecond
	// A scan returns its worker after entriesPerStep, which take about 20 ms.
	entriesPerStep = 1 << 15
	// minBulkReadBodyBytes fit 25 UUIDs, or 100 short IDs.
	minBulkReadBodyBytes = 1 << 10
	// Below minBusyRatePerCore transfers per second, payments need under a third of the cores, even with one request each.
	minBusyRatePerCore = 2500
)

// readClass selects the workers of a read, so that no read queues behind a slower kind.
type readClass int

const (
	// pointRead is the default. It takes at most milliseconds, so it does not wait for consensus.
	pointRead readClass = iota
	// liveRead is the part of a stream that follows the tip.
	liveRead
	bulkRead
	readClassCount
)

// workerSet has the limiter of each class.
type workerSet [readClassCount]*limiter.Limiter

// newWorkerLimiter has no limit on its queue, which the permits of the routes bound.
func newWorkerLimiter(workerCount int) *limiter.Limiter {
	return limiter.New("readers", max(1, workerCount), math.MaxInt, writeTimeout)
}

func newWorkerSet(coreCount int) (workers workerSet) {
	for class := range workers {
		workers[class] = newWorkerLimiter(coreCount / 2)
	}
	return workers
}

// readWorkers gives each class half of the cores. Bulk reads get a quarter while payments may need the others.
type readWorkers struct {
	all         workerSet
	whileBusy   *limiter.Limiter
	coreCount   int
	minBusyRate float64
}

func newReadWorkers(coreCount int) *readWorkers {
	return &readWorkers{newWorkerSet(coreCount), newWorkerLimiter(coreCount / 4), coreCount, float64(coreCount * minBusyRatePerCore)}
}

// acquirePermit takes the network's transfers per second. Only as many requests of a route as there are workers
// pass routeWorkers, so the routes take turns however many requests one has. The caller calls release once.
func (w *readWorkers) acquirePermit(ctx context.Context, routeWorkers *workerSet, class readClass, transferRate float64) (release func(), _ error) {
	limiters := []*limiter.Limiter{routeWorkers[class], w.whileBusy, w.all[class]}
	if class != bulkRead || transferRate < w.minBusyRate {
		limiters = slices.Delete(limiters, 1, 2)
	}
	release = func() {
		for _, held := range limiters {
			held.Release()
		}
	}
	for index, next := range limiters {
		if err := next.Acquire(ctx); err != nil {
			limiters = limiters[:index]
			release()
			return nil, err
		}
	}
	return release, nil
}

// acquireWorker bounds the cores that all reads of class use together. Except for a pointRead, it leaves the
// time between a seal and its finality to consensus. ctx is that of a request. release may be called repeatedly.
func (s *Server) acquireWorker(ctx context.Context, class readClass) (release func(), err error) {
	transferRate := float64(s.config.Store.Tip().Header.OutcomeCount) / s.config.Genesis.SlotDuration().Seconds()
	if release, err = s.readWorkers.acquirePermit(ctx, &getContextExchange(ctx).budget.workers, class, transferRate); err != nil {
		return nil, err
	}
	if class == pointRead {
		return startPointLease(release), nil
	}
	s.config.Yield()
	return startLease(release, maxWorkerLease, areCoresSaturated), nil
}

// replaceWorker queues the request of ctx for a worker of class, which it holds until it writes, waits or ends.
// A handler calls it between the steps of long work, or once it finds that its class is too low.
func (s *Server) replaceWorker(ctx context.Context, class readClass) (err error) {
	e := getContextExchange(ctx)
	e.releaseWorker()
	e.class = class
	e.endLease, err = s.acquireWorker(ctx, class)
	return cmp.Or(err, ctx.Err())
}

// releaseWorker does nothing if the request has no worker.
func (e *exchange) releaseWorker() {
	if e.endLease != nil {
		e.endLease()
		e.endLease = nil
	}
}

// startPointLease is startLease for work that takes at most milliseconds.
func startPointLease(releasePermit func()) (release func()) {
	end := time.Now().Add(maxWorkerLease / 2)
	return startLease(releasePermit, pointReadLease, func() bool { return time.Now().Before(end) && areCoresSaturated() })
}

// areCoresSaturated reports whether as many goroutines wait for a core as the process has cores.
func areCoresSaturated() bool {
	samples := []runtimemetrics.Sample{{Name: "/sched/goroutines/runnable:goroutines"}}
	runtimemetrics.Read(samples)
	return samples[0].Value.Uint64() >= uint64(runtime.GOMAXPROCS(0))
}

// startLease calls releasePermit once: when its result is called, or else after
// the first multiple of duration at which isRenewed is nil or returns false.
func startLease(releasePermit func(), duration time.Duration, isRenewed func() bool) (release func()) {
	var mutex sync.Mutex
	var timer *time.Timer
	var isReleased bool
	endLease := func(isRenewed func() bool) {
		mutex.Lock()
		defer mutex.Unlock()
		switch {
		case isReleased:
		case isRenewed != nil && isRenewed():
			timer.Reset(duration)
		default:
			isReleased = true
			timer.Stop()
			releasePermit()
		}
	}
	mutex.Lock()
	defer mutex.Unlock()
	timer = time.AfterFunc(duration, func() { endLease(isRenewed) })
	return func() { endLease(nil) }
}
