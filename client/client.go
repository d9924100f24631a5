// Package client is the Go client of Marrow's HTTP API.
// A Client fails over between nodes, retries until
// its context ends, and reports a transfer as settled or rejected only after
// verifying its proof against the genesis file.
package client

import (
	"cmp"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"marlowe.example/marrow/internal/base/throttle"
	"marlowe.example/marrow/types"
	"marlowe.example/marrow/verify"
)

const (
	defaultAttemptTimeout = 15 * time.Second
	dialTimeout           = 3 * time.Second
	idleConnectionTimeout = 30 * time.Second
	// maxIdleConnectionsPerNode is high because all requests that wait for one
	// block end together, and each has its own connection under HTTP/1.1.
	maxIdleConnectionsPerNode = 8192
	connectionBufferBytes     = 16 << 10
)

// ErrNoGenesis reports a call that needs verification on a client without Config.Genesis.
var ErrNoGenesis = errors.New("a genesis is required to verify outcomes")

// Config configures a Client. Only URLs is required.
type Config struct {
	// URLs are the nodes' base URLs, in order of preference.
	URLs []string
	// Genesis is the root of trust. Submissions and outcome lookups need it.
	Genesis *types.Genesis
	// Verifier replaces the default verifier of Genesis: to start from a
	// checkpoint, or to share verified proofs between clients.
	Verifier *verify.Verifier
	// OnCheckpoint is called with each newer validator set that the client verifies.
	// Save it, and start the next process with verify.NewFromCheckpoint.
	OnCheckpoint func(*verify.Checkpoint)
	// Token is the bearer token.
	Token string
	// RootCAs replaces the system's certificate authorities.
	RootCAs *x509.CertPool
	// AttemptTimeout bounds one request to one node, besides its wait for
	// finality, and the silence of a stream. The default is 15 s. It is
	// tripled while the node answers other requests almost that late.
	AttemptTimeout time.Duration
	// IdleTimeout is the time without progress after which the caller cancels a call, if it does. Like a
	// deadline of the context, it limits the wait for the proof of an old balance to half of that time.
	IdleTimeout time.Duration
	// MaxAttempts bounds the consecutive failed requests of a call. With 0, only the context does.
	MaxAttempts int
	// OnRetry is called, possibly concurrently, after each failed request that may be retried.
	OnRetry func(url string, err error)
	// OnDownload is called, possibly concurrently, for each 64 KiB of a block or a binary proof. It covers only a
	// call's first attempt on each node, so a timeout that it restarts still ends failing downloads.
	OnDownload func()
	// OnDisputed is called, possibly concurrently, for each answer that a halted node
	// marks as disputed. If it returns nil, the read returns that answer. Without it,
	// the read fails with the problem.
	OnDisputed func(*Problem) error
	// OnUnprovenRange is called if WatchEntries or WatchEvents cannot prove that it has received all entries of a range of blocks,
	// or ends before a due check of them is complete.
	OnUnprovenRange func(firstHeight, lastHeight uint64)
	// AllowsStaleReads accepts the latest state of a node that is behind. Without it, such a read fails over.
	AllowsStaleReads bool
	// SkipsEntryProofs accepts the node's entries and balances without proofs, as without Genesis.
	SkipsEntryProofs bool
	// Transport replaces the default transport, and RootCAs with it.
	Transport http.RoundTripper
}

// Client calls the nodes of one network. It is safe for concurrent use.
type Client struct {
	entryVerifier
	genesisHash    types.Hash
	blockTimeCheck atomic.Pointer[blockTimeCheck]
	// version5Activation is nil until the network is known to have version 5.
	version5Activation atomic.Pointer[Version5Activation]
	// hasItemKinds selects the transaction format. Unlike version5Activation, it can rest on a node's word.
	hasItemKinds atomic.Bool
	chainProofs  *lru.Cache[chainProofKey, *sharedResult[ChainProof]]
	// getGenesisVerifier returns the verifier that checks receipts for third parties.
	getGenesisVerifier func() *verify.Verifier
	finalWatchers      finalWatchers
	currentReads       currentReads
}

