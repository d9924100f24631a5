package api

import (
	"context"

	"marlowe.example/marrow/internal/node/limiter"
)

// GetChargedSubmissionBytes returns what the submissions in progress count against maxBodyBytesPerPolicy.
func (s *Server) GetChargedSubmissionBytes() int64 { return s.policies.submit.bodyBytes.Load() }

// OccupyWorkers takes every worker of every class until release is called.
func (s *Server) OccupyWorkers() (release func()) {
	var held []*limiter.Limiter
	for _, workers := range s.readWorkers.all {
		for range max(1, s.readWorkers.coreCount/2) {
			if workers.Acquire(context.Background()) == nil {
				held = append(held, workers)
			}
		}
	}
	return func() {
		for _, workers := range held {
			workers.Release()
		}
	}
}
