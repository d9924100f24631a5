package p2p

import (
	"time"

	"marlowe.example/marrow/internal/replica/wire"
)

// A connection is stalled while the kernel retransmits without an acknowledgement. After a
// partition it resumes by itself, but not after a firewall or NAT has lost its state. So it
// stays open while the dialer tries the peer again, and is replaced only if that succeeds.
const (
	minStalledRetransmissions = 3
	// minStallDuration excludes a congested link, on which some acknowledgements arrive.
	minStallDuration = time.Second
	// stallConfirmationDelay lets a connection retransmit once more after a partition has healed.
	stallConfirmationDelay = 1250 * time.Millisecond
	// stateLossPeriod is how long after a confirmed stall the others need no confirmation.
	stateLossPeriod = 5 * time.Second
)

// checkStall updates and returns c.isStalled.
func (c *connection) checkStall() bool {
	isStalled := c.socket.measureStall() >= minStallDuration
	if wasStalled := c.isStalled.Swap(isStalled); isStalled && !wasStalled {
		c.mesh.dialer.scheduleRedial(c)
	}
	return isStalled
}

func (m *Mesh) hasWorkingConnection(peer wire.Peer) bool {
	c := m.findConnection(peer)
	return c != nil && !c.isStalled.Load()
}

// confirmStall is called when remote has answered a dial. If its connection remains stalled, the
// idle connections have probably been dropped too, and heartbeats expose them before they are needed.
// That does not follow if remote wasUnreachable: after a partition, packet loss alone keeps one of
// many connections stalled.
func (m *Mesh) confirmStall(remote identity, wasUnreachable bool) {
	peer, isListed := m.findPeer(remote)
	c := m.findConnection(peer)
	if !isListed || c == nil || !c.isStalled.Load() || !c.checkStall() || m.hasRecentStateLoss() {
		return
	}
	select {
	case <-time.After(stallConfirmationDelay):
	case <-c.ctx.Done():
		return
	}
	if c.socket.measureStall() < minStallDuration+stallConfirmationDelay {
		c.isStalled.Store(false)
	} else if !wasUnreachable && !m.hasRecentStateLoss() {
		m.stateLossAt.Store(new(time.Now()))
		m.logWarning("replacing a stalled connection to a reachable peer; a firewall may have lost its state", "node", peer.Node)
		for _, other := range m.listConnections() {
			other.sendHeartbeat()
		}
	}
}

func (m *Mesh) hasRecentStateLoss() bool {
	lossAt := m.stateLossAt.Load()
	return lossAt != nil && time.Since(*lossAt) < stateLossPeriod
}
