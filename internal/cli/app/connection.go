package app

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

	"marlowe.example/marrow/apitypes"
	"marlowe.example/marrow/client"
	"marlowe.example/marrow/internal/node/home"
	"marlowe.example/marrow/internal/payment/run"
	"marlowe.example/marrow/types"
	"marlowe.example/marrow/verify"
)

const (
	// maxDialFailuresPerNode ends a command without --timeout in about a second if no node runs.
	maxDialFailuresPerNode = 7
	forkReportTimeout      = 10 * time.Second
	retryNoteInterval      = 5 * time.Second
)

var errUnreachable = errors.New("no node is reachable (start one, or pass --node URL or set " + NodeVariable + ")")

var errGenesisRequired = NewUsageError("the node's answers must be verified against your own genesis file: pass --genesis FILE or set %s", GenesisVariable)

// Connection is a client whose context ends after the timeout.
type Connection struct {
	*client.Client
	Config client.Config
	// DocumentVerifier has the trust of a document's recipient: --checkpoint, or else genesis.
	DocumentVerifier *verify.Verifier
	// Status is that of the first node that answered.
	Status *client.Status
	// StartedAt precedes the command's first request.
	StartedAt time.Time
	Timer     *time.Timer
	timeout   time.Duration
	// IsTimeoutFixed is set by a command whose timeout does not restart with progress.
	IsTimeoutFixed atomic.Bool
	// PrintsDisputed is set by a command that labels disputed answers. The others fail on the first.
	PrintsDisputed bool
	Dispute        atomic.Pointer[client.Problem]
	// provenCounts is nil until a refusal needs a proof.
	provenCounts atomic.Pointer[run.AccountCounts]
}

// recordDispute implements client.Config.OnDisputed.
func (c *Connection) recordDispute(problem *client.Problem) error {
	if c.Status != nil && c.Status.DisputedHeight != 0 {
		problem = apitypes.NewDisputedProblem(c.Status.DisputedHeight)
	}
	if c.Dispute.Store(problem); c.PrintsDisputed {
		return nil
	}
	return problem
}

// applyDispute makes the result err of a command that has had a disputed answer an unknown outcome.
func (c *Connection) applyDispute(err error) error {
	if client.GetCode(err) == client.CodeDisputed {
		return WithExitCode(ExitUnknownOutcome, err)
	}
	if problem := c.Dispute.Load(); problem != nil {
		return WithExitCode(ExitUnknownOutcome, errors.Join(problem, err))
	}
	return err
}

// ResetTimeout records progress.
func (c *Connection) ResetTimeout() {
	if !c.IsTimeoutFixed.Load() {
		c.Timer.Reset(c.timeout)
	}
}

// SuspendTimeout stops the timeout until resume restarts it. Progress does not restart it before.
func (c *Connection) SuspendTimeout() (resume func()) {
	c.IsTimeoutFixed.Store(true)
	c.Timer.Stop()
	return func() {
		c.IsTimeoutFixed.Store(false)
		c.ResetTimeout()
	}
}

// cancellationError names the cause in place of the text "context canceled".
type cancellationError struct{ err, cause error }

func (e cancellationError) Unwrap() error { return e.err }

func (e cancellationError) Error() string {
	if strings.HasPrefix(e.err.Error(), e.cause.Error()) {
		return strings.Replace(e.err.Error(), ": "+context.Canceled.Error(), "", 1)
	}
	return strings.Replace(e.err.Error(), context.Canceled.Error(), e.cause.Error(), 1)
}

// connectionError reports that no node of the network has answered.
type connectionError struct{ error }

func (e connectionError) Unwrap() error { return e.error }

// CallNodes runs call once a node of the expected network has answered.
func (a *App) CallNodes(ctx context.Context, call func(context.Context, *Connection) error) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	c := &Connection{StartedAt: time.Now(), timeout: cmp.Or(a.Timeout, DefaultTimeout)}
	c.Timer = time.AfterFunc(c.timeout, func() { cancel(fmt.Errorf("timed out after %v", c.timeout)) })
	defer c.Timer.Stop()
	err := a.openConnection(ctx, cancel, c)
	if err == nil {
		err = c.applyDispute(call(ctx, c))
	}
	if errors.Is(err, context.Canceled) && ctx.Err() != nil {
		return cancellationError{err, context.Cause(ctx)}
	}
	return err
}

