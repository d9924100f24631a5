package p2p

import (
	"errors"
	"fmt"
	"sync/atomic"
	"time"
)

const (
	// heartbeatInterval only cleans up idle links: consensus probes the peers that it needs, and
	// unacknowledged data closes a connection. At 10 s, 640 processes spent 3 cores on heartbeats.
	heartbeatInterval = time.Minute
	heartbeatTicks    = 150
	maxSilentTicks    = 3 * heartbeatTicks
)

var errSilent = errors.New("peer is silent")

// liveness counts the ticks of one mesh-wide timer. Unlike deadlines, ticks need no timer
// update per message and do not elapse while the local process is paused.
type liveness struct {
	silentTicks atomic.Int32
	// isReading is false while the reader waits for the local handler, which is not the peer's silence.
	isReading atomic.Bool
}

// monitorLiveness sends heartbeats, and finds stalled and silent connections. The receiver's random instance ID
// selects the wall-clock tick of its heartbeats. A sender's heartbeats are thus spread over the
// interval, while those to one receiver arrive together and wake its process only a few times.
func (m *Mesh) monitorLiveness() {
	tickNanos := uint64(m.limits.livenessTick)
	for previousTick := uint64(time.Now().UnixNano()) / tickNanos; ; {
		select {
		case <-m.ctx.Done():
			return
		case <-time.After(time.Duration(tickNanos - uint64(time.Now().UnixNano())%tickNanos)):
		}
		tick := uint64(time.Now().UnixNano()) / tickNanos
		// After a backward clock step the difference wraps around, and every peer is due.
		elapsedTicks := tick - previousTick
		previousTick = tick
		for _, c := range m.listConnections() {
			c.checkStall()
			if c.liveness.isReading.Load() && c.liveness.silentTicks.Add(1) > maxSilentTicks {
				c.close(fmt.Errorf("%w: no frame for %v", errSilent, maxSilentTicks*m.limits.livenessTick))
			} else if (tick+c.peer.Instance%heartbeatTicks)%heartbeatTicks < elapsedTicks {
				c.sendHeartbeat()
			}
		}
	}
}
