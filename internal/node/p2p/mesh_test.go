package p2p

import (
	"context"
	"net"
	"testing"
	"time"

	"marlowe.example/marrow/internal/replica/wire"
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

func TestPeerGetsOnlyTheKindsThatItsReleaseHas(t *testing.T) {
	for kindCount := wire.BaseKindCount; kindCount <= wire.KindCount; kindCount++ {
		for _, isOlderDialer := range []bool{false, true} {
			newer, older := startNode(t, 0), startNode(t, 1, func(_ *Config, l *limits) { l.kindCount = kindCount })
			dialer, acceptor := newer, older
			if isOlderDialer {
				dialer, acceptor = older, newer
			}
			acceptor.allowNodes(dialer.peer.Node)
			dialer.listNodes(acceptor)
			newer.waitForPeers(1)
			for kind := wire.BaseKindCount - 1; kind < wire.KindCount; kind++ {
				if newer.Send(older.peer, kind, []byte("payload")); kind < kindCount {
					older.expectMessage(newer, kind, []byte("payload"))
				}
			}
			newer.assertDelivery(older)
		}
	}
}
