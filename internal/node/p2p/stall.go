package p2p

import (
	"maps"
	"sync"
	"sync/atomic"
	"time"

	"marlowe.example/marrow/types"
)

// A connection is stalled while the kernel retransmits without an acknowledgement. After a
// partition or on a congested link it resumes by itself, but not after a firewall or NAT has lost
// its state. So it stays open while the dialer tries the peer again, and is replaced only if that
// succeeds and nothing indicates congestion.
const (
	minStalledRetransmissions = 3
	minStallDuration          = time.Second
	// stallConfirmationDelay lets a connection retransmit once more after a partition has healed.
	stallConfirmationDelay = 1250 * time.Millisecond
	// stateLossPeriod is how long after a confirmed stall the others need no confirmation.
	stateLossPeriod = 5 * time.Second
	// resumptionPeriod is how long a connection that has resumed counts as a sign of congestion.
	resumptionPeriod = 10 * time.Second
	// maxQueueingDelay is the excess over a path's lowest round trip that indicates a full queue.
	maxQueueingDelay = 100 * time.Millisecond
)

// stallMonitor finds the stalled connections among those with data in flight.
type stallMonitor struct {
	// stateLossAt is when a stalled connection to a reachable peer was last confirmed.
	stateLossAt atomic.Pointer[time.Time]

	mutex sync.Mutex
	// watched has each connection whose socket.hasDataInFlight is set.
	watched []*connection

	// The remaining fields belong to the caller of checkConnections.
	retransmitting map[*connection]uint64 // The values are the acknowledged bytes.
	resumedAt      map[types.NodeID]time.Time
}

func newStallMonitor() *stallMonitor {
	return &stallMonitor{resumedAt: map[types.NodeID]time.Time{}}
}

func (s *stallMonitor) watchConnection(c *connection) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.watched = append(s.watched, c)
}

// checkConnections has the stalled connections redialed, unless as many have recently resumed by
// themselves. Packet loss is then the cause, and a new connection would only add to it.
func (s *stallMonitor) checkConnections() {
	s.mutex.Lock()
	watched := s.watched
	s.watched = nil
	s.mutex.Unlock()

	var stalled []*connection
	retransmitting := map[*connection]uint64{}
	for _, c := range watched {
		state := c.socket.pollState()
		if byteCount, found := s.retransmitting[c]; found && state.acknowledgedBytes > byteCount {
			s.resumedAt[c.peer.Node] = time.Now()
		}
		if state.retransmissionCount >= minStalledRetransmissions {
			retransmitting[c] = state.acknowledgedBytes
		}
		if c.progress.measureStall(state) >= minStallDuration {
			stalled = append(stalled, c)
		} else {
			c.isStalled.Store(false)
		}
	}
	s.retransmitting = retransmitting
	maps.DeleteFunc(s.resumedAt, func(_ types.NodeID, at time.Time) bool { return time.Since(at) > resumptionPeriod })
	needsRedials := len(stalled) > len(s.resumedAt)
	for _, c := range stalled {
		if wasStalled := c.isStalled.Swap(needsRedials); needsRedials && !wasStalled {
			c.mesh.dialer.scheduleRedial(c)
		}
	}
}

func (s *stallMonitor) hasRecentStateLoss() bool {
	lossAt := s.stateLossAt.Load()
	return lossAt != nil && time.Since(*lossAt) < stateLossPeriod
}

// progress is when the count of a connection's acknowledged bytes was last seen to change.
type progress struct {
	acknowledgedBytes uint64
	changedAt         time.Time
}

// measureStall returns for how long no new data has been acknowledged while the kernel
// retransmits, and otherwise zero.
func (p *progress) measureStall(state tcpState) time.Duration {
	if !state.hasDataInFlight {
		*p = progress{}
		return 0
	}
	if p.changedAt.IsZero() || state.acknowledgedBytes != p.acknowledgedBytes {
		*p = progress{state.acknowledgedBytes, time.Now()}
	}
	if state.retransmissionCount < minStalledRetransmissions {
		return 0
	}
	return time.Since(p.changedAt)
}

// needsConnection reports whether dialed, on which remote has answered, should become its
// connection. If it replaces a stalled one, the idle connections have probably been dropped too, and
// heartbeats expose them before they are needed. That does not follow if remote wasUnreachable:
// after a partition, packet loss alone keeps one of many connections stalled.
func (m *Mesh) needsConnection(remote identity, dialed *socket, wasUnreachable bool) bool {
	peer, isListed := m.findPeer(remote)
	c := m.findConnection(peer)
	if !isListed || c == nil {
		return true
	}
	if !c.confirmStall(dialed) {
		return c.closed.Load()
	}
	if !wasUnreachable && !m.stalls.hasRecentStateLoss() {
		m.stalls.stateLossAt.Store(new(time.Now()))
		m.logWarning("replacing a stalled connection to a reachable peer; a firewall may have lost its state",
			"node", peer.Node)
		for _, other := range m.listConnections() {
			other.sendHeartbeat()
		}
	}
	return true
}

// confirmStall reports whether c remains stalled although dialed, on the same path, meets no queue.
func (c *connection) confirmStall(dialed *socket) bool {
	before := c.socket.getState()
	isCongested := dialed.getState().roundTrip > before.minRoundTrip+maxQueueingDelay
	if !c.isStalled.Load() || before.retransmissionCount < minStalledRetransmissions || isCongested {
		return false
	}
	if c.mesh.stalls.hasRecentStateLoss() {
		return true
	}
	select {
	case <-time.After(stallConfirmationDelay):
		return c.isStalled.Load() && c.socket.getState().acknowledgedBytes == before.acknowledgedBytes
	case <-c.ctx.Done():
		return false
	}
}
