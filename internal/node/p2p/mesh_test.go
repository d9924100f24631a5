package p2p

import (
	"context"
	"fmt"
	"net"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"marlowe.example/marrow/types"
)

func TestSimultaneousDialsLeaveOneConnectionPerPair(t *testing.T) {
	nodes := startFullMesh(t, 12)
	for _, n := range nodes {
		n.waitUntil("the last handshake", func() bool {
			n.inbound.mutex.Lock()
			defer n.inbound.mutex.Unlock()
			return len(n.inbound.pending) == 0
		})
	}
	for index, first := range nodes {
		for _, second := range nodes[:index] {
			first.waitUntil("a common connection", func() bool {
				local, remote := first.findConnection(second.peer), second.findConnection(first.peer)
				return local != nil && remote != nil && local.sequence == remote.sequence
			})
			first.assertDelivery(second)
			second.assertDelivery(first)
		}
	}
}

func TestInstancesOfOneNodeAreSeparatePeers(t *testing.T) {
	other, primary, standby, unlisted := startNode(t, 0), startNode(t, 1), startNode(t, 1), startNode(t, 1)
	primary.entry.Addresses = append(primary.entry.Addresses, standby.entry.Addresses...)
	nodes := []*testNode{other, primary, standby, unlisted}
	for _, n := range nodes {
		n.listNodes(other, primary)
	}
	for _, n := range nodes {
		n.waitForPeers(3)
	}
	for range maxInstancesPerNode - 2 {
		startNode(t, 1).listNodes(other)
	}
	other.waitForLog("already has 4 connected instances")
	other.waitForPeers(maxInstancesPerNode)
	other.assertDelivery(unlisted)
}

func TestDirectoryChangesDisconnectAndReconnect(t *testing.T) {
	dialer, acceptor := startPair(t)
	acceptor.allowNodes()
	dialer.waitForPeers(0)
	dialer.waitForLog("directory does not list the local transport key")
	acceptor.waitForLog(errNotListed.Error())
	acceptor.allowNodes(0)
	dialer.waitForConnects(2)
	dialer.Disconnect(acceptor.peer)
	dialer.waitForConnects(3)
	dialer.assertDelivery(acceptor)
}

func TestDialOverrideReplacesListedAddress(t *testing.T) {
	acceptor := startNode(t, 1)
	acceptor.allowNodes(0)
	dialer := startNode(t, 0, func(config *Config, _ *limits) {
		config.DialOverrides = map[types.NodeID][]string{1: acceptor.entry.Addresses}
	})
	dialer.SetDirectory([]Entry{{1, acceptor.entry.Key, dialer.entry.Addresses}})
	dialer.waitForPeers(1)
}

// halfOpenConn closes without notifying the peer, like a connection that times out in a partition.
type halfOpenConn struct{ net.Conn }

func (c halfOpenConn) Close() error { return c.SetDeadline(time.Now()) }

func TestRedialReplacesHalfOpenConnection(t *testing.T) {
	for node := range types.NodeID(2) { // The dialer is the coordinator in one iteration.
		acceptor := startNode(t, 1-node)
		acceptor.allowNodes(node)
		dialer := startNode(t, node, func(config *Config, _ *limits) {
			config.dial = func(context.Context, string) (net.Conn, error) {
				return halfOpenConn{acceptor.dialUnauthenticated()}, nil
			}
		})
		dialer.listNodes(acceptor)
		for connectCount := 1; connectCount <= 3; connectCount++ {
			dialer.waitForConnects(connectCount)
			acceptor.waitForConnects(connectCount)
			acceptor.assertDelivery(dialer)
			dialer.assertDelivery(acceptor)
			dialer.Disconnect(acceptor.peer)
		}
	}
}

func TestProbeRateDoesNotDependOnDeadPeerCount(t *testing.T) {
	const deadCount = 200
	startedAt := time.Now()
	n := startNode(t, deadCount, func(config *Config, _ *limits) {
		config.dial = func(context.Context, string) (net.Conn, error) { return nil, syscall.ECONNREFUSED }
	})
	var entries []Entry
	for node := range types.NodeID(deadCount) {
		entries = append(entries, Entry{node, deriveKey(node).PublicKey(), []string{fmt.Sprint("127.0.0.1:", node)}})
	}
	n.SetDirectory(entries)
	countProbes := func() int { return int(n.Stats().DialCount) - deadCount*maxEagerAttempts }
	n.waitUntil("probes", func() bool { return countProbes() >= maxProbesPerSecond })
	if probeCount, limit := countProbes(), maxProbeBurst+int(time.Since(startedAt).Seconds()*maxProbesPerSecond); probeCount > limit {
		t.Fatalf("started %d probes, expected at most %d", probeCount, limit)
	}
}

func TestHeartbeatsKeepIdleConnectionsOpenAndSilenceClosesThem(t *testing.T) {
	const tick = 400 * time.Millisecond / heartbeatTicks
	idle, acceptor := startPair(t, func(_ *Config, limits *limits) { limits.livenessTick = tick })
	silent := startNode(t, 2, func(_ *Config, limits *limits) { limits.livenessTick = time.Hour })
	silent.listNodes(acceptor)
	acceptor.waitForLog(errSilent.Error())
	silent.waitUntil("a reconnect", func() bool { return silent.connectCount > 1 })
	idle.assertDelivery(acceptor)
	idle.waitForConnects(1)
}

func TestUrgentNodeIsDialedBeforeOlderProbes(t *testing.T) {
	const deadCount = 1000
	acceptor := startNode(t, 1)
	acceptor.allowNodes(0)
	var isReachable atomic.Bool
	dialer := startNode(t, 0, func(config *Config, _ *limits) {
		config.dial = func(ctx context.Context, address string) (net.Conn, error) {
			if isReachable.Load() && address == acceptor.entry.Addresses[0] {
				return dialTCP(ctx, address)
			}
			return nil, syscall.ECONNREFUSED
		}
	})
	var entries []Entry
	for node := types.NodeID(2); node < deadCount; node++ {
		entries = append(entries, Entry{node, deriveKey(node).PublicKey(), []string{fmt.Sprint("127.0.0.1:", node)}})
	}
	entries = append(entries, acceptor.entry)
	dialer.SetDirectory(entries)
	dialer.waitUntil("the last eager dial", func() bool { return int(dialer.Stats().DialCount) >= len(entries)*maxEagerAttempts+2*maxProbeBurst })
	isReachable.Store(true)
	dialer.SetUrgentNodes([]types.NodeID{1})
	dialer.waitForPeers(1)
}
