package devnet

import (
	"context"
	"fmt"
	"time"

	"marlowe.example/marrow/client"
	"marlowe.example/marrow/internal/node/home"
	"marlowe.example/marrow/verify"
)

const (
	attemptTimeout = 5 * time.Second
	pollInterval   = 100 * time.Millisecond
)

// BuildClientConfig returns a configuration without URLs. Its clients share one verifier.
func (n *Network) BuildClientConfig() (config client.Config, err error) {
	config = client.Config{Genesis: n.Genesis, Verifier: verify.New(n.Genesis)}
	// After a fork, the lab records both branches.
	config.OnDisputed = func(*client.Problem) error { return nil }
	if n.TokenFile != "" {
		if config.Token, err = home.ReadToken(n.ResolvePath(n.TokenFile)); err != nil {
			return config, err
		}
		if config.RootCAs, err = home.ReadAuthorities(n.ResolvePath(n.AuthorityFile)); err != nil {
			return config, err
		}
	}
	return config, nil
}

// NewClients returns one client per node. Each makes a single attempt per call,
// so that the caller sees every answer.
func (n *Network) NewClients() (clients []*client.Client, err error) {
	config, err := n.BuildClientConfig()
	if err != nil {
		return nil, err
	}
	config.MaxAttempts, config.AttemptTimeout, config.SkipsEntryProofs = 1, attemptTimeout, true
	clients = make([]*client.Client, len(n.Nodes))
	for nodeIndex, node := range n.Nodes {
		config.URLs = []string{node.API}
		if clients[nodeIndex], err = client.New(config); err != nil {
			return nil, err
		}
	}
	return clients, nil
}

// CheckReady returns the node's status, or an error that says why it is not ready.
func CheckReady(ctx context.Context, nodeClient *client.Client) (*client.Status, error) {
	status, err := nodeClient.GetStatus(ctx)
	if err == nil && (!status.IsReady || status.Finalized.Height == 0) {
		return nil, fmt.Errorf("not ready: state %s, height %d, %d peers, waiting reason %q", status.State, status.Finalized.Height, status.PeerCount, status.WaitingReason)
	}
	return status, err
}

// WaitUntil polls check until it returns nil. If ctx ends first, it returns the
// cause and the last error that the cancellation did not produce.
func WaitUntil(ctx context.Context, check func() error) error {
	lastErr := check()
	for lastErr != nil && SleepFor(ctx, pollInterval) {
		if err := check(); err == nil || ctx.Err() == nil {
			lastErr = err
		}
	}
	if lastErr != nil {
		return fmt.Errorf("%w: %w", context.Cause(ctx), lastErr)
	}
	return nil
}

// SleepFor waits for duration, and returns false if ctx has ended.
func SleepFor(ctx context.Context, duration time.Duration) bool {
	select {
	case <-time.After(duration):
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}
