//go:build unix

package api

import (
	"net"
	"syscall"

	"golang.org/x/sys/unix"
)

const maxUnsentBytes = 64 << 10

// limitUnsentBytes keeps the node from encoding megabytes of events into the
// kernel's buffer for each reader that has stopped reading.
func limitUnsentBytes(connection net.Conn) {
	if socket, isTCP := connection.(*net.TCPConn); isTCP {
		if raw, err := socket.SyscallConn(); err == nil {
			// A socket that is closed or lacks the option keeps the kernel's own limit.
			_ = raw.Control(func(descriptor uintptr) {
				_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, maxUnsentBytes)
			})
		}
	}
}

// getConnectionLimit gives clients half of the file descriptors, so they cannot stop the node from voting.
func getConnectionLimit() int {
	if files := new(syscall.Rlimit); syscall.Getrlimit(syscall.RLIMIT_NOFILE, files) == nil {
		return int(min(maxConnections, files.Cur/2))
	}
	return maxConnections
}
