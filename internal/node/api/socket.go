package api

import (
	"context"
	"crypto/tls"
	"net"

	"golang.org/x/sys/unix"
)

const maxUnsentBytes = 64 << 10

// limitUnsentBytes is a ConnContext hook. Without it, the node encodes megabytes
// of events into the kernel's buffer for each reader that has stopped reading.
func limitUnsentBytes(ctx context.Context, connection net.Conn) context.Context {
	if encrypted, isTLS := connection.(*tls.Conn); isTLS {
		connection = encrypted.NetConn()
	}
	if socket, isTCP := connection.(*net.TCPConn); isTCP {
		if raw, err := socket.SyscallConn(); err == nil {
			// A socket that is closed or lacks the option keeps the kernel's own limit.
			_ = raw.Control(func(descriptor uintptr) {
				_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, maxUnsentBytes)
			})
		}
	}
	return ctx
}