func (a *App) openConnection(ctx context.Context, cancel context.CancelCauseFunc, c *Connection) (err error) {
	if c.Config, err = a.loadClientConfig(); err != nil {
		return WithExitCode(ExitUsage, err)
	}
	if c.Config.Genesis != nil {
		if err := a.configureTrust(c); err != nil {
			return err
		}
	}
	var hasAnswer atomic.Bool
	var dialFailureCount atomic.Int64
	var otherNetworkNote sync.Once
	notes := NewThrottle(retryNoteInterval)
	c.Config.OnDisputed, c.Config.OnDownload, c.Config.IdleTimeout = c.recordDispute, c.ResetTimeout, c.timeout
	c.Config.OnUnprovenRange = func(firstHeight, lastHeight uint64) {
		a.PrintUnprovenNote(fmt.Sprintf("That blocks %d to %d have no further entries", firstHeight, lastHeight))
	}
	c.Config.OnRetry = func(nodeURL string, err error) {
		if errors.Is(err, client.ErrOtherNetwork) && len(c.Config.URLs) > 1 {
			otherNetworkNote.Do(func() { a.PrintNote("Skipping %s: %v", nodeURL, err) })
		}
		notes.Do(func() { a.PrintNote("Still trying: %s: %v", nodeURL, err) })
		failed, ok := errors.AsType[*net.OpError](err)
		if isDialFailure := ok && (failed.Op == "dial" || failed.Op == "proxyconnect"); !isDialFailure || hasAnswer.Load() || a.Timeout != 0 {
			dialFailureCount.Store(0)
		} else if dialFailureCount.Add(1) == int64(maxDialFailuresPerNode*len(c.Config.URLs)) {
			cancel(errUnreachable)
		}
	}
	if c.Client, err = client.New(c.Config); err != nil {
		return WithExitCode(ExitUsage, err)
	}
	if c.Status, err = c.GetStatus(ctx); err != nil {
		return connectionError{err}
	}
	hasAnswer.Store(true)
	if c.Config.Genesis != nil && c.Status.DisputedHeight != 0 {
		// A halted node may have no report yet, which must not use up the command's timeout.
		ctx, cancel := context.WithTimeout(ctx, min(forkReportTimeout, c.timeout/2))
		defer cancel()
		a.fetchForkReport(ctx, c)
	}
	return nil
}

func (a *App) loadClientConfig() (config client.Config, err error) {
	config.URLs, config.AllowsStaleReads = a.listNodeURLs(), a.allowsStaleReads
	if a.GenesisPath != "" {
		config.Genesis, err = a.RequireGenesis()
	}
	if err == nil && a.tokenPath != "" {
		config.Token, err = home.ReadToken(a.tokenPath)
	}
	if err == nil && a.authorityPath != "" {
		config.RootCAs, err = home.ReadAuthorities(a.authorityPath)
	}
	if err == nil && a.nodeHomeDirectory != "" {
		err = configureHomeNode(&config, a.nodeHomeDirectory)
	}
	return config, err
}

// CallWithGenesis is CallNodes for commands that sign or verify. It never takes the genesis
// from a node, which could then forge every receipt: even a loopback address can be a tunnel.
func (a *App) CallWithGenesis(ctx context.Context, run func(context.Context, *Connection) error) error {
	if a.GenesisPath == "" {
		return errGenesisRequired
	}
	// Without a handler, a closed pipe ends the process between a payment and its exit code.
	signal.Notify(make(chan os.Signal, 1), syscall.SIGPIPE)
	return a.MarkUnknownOutcome(a.CallNodes(ctx, func(ctx context.Context, c *Connection) error {
		if c.Status.MinClientVersion > types.MaxProtocolVersion() {
			// This fails if every node finds this release too old.
			if _, err := c.GetProtocol(ctx); err != nil {
				return err
			}
		}
		return run(ctx, c)
	}))
}

// ReadQuery is ReadCurrent for a command that only reads. The first answer stands with --stale, without a genesis,
// and on a node that has halted on a fork.
func (c *Connection) ReadQuery(ctx context.Context, read func() (isConclusive bool, _ error)) error {
	if c.Config.AllowsStaleReads || c.Config.Genesis == nil || c.Status.DisputedHeight != 0 {
		_, err := read()
		return err
	}
	err := c.ReadCurrent(ctx, read)
	if errors.Is(err, client.ErrNoCurrentBlock) {
		return WithExitCode(ExitUnknownOutcome, err)
	}
	return err
}

// RunQuery prints the response of one read.
func RunQuery[T any](ctx context.Context, a *App, read func(*Connection, context.Context) (*T, error), printText func(*T)) error {
	return a.CallNodes(ctx, BuildQueryCall(a, read, printText))
}

// BuildQueryCall returns the call of RunQuery.
func BuildQueryCall[T any](a *App, read func(*Connection, context.Context) (*T, error), printText func(*T)) func(context.Context, *Connection) error {
	return func(ctx context.Context, c *Connection) error {
		c.PrintsDisputed = true
		var response *T
		err := c.ReadQuery(ctx, func() (isConclusive bool, err error) {
			response, err = read(c, ctx)
			return true, err
		})
		if err != nil {
			return err
		}
		return a.PrintResult(response, func() { printText(response) })
	}
}

// IgnorePruned keeps a sender from making a statement fail by citing a pruned payment.
func IgnorePruned(err error) error {
	if client.GetCode(err) == client.CodePruned {
		return nil
	}
	return err
}
