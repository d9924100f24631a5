package api

import (
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"syscall"

	"marlowe.example/marrow/apitypes"
)

const (
	// Under HTTP/1.1, each waiting submission has its own connection.
	maxConnections = maxSubmissions
	// maxSpareConnections beyond the limit serve one monitoring request each.
	maxSpareConnections = 128
)

var errConnectionLimit = apitypes.NewProblem(apitypes.CodeOverloaded, "the node is at its limit of connections")

// getConnectionLimit gives clients half of the file descriptors, so they cannot stop the node from voting.
func getConnectionLimit() int {
	if files := new(syscall.Rlimit); syscall.Getrlimit(syscall.RLIMIT_NOFILE, files) == nil {
		return int(min(maxConnections, files.Cur/2))
	}
	return maxConnections
}

// limitedListener bounds the number of connections.
type limitedListener struct {
	net.Listener
	limit     int64
	openCount atomic.Int64
	// spares is a ring that belongs to the goroutine of Accept.
	spares         [maxSpareConnections]net.Conn
	nextSpareIndex int
}

func newLimitedListener(listener net.Listener, limit int) *limitedListener {
	return &limitedListener{Listener: listener, limit: int64(limit)}
}

// Accept closes the oldest spare connection for a new one, so idle ones cannot exclude a monitor.
func (l *limitedListener) Accept() (net.Conn, error) {
	socket, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	limitUnsentBytes(socket)
	accepted := &connection{Conn: socket, listener: l, isSpare: l.openCount.Load() >= l.limit}
	if !accepted.isSpare {
		l.openCount.Add(1)
		return accepted, nil
	}
	if oldest := l.spares[l.nextSpareIndex]; oldest != nil {
		_ = oldest.Close() // It fails if its request has closed it.
	}
	l.spares[l.nextSpareIndex], l.nextSpareIndex = socket, (l.nextSpareIndex+1)%maxSpareConnections
	return accepted, nil
}

type connection struct {
	net.Conn
	listener  *limitedListener
	isSpare   bool
	closeOnce sync.Once
}

// CloseWrite lets net/http deliver a response before it resets a connection with unread data.
func (c *connection) CloseWrite() error {
	if socket, isTCP := c.Conn.(*net.TCPConn); isTCP {
		return socket.CloseWrite()
	}
	return nil
}

func (c *connection) Close() error {
	if !c.isSpare {
		c.closeOnce.Do(func() { c.listener.openCount.Add(-1) })
	}
	return c.Conn.Close()
}

type spareConnectionKey struct{}

// markSpareConnection is a ConnContext hook.
func markSpareConnection(ctx context.Context, accepted net.Conn) context.Context {
	if encrypted, isTLS := accepted.(*tls.Conn); isTLS {
		accepted = encrypted.NetConn()
	}
	return context.WithValue(ctx, spareConnectionKey{}, accepted.(*connection).isSpare)
}

// checkConnectionLimit makes r the last request of a spare connection, which serves only monitors.
func checkConnectionLimit(w http.ResponseWriter, r *http.Request, isMonitoring bool) error {
	if isSpare, _ := r.Context().Value(spareConnectionKey{}).(bool); !isSpare {
		return nil
	}
	if w.Header().Set("Connection", "close"); isMonitoring {
		return nil
	}
	return errConnectionLimit
}
