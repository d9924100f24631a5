package p2p

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"marlowe.example/marrow/internal/base/crypto/ed25519"
	"marlowe.example/marrow/internal/replica/wire"
)

const (
	maxInstancesPerNode = 4
	// A process starts its sequence numbers at a random value. Numbers further apart
	// than maxSequenceDistance are from different runs of an instance, and have no order.
	maxSequenceDistance = 1 << 32
)

var errReplaced = errors.New("replaced by a newer connection")

// connection is an established connection. It has one reader goroutine,
// and a writer goroutine only while data is queued.
type connection struct {
	mesh   *Mesh
	peer   wire.Peer
	closed atomic.Bool
	// isStalled and isQuiet each say that the dialer should try to replace the connection.
	isStalled, isQuiet atomic.Bool
	liveness           liveness
	key                ed25519.PublicKey
	sequence           uint64
	openedAt           time.Time
	socket             *socket
	stream             *tls.Conn
	// The peer would disconnect after a message whose kind is kindCount or higher.
	kindCount wire.Kind

	ctx    context.Context
	cancel context.CancelCauseFunc
	// finished is closed after HandleDisconnect has returned.
	finished chan struct{}

	outbox outbox
	inbox  inbox
	// sampledState belongs to Mesh.SampleLink.
	sampledState tcpState
}

// registerConnection makes s the connection to its peer, and returns the one that it replaces,
// if any. The caller holds the new connection's writer role.
func (m *Mesh) registerConnection(s session, sequence uint64) (c, previous *connection, err error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	node, listed := m.nodesByKey[s.remote.Key]
	if !listed && s.syncSourceID != 0 && m.needsSyncSources.Load() {
		node, listed = s.syncSourceID, true
	}
	switch {
	case m.ctx.Err() != nil:
		return nil, nil, errMeshClosed
	case !listed:
		return nil, nil, errNotListed
	case s.remote == m.identity:
		return nil, nil, errRedundant
	}
	var others []*connection
	for _, existing := range m.connections[node] {
		if existing.peer.Instance == s.remote.Instance {
			previous = existing
			continue
		}
		// If the peer's host has restarted, a heartbeat makes it reset the half-open connection.
		existing.sendHeartbeat()
		others = append(others, existing)
	}
	if len(others) >= maxInstancesPerNode {
		return nil, nil, fmt.Errorf("%w: node %v already has %d connected instances", errProtocol, node, len(others))
	}
	if previous != nil && previous.isPreferredTo(s, sequence) {
		return nil, nil, errRedundant
	}
	if previous != nil {
		previous.close(errReplaced)
	}
	if m.identity.isCoordinatorOf(s.remote) {
		m.lastSequence++
		sequence = m.lastSequence
	}
	c = newConnection(m, s, wire.Peer{Node: node, Instance: s.remote.Instance}, sequence)
	c.kindCount = getKindCount(s.stream)
	c.socket.onDataInFlight = func() { m.stalls.watchConnection(c) }
	m.connections[node] = append(others, c)
	m.connectionsByPhase[c.getHeartbeatPhase()] = append(m.connectionsByPhase[c.getHeartbeatPhase()], c)
	return c, previous, nil
}

func newConnection(m *Mesh, s session, peer wire.Peer, sequence uint64) *connection {
	c := &connection{
		mesh: m, peer: peer, key: s.remote.Key, sequence: sequence, openedAt: time.Now(),
		socket: s.socket, stream: s.stream, finished: make(chan struct{}),
	}
	c.ctx, c.cancel = context.WithCancelCause(context.Background())
	m.openCount.Add(1)
	c.outbox.hasWriter = true
	c.inbox.released = make(chan struct{}, 1)
	return c
}

func (c *connection) isWorking() bool {
	return !c.closed.Load() && !c.isStalled.Load() && !c.isQuiet.Load()
}

// isPreferredTo breaks the tie between c and a new session with the same peer.
func (c *connection) isPreferredTo(s session, sequence uint64) bool {
	if c.closed.Load() {
		return false
	}
	if c.mesh.identity.isCoordinatorOf(s.remote) {
		// Overlapping handshakes are simultaneous dials. A later one means that the peer has lost c.
		return c.openedAt.After(s.startedAt)
	}
	return c.sequence-sequence < maxSequenceDistance
}

func (m *Mesh) unregisterConnection(c *connection) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	node, phase, isRemoved := c.peer.Node, c.getHeartbeatPhase(), func(other *connection) bool { return other == c }
	m.connectionsByPhase[phase] = slices.DeleteFunc(m.connectionsByPhase[phase], isRemoved)
	m.connections[node] = slices.DeleteFunc(m.connections[node], isRemoved)
	if len(m.connections[node]) == 0 {
		delete(m.connections, node)
	}
}

// serve makes all Handler calls of c, after those of the connection that c replaces.
func (c *connection) serve(previous *connection) {
	defer close(c.finished)
	if previous != nil {
		<-previous.finished
	}
	c.mesh.dialer.handleConnectionChange(c)
	c.mesh.config.Handler.HandleConnect(c.peer)
	c.close(c.readFrames(c.stream))
	c.logClosure()
	c.discardQueues()
	c.mesh.config.Handler.HandleDisconnect(c.peer)
	c.mesh.unregisterConnection(c)
	c.mesh.dialer.handleConnectionChange(c)
}

func (c *connection) logClosure() {
	cause := context.Cause(c.ctx)
	log := c.mesh.config.Logger.Debug
	if errors.Is(cause, errProtocol) || errors.Is(cause, errSilent) || errors.Is(cause, errReassemblyBudget) {
		log = c.mesh.logWarning
	}
	log("peer connection closed", "node", c.peer.Node, "instance", c.peer.Instance, "error", cause)
}

// close records the first cause and interrupts the reader and the writer.
func (c *connection) close(cause error) {
	c.cancel(cause)
	if !c.closed.Swap(true) {
		c.mesh.openCount.Add(-1)
		c.socket.Close()
	}
}

// notifyChannel leaves one pending signal in a channel of capacity 1.
func notifyChannel(channel chan<- struct{}) {
	select {
	case channel <- struct{}{}:
	default:
	}
}
