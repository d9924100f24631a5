package p2p

import (
	"maps"
	"slices"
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
	// maxSampledConnections bounds the system calls of a check on a healthy network.
	maxSampledConnections = 4
)

// stallMonitor finds the stalled connections among those with data in flight.
type stallMonitor struct {
	// stateLossAt is when a stalled connection to a reachable peer was last confirmed.
	stateLossAt atomic.Pointer[time.Time]
	// proxyLossAt is the same for a connection on which the kernel saw no stall.
	proxyLossAt atomic.Pointer[time.Time]

	mutex sync.Mutex
	// watched has each connection whose socket.hasDataInFlight is set.
	watched []*connection

	// The remaining fields belong to the caller of checkConnections.
	waiting   map[*connection]progress
	resumedAt map[types.NodeID]time.Time
	// quiet has each connection whose isQuiet is set.
	quiet []*connection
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
	var stalled []*connection
	due, waiting := s.takeDueConnections(), map[*connection]progress{}
	for _, c := range due {
		previous, wasWaiting := s.waiting[c]
		current := progress{tcpState: c.socket.pollState(), changedAt: previous.changedAt}
		if !wasWaiting || current.acknowledgedBytes != previous.acknowledgedBytes {
			current.changedAt = time.Now()
		}
		if previous.isRetransmitting() && current.acknowledgedBytes > previous.acknowledgedBytes {
			s.resumedAt[c.peer.Node] = time.Now()
		}
		if current.hasDataInFlight {
			waiting[c] = current
		}
		if current.hasDataInFlight && current.isRetransmitting() && time.Since(current.changedAt) >= minStallDuration {
			stalled = append(stalled, c)
		} else {
			c.setFlag(&c.isStalled, false)
		}
	}
	s.waiting = waiting
	maps.DeleteFunc(s.resumedAt, func(_ types.NodeID, at time.Time) bool { return time.Since(at) > resumptionPeriod })
	for _, c := range stalled {
		c.setFlag(&c.isStalled, len(stalled) > len(s.resumedAt))
	}
}

// takeDueConnections removes from watched those that waited for an acknowledgement at their last
// check, and the oldest few of the others. A state loss affects many, so a sample reveals it.
func (s *stallMonitor) takeDueConnections() (due []*connection) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	sampleCount, checksAll := 0, s.hasRecentStateLoss()
	s.watched = slices.DeleteFunc(s.watched, func(c *connection) bool {
		if _, isWaiting := s.waiting[c]; !isWaiting {
			if sampleCount++; sampleCount > maxSampledConnections && !checksAll {
				return false
			}
		}
		due = append(due, c)
		return true
	})
	return due
}

// setFlag changes c.isStalled or c.isQuiet, and tells the dialer.
func (c *connection) setFlag(flag *atomic.Bool, value bool) {
	if flag.Swap(value) != value {
		c.mesh.dialer.handleConnectionChange(c)
	}
}

func (s *stallMonitor) hasRecentStateLoss() bool {
	lossAt := s.stateLossAt.Load()
	return lossAt != nil && time.Since(*lossAt) < stateLossPeriod
}

// progress is a connection's last state, and when its acknowledgedBytes were last seen to change.
type progress struct {
	tcpState
	changedAt time.Time
}

func (s tcpState) isRetransmitting() bool { return s.retransmissionCount >= minStalledRetransmissions }

// needsConnection reports whether dialed, on which remote has answered, should become its
// connection. If it replaces a stalled one, the idle connections have probably been dropped too, and
// heartbeats expose them before they are needed. That does not follow if remote wasUnreachable:
// after a partition, packet loss alone keeps one of many connections stalled.
func (m *Mesh) needsConnection(remote identity, dialed *socket, dialedAt time.Time, wasUnreachable bool) bool {
	peer, isListed := m.findPeer(remote)
	c := m.findConnection(peer)
	if !isListed || c == nil {
		return true
	}
	isHidden := c.isQuiet.Load() && !c.socket.getState().hasDataInFlight
	if (isHidden && !c.confirmQuiet(dialedAt)) || (!isHidden && !c.confirmStall(dialed)) {
		return c.closed.Load()
	}
	if !wasUnreachable && !m.stalls.hasRecentStateLoss() {
		m.stalls.stateLossAt.Store(new(time.Now()))
		if isHidden {
			m.stalls.proxyLossAt.Store(new(time.Now()))
		}
		m.logWarning("replacing a stalled connection to a reachable peer; a firewall or proxy may have lost its state",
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
	if !c.isStalled.Load() || !before.isRetransmitting() || isCongested {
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
