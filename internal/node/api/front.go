package api

import (
	"cmp"
	"container/list"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/danielgtaylor/huma/v2"

	"marlowe.example/marrow/apitypes"
	"marlowe.example/marrow/internal/node/limiter"
)

const (
	// A Go client at this limit dials once for each further request until one handshake completes.
	maxStreamsPerConnection = 2 * maxSubmissions
	// connectionWindowBytes holds seconds of single transfers. In a Go client that has used up the
	// window, each update and each response wakes all waiting requests, and it may never catch up.
	connectionWindowBytes = 16 << 20
	// maxFrameBytes is the lowest that HTTP/2 allows, because a connection keeps the buffer of its largest frame.
	maxFrameBytes     = 16 << 10
	maxHeaderBytes    = 16 << 10
	readHeaderTimeout = 10 * time.Second
	readTimeout       = 30 * time.Second
	// writeTimeout bounds each progressBytes of a response.
	writeTimeout    = 30 * time.Second
	idleTimeout     = time.Minute
	shutdownTimeout = 2 * time.Second
)

// FrontConfig holds the access rules and limits of a Front. Config describes the fields that it shares.
type FrontConfig struct {
	// Title is that of the OpenAPI document.
	Title  string
	Logger *slog.Logger
	Token  string
	// MetricsToken, unless empty, suffices for /metrics, and for nothing else.
	MetricsToken string
	// With TLS.ClientCAs, each protected path needs a verified client certificate, besides any Token.
	TLS            *tls.Config
	MaxConnections int
	MaxMemoryBytes int64
	Explorer       http.Handler
	// ReadInterval, unless 0, replaces the interval at which a busy connection reads.
	ReadInterval time.Duration
	// ReportProblem converts an error for the client, and counts it.
	ReportProblem func(error) *apitypes.Problem

	// getAdmissionDelay is that of the ingress. A front without submissions has none.
	getAdmissionDelay func() time.Duration
}

func (c *FrontConfig) requiresCertificate() bool { return c.TLS != nil && c.TLS.ClientCAs != nil }

func (c *FrontConfig) hasCredential() bool { return c.Token != "" || c.requiresCertificate() }

// Front is the HTTP server of a node or a gateway: TLS, access rules, and the limits of connections and memory.
type Front struct {
	access  FrontConfig
	handler http.Handler
	api     huma.API
	mux     *http.ServeMux
	stalls  stallMonitor

	largeHeaderBytes, unauthorizedHeaderBytes atomic.Int64
	// activeHandlers is read-locked by each request, so that Serve can wait for them.
	activeHandlers sync.RWMutex
}

// NewFront returns a server with no route except that of its OpenAPI document. It opens no socket.
func NewFront(config FrontConfig) *Front {
	config.MaxMemoryBytes = cmp.Or(config.MaxMemoryBytes, maxClientMemoryBytes)
	f := &Front{access: config, mux: http.NewServeMux(), stalls: stallMonitor{waitingByLimiter: map[*limiter.Limiter]*list.List{}}}
	f.api, f.handler = newHumaAPI(f.mux, config.Title), f.buildHandler()
	f.mux.HandleFunc("/", f.serveUnknownRoute)
	return f
}

// ServeHTTP implements http.Handler.
func (f *Front) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	growStack()
	if !f.activeHandlers.TryRLock() {
		f.writeProblem(w, context.Canceled)
		return
	}
	defer f.activeHandlers.RUnlock()
	f.serveExchange(w, r, f.handler)
}

// growStack gives a new goroutine the 8 KiB that a request needs, while its stack is still cheap to copy.
//
//go:noinline
func growStack() {
	var frame [5 << 10]byte
	runtime.KeepAlive(&frame)
}

// Serve serves listener until ctx ends, and closes it. When it returns, no handler runs any more. It is called once.
func (f *Front) Serve(ctx context.Context, listener net.Listener) error {
	defer listener.Close()
	if !isLoopbackAddress(listener.Addr().String()) && (!f.access.hasCredential() || f.access.TLS == nil) {
		return fmt.Errorf("API address %v is not a loopback address, so it requires a bearer token and TLS", listener.Addr())
	}
	listener = newLimitedListener(listener, &f.access)
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	server, served := f.newHTTPServer(ctx), make(chan error, 1)
	if err := configureHTTP2(server); err != nil {
		return err
	}
	go func() {
		defer cancel()
		served <- server.Serve(listener)
	}()
	<-ctx.Done()
	// Waiting submissions and streams end with ctx, and get this long to answer.
	shutdownCtx, cancelShutdown := context.WithTimeout(context.Background(), shutdownTimeout)
	defer cancelShutdown()
	if server.Shutdown(shutdownCtx) != nil {
		_ = server.Close() // Shutdown has closed the listener, the only source of errors.
	}
	f.activeHandlers.Lock()
	if err := <-served; !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}

func (f *Front) newHTTPServer(ctx context.Context) *http.Server {
	protocols := new(http.Protocols)
	protocols.SetHTTP1(true)
	protocols.SetHTTP2(true)
	// The listener removes TLS.
	protocols.SetUnencryptedHTTP2(true)
	return &http.Server{
		Handler: f, Protocols: protocols,
		ConnState:         recordConnectionState,
		HTTP2:             &http.HTTP2Config{MaxConcurrentStreams: maxStreamsPerConnection, MaxReadFrameSize: maxFrameBytes},
		BaseContext:       func(net.Listener) context.Context { return ctx },
		ConnContext:       addConnection,
		ErrorLog:          slog.NewLogLogger(f.access.Logger.Handler(), slog.LevelDebug),
		MaxHeaderBytes:    maxHeaderBytes,
		ReadHeaderTimeout: readHeaderTimeout, ReadTimeout: readTimeout, WriteTimeout: readTimeout + apitypes.MaxWait + writeTimeout, IdleTimeout: idleTimeout,
	}
}
