//go:build unix

package api

import (
	"errors"
	"net"
	"syscall"

	"golang.org/x/sys/unix"
)

const maxUnsentBytes = 64 << 10

// limitUnsentBytes keeps the node from encoding megabytes of events into the
// kernel's buffer for each reader that has stopped reading.
func limitUnsentBytes(connection net.Conn) {
	setSocketOption(connection, unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, maxUnsentBytes)
}

// setMinReadyBytes keeps less input than sizeBytes from waking a thread of the runtime's poller.
func setMinReadyBytes(connection net.Conn, sizeBytes int) {
	setSocketOption(connection, unix.SOL_SOCKET, unix.SO_RCVLOWAT, sizeBytes)
}

func setSocketOption(connection net.Conn, level, option, value int) {
	if socket, isTCP := connection.(*net.TCPConn); isTCP {
		if raw, err := socket.SyscallConn(); err == nil {
			// A socket that is closed or lacks the option keeps the kernel's own value.
			_ = raw.Control(func(descriptor uintptr) { _ = unix.SetsockoptInt(int(descriptor), level, option, value) })
		}
	}
}

// isClosedByPeer reports whether the next read of connection would find the end of its input. It does not block.
func isClosedByPeer(connection net.Conn) (isClosed bool) {
	if socket, isTCP := connection.(*net.TCPConn); isTCP {
		if raw, err := socket.SyscallConn(); err == nil {
			// It fails only for a socket that the node has closed.
			_ = raw.Control(func(descriptor uintptr) {
				count, _, err := unix.Recvfrom(int(descriptor), make([]byte, 1), unix.MSG_PEEK)
				isClosed = (count == 0 && err == nil) || errors.Is(err, unix.ECONNRESET)
			})
		}
	}
	return isClosed
}

// getConnectionLimit gives clients half of the file descriptors, so they cannot stop the node from voting.
func getConnectionLimit() int {
	if files := new(syscall.Rlimit); syscall.Getrlimit(syscall.RLIMIT_NOFILE, files) == nil {
		return int(min(maxConnections, files.Cur/2))
	}
	return maxConnections
}
