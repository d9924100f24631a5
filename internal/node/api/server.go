// Package api serves a node's HTTP API, which docs/api.md describes.
package api

import (
	"crypto/tls"
	"errors"
	"log/slog"
	"net/http"
	"runtime"
	"time"

	"marlowe.example/marrow/apitypes"
	"marlowe.example/marrow/internal/base/recentset"
	"marlowe.example/marrow/internal/ledger"
	"marlowe.example/marrow/internal/node/ingress"
	"marlowe.example/marrow/internal/node/limiter"
	"marlowe.example/marrow/internal/storage/blockstore"
	"marlowe.example/marrow/internal/storage/history"
	"marlowe.example/marrow/internal/storage/prover"
	"marlowe.example/marrow/types"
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

// Server is the API of one node. It has what all routes share, and routes.go the types with their handlers.
type Server struct {
	*Front
	config      Config
	genesisHash types.Hash
	// genesisHashValues is the value of a header. net/http does not change it.
	genesisHashValues []string
	// cursorSuffix ends every entry cursor.
	cursorSuffix  string
	policies      policies
	metrics       *metrics
	refusals      refusalMonitor
	refusedBodies *recentset.Set
	readWorkers   *readWorkers
	// longProofs bounds the memory and the cores of all responses with many steps.
	longProofs *limiter.Limiter
}

// New returns a server. It opens no socket.
func New(config Config) (*Server, error) {
	if config.Logger == nil || config.Now == nil {
		return nil, errors.New("api: Config.Logger and Config.Now are required")
	}
	if config.Yield == nil {
		config.Yield = func() {}
	}
	s := &Server{
		config: config, genesisHash: config.Genesis.Hash(),
		refusedBodies: recentset.New(refusalSlotCount),
		cursorSuffix:  apitypes.FormatCursorSuffix(config.Genesis),
		readWorkers:   newReadWorkers(runtime.GOMAXPROCS(0)),
		longProofs:    limiter.New("proofs over many eras", maxLongProofs, maxQueuedReads, maxReadQueueDelay),
	}
	s.genesisHashValues = []string{s.genesisHash.String()}
	s.Front = NewFront(FrontConfig{
		Title: "Marrow", Logger: config.Logger, Token: config.Token, TLS: config.TLS, Explorer: config.Explorer,
		MaxConnections: config.MaxConnections, MaxMemoryBytes: config.MaxMemoryBytes, ReportProblem: s.reportProblem,
		getAdmissionDelay: config.Ingress.GetAdmissionDelay,
	})
	s.metrics, s.policies = newMetrics(s), s.newPolicies()
	s.registerRoutes()
	return s, nil
}
