package p2p

import (
	"errors"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	// tcpRTOMaxOption is TCP_RTO_MAX_MS, available since Linux 6.15. Its minimum value is 1000.
	tcpRTOMaxOption         = 44
	maxRetransmissionMillis = 1000
	// tcpRTOMinOption is TCP_RTO_MIN_US, of the same release. Only the retransmission timeout repairs
	// the loss of a message's last packet, and its default is 200 ms above the round trip.
	tcpRTOMinOption = 45
	// minRetransmissionMicros exceeds the 40 ms by which an older peer delays an acknowledgement.
	minRetransmissionMicros = 50_000

	// With a capped retransmission interval, a connection resumes within 1 s after a partition.
	cappedUserTimeoutMillis = 20_000
	// Otherwise the interval doubles (0.2, 0.4, 0.8, 1.6, 3.2 s), and a redial is soon faster.
	uncappedUserTimeoutMillis = 4000

	// congestionControl keeps its rate under random loss. With CUBIC, 80 ms and 0.5% loss leave a connection 0.3 MB/s.
	congestionControl = "bbr"
)

func setSocketOptions(descriptor int) error {
	userTimeoutMillis := cappedUserTimeoutMillis
	if unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, tcpRTOMaxOption, maxRetransmissionMillis) != nil {
		userTimeoutMillis = uncappedUserTimeoutMillis
	}
	_ = unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, tcpRTOMinOption, minRetransmissionMicros)  // Older kernels keep their default.
	_ = unix.SetsockoptString(descriptor, unix.IPPROTO_TCP, unix.TCP_CONGESTION, congestionControl) // So do those without it.
	err := errors.Join(
		unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, userTimeoutMillis),
		// About one unsent frame can precede a message of a higher priority in the kernel.
		unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, socketBufferBytes),
	)
	// Multipath TCP sockets and user-space kernels lack some options. The silence timeout still applies.
	if errors.Is(err, unix.ENOPROTOOPT) || errors.Is(err, unix.EOPNOTSUPP) {
		return nil
	}
	return err
}

func readNonblocking(descriptor uintptr, data []byte) (int, error) {
	return transferBytes(unix.SYS_READ, descriptor, data)
}

func writeNonblocking(descriptor uintptr, data []byte) (int, error) {
	return transferBytes(unix.SYS_WRITE, descriptor, data)
}

// transferBytes bypasses the scheduler's system call hooks. They reassign the processor
// during a slow call, which with GOMAXPROCS=1 suspends a broadcast in progress.
func transferBytes(trap, descriptor uintptr, data []byte) (int, error) {
	byteCount, _, errno := unix.RawSyscall(trap, descriptor, uintptr(unsafe.Pointer(&data[0])), uintptr(len(data)))
	if errno != 0 {
		return 0, errno
	}
	return int(byteCount), nil
}

func readTCPState(descriptor int) tcpState {
	info, err := unix.GetsockoptTCPInfo(descriptor, unix.IPPROTO_TCP, unix.TCP_INFO)
	if err != nil {
		return tcpState{}
	}
	return tcpState{
		roundTrip:          time.Duration(info.Rtt) * time.Microsecond,
		minRoundTrip:       time.Duration(info.Min_rtt) * time.Microsecond,
		hasDataInFlight:    info.Unacked > 0 || info.Notsent_bytes > 0,
		acknowledgedBytes:  info.Bytes_acked,
		retransmittedBytes: info.Bytes_retrans,
		// A segment that the local firewall drops is repeated as a window probe.
		retransmissionCount: int(max(info.Retransmits, info.Probes)),
	}
}
