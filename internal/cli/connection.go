package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"net/url"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"marlowe.example/marrow/apitypes"
	"marlowe.example/marrow/client"
	"marlowe.example/marrow/internal/node/home"
	"marlowe.example/marrow/types"
	"marlowe.example/marrow/verify"
)

const (
	// maxDialFailuresPerNode ends a command without --timeout in about a second if no node runs.
	maxDialFailuresPerNode = 7
	retryNoteInterval      = 5 * time.Second
)

var errUnreachable = errors.New("no node is reachable (start one, or pass --node URL or set " + nodeVariable + ")")

// connection is a client whose context ends after the timeout.
type connection struct {
	*client.Client
	config client.Config
	// documentVerifier has the trust of a document's recipient: --checkpoint, or else genesis.
	documentVerifier *verify.Verifier
	// status is that of the first node that answered.
	status  *client.Status
	timer   *time.Timer
	timeout time.Duration
	// printsDisputed is set by a command that labels disputed answers. The others fail on the first.
	printsDisputed bool
	dispute        atomic.Pointer[client.Problem]
}

// recordDispute implements client.Config.OnDisputed.
func (c *connection) recordDispute(problem *client.Problem) error {
	if c.status != nil && c.status.DisputedHeight != 0 {
		problem = apitypes.NewDisputedProblem(c.status.DisputedHeight)
	}
	if c.dispute.Store(problem); c.printsDisputed {
		return nil
	}
	return problem
}

// applyDispute makes the result err of a command that has had a disputed answer an unknown outcome.
func (c *connection) applyDispute(err error) error {
	if client.GetCode(err) == client.CodeDisputed {
		return WithExitCode(ExitUnknownOutcome, err)
	}
	if problem := c.dispute.Load(); problem != nil {
		return WithExitCode(ExitUnknownOutcome, errors.Join(problem, err))
	}
	return err
}

// resetTimeout records progress.
func (c *connection) resetTimeout() { c.timer.Reset(c.timeout) }

// cancellationError names the cause in place of the text "context canceled".
type cancellationError struct{ err, cause error }

func (e cancellationError) Unwrap() error { return e.err }

func (e cancellationError) Error() string {
	return strings.Replace(e.err.Error(), context.Canceled.Error(), e.cause.Error(), 1)
}

// callNodes runs call once a node of the expected network has answered.
func (a *app) callNodes(ctx context.Context, call func(context.Context, *connection) error) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	c := &connection{timeout: cmp.Or(a.timeout, defaultTimeout)}
	c.timer = time.AfterFunc(c.timeout, func() { cancel(fmt.Errorf("timed out after %v", c.timeout)) })
	defer c.timer.Stop()
	err := a.openConnection(ctx, cancel, c)
	if err == nil {
		err = c.applyDispute(call(ctx, c))
	}
	if errors.Is(err, context.Canceled) && ctx.Err() != nil {
		return cancellationError{err, context.Cause(ctx)}
	}
	return err
}

func (a *app) openConnection(ctx context.Context, cancel context.CancelCauseFunc, c *connection) (err error) {
	if c.config, err = a.loadClientConfig(); err != nil {
		return err
	}
	if c.config.Genesis != nil {
		if err := a.configureTrust(c); err != nil {
			return err
		}
	}
	var hasAnswer atomic.Bool
	var dialFailureCount atomic.Int64
	notes := newThrottle(retryNoteInterval)
	c.config.OnDisputed = c.recordDispute
	c.config.OnRetry = func(nodeURL string, err error) {
		notes.Do(func() { a.printNote("Still trying: %s: %v", nodeURL, err) })
		failed, ok := errors.AsType[*net.OpError](err)
		if isDialFailure := ok && (failed.Op == "dial" || failed.Op == "proxyconnect"); !isDialFailure || hasAnswer.Load() || a.timeout != 0 {
			dialFailureCount.Store(0)
		} else if dialFailureCount.Add(1) == int64(maxDialFailuresPerNode*len(c.config.URLs)) {
			cancel(errUnreachable)
		}
	}
	if c.Client, err = client.New(c.config); err != nil {
		return WithExitCode(ExitUsage, err)
	}
	if c.status, err = c.GetStatus(ctx); err != nil {
		return err
	}
	hasAnswer.Store(true)
	if genesis := c.config.Genesis; genesis != nil && genesis.Hash() != c.status.GenesisHash {
		return fmt.Errorf("the node is on another network: its genesis hash is %v, but %s has %v\nCheck --node and --genesis (or %s and %s)",
			c.status.GenesisHash, a.genesisPath, genesis.Hash(), nodeVariable, genesisVariable)
	}
	if c.config.Genesis != nil && c.status.DisputedHeight != 0 {
		a.fetchForkReport(ctx, c)
	}
	return nil
}

