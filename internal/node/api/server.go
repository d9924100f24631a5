// Package api serves a node's HTTP API, which docs/api.md describes.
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
	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/sync/semaphore"

	"marlowe.example/marrow/apitypes"
	"marlowe.example/marrow/internal/ledger"
	"marlowe.example/marrow/internal/node/ingress"
	"marlowe.example/marrow/internal/node/limiter"
	"marlowe.example/marrow/internal/storage/blockstore"
	"marlowe.example/marrow/internal/storage/history"
	"marlowe.example/marrow/internal/storage/prover"
	"marlowe.example/marrow/types"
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

// Config holds a Server's dependencies and access rules.
type Config struct {
	Genesis *types.Genesis
	Node    Node
	Votes   VoteLog
	Ledger  *ledger.Ledger
	Store   *blockstore.View
	Prover  *prover.Prover
	History *history.Index
	Ingress *ingress.Ingress
	Logger  *slog.Logger
	Now     func() time.Time
	Version string
	// Yield, unless nil, is called between the steps of bulk reads and may block.
	Yield func()
	// MaxConnections, unless 0, replaces the limit that follows from the file descriptors.
	MaxConnections int
	// MaxMemoryBytes, unless 0, replaces the limit on the memory of all connections and their requests.
	MaxMemoryBytes int64

	// Token and TLS are optional on a loopback address, and required elsewhere.
	Token string
	TLS   *tls.Config
	// Explorer, if set, serves all paths outside the API. It needs no token,
	// because a browser cannot send one for a page, so it must serve only static files.
	Explorer http.Handler
}

// Server is the API of one node.
type Server struct {
	config      Config
	genesisHash types.Hash
	// genesisHashValues is the value of a header. net/http does not change it.
	genesisHashValues []string
	// cursorSuffix ends every entry cursor.
	cursorSuffix  string
	handler       http.Handler
	api           huma.API
	mux           *http.ServeMux
	policies      policies
	metrics       *metrics
	refusals      refusalMonitor
	refusedBodies refusalMemory
	stalls        stallMonitor
	readWorkers   *limiter.Limiter
	feedWriters   *semaphore.Weighted
	feedChunks    *lru.Cache[feedRange, func() (feedChunk, error)]

	largeHeaderBytes, unauthorizedHeaderBytes atomic.Int64
	// longProofs bounds the memory and the cores of all responses with many steps.
	longProofs *limiter.Limiter
	// activeHandlers is read-locked by each request, so that Serve can wait for them.
	activeHandlers sync.RWMutex
}

// New returns a server. It opens no socket.
func New(config Config) (*Server, error) {
	if config.Logger == nil || config.Now == nil {
		return nil, errors.New("api: Config.Logger and Config.Now are required")
	}
	if config.Yield == nil {
		config.Yield = func() {}
	}
	config.MaxMemoryBytes = cmp.Or(config.MaxMemoryBytes, maxClientMemoryBytes)
	s := &Server{
		config: config, genesisHash: config.Genesis.Hash(), mux: http.NewServeMux(),
		stalls:        stallMonitor{waitingByLimiter: map[*limiter.Limiter]*list.List{}},
		refusedBodies: newRefusalMemory(),
		cursorSuffix:  formatCursorSuffix(config.Genesis),
		feedWriters:   semaphore.NewWeighted(int64(feedWritersPerCore * runtime.GOMAXPROCS(0))),
		readWorkers:   limiter.New("bulk readers", max(1, runtime.GOMAXPROCS(0)/4), maxStreams+maxPageReads, writeTimeout),
		longProofs:    limiter.New("proofs over many eras", maxLongProofs, maxQueuedReads, maxReadQueueDelay),
	}
	s.genesisHashValues = []string{s.genesisHash.String()}
	s.api, s.metrics, s.policies = newHumaAPI(s.mux), newMetrics(s), s.newPolicies()
	s.feedChunks, _ = lru.New[feedRange, func() (feedChunk, error)](maxFeedChunks) // Only a size below 1 fails.
	s.registerRoutes()
	s.handler = s.buildHandler()
	return s, nil
}

// ServeHTTP implements http.Handler.
func (s *Server) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	growStack()
	if !s.activeHandlers.TryRLock() {
		s.writeProblem(w, context.Canceled)
		return
	}
	defer s.activeHandlers.RUnlock()
	s.serveExchange(w, r, s.handler)
}

// growStack gives a new goroutine the 8 KiB that a request needs, while its stack is still cheap to copy.
//
//go:noinline
func growStack() {
	var frame [5 << 10]byte
	runtime.KeepAlive(&frame)
}

// Serve serves listener until ctx ends, and closes it. When it returns, no
// request uses the ledger, the store or history any more. It is called once.
func (s *Server) Serve(ctx context.Context, listener net.Listener) error {
	defer listener.Close()
	if !isLoopbackAddress(listener.Addr().String()) && (s.config.Token == "" || s.config.TLS == nil) {
		return fmt.Errorf("API address %v is not a loopback address, so it requires a bearer token and TLS", listener.Addr())
	}
	listener = newLimitedListener(listener, &s.config)
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	server, served := s.newHTTPServer(ctx), make(chan error, 1)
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
	s.activeHandlers.Lock()
	if err := <-served; !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}

func (s *Server) newHTTPServer(ctx context.Context) *http.Server {
	protocols := new(http.Protocols)
	protocols.SetHTTP1(true)
	protocols.SetHTTP2(true)
	// The listener removes TLS.
	protocols.SetUnencryptedHTTP2(true)
	return &http.Server{
		Handler: s, Protocols: protocols,
		ConnState:         recordConnectionState,
		HTTP2:             &http.HTTP2Config{MaxConcurrentStreams: maxStreamsPerConnection, MaxReadFrameSize: maxFrameBytes},
		BaseContext:       func(net.Listener) context.Context { return ctx },
		ConnContext:       addConnection,
		ErrorLog:          slog.NewLogLogger(s.config.Logger.Handler(), slog.LevelDebug),
		MaxHeaderBytes:    maxHeaderBytes,
		ReadHeaderTimeout: readHeaderTimeout, ReadTimeout: readTimeout, WriteTimeout: readTimeout + apitypes.MaxWait + writeTimeout, IdleTimeout: idleTimeout,
	}
}
