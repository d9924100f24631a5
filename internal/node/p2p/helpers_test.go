package p2p

import (
	"bytes"
	"log/slog"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"marlowe.example/marrow/internal/base/crypto/ed25519"
	"marlowe.example/marrow/internal/replica/wire"
	"marlowe.example/marrow/types"
)

const testTimeout = 30 * time.Second

var lastInstance atomic.Uint64

type receivedMessage struct {
	peer    wire.Peer
	kind    wire.Kind
	payload []byte
	release func()
}

// testNode is a mesh with a handler that asserts the order of events and a log sink.
type testNode struct {
	*Mesh
	t        testing.TB
	peer     wire.Peer
	entry    Entry
	messages chan receivedMessage

	eventMutex   sync.Mutex
	connected    map[wire.Peer]bool
	connectCount int
	log          bytes.Buffer
}

func deriveKey(node types.NodeID) *ed25519.PrivateKey {
	return ed25519.NewKeyFromSeed([32]byte{byte(node), byte(node >> 8)})
}

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func startNode(t testing.TB, node types.NodeID, options ...func(*Config, *limits)) *testNode {
	listener, err := Listen("127.0.0.1:0")
	requireNoError(t, err)
	n := &testNode{t: t, messages: make(chan receivedMessage, 4*maxUnreleasedMessages), connected: make(map[wire.Peer]bool)}
	logger := slog.New(slog.NewTextHandler(n, nil))
	config, limits := Config{Key: deriveKey(node), Instance: lastInstance.Add(1), Listener: listener, Handler: n, Logger: logger}, defaultLimits
	for _, option := range options {
		option(&config, &limits)
	}
	n.peer = wire.Peer{Node: node, Instance: config.Instance}
	n.entry = Entry{node, config.Key.PublicKey(), []string{listener.Addr().String()}}
	n.Mesh, err = newMesh(config, limits)
	requireNoError(t, err)
	t.Cleanup(func() {
		if err := n.Close(); err != nil || len(n.connected) > 0 {
			t.Errorf("Close returned %v with %d peers connected", err, len(n.connected))
		}
	})
	return n
}

func startFullMesh(t testing.TB, nodeCount int, options ...func(*Config, *limits)) (nodes []*testNode) {
	for index := range nodeCount {
		nodes = append(nodes, startNode(t, types.NodeID(index), options...))
	}
	for _, n := range nodes {
		n.listNodes(nodes...)
	}
	for _, n := range nodes {
		n.waitForPeers(nodeCount - 1)
	}
	return nodes
}

// startPair connects two nodes, of which only the first dials.
func startPair(t testing.TB, options ...func(*Config, *limits)) (dialer, acceptor *testNode) {
	dialer, acceptor = startNode(t, 0, options...), startNode(t, 1, options...)
	acceptor.allowNodes(0, 2)
	dialer.listNodes(acceptor)
	dialer.waitForPeers(1)
	acceptor.waitForPeers(1)
	return dialer, acceptor
}

func (n *testNode) listNodes(nodes ...*testNode) {
	var entries []Entry
	for _, other := range nodes {
		entries = append(entries, other.entry)
	}
	n.SetDirectory(entries)
}

// allowNodes lists nodes without addresses.
func (n *testNode) allowNodes(nodes ...types.NodeID) {
	var entries []Entry
	for _, node := range nodes {
		entries = append(entries, Entry{Node: node, Key: deriveKey(node).PublicKey()})
	}
	n.SetDirectory(entries)
}

func (n *testNode) recordEvent(peer wire.Peer, wasConnected, isConnected bool) {
	n.eventMutex.Lock()
	defer n.eventMutex.Unlock()
	if n.connected[peer] != wasConnected {
		n.t.Errorf("event of peer %v is out of order: expected connected=%v", peer, wasConnected)
	}
	if !wasConnected {
		n.connected[peer] = true
		n.connectCount++
	} else if !isConnected {
		delete(n.connected, peer)
	}
}

func (n *testNode) HandleConnect(peer wire.Peer)    { n.recordEvent(peer, false, true) }
func (n *testNode) HandleDisconnect(peer wire.Peer) { n.recordEvent(peer, true, false) }

func (n *testNode) HandleMessage(peer wire.Peer, kind wire.Kind, payload []byte, release func()) {
	n.recordEvent(peer, true, true)
	n.messages <- receivedMessage{peer, kind, payload, release}
}

func (n *testNode) Write(line []byte) (int, error) {
	n.eventMutex.Lock()
	defer n.eventMutex.Unlock()
	return n.log.Write(line)
}

// waitUntil polls condition with eventMutex held.
func (n *testNode) waitUntil(description string, condition func() bool) {
	n.t.Helper()
	for deadline := time.Now().Add(testTimeout); ; time.Sleep(2 * time.Millisecond) {
		n.eventMutex.Lock()
		satisfied, log := condition(), n.log.String()
		n.eventMutex.Unlock()
		if satisfied {
			return
		}
		if time.Now().After(deadline) {
			n.t.Fatalf("node %v timed out waiting for %s; log:\n%s", n.peer, description, log)
		}
	}
}

func (n *testNode) waitForPeers(peerCount int) {
	n.t.Helper()
	n.waitUntil("the peer count", func() bool { return len(n.connected) == peerCount })
}

func (n *testNode) waitForConnects(connectCount int) {
	n.t.Helper()
	n.waitUntil("the connect count", func() bool { return n.connectCount == connectCount })
}

func (n *testNode) waitForLog(text string) {
	n.t.Helper()
	n.waitUntil("log line "+text, func() bool { return strings.Contains(n.log.String(), text) })
}

func (n *testNode) receiveMessage() (message receivedMessage) {
	n.t.Helper()
	select {
	case message = <-n.messages:
	case <-time.After(testTimeout):
		n.t.Fatalf("node %v timed out waiting for a message", n.peer)
	}
	return message
}

func (n *testNode) expectMessage(sender *testNode, kind wire.Kind, payload []byte) {
	n.t.Helper()
	message := n.receiveMessage()
	message.release()
	if message.peer != sender.peer || message.kind != kind || !bytes.Equal(message.payload, payload) {
		n.t.Fatalf("received %d bytes of %v from %v, expected %d bytes of %v from %v",
			len(message.payload), message.kind, message.peer, len(payload), kind, sender.peer)
	}
}

func (n *testNode) assertDelivery(receiver *testNode) {
	n.t.Helper()
	n.Send(receiver.peer, wire.KindShares, []byte("vote"))
	receiver.expectMessage(n, wire.KindShares, []byte("vote"))
}

func (n *testNode) dialUnauthenticated() net.Conn {
	conn, err := net.Dial("tcp", n.entry.Addresses[0])
	requireNoError(n.t, err)
	n.t.Cleanup(func() { conn.Close() })
	return conn
}
