package api

import (
	"runtime"
	"sync/atomic"
	"testing"
	"time"

	"marlowe.example/marrow/internal/testing/knownissue"
)

func TestReaderKeepsItsWorkerWhileItComputes(t *testing.T) {
	knownissue.ExpectFailure(t, "Long reads can use more than half of the cores.", "the lease expired while its holder computed", func(t *testing.T) {
		runtime.GOMAXPROCS(4) // The body has its own process.
		var isReleased atomic.Bool
		defer startLease(func() { isReleased.Store(true) }, maxWorkerLease, areCoresSaturated)()
		for deadline := time.Now().Add(time.Minute); time.Now().Before(deadline); {
			if isReleased.Load() {
				t.Fatal("the lease expired while its holder computed")
			}
		}
	})
}
