// Package gateway lets a member's payment hub pay and receive with HTTP alone. docs/gateway.md describes it.
//
// A gateway stores nothing. Each ID is a function of the request, the ledger applies an ID once, and the hub keeps
// its inbox cursor. So a crash loses nothing, and several gateways of one member need no coordination.
package gateway

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/sync/singleflight"

	"marlowe.example/marrow/apitypes"
	"marlowe.example/marrow/client"
	"marlowe.example/marrow/client/details"
	"marlowe.example/marrow/internal/node/api"
	"marlowe.example/marrow/internal/node/limiter"
	"marlowe.example/marrow/internal/payment"
	"marlowe.example/marrow/internal/payment/directory"
	"marlowe.example/marrow/internal/payment/run"
	"marlowe.example/marrow/types"
)

const (
	// DefaultTimeout is the default of Config.Timeout.
	DefaultTimeout = 30 * time.Second
	// DefaultInstantTimeout is that of SEPA Instant.
	DefaultInstantTimeout = 7 * time.Second
	// readInterval is shorter than a node's, because the two add up.
	readInterval = 4 * time.Millisecond
	// defaultDrainTimeout is the default of Config.DrainTimeout.
	defaultDrainTimeout = 8 * time.Second
)

// Config holds what a gateway needs. Client, Genesis, Key, Logger, and Token or TLS.ClientCAs are required.
type Config struct {
	Client  *client.Client
	Genesis *types.Genesis
	// Key signs, and identifies the member.
	Key            types.Signer
	DecryptionKeys []*details.Key
	// Source pays what names no account. Without it, that is the member's account 0, and a message must name a listed debtor.
	Source    types.Account
	Directory directory.Directory
	// Currency is the network's, or empty if it has none.
	Currency string
	// TimeZone is that of a statement's day and dates, and of a message's times without an offset. The default is UTC.
	TimeZone *time.Location
	// Timeout bounds a request's wait for the ledger.
	Timeout time.Duration
	// InstantTimeout is the time from the AccptncDtTm of an instant payment to the deadline of its hold.
	InstantTimeout time.Duration
	// DrainTimeout is how long a shutdown waits for the requests that have sent something.
	DrainTimeout time.Duration

	// ConfirmsNewMessages states that no release before protocol version 5 has paid a message that was created since.
	ConfirmsNewMessages bool
	// OwnsProcess lets the gateway schedule the collections of garbage.
	OwnsProcess bool

	// MetricsToken, unless empty, reads /metrics without the hub's credential. It must differ from Token.
	MetricsToken string

	Token  string
	TLS    *tls.Config
	Logger *slog.Logger
}

// Gateway serves one member.
type Gateway struct {
	config Config
	member string
	// cursorSuffix ends each cursor of the network.
	cursorSuffix string
	tagger       detailsTagger
	front        *api.Front
	// runConfig and fileOptions are those that "marrow pay" would have.
	runConfig   run.Config
	fileOptions payment.Options
	signer      *monitoredSigner
	metrics     *gatewayMetrics

	registry atomic.Pointer[registry]
	payments batcher[*payment.File, run.Result]
	lookups  batcher[paymentName, run.Result]
	// corroborations has the lookups that a return needs, and for which a node has shown no final receipt.
	corroborations batcher[paymentName, client.Lookup]
	workers        *workerPool
	// collections is nil unless Config.OwnsProcess is set.
	collections *collectionScheduler
	searches    *limiter.Limiter
	// quotationSearches lets the transactions of messages share one pass over the events.
	quotationSearches batcher[quotationSearch, searchMatch]
	blockReads        singleflight.Group
	counts            *countProver
	// getForkClient returns a client that accepts disputed answers.
	getForkClient func() *client.Client
	// eventsByCursor caches the delivered payments, which the hub's answers quote.
	eventsByCursor *lru.Cache[string, *client.Event]

	// lifetime ends when the last requests must answer. It outlasts the client of a request, whose batch others share.
	lifetime    context.Context
	endLifetime context.CancelFunc
	// draining is read-locked by each request that may send something.
	draining   sync.RWMutex
	isDraining atomic.Bool
}

