package api

import (
	"context"
	"net/http"
	"sync"
	"time"

	"marlowe.example/marrow/internal/node/limiter"
)

const (
	// maxWorkerLease exceeds the CPU time of the largest page. A reader that holds a worker
	// for longer is waiting for a disk or an archive, and must not stall the others.
	maxWorkerLease = 100 * time.Millisecond
	// Below minBusyRatePerCore transfers per second, payments need under a third of the cores, even with one request each.
	minBusyRatePerCore = 2500
)

// readWorkers gives bulk reads half of the cores, and a quarter while payments may need the others.
type readWorkers struct {
	all, whileBusy *limiter.Limiter
	minBusyRate    float64
}

func newReadWorkers(coreCount int) *readWorkers {
	newLimiter := func(permitCount int) *limiter.Limiter {
		return limiter.New("bulk readers", max(1, permitCount), maxStreams+maxPageReads, writeTimeout)
	}
	return &readWorkers{newLimiter(coreCount / 2), newLimiter(coreCount / 4), float64(coreCount * minBusyRatePerCore)}
}

// acquirePermit takes the network's transfers per second. The caller calls release once.
func (w *readWorkers) acquirePermit(ctx context.Context, transferRate float64) (release func(), _ error) {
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

// acquireWorker bounds the cores that all bulk reads use together, and leaves the time
// between a seal and its finality to consensus. release may be called repeatedly.
func (s *Server) acquireWorker(ctx context.Context) (release func(), err error) {
	transferRate := float64(s.config.Store.Tip().Header.OutcomeCount) / s.config.Genesis.SlotDuration().Seconds()
	if release, err = s.readWorkers.acquirePermit(ctx, transferRate); err != nil {
		return func() {}, err
	}
	s.config.Yield()
	return startLease(release, maxWorkerLease), nil
}

// startLease calls releasePermit once: when its result is called, or else after duration.
func startLease(releasePermit func(), duration time.Duration) (release func()) {
	releasePermit = sync.OnceFunc(releasePermit)
	timer := time.AfterFunc(duration, releasePermit)
	return func() {
		timer.Stop()
		releasePermit()
	}
}

// serveWithWorker holds a worker until serve has encoded its response and starts to write it.
func (s *Server) serveWithWorker(w http.ResponseWriter, r *http.Request, serve func(http.ResponseWriter)) {
	release, err := s.acquireWorker(r.Context())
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
