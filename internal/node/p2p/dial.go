package p2p

import (
	"fmt"
	"net"
	"time"
)

// dialTimeout limits the TCP connect and the hello exchange separately. Both are cheap
// to repeat, and a longer connect would wait in the kernel's SYN backoff.
const dialTimeout = 2 * time.Second

// dialAddress returns nil once a connection is registered, or errRedundant if none is needed.
func (d *dialer) dialAddress(target *dialTarget, isProbe bool) error {
	m, startedAt := d.mesh, time.Now()
	socket, err := m.connectSocket(target.address, target.failureCount)
	if err != nil {
		return err
	}
	return m.runHandshake(socket, func() error {
		connectedAt, roundTrip := time.Now(), socket.getState().roundTrip
		remote, err := m.exchangeHellos(socket)
		switch {
		case err != nil:
			return err
		case remote.sender.Key != target.key:
			return fmt.Errorf("%w: transport key is %s, expected %s", errProtocol, remote.sender.Key, target.key)
		case remote.refused:
			return fmt.Errorf("%w: the peer's directory does not list the local transport key %s", errProtocol, m.identity.Key)
		}
		d.recordHello(target, remote.sender, time.Since(connectedAt), roundTrip)
		m.confirmStall(remote.sender, target.hasFailed || connectedAt.Sub(startedAt) >= minStallDuration)
		// A probe never yields, because the claim of an inbound handshake can be forged.
		isYielding := !isProbe && m.shouldYield(remote.sender, startedAt)
		if remote.sender == m.identity || m.isConnected(remote.sender) || isYielding {
			disableLinger(socket.Conn)
			return errRedundant
		}
		d.handshakeCount.Add(1)
		return m.authenticateOutbound(socket, remote)
	})
}

// shouldYield reports whether an inbound handshake from remote takes precedence over a dial.
// Of two simultaneous dials, the coordinator's continues.
func (m *Mesh) shouldYield(remote identity, dialStartedAt time.Time) bool {
	if m.identity.isCoordinatorOf(remote) {
		return m.inbound.hasClaim(remote, dialStartedAt)
	}
	return m.inbound.hasClaim(remote, time.Now())
}

// disableLinger makes Close reset conn, so that it does not hold a port in TIME_WAIT.
func disableLinger(conn net.Conn) {
	if tcp, isTCP := conn.(*net.TCPConn); isTCP {
		_ = tcp.SetLinger(0) // On failure, Close is graceful.
	}
}