// New validates config and returns a client. It makes no request.
func New(config Config) (*Client, error) {
	if len(config.URLs) == 0 {
		return nil, errors.New("at least one node URL is required")
	}
	config.AttemptTimeout = cmp.Or(config.AttemptTimeout, defaultAttemptTimeout)
	if config.Transport == nil {
		config.Transport = NewTransport(config.RootCAs)
	}
	c := new(Client)
	c.nodePool = &nodePool{config: config, fetchProvenHeader: c.fetchFinalHeader}
	c.readThrottle = newThrottle(config.Genesis, true)
	c.submitThrottles, _ = lru.New[throttleKey, *throttle.Throttle](maxSubmitThrottles) // Only a size below 1 fails.
	for _, text := range config.URLs {
		baseURL, err := parseBaseURL(text, config.Token != "")
		if err != nil {
			return nil, err
		}
		c.endpoints = append(c.endpoints, &endpoint{index: len(c.endpoints), baseURL: baseURL})
	}
	if config.Genesis != nil {
		c.genesisHash = config.Genesis.Hash()
		c.networkHash.Store(&c.genesisHash)
		if config.Genesis.ProtocolVersion().Rules().HasItemKinds {
			c.recordVersion5Activation(Version5Activation{IsActive: true, Time: config.Genesis.Version5Time})
		}
		if config.Verifier == nil {
			c.config.Verifier = verify.New(config.Genesis)
		}
		c.getGenesisVerifier = sync.OnceValue(c.config.Verifier.NewGenesisVerifier)
		maxScannedBlocks := int(2*types.MaxTransactionLifetime/max(config.Genesis.SlotDuration(), time.Millisecond)) + 2
		c.scannedBlocks, _ = lru.New[types.Hash, *sharedResult[scannedBlock]](maxScannedBlocks) // Only a size below 1 fails.
	}
	var finalityErr, chainErr, headerErr error
	c.checkpointSemaphore, c.currentReads.clockSemaphore = make(chan struct{}, 1), make(chan struct{}, 1)
	c.finalityProofs, finalityErr = lru.New[string, *sharedResult[types.FinalityProof]](maxCachedFinalityProofs)
	c.chainProofs, chainErr = lru.New[chainProofKey, *sharedResult[ChainProof]](maxCachedChainProofs)
	c.finalHeaders, headerErr = lru.New[uint64, *sharedResult[types.Header]](maxCachedHeaders)
	return c, errors.Join(finalityErr, chainErr, headerErr)
}

// Close ends the waits for final receipts, and releases idle connections.
func (c *Client) Close() {
	c.finalWatchers.stopAll()
	(&http.Client{Transport: c.config.Transport}).CloseIdleConnections()
}

func parseBaseURL(text string, hasToken bool) (string, error) {
	parsed, err := url.Parse(strings.TrimSpace(text))
	if err != nil || (parsed.Scheme != "http" && parsed.Scheme != "https") || parsed.Host == "" || parsed.RawQuery != "" || parsed.Fragment != "" || parsed.User != nil {
		return "", fmt.Errorf("node URL %q must have the form http://HOST:PORT or https://HOST:PORT", text)
	}
	if hasToken && parsed.Scheme == "http" && !IsLoopbackHost(parsed.Hostname()) {
		return "", fmt.Errorf("node URL %q would send the bearer token unencrypted: use https", text)
	}
	return strings.TrimRight(parsed.String(), "/"), nil
}

// NewTransport returns the default transport. Clients that share one also share their connections.
func NewTransport(rootCAs *x509.CertPool) *http.Transport {
	return &http.Transport{
		Proxy:               selectProxy,
		DialContext:         (&net.Dialer{Timeout: dialTimeout}).DialContext,
		TLSClientConfig:     &tls.Config{RootCAs: rootCAs, MinVersion: tls.VersionTLS12},
		TLSHandshakeTimeout: defaultAttemptTimeout,
		ForceAttemptHTTP2:   true,
		HTTP2:               &http.HTTP2Config{SendPingTimeout: 5 * time.Second, PingTimeout: 10 * time.Second},
		MaxIdleConnsPerHost: maxIdleConnectionsPerNode,
		IdleConnTimeout:     idleConnectionTimeout,
		WriteBufferSize:     connectionBufferBytes,
		DisableCompression:  true,
	}
}
