package p2p

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"time"
)

const (
	minHeartbeatTicks = 9
	maxHeartbeatTicks = 11
	maxSilentTicks    = 30
)

var errSilent = errors.New("peer is silent")

// liveness counts ticks of one mesh-wide ticker. Unlike deadlines, ticks need no timer
// update per message and do not elapse while the local process is paused.
type liveness struct {
	ticksUntilHeartbeat atomic.Int32
	silentTicks         atomic.Int32
	// isReading is false while the reader waits for the local handler, which is not the peer's silence.
	isReading atomic.Bool
}

func (l *liveness) postponeHeartbeat() {
	l.ticksUntilHeartbeat.Store(minHeartbeatTicks + rand.Int32N(maxHeartbeatTicks-minHeartbeatTicks+1))
}

func (m *Mesh) monitorLiveness() {
	ticker := time.NewTicker(m.limits.livenessTick)
	defer ticker.Stop()
	for {
		select {
		case <-m.ctx.Done():
			return
		case <-ticker.C:
		}
		for _, c := range m.listConnections() {
			if c.liveness.isReading.Load() && c.liveness.silentTicks.Add(1) > maxSilentTicks {
				c.close(fmt.Errorf("%w: no frame for %v", errSilent, maxSilentTicks*m.limits.livenessTick))
			} else if c.liveness.ticksUntilHeartbeat.Add(-1) <= 0 {
				c.sendHeartbeat()
			}
		}
	}
}
