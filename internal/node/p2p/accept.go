package p2p

import (
	"context"
	"errors"
	"io"
	"net"
	"slices"
	"sync"
	"syscall"
	"time"
)

// acceptRetryDelay prevents a busy loop while Accept fails, as it does with EMFILE.
const acceptRetryDelay = 100 * time.Millisecond

type inboundHandshake struct {
	socket     *socket
	host       string
	acceptedAt time.Time
	// claim is the unauthenticated identity in the dialer's hello.
	claim identity
	// isQueued says that the dialer waits for its unlisted session.
	isQueued bool
	// finished is closed once the handshake has failed or its connection is registered.
	finished chan struct{}
}

// inboundHandshakes lists the inbound handshakes in progress, oldest first.
type inboundHandshakes struct {
	mutex   sync.Mutex
	pending []*inboundHandshake
}

// Listen returns a listener for Config.Listener. Unlike net.Listen, it disables
// Multipath TCP, which lacks socket options that the mesh sets.
func Listen(address string) (net.Listener, error) {
	config := net.ListenConfig{KeepAlive: -1}
	config.SetMultipathTCP(false)
	return config.Listen(context.Background(), "tcp", address)
}

func (m *Mesh) acceptConnections() {
	for m.ctx.Err() == nil {
		conn, err := m.config.Listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if err != nil {
			m.logWarning("cannot accept peer connections", "error", err)
			time.Sleep(acceptRetryDelay)
			continue
		}
		socket, err := newSocket(conn)
		if err != nil {
			m.logWarning("cannot configure peer socket", "error", err)
			continue
		}
		host, _, _ := net.SplitHostPort(conn.RemoteAddr().String())
		pending := &inboundHandshake{socket: socket, host: host, acceptedAt: time.Now(), finished: make(chan struct{})}
		if evicted := m.inbound.addHandshake(pending, m.limits.maxInboundHandshakes); evicted != nil {
			evicted.socket.Close()
			m.logWarning("evicted an inbound handshake", "host", evicted.host, "limit", m.limits.maxInboundHandshakes)
		}
		m.goroutines.Go(func() { m.handleInbound(pending) })
	}
}

func (m *Mesh) handleInbound(pending *inboundHandshake) {
	defer close(pending.finished)
	defer m.inbound.removeHandshake(pending)
	err := m.runHandshake(pending.socket, func() error { return m.authenticateInbound(pending) })
	if err == nil {
		return
	}
	// A dialer closes its socket without a message once it finds the connection redundant.
	for _, routine := range []error{errRedundant, errMeshClosed, net.ErrClosed, io.EOF, syscall.ECONNRESET, syscall.EPIPE} {
		if errors.Is(err, routine) && !errors.Is(err, errProtocol) {
			return
		}
	}
	m.logWarning("inbound peer handshake failed", "address", pending.socket.RemoteAddr().String(), "error", err)
}

// runHandshake closes socket if handshake fails or the mesh closes first.
func (m *Mesh) runHandshake(socket *socket, handshake func() error) error {
	stop := context.AfterFunc(m.ctx, func() { socket.Close() })
	defer stop()
	err := handshake()
	if err != nil {
		socket.Close()
	}
	return err
}

// addHandshake evicts, above limit, the oldest handshake of the host that has the most.
// Refusing new handshakes instead would let stalled ones exclude every peer.
func (h *inboundHandshakes) addHandshake(added *inboundHandshake, limit int) (evicted *inboundHandshake) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.pending = append(h.pending, added)
	if len(h.pending) <= limit {
		return nil
	}
	countsByHost := make(map[string]int)
	var evictedIndex, maxCount int
	for index, pending := range slices.Backward(h.pending) {
		countsByHost[pending.host]++
		if count := countsByHost[pending.host]; count >= maxCount {
			evictedIndex, maxCount = index, count
		}
	}
	evicted = h.pending[evictedIndex]
	h.pending = slices.Delete(h.pending, evictedIndex, evictedIndex+1)
	return evicted
}

func (h *inboundHandshakes) removeHandshake(removed *inboundHandshake) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.pending = slices.DeleteFunc(h.pending, func(pending *inboundHandshake) bool { return pending == removed })
}

func (h *inboundHandshakes) setClaim(pending *inboundHandshake, claim identity) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	pending.claim = claim
}

// findClaim returns the newest handshake that claims to be from remote, or nil.
func (h *inboundHandshakes) findClaim(remote identity) *inboundHandshake {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for _, pending := range slices.Backward(h.pending) {
		if pending.claim == remote {
			return pending
		}
	}
	return nil
}