func (a *app) loadClientConfig() (config client.Config, err error) {
	config.URLs, config.AllowsStaleReads = a.listNodeURLs(), a.allowsStaleReads
	if a.genesisPath != "" {
		config.Genesis, err = a.requireGenesis()
	}
	if err == nil && a.tokenPath != "" {
		config.Token, err = home.ReadToken(a.tokenPath)
	}
	if err == nil && a.authorityPath != "" {
		config.RootCAs, err = home.ReadAuthorities(a.authorityPath)
	}
	return config, err
}

// callWithGenesis is callNodes for commands that sign or verify. Without a
// genesis file it takes the genesis of a node on this machine. It never does so
// from a remote node, which could then forge every receipt.
func (a *app) callWithGenesis(ctx context.Context, run func(context.Context, *connection) error) error {
	call := func(ctx context.Context, c *connection) error {
		err := c.checkClientVersion(ctx)
		if err == nil {
			err = run(ctx, c)
		}
		// An earlier run may have paid the same IDs, and exit code 1 would deny that.
		if errors.Is(err, client.ErrInvalidResponse) || client.GetCode(err) == client.CodeClientTooOld {
			return WithExitCode(ExitUnknownOutcome, err)
		}
		return err
	}
	if a.genesisPath != "" {
		return a.callNodes(ctx, call)
	}
	if slices.ContainsFunc(a.listNodeURLs(), isRemoteURL) {
		return newUsageError("the answers of a remote node must be verified against your own genesis file: pass --genesis FILE or set %s", genesisVariable)
	}
	return a.callNodes(ctx, func(ctx context.Context, c *connection) (err error) {
		if c.config.Genesis, err = c.GetGenesis(ctx); err != nil {
			return err
		}
		a.printNote("No --genesis given: verifying against the genesis of the node on this machine, hash %v.", c.config.Genesis.Hash())
		if err := a.configureTrust(c); err != nil {
			return err
		}
		if c.Client, err = client.New(c.config); err != nil {
			return err
		}
		return call(ctx, c)
	})
}

// checkClientVersion fails if every node finds this release too old.
func (c *connection) checkClientVersion(ctx context.Context) error {
	if c.status.MinClientVersion <= types.MaxProtocolVersion() {
		return nil
	}
	_, err := c.GetProtocol(ctx)
	return err
}

// isRemoteURL returns false for a malformed URL, which client.New refuses.
func isRemoteURL(text string) bool {
	parsed, err := url.Parse(text)
	return err == nil && parsed.Host != "" && !client.IsLoopbackHost(parsed.Hostname())
}

// newThrottle returns a rate limiter whose first call is due after one interval.
func newThrottle(interval time.Duration) *rate.Sometimes {
	throttle := &rate.Sometimes{Interval: interval}
	throttle.Do(func() {})
	return throttle
}

// runQuery prints the response of one read.
func runQuery[T any](ctx context.Context, a *app, read func(*connection, context.Context) (*T, error), printText func(*T)) error {
	return a.callNodes(ctx, func(ctx context.Context, c *connection) error {
		c.printsDisputed = true
		response, err := read(c, ctx)
		if err != nil {
			return err
		}
		return a.printResult(response, func() { printText(response) })
	})
}
