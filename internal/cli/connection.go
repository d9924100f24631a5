package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"os/signal"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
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
	forkReportTimeout      = 10 * time.Second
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
	// isTimeoutFixed is set by a command whose timeout does not restart with progress.
	isTimeoutFixed atomic.Bool
	// printsDisputed is set by a command that labels disputed answers. The others fail on the first.
	printsDisputed bool
	dispute        atomic.Pointer[client.Problem]
	// provenCounts is nil until a refusal needs a proof.
	provenCounts atomic.Pointer[accountCounts]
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
func (c *connection) resetTimeout() {
	if !c.isTimeoutFixed.Load() {
		c.timer.Reset(c.timeout)
	}
}

// cancellationError names the cause in place of the text "context canceled".
type cancellationError struct{ err, cause error }

func (e cancellationError) Unwrap() error { return e.err }

func (e cancellationError) Error() string {
	return strings.Replace(e.err.Error(), context.Canceled.Error(), e.cause.Error(), 1)
}

// connectionError reports that no node of the network has answered.
type connectionError struct{ error }

func (e connectionError) Unwrap() error { return e.error }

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
	var otherNetworkNote sync.Once
	notes := newThrottle(retryNoteInterval)
	c.config.OnDisputed, c.config.OnDownload, c.config.IdleTimeout = c.recordDispute, c.resetTimeout, c.timeout
	c.config.OnUnprovenRange = func(firstHeight, lastHeight uint64) {
		a.printUnprovenNote(fmt.Sprintf("That blocks %d to %d have no further entries", firstHeight, lastHeight))
	}
	c.config.OnRetry = func(nodeURL string, err error) {
		if errors.Is(err, client.ErrOtherNetwork) && len(c.config.URLs) > 1 {
			otherNetworkNote.Do(func() { a.printNote("Skipping %s: %v", nodeURL, err) })
		}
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
		return connectionError{err}
	}
	hasAnswer.Store(true)
	if c.config.Genesis != nil && c.status.DisputedHeight != 0 {
		// A halted node may have no report yet, which must not use up the command's timeout.
		ctx, cancel := context.WithTimeout(ctx, min(forkReportTimeout, c.timeout/2))
		defer cancel()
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

// callWithGenesis is callNodes for commands that sign or verify. It never takes the genesis
// from a node, which could then forge every receipt: even a loopback address can be a tunnel.
func (a *app) callWithGenesis(ctx context.Context, run func(context.Context, *connection) error) error {
	if a.genesisPath == "" {
		return newUsageError("the node's answers must be verified against your own genesis file: pass --genesis FILE or set %s", genesisVariable)
	}
	// Without a handler, a closed pipe ends the process between a payment and its exit code.
	signal.Notify(make(chan os.Signal, 1), syscall.SIGPIPE)
	return a.markUnknownOutcome(a.callNodes(ctx, func(ctx context.Context, c *connection) error {
		if c.status.MinClientVersion > types.MaxProtocolVersion() {
			// This fails if every node finds this release too old.
			if _, err := c.GetProtocol(ctx); err != nil {
				return err
			}
		}
		return run(ctx, c)
	}))
}

// newThrottle returns a rate limiter whose first call is due after one interval.
func newThrottle(interval time.Duration) *rate.Sometimes {
	throttle := &rate.Sometimes{Interval: interval}
	throttle.Do(func() {})
	return throttle
}

// runQuery prints the response of one read.
func runQuery[T any](ctx context.Context, a *app, read func(*connection, context.Context) (*T, error), printText func(*T)) error {
	return a.callNodes(ctx, buildQueryCall(a, read, printText))
}

// buildQueryCall returns the call of runQuery.
func buildQueryCall[T any](a *app, read func(*connection, context.Context) (*T, error), printText func(*T)) func(context.Context, *connection) error {
	return func(ctx context.Context, c *connection) error {
		c.printsDisputed = true
		response, err := read(c, ctx)
		if err != nil {
			return err
		}
		return a.printResult(response, func() { printText(response) })
	}
}
