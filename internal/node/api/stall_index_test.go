package api

import (
	"container/list"
	"testing"
	"time"

	"marlowe.example/marrow/internal/node/limiter"
)

func TestSearchForAStalledResponseSkipsOtherRequests(t *testing.T) {
	const requestCount = 60_000
	monitor := &stallMonitor{waitingByLimiter: map[*limiter.Limiter]*list.List{}, unsentBytes: maxUnsentResponseBytes}
	permits := limiter.New("submissions", requestCount, 0, 0)
	for range requestCount {
		stalled := &exchange{limiter: permits}
		monitor.beginWait(stalled, nil, 0)
		stalled.wait.progressTime = time.Now().Add(-stallTimeout)
	}
	// A scan of the stalled requests for each write would take minutes.
	deadline, writer := time.Now().Add(10*time.Second), &exchange{limiter: permits}
	for writeCount := range requestCount {
		monitor.beginWait(writer, nil, 1)
		if monitor.endWait(writer); time.Now().After(deadline) {
			t.Fatalf("only %d of %d writes have started within 10 s", writeCount, requestCount)
		}
	}
}
