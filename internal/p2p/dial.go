package p2p

import (
	"context"
	"fmt"
	"net"
	"sync"
	"syscall"
	"time"
)

// dialTimeout limits the TCP connect and the hello exchange separately. Both are cheap
// to repeat, and a longer connect would wait in the kernel's SYN backoff.
const dialTimeout = 2 * time.Second

// dialAddress returns nil once a connection is registered, or errRedundant if none is needed.
func (d *dialer) dialAddress(target *dialTarget, isProbe bool) error {
	m, startedAt := d.mesh, time.Now()
	socket, err := m.connectSocket(target.address)
	if err != nil {
		return err
	}
	return m.runHandshake(socket, func() error {
		connectedAt, roundTrip := time.Now(), socket.getRoundTrip()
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
		// A probe never yields, because the claim of an inbound handshake can be forged.
		if remote.sender == m.identity || m.isConnected(remote.sender) || !isProbe && m.shouldYield(remote.sender, startedAt) {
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

func (m *Mesh) connectSocket(address string) (*socket, error) {
	ctx, cancel := context.WithCancel(m.ctx)
	defer cancel()
	timer := time.AfterFunc(m.limits.handshakeTimeout, cancel)
	defer timer.Stop()
	// dialTimeout starts after name resolution, which can take longer.
	startTimeout := sync.OnceFunc(func() { timer.Reset(dialTimeout) })
	netDialer := net.Dialer{KeepAlive: -1, Control: func(_, _ string, raw syscall.RawConn) error {
		startTimeout()
		// Without SO_REUSEADDR, this socket's ephemeral port could prevent a restarted
		// process on the same host from listening on that port.
		return raw.Control(func(descriptor uintptr) {
			_ = syscall.SetsockoptInt(int(descriptor), syscall.SOL_SOCKET, syscall.SO_REUSEADDR, 1)
		})
	}}
	dial := m.config.dial
	if dial == nil {
		dial = func(ctx context.Context, address string) (net.Conn, error) {
			return netDialer.DialContext(ctx, "tcp", address)
		}
	}
	conn, err := dial(ctx, address)
	if err != nil && ctx.Err() != nil {
		return nil, fmt.Errorf("connect to %s: %w", address, context.DeadlineExceeded)
	} else if err != nil {
		return nil, err
	}
	return newSocket(conn)
}

// disableLinger makes Close reset conn, so that it does not hold a port in TIME_WAIT.
func disableLinger(conn net.Conn) {
	if tcp, isTCP := conn.(*net.TCPConn); isTCP {
		_ = tcp.SetLinger(0) // On failure, Close is graceful.
	}
}
