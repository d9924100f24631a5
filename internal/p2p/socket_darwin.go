package p2p

import (
	"errors"
	"time"

	"golang.org/x/sys/unix"
)

// retransmissionTimeoutSeconds closes a connection before its retransmission interval exceeds a redial.
const retransmissionTimeoutSeconds = 4

func setSocketOptions(descriptor int) error {
	return errors.Join(
		unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_RXT_CONNDROPTIME, retransmissionTimeoutSeconds),
		unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, socketBufferBytes),
	)
}

func readNonblocking(descriptor uintptr, data []byte) (int, error) {
	return unix.Read(int(descriptor), data)
}

func writeNonblocking(descriptor uintptr, data []byte) (int, error) {
	return unix.Write(int(descriptor), data)
}

// readRoundTrip returns the kernel's estimate, or zero if it has none.
func readRoundTrip(descriptor int) time.Duration {
	info, err := unix.GetsockoptTCPConnectionInfo(descriptor, unix.IPPROTO_TCP, unix.TCP_CONNECTION_INFO)
	if err != nil {
		return 0
	}
	return time.Duration(info.Srtt) * time.Millisecond
}
