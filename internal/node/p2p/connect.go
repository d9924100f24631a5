package p2p

import (
	"context"
	"net"
	"net/netip"
	"slices"
	"syscall"
)

// connectSocket opens a TCP connection to address. If its host is a name with several IP
// addresses, each failed dial selects the next one, in whichever phase it failed.
func (m *Mesh) connectSocket(address string, failureCount int) (*socket, error) {
	host, port, err := net.SplitHostPort(address)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(m.ctx, m.limits.handshakeTimeout)
	defer cancel()
	resolved, err := m.config.lookUpHost(ctx, "ip", host)
	if err != nil {
		return nil, err
	}
	// Resolvers can rotate their answers.
	slices.SortFunc(resolved, netip.Addr.Compare)
	conn, err := m.config.dial(ctx, net.JoinHostPort(resolved[failureCount%len(resolved)].Unmap().String(), port))
	if err != nil {
		return nil, err
	}
	return newSocket(conn)
}

func dialTCP(ctx context.Context, address string) (net.Conn, error) {
	dialer := net.Dialer{Timeout: connectTimeout, KeepAlive: -1, Control: func(_, _ string, raw syscall.RawConn) error {
		// Without SO_REUSEADDR, this socket's ephemeral port could prevent a restarted
		// process on the same host from listening on that port.
		return raw.Control(func(descriptor uintptr) {
			_ = syscall.SetsockoptInt(int(descriptor), syscall.SOL_SOCKET, syscall.SO_REUSEADDR, 1)
		})
	}}
	return dialer.DialContext(ctx, "tcp", address)
}
