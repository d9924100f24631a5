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

// readTCPState reports no retransmissions: retransmissionTimeoutSeconds ends a stall.
func readTCPState(descriptor int) tcpState {
	info, err := unix.GetsockoptTCPConnectionInfo(descriptor, unix.IPPROTO_TCP, unix.TCP_CONNECTION_INFO)
	if err != nil {
		return tcpState{}
	}
	return tcpState{roundTrip: time.Duration(info.Srtt) * time.Millisecond}
}
