package api

import (
	"context"
	"net/http"
	"sync"
	"time"
)

// maxWorkerLease exceeds the CPU time of the largest page. A reader that holds a worker
// for longer is waiting for a disk or an archive, and must not stall the others.
const maxWorkerLease = 100 * time.Millisecond

// acquireWorker bounds the cores that all bulk reads use together, and leaves the time
// between a seal and its finality to consensus. release may be called repeatedly.
func (s *Server) acquireWorker(ctx context.Context) (release func(), err error) {
	if err := s.readWorkers.Acquire(ctx); err != nil {
		return func() {}, err
	}
	s.config.Yield()
	return startLease(s.readWorkers.Release, maxWorkerLease), nil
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
