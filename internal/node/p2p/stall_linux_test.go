package p2p

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// setPacketDropping makes the kernel discard what arrives for c, as a firewall does.
func setPacketDropping(t *testing.T, c *connection, isEnabled bool) {
	instruction := unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K, K: 1 << 30}
	if isEnabled {
		instruction.K = 0
	}
	requireNoError(t, c.socket.raw.Control(func(descriptor uintptr) {
		requireNoError(t, unix.SetsockoptSockFprog(int(descriptor), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &unix.SockFprog{Len: 1, Filter: &instruction}))
	}))
}

func TestFirewallStateLossReplacesBusyAndIdleConnections(t *testing.T) {
	t.Parallel()
	dialer, busy := startPair(t)
	idle := startNode(t, 2)
	idle.allowNodes(0)
	dialer.listNodes(busy, idle)
	dialer.waitForPeers(2)
	idle.waitForPeers(1)
	setPacketDropping(t, busy.findConnection(dialer.peer), true)
	setPacketDropping(t, idle.findConnection(dialer.peer), true)

	startedAt := time.Now()
	dialer.findConnection(busy.peer).sendHeartbeat()
	dialer.waitForConnects(4)
	if elapsed, limit := time.Since(startedAt), 8*time.Second; elapsed > limit {
		t.Fatalf("the connections were replaced after %v, expected at most %v", elapsed, limit)
	}
	idle.waitForConnects(2)
	dialer.assertDelivery(idle)
}

func TestStallAfterAPartitionReplacesOnlyItsConnection(t *testing.T) {
	t.Parallel()
	var failsNextDial atomic.Bool
	dialer, acceptor := startPair(t, func(config *Config, _ *limits) {
		config.dial = func(ctx context.Context, address string) (net.Conn, error) {
			if failsNextDial.Swap(false) {
				return nil, unix.EHOSTUNREACH
			}
			return dialTCP(ctx, address)
		}
	})
	failsNextDial.Store(true)
	setPacketDropping(t, acceptor.findConnection(dialer.peer), true)
	dialer.findConnection(acceptor.peer).sendHeartbeat()
	dialer.waitForConnects(2)
	if dialer.stalls.hasRecentStateLoss() {
		t.Fatal("a stall after a failed dial counts as a firewall's state loss")
	}
}

func TestConnectionThatResumesIsNotReplaced(t *testing.T) {
	t.Parallel()
	dialer, acceptor := startPair(t)
	local, remote := dialer.findConnection(acceptor.peer), acceptor.findConnection(dialer.peer)
	setPacketDropping(t, remote, true)
	local.sendHeartbeat()
	dialer.waitUntil("a redial", func() bool { return dialer.Stats().DialCount > 1 })
	setPacketDropping(t, remote, false)
	time.Sleep(2 * stallConfirmationDelay)
	if handshakeCount := dialer.Stats().HandshakeCount; handshakeCount != 1 {
		t.Fatalf("made %d handshakes, expected 1", handshakeCount)
	}
	dialer.assertDelivery(acceptor)
}

func TestConnectionThatStallsInOneDirectionIsReplaced(t *testing.T) {
	t.Parallel()
	dialer, acceptor := startPair(t)
	remote := acceptor.findConnection(dialer.peer)
	setPacketDropping(t, remote, true)
	startedAt := time.Now()
	// The acceptor's retransmissions keep arriving, and acknowledge nothing new.
	remote.sendHeartbeat()
	dialer.findConnection(acceptor.peer).sendHeartbeat()
	dialer.waitForConnects(2)
	if elapsed, limit := time.Since(startedAt), 8*time.Second; elapsed > limit {
		t.Fatalf("the connection was replaced after %v, expected at most %v", elapsed, limit)
	}
}

func TestStallIsNotRedialedWhileOtherConnectionsResume(t *testing.T) {
	t.Parallel()
	dialer, first := startPair(t)
	second := startNode(t, 2)
	second.allowNodes(0)
	dialer.listNodes(first, second)
	dialer.waitForPeers(2)
	second.waitForPeers(1)
	stallConnection := func(acceptor *testNode) *connection {
		setPacketDropping(t, acceptor.findConnection(dialer.peer), true)
		local := dialer.findConnection(acceptor.peer)
		local.sendHeartbeat()
		return local
	}
	// Without a listener, the first connection cannot be replaced before it resumes.
	requireNoError(t, first.config.Listener.Close())
	resuming := stallConnection(first)
	dialer.waitUntil("a stall", resuming.isStalled.Load)
	setPacketDropping(t, first.findConnection(dialer.peer), false)
	dialer.waitUntil("the resumption", func() bool { return !resuming.isStalled.Load() })

	stalled := stallConnection(second)
	time.Sleep(2*minStallDuration + stallConfirmationDelay)
	if stalled.isStalled.Load() || stalled.closed.Load() {
		t.Fatal("a connection on a lossy link was redialed")
	}
}