// New identifies the member, for which it waits until a node answers. It opens no socket.
func New(ctx context.Context, config Config) (*Gateway, error) {
	if config.Token == "" && (config.TLS == nil || config.TLS.ClientCAs == nil) {
		return nil, errors.New("a gateway needs a client token or client certificates, because each client can spend")
	}
	if config.MetricsToken != "" && config.MetricsToken == config.Token {
		return nil, errors.New("the metrics token equals the client token, which can spend: generate another one")
	}
	config.Timeout, config.InstantTimeout = cmp.Or(config.Timeout, DefaultTimeout), cmp.Or(config.InstantTimeout, DefaultInstantTimeout)
	config.TimeZone, config.DrainTimeout = cmp.Or(config.TimeZone, time.UTC), cmp.Or(config.DrainTimeout, defaultDrainTimeout)
	g := &Gateway{config: config, signer: newMonitoredSigner(config.Key, config.Logger)}
	g.getForkClient, g.counts = sync.OnceValue(config.Client.AcceptDisputes), newCountProver(config.Timeout)
	g.cursorSuffix = apitypes.FormatCursorSuffix(config.Genesis)
	if err := g.identifyMember(ctx); err != nil {
		return nil, err
	}
	if source := config.Source; source.Member != "" && source.Member != g.member {
		return nil, fmt.Errorf("the source account is %v, but the key signs for member %q", source, g.member)
	}
	g.runConfig = run.Config{Client: config.Client, Genesis: config.Genesis, Member: g.member, KeepsReceipts: true, AcceptsPruned: true}
	g.runConfig.ConfirmationRemedy = "if the hub creates no message again that 'marrow pay' has paid, start the gateway with --confirm-new-messages"
	options := &g.fileOptions
	options.Source, options.IsSourceStated = cmp.Or(config.Source, types.Account{Member: g.member}), config.Source.Member != ""
	options.Decimals, options.Directory, options.TimeZone = config.Genesis.Decimals, config.Directory, config.TimeZone
	options.Currency, options.IsCurrencyFixed = config.Currency, config.Genesis.Currency != ""

	g.lifetime, g.endLifetime = context.WithCancel(context.WithoutCancel(ctx))
	g.payments = batcher[*payment.File, run.Result]{
		getDelay: g.getPaymentDelay, maxOrderDelay: config.Genesis.SlotDuration() / orderDelayDivisor, listKeys: listIDs, process: g.settleBatch,
		waitUntilReady: func() { g.signer.waitForSlot(g.lifetime) },
	}
	g.lookups = batcher[paymentName, run.Result]{getDelay: func() time.Duration { return lookupBatchDelay }, process: g.lookUpBatch}
	g.corroborations = batcher[paymentName, client.Lookup]{getDelay: g.lookups.getDelay, process: g.corroborateBatch}
	g.quotationSearches = batcher[quotationSearch, searchMatch]{getDelay: g.getPollDelay, process: g.searchQuotations}
	g.eventsByCursor, _ = lru.New[string, *client.Event](maxCachedEvents) // Only a size below 1 fails.
	g.searches = limiter.New("searches for references", maxBulkReads, maxQueuedReads, config.Timeout)
	if g.workers = newWorkerPool(g.lifetime); config.OwnsProcess {
		g.collections = newCollectionScheduler(config.Genesis.SlotDuration())
	}
	g.metrics = newMetrics(g)
	g.front = api.NewFront(api.FrontConfig{
		Title: "Marrow gateway", Logger: config.Logger, Token: config.Token, TLS: config.TLS, ReportProblem: g.reportProblem,
		ReadInterval: readInterval, MetricsToken: config.MetricsToken,
	})
	g.registerRoutes()
	return g, nil
}

// GetMember returns the name of the member whose key signs.
func (g *Gateway) GetMember() string { return g.member }

// Serve serves listener until ctx ends, and closes it. It then refuses new payments, and gives
// those that it has sent up to Config.DrainTimeout for their outcomes. It is called once.
func (g *Gateway) Serve(ctx context.Context, listener net.Listener) error {
	var background sync.WaitGroup
	defer background.Wait()
	defer g.endLifetime()
	g.workers.startWorkers(&background)
	background.Go(func() { g.followRegistry(g.lifetime) })
	background.Go(func() { g.signer.probeToken(g.lifetime) })
	defer context.AfterFunc(ctx, func() {
		g.isDraining.Store(true)
		defer time.AfterFunc(g.config.DrainTimeout, g.endLifetime).Stop()
		g.draining.Lock()
		g.endLifetime()
	})()
	return g.front.Serve(g.lifetime, listener)
}

// limitDuration returns ctx with Config.Timeout.
func (g *Gateway) limitDuration(ctx context.Context) (context.Context, context.CancelFunc) {
	return context.WithTimeout(ctx, g.config.Timeout)
}
