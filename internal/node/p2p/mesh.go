// Package p2p maintains mutually authenticated TLS 1.3 connections to the nodes of a
// directory that a dial plan needs, with at most one per pair of instances.
package p2p

import (
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"marlowe.example/marrow/internal/base/crypto/ed25519"
	"marlowe.example/marrow/internal/replica/wire"
	"marlowe.example/marrow/types"
)

// Remote hosts can trigger warnings; those above this rate are logged at debug level.
const (
	maxWarningsPerSecond = 1
	maxWarningBurst      = 64
)

var (
	errMeshClosed   = errors.New("mesh is closed")
	errDisconnected = errors.New("disconnected by the local node")
	errNotListed    = errors.New("transport key is not in the directory")
)

// Entry authorizes one node and lists the host:port addresses of its instances.
type Entry struct {
	Node      types.NodeID
	Key       ed25519.PublicKey
	Addresses []string
}

// Config configures a Mesh.
type Config struct {
	GenesisHash types.Hash
	Key         *ed25519.PrivateKey
	// Instance distinguishes the processes that use Key at the same time.
	Instance uint64
	// Listener should come from Listen. Mesh.Close closes it.
	Listener net.Listener
	// DialOverrides replaces the directory's addresses of the given nodes.
	DialOverrides map[types.NodeID][]string
	Handler       Handler
	// UnlistedHandler, unless nil, enables unlisted sessions.
	UnlistedHandler UnlistedHandler
	// Logger defaults to slog.Default.
	Logger *slog.Logger

	// dial and lookUpHost replace the TCP dialer and the resolver in tests.
	dial       func(ctx context.Context, address string) (net.Conn, error)
	lookUpHost func(ctx context.Context, network, host string) ([]netip.Addr, error)
}

// Handler receives the events of a Mesh. Calls for one peer are sequential: connects and
// disconnects alternate, with messages only between them. Calls for different peers are
// concurrent. A handler may call every method of the Mesh except Close.
type Handler interface {
	HandleConnect(peer wire.Peer)
	HandleDisconnect(peer wire.Peer)
	// HandleMessage takes ownership of payload. The handler calls release, from any goroutine,
	// once it has processed the message. A peer with too much unreleased data is not read from.
	HandleMessage(peer wire.Peer, kind wire.Kind, payload []byte, release func())
}

// Mesh is one instance's set of peer connections. It is safe for concurrent use.
type Mesh struct {
	config         Config
	limits         limits
	identity       identity
	certificate    tls.Certificate
	ctx            context.Context
	cancel         context.CancelCauseFunc
	goroutines     sync.WaitGroup
	startAccepting func()
	warningLimiter *rate.Limiter
	dialer         *dialer
	inbound        inboundHandshakes
	unlistedHosts  unlistedHosts
	reassembly     *reassemblyBudget
	counters       [kindCount]kindCounters
	stalls         *stallMonitor
	// openCount is the number of open connections.
	openCount        atomic.Int64
	needsSyncSources atomic.Bool
	// acceptingSince is nil until the first SetDirectory call.
	acceptingSince atomic.Pointer[time.Time]

	mutex      sync.RWMutex
	nodesByKey map[ed25519.PublicKey]types.NodeID
	// connections keeps a closed connection until HandleDisconnect has returned or it is replaced.
	connections        map[types.NodeID][]*connection
	connectionsByPhase [heartbeatTicks][]*connection
	lastSequence       uint64
}

// New starts a mesh with an empty directory. Inbound connections wait in the
// listener's backlog until the first SetDirectory call.
func New(config Config) (*Mesh, error) { return newMesh(config, defaultLimits) }

func newMesh(config Config, limits limits) (*Mesh, error) {
	if config.Key == nil || config.Listener == nil || config.Handler == nil {
		return nil, errors.New("p2p: Config.Key, Config.Listener and Config.Handler must not be nil")
	}
	if config.Logger == nil {
		config.Logger = slog.Default()
	}
	if config.dial == nil {
		config.dial = dialTCP
	}
	if config.lookUpHost == nil {
		config.lookUpHost = net.DefaultResolver.LookupNetIP
	}
	certificate, err := createCertificate(config.Key)
	if err != nil {
		return nil, err
	}
	m := &Mesh{
		config:         config,
		limits:         limits,
		identity:       identity{config.Key.PublicKey(), config.Instance},
		certificate:    certificate,
		warningLimiter: rate.NewLimiter(maxWarningsPerSecond, maxWarningBurst),
		reassembly:     newReassemblyBudget(limits.reassemblyBytes),
		connections:    make(map[types.NodeID][]*connection),
		stalls:         newStallMonitor(),
		lastSequence:   rand.Uint64(),
	}
	m.ctx, m.cancel = context.WithCancelCause(context.Background())
	m.dialer = newDialer(m)
	m.startAccepting = sync.OnceFunc(func() {
		m.acceptingSince.Store(new(time.Now()))
		m.goroutines.Go(m.acceptConnections)
	})
	m.goroutines.Go(m.dialer.scheduleDials)
	m.goroutines.Go(m.monitorLiveness)
	return m, nil
}

