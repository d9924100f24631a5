package p2p

import (
	"slices"
	"time"

	"marlowe.example/marrow/internal/replica/wire"
)

// A TCP proxy acknowledges data that it cannot deliver, so the kernel reports no stall behind it. The replica
// therefore names the peers that leave its probes unanswered, in DialPlan.Silent. If nothing else arrives from one
// either, the dialer tries it again. The acceptor answers that hello with a heartbeat on the old connection, which
// is replaced only if the heartbeat does not arrive. So a busy or paused peer keeps its connection.

// checkSilentPeers has the quiet connections to silent peers redialed. After a state loss, all count as silent.
func (m *Mesh) checkSilentPeers() {
	var quiet []*connection
	if lossAt := m.stalls.proxyLossAt.Load(); lossAt != nil && time.Since(*lossAt) < stateLossPeriod {
		quiet = slices.DeleteFunc(m.listConnections(), func(c *connection) bool { return !c.isQuietSince(*lossAt) })
	}
	for _, peer := range m.dialer.listSilentPeers() {
		if c := m.findConnection(peer); c != nil && c.isQuietSince(time.Now().Add(-minStallDuration)) {
			quiet = append(quiet, c)
		}
	}
	for _, c := range m.stalls.quiet {
		if !slices.Contains(quiet, c) {
			c.setFlag(&c.isQuiet, false)
		}
	}
	for _, c := range quiet {
		c.setFlag(&c.isQuiet, true)
	}
	m.stalls.quiet = quiet
}

func (d *dialer) listSilentPeers() []wire.Peer {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.plan.Silent
}

// isQuietSince reports whether c was open at since, and its reader has been waiting for data from then on.
func (c *connection) isQuietSince(since time.Time) bool {
	return c.liveness.isReading.Load() && c.openedAt.Before(since) && c.socket.getLastReadTime().Before(since)
}

// confirmQuiet reports whether nothing arrives on c, although its peer has just answered a hello.
func (c *connection) confirmQuiet(dialedAt time.Time) bool {
	select {
	case <-time.After(stallConfirmationDelay + min(time.Since(dialedAt), stallConfirmationDelay)):
		return c.isQuietSince(dialedAt)
	case <-c.ctx.Done():
		return false
	}
}

// answerRedial sends a heartbeat on the connection to remote, if there is one.
func (m *Mesh) answerRedial(remote identity) {
	if peer, isListed := m.findPeer(remote); isListed {
		if c := m.findConnection(peer); c != nil {
			c.sendHeartbeat()
		}
	}
}
