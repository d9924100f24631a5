package p2p

import (
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
)

func TestFewHandshakeStepsPrecedeAnotherGoroutine(t *testing.T) {
	const handshakeCount, turnCount = 1000, 100
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	var stepCount atomic.Int64
	var isStopped atomic.Bool
	var handshakes sync.WaitGroup
	for range handshakeCount {
		handshakes.Go(func() {
			for !isStopped.Load() {
				yieldHandshake()
				stepCount.Add(1)
			}
		})
	}
	for range turnCount {
		runtime.Gosched()
	}
	stepsPerTurn := stepCount.Load() / turnCount
	isStopped.Store(true)
	if handshakes.Wait(); stepsPerTurn > handshakeCount/10 {
		t.Errorf("%d handshake steps preceded each turn, expected about %d", stepsPerTurn, maxRunnableHandshakes)
	}
}
