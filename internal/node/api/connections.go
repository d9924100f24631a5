package api

import (
	"cmp"
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"marlowe.example/marrow/apitypes"
)

const (
	// Under HTTP/1.1, each waiting submission has its own connection. The memoryBudget allows fewer.
	maxConnections = maxSubmissions
	// maxSpareConnections beyond the limit serve one monitoring request each.
	maxSpareConnections = 128
	// maxUnauthorizedConnections bounds those that have not passed the access rules of a protected path.
	maxUnauthorizedConnections = 4096
)

var errConnectionLimit = apitypes.NewProblem(apitypes.CodeOverloaded, "the server is at its limit of connections")

// limitedListener bounds the number of connections.
type limitedListener struct {
	net.Listener
	limit             int64
	openCount         atomic.Int64
	budget            memoryBudget
	streams           streamCounts
	readInterval      time.Duration
	getAdmissionDelay func() time.Duration
	// tlsConfig may be nil.
	tlsConfig  *tls.Config
	handshakes handshakeBudget
	// spares is a ring that belongs to the goroutine of Accept.
	spares         [maxSpareConnections]net.Conn
	nextSpareIndex int
	// recent is such a ring of the other connections.
	recent          [maxUnauthorizedConnections]*connection
	nextRecentIndex int
}

func newLimitedListener(listener net.Listener, config *FrontConfig) *limitedListener {
	l := &limitedListener{Listener: listener, limit: int64(cmp.Or(config.MaxConnections, getConnectionLimit())), tlsConfig: config.TLS.Clone()}
	l.readInterval, l.getAdmissionDelay = config.ReadInterval, config.getAdmissionDelay
	if l.budget.limitBytes = config.MaxMemoryBytes; l.tlsConfig != nil {
		l.tlsConfig.NextProtos = []string{"h2", "http/1.1"}
		l.handshakes.workers = newWorkerLimiter(runtime.GOMAXPROCS(0) / 2)
		l.handshakes.limitHandshakes(l.tlsConfig)
	}
	return l
}

// Accept returns a *plaintextConnection.
func (l *limitedListener) Accept() (net.Conn, error) {
	l.handshakes.waitForQueue()
	accepted, err := l.acceptSocket()
	if err != nil {
		return nil, err
	}
	// This bounds the handshake. A request replaces the deadline.
	_ = accepted.SetDeadline(time.Now().Add(readHeaderTimeout)) // It fails only for a closed connection.
	l.budget.addConnection(accepted)
	return newPlaintextConnection(accepted, l.tlsConfig), nil
}

// acceptSocket closes the oldest spare connection for a new one, so idle ones cannot exclude a monitor.
func (l *limitedListener) acceptSocket() (*connection, error) {
	socket, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	limitUnsentBytes(socket)
	accepted := &connection{Conn: socket, listener: l, isSpare: l.openCount.Load() >= l.limit}
	if !accepted.isSpare {
		l.openCount.Add(1)
		l.replaceOldest(accepted)
		return accepted, nil
	}
	if oldest := l.spares[l.nextSpareIndex]; oldest != nil {
		_ = oldest.Close() // It fails if its request has closed it.
	}
	l.spares[l.nextSpareIndex], l.nextSpareIndex = socket, (l.nextSpareIndex+1)%maxSpareConnections
	return accepted, nil
}

// replaceOldest closes the oldest recent connection unless it is authorized. It first gives that one stallTimeout
// for its request, so a burst of connections waits in the kernel's queue and loses none.
func (l *limitedListener) replaceOldest(accepted *connection) {
	if oldest := l.recent[l.nextRecentIndex]; oldest != nil {
		oldest.closeUnlessAuthorized(oldest.acceptTime.Add(stallTimeout))
	}
	accepted.acceptTime = time.Now()
	l.recent[l.nextRecentIndex], l.nextRecentIndex = accepted, (l.nextRecentIndex+1)%maxUnauthorizedConnections
}

type connection struct {
	net.Conn
	listener               *limitedListener
	isSpare                bool
	acceptTime             time.Time
	isAuthorized, isClosed atomic.Bool
	plaintext              *plaintextConnection
	reader                 pacedReader
	usageMutex             sync.Mutex
	usage                  memoryUsage
}

func (c *connection) Read(buffer []byte) (int, error) { return c.reader.Read(buffer) }

func (c *connection) isOpenAndUnauthorized() bool {
	return !c.isClosed.Load() && !c.isAuthorized.Load()
}

// closeUnlessAuthorized waits until deadline for a request to authorize c.
func (c *connection) closeUnlessAuthorized(deadline time.Time) {
	const pollInterval = 5 * time.Millisecond
	for c.isOpenAndUnauthorized() && time.Now().Before(deadline) {
		time.Sleep(pollInterval)
	}
	if c.isOpenAndUnauthorized() {
		_ = c.Close() // It fails if its client has closed it.
	}
}

func (c *connection) Close() error {
	if !c.isClosed.Swap(true) && !c.isSpare {
		c.listener.openCount.Add(-1)
	}
	c.listener.budget.removeConnection(c)
	return c.Conn.Close()
}

type connectionKey struct{}

// addConnection is a ConnContext hook.
func addConnection(ctx context.Context, accepted net.Conn) context.Context {
	return context.WithValue(ctx, connectionKey{}, accepted.(*plaintextConnection).socket)
}

// getConnection returns nil for a request that has not come through Serve.
func getConnection(ctx context.Context) *connection {
	accepted, _ := ctx.Value(connectionKey{}).(*connection)
	return accepted
}

// markAuthorized exempts the connection of r from maxUnauthorizedConnections.
func markAuthorized(r *http.Request) {
	if accepted := getConnection(r.Context()); accepted != nil {
		accepted.isAuthorized.Store(true)
	}
}

// checkConnectionLimit makes r the last request of a spare connection, which serves only monitors.
func checkConnectionLimit(w http.ResponseWriter, r *http.Request, isMonitoring bool) error {
	if accepted := getConnection(r.Context()); accepted == nil || !accepted.isSpare {
		return nil
	}
	if w.Header().Set("Connection", "close"); isMonitoring {
		return nil
	}
	return errConnectionLimit
}