// SetDirectory replaces the nodes that may connect. It disconnects
// the nodes that are absent or have a new key. If the local key is listed, the other instances
// of the local node are peers too.
func (m *Mesh) SetDirectory(entries []Entry) {
	nodesByKey := make(map[ed25519.PublicKey]types.NodeID, len(entries))
	for _, entry := range entries {
		nodesByKey[entry.Key] = entry.Node
	}
	// The dialer's mutex also serializes concurrent calls. It is always locked before Mesh.mutex.
	m.dialer.mutex.Lock()
	defer m.dialer.mutex.Unlock()
	m.mutex.Lock()
	m.nodesByKey = nodesByKey
	m.mutex.Unlock()
	for _, c := range m.listConnections() {
		if node, listed := nodesByKey[c.key]; (!listed && !c.isSyncSource()) || (listed && node != c.peer.Node) {
			c.close(errNotListed)
		}
	}
	m.dialer.setTargetsLocked(entries)
	if m.ctx.Err() == nil {
		m.startAccepting()
	}
}

// Send transmits a message without blocking. Messages of one priority to one peer keep their order.
// The caller must not modify payload afterwards. The message is dropped and counted in Stats if the
// peer is not connected, its queue is full, or payload exceeds kind.MaxBytes.
func (m *Mesh) Send(peer wire.Peer, kind wire.Kind, payload []byte) {
	if err := validateMessage(kind, int64(len(payload))); err != nil {
		m.logWarning("dropped an invalid outbound message", "node", peer.Node, "error", err)
	} else if c := m.findConnection(peer); c != nil && c.canSend(kind) && c.sendMessage(kind, payload) {
		return
	}
	m.counters[kind].drops.Add(1)
}

// Disconnect closes the connection to peer, if any. A peer that is still listed reconnects.
func (m *Mesh) Disconnect(peer wire.Peer) {
	if c := m.findConnection(peer); c != nil {
		c.close(errDisconnected)
	}
}

// Close closes the listener and all connections, and waits until every Handler call has returned.
func (m *Mesh) Close() error {
	m.dialer.mutex.Lock() // SetDirectory must not start a goroutine after Wait.
	m.cancel(errMeshClosed)
	m.dialer.mutex.Unlock()
	err := m.config.Listener.Close()
	for _, c := range m.listConnections() {
		c.close(errMeshClosed)
	}
	m.goroutines.Wait()
	if errors.Is(err, net.ErrClosed) {
		return nil
	}
	return err
}

// findConnection returns the open connection to peer, or nil.
func (m *Mesh) findConnection(peer wire.Peer) *connection {
	m.mutex.RLock()
	defer m.mutex.RUnlock()
	for _, c := range m.connections[peer.Node] {
		if c.peer == peer && !c.closed.Load() {
			return c
		}
	}
	return nil
}

func (m *Mesh) hasWorkingConnection(peer wire.Peer) bool {
	c := m.findConnection(peer)
	return c != nil && c.isWorking()
}

func (m *Mesh) hasSuspectConnection(node types.NodeID) bool {
	m.mutex.RLock()
	defer m.mutex.RUnlock()
	isSuspect := func(c *connection) bool { return !c.closed.Load() && !c.isWorking() }
	return slices.ContainsFunc(m.connections[node], isSuspect)
}

func (m *Mesh) countWorkingConnections(node types.NodeID) (count int) {
	m.mutex.RLock()
	defer m.mutex.RUnlock()
	for _, c := range m.connections[node] {
		if c.isWorking() {
			count++
		}
	}
	return count
}

// listConnections returns the open connections.
func (m *Mesh) listConnections() []*connection {
	m.mutex.RLock()
	defer m.mutex.RUnlock()
	all := make([]*connection, 0, len(m.connections))
	for _, instances := range m.connections {
		all = append(all, instances...)
	}
	return slices.DeleteFunc(all, func(c *connection) bool { return c.closed.Load() })
}

func (m *Mesh) findPeer(remote identity) (peer wire.Peer, listed bool) {
	m.mutex.RLock()
	defer m.mutex.RUnlock()
	node, listed := m.nodesByKey[remote.Key]
	return wire.Peer{Node: node, Instance: remote.Instance}, listed
}

func (m *Mesh) isConnected(remote identity) bool {
	peer, listed := m.findPeer(remote)
	return listed && m.hasWorkingConnection(peer)
}

func (m *Mesh) logWarning(message string, attributes ...any) {
	level := slog.LevelDebug
	if m.warningLimiter.Allow() {
		level = slog.LevelWarn
	}
	m.config.Logger.Log(m.ctx, level, message, attributes...)
}
