package api

import (
	"context"
	"net/http"
	"runtime"
	runtimemetrics "runtime/metrics"
	"sync"
	"time"

	"marlowe.example/marrow/internal/node/limiter"
)

const (
	// maxWorkerLease exceeds the CPU time of the largest page. A reader that holds a worker for longer
	// while a core is available is waiting for a disk or an archive, and must not stall the others.
	maxWorkerLease = 100 * time.Millisecond
	// minBulkReadBodyBytes fit 25 UUIDs, or 100 short IDs.
	minBulkReadBodyBytes = 1 << 10
	// Below minBusyRatePerCore transfers per second, payments need under a third of the cores, even with one request each.
	minBusyRatePerCore = 2500
)

// readClass selects the workers of a read, so that a subscriber at the tip never queues behind downloads of history.
type readClass int

const (
	bulkRead readClass = iota
	liveRead
)

// readWorkers gives bulk reads half of the cores, and a quarter while payments may need the others.
// Live reads get half of the cores.
type readWorkers struct {
	all, whileBusy, live *limiter.Limiter
	minBusyRate          float64
}

func newReadWorkers(coreCount int) *readWorkers {
	newLimiter := func(permitCount int) *limiter.Limiter {
		return limiter.New("bulk readers", max(1, permitCount), maxStreams+maxPageReads, writeTimeout)
	}
	return &readWorkers{newLimiter(coreCount / 2), newLimiter(coreCount / 4), newLimiter(coreCount / 2), float64(coreCount * minBusyRatePerCore)}
}

// acquirePermit takes the network's transfers per second. The caller calls release once.
func (w *readWorkers) acquirePermit(ctx context.Context, class readClass, transferRate float64) (release func(), _ error) {
	if class == liveRead {
		return w.live.Release, w.live.Acquire(ctx)
	}
	if transferRate < w.minBusyRate {
		return w.all.Release, w.all.Acquire(ctx)
	}
	if err := w.whileBusy.Acquire(ctx); err != nil {
		return nil, err
	}
	if err := w.all.Acquire(ctx); err != nil {
		w.whileBusy.Release()
		return nil, err
	}
	return func() {
		w.all.Release()
		w.whileBusy.Release()
	}, nil
}

// acquireWorker bounds the cores that all reads of class use together, and leaves the time
// between a seal and its finality to consensus. release may be called repeatedly.
func (s *Server) acquireWorker(ctx context.Context, class readClass) (release func(), err error) {
	transferRate := float64(s.config.Store.Tip().Header.OutcomeCount) / s.config.Genesis.SlotDuration().Seconds()
	if release, err = s.readWorkers.acquirePermit(ctx, class, transferRate); err != nil {
		return func() {}, err
	}
	s.config.Yield()
	return startLease(release, maxWorkerLease, areCoresSaturated), nil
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

// serveWithWorker holds a worker until serve has encoded its response and starts to write it.
func (s *Server) serveWithWorker(w http.ResponseWriter, r *http.Request, serve func(http.ResponseWriter)) {
	release, err := s.acquireWorker(r.Context(), bulkRead)
	if err != nil {
		s.writeProblem(w, err)
		return
	}
	defer release()
	serve(releasingWriter{w, release})
}

type releasingWriter struct {
	http.ResponseWriter
	release func()
}

func (w releasingWriter) Write(data []byte) (int, error) {
	w.release()
	return w.ResponseWriter.Write(data)
}
