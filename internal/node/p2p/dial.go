package p2p

import (
	"fmt"
	"net"
	"sync"
	"time"
)

const (
	// connectTimeout is short, because a longer TCP connect would wait in the kernel's SYN backoff.
	connectTimeout = 2 * time.Second

	// maxOutboundHandshakes bounds the memory and the latency of concurrent TLS handshakes.
	// A handshake counts for at most maxHandshakeSlotTime, so that stalled ones delay no others.
	maxOutboundHandshakes = 32
	maxHandshakeSlotTime  = 2 * time.Second

	// maxYieldTime bounds the wait for an inbound handshake, whose claimed identity can be forged.
	maxYieldTime = 5 * time.Second
)

// dialAddress returns nil once a connection is registered, or errRedundant if none is needed.
func (d *dialer) dialAddress(target *dialTarget) error {
	m, startedAt := d.mesh, time.Now()
	socket, err := m.connectSocket(target.address, target.failureCount)
	if err != nil {
		return err
	}
	wasUnreachable := target.hasFailed || time.Since(startedAt) >= minStallDuration
	return m.runHandshake(socket, func() error {
		remote, err := m.exchangeHellos(socket)
		switch {
		case err != nil:
			return err
		case remote.sender.Key != target.key:
			return d.handleOtherKey(target, socket, remote)
		case remote.refused:
			m.offerUnlisted(target, socket, remote)
			return fmt.Errorf("%w: the peer's directory does not list the local transport key %s", errProtocol, m.identity.Key)
		}
		d.recordHello(target, remote.sender)
		m.yieldToInbound(remote.sender)
		if remote.sender == m.identity || !m.needsConnection(remote.sender, socket, startedAt, wasUnreachable) {
			disableLinger(socket.Conn)
			return errRedundant
		}
		return d.authenticateInSlot(socket, remote)
	})
}

func (d *dialer) authenticateInSlot(socket *socket, remote hello) error {
	if err := d.handshakeSlots.Acquire(d.mesh.ctx, 1); err != nil {
		return err
	}
	releaseSlot := sync.OnceFunc(func() { d.handshakeSlots.Release(1) })
	defer releaseSlot()
	defer time.AfterFunc(maxHandshakeSlotTime, releaseSlot).Stop()
	if d.mesh.isConnected(remote.sender) {
		return errRedundant
	}
	d.handshakeCount.Add(1)
	return d.mesh.authenticateOutbound(socket, remote, 0)
}

// yieldToInbound waits for the end of an inbound handshake from remote, if remote is the
// coordinator. Of two simultaneous dials, only the coordinator's then costs a TLS handshake.
func (m *Mesh) yieldToInbound(remote identity) {
	if pending := m.inbound.findClaim(remote); pending != nil && remote.isCoordinatorOf(m.identity) {
		select {
		case <-pending.finished:
		case <-time.After(maxYieldTime):
		}
	}
}

// disableLinger makes Close reset conn, so that it does not hold a port in TIME_WAIT.
func disableLinger(conn net.Conn) {
	if tcp, isTCP := conn.(*net.TCPConn); isTCP {
		_ = tcp.SetLinger(0) // On failure, Close is graceful.
	}
}
