package p2p

import (
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"
)

const (
	// heartbeatInterval only cleans up idle links, and keeps firewalls from dropping them: consensus
	// probes the peers that it needs, and unacknowledged data closes a connection.
	heartbeatInterval   = 2 * time.Minute
	heartbeatTicks      = 300
	maxSilentHeartbeats = 2
)

var errSilent = errors.New("peer is silent")

// liveness counts heartbeat intervals. Unlike deadlines, they need no timer
// update per message and do not elapse while the local process is paused.
type liveness struct {
	silentHeartbeats atomic.Int32
	// isReading is false while the reader waits for the local handler, which is not the peer's silence.
	isReading atomic.Bool
}

// getHeartbeatPhase returns the wall-clock tick of the heartbeats to c's peer. It follows from the
// receiver's random instance ID. A sender's heartbeats are thus spread over the interval, while
// those to one receiver arrive together and wake its process only a few times.
func (c *connection) getHeartbeatPhase() uint64 { return c.peer.Instance % heartbeatTicks }

// monitorLiveness sends heartbeats, and finds stalled and silent connections. A tick visits only
// the connections that have data in flight or whose heartbeat is due.
func (m *Mesh) monitorLiveness() {
	tickNanos := uint64(m.limits.livenessTick)
	for previousTick := uint64(time.Now().UnixNano()) / tickNanos; ; {
		select {
		case <-m.ctx.Done():
			return
		case <-time.After(time.Duration(tickNanos - uint64(time.Now().UnixNano())%tickNanos)):
		}
		m.stalls.checkConnections()
		m.checkSilentPeers()
		tick := uint64(time.Now().UnixNano()) / tickNanos
		// After a backward clock step the difference wraps around, and every peer is due.
		for offset := range min(tick-previousTick, heartbeatTicks) {
			m.sendHeartbeats((tick - offset) % heartbeatTicks)
		}
		previousTick = tick
	}
}

func (m *Mesh) sendHeartbeats(phase uint64) {
	m.mutex.RLock()
	due := slices.Clone(m.connectionsByPhase[phase])
	m.mutex.RUnlock()
	for _, c := range due {
		if c.liveness.isReading.Load() && c.liveness.silentHeartbeats.Add(1) > maxSilentHeartbeats {
			timeout := maxSilentHeartbeats * heartbeatTicks * m.limits.livenessTick
			c.close(fmt.Errorf("%w: no frame for %v", errSilent, timeout))
		} else {
			c.sendHeartbeat()
		}
	}
}
