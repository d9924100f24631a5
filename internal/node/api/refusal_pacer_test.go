package api

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestClientsThatRetryEachSecondGetFewRefusals(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const clientCount, durationSeconds = 1000, 60
		pacer, start := newRefusalPacer(2*time.Second), time.Now()
		pacer.paceAnswer(t.Context(), submissionAttempt{isRetry: true}, 0, nil, errBodyBudget)
		if time.Since(start) > 0 {
			t.Fatalf("the first refusal took %v, expected no delay", time.Since(start))
		}
		ctx, cancel := context.WithTimeout(t.Context(), durationSeconds*time.Second)
		defer cancel()
		var clients sync.WaitGroup
		var refusalCount atomic.Int64
		for range clientCount {
			clients.Go(func() {
				for ; ctx.Err() == nil; time.Sleep(time.Second) {
					refusalCount.Add(1)
					pacer.paceAnswer(ctx, submissionAttempt{isRetry: true}, 0, nil, errBodyBudget)
				}
			})
		}
		clients.Wait()
		const minCount = refusalBurst + minRefusalsPerSecond*durationSeconds
		if count := refusalCount.Load(); count < minCount || count > minCount+clientCount {
			t.Fatalf("%d refusals, expected %d to %d", count, minCount, minCount+clientCount)
		}
		start = time.Now()
		for range 10 * refusalBurst {
			pacer.paceAnswer(t.Context(), submissionAttempt{}, 0, nil, errBodyBudget)
		}
		if time.Since(start) > 0 {
			t.Fatalf("the refusals of first attempts took %v, expected no delay", time.Since(start))
		}
	})
}
