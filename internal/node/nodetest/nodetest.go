// Package nodetest runs real nodes inside a test's process, on loopback sockets.
package nodetest

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"sync"
	"testing"
	"time"

	"marlowe.example/marrow/client"
	"marlowe.example/marrow/internal/node"
	"marlowe.example/marrow/internal/node/home"
	"marlowe.example/marrow/internal/operator/devnet"
	"marlowe.example/marrow/internal/testing/testnet"
)

const waitTimeout = 2 * time.Minute

// Network is a devnet with short slots. Homes and Clients are by node index.
type Network struct {
	*devnet.Network
	Homes   []*home.Home
	Clients []*client.Client
}

// CreateNetwork writes a network with one validator per stake, and starts no node.
func CreateNetwork(t *testing.T, stakes ...string) *Network {
	t.Helper()
	spec := testnet.Must(devnet.Spec{Stakes: stakes, Slot: 250 * time.Millisecond}.Complete())
	spec.BasePort = testnet.Must(devnet.FindBasePort(spec.CountPorts()))
	return LoadNetwork(t, testnet.Must(devnet.Create(t.TempDir(), spec)))
}

// LoadNetwork reads the homes of an existing network, and starts no node.
func LoadNetwork(t *testing.T, network *devnet.Network) *Network {
	n := &Network{Network: network}
	n.Clients = testnet.Must(n.NewClients())
	for _, listed := range n.Nodes {
		h := testnet.Must(home.Load(n.ResolvePath(listed.Home)))
		n.Homes = append(n.Homes, h)
		t.Cleanup(func() { _, _ = os.Remove(node.DigestPath(h)), os.Remove(node.GetDigestLinkPath(h)) })
	}
	return n
}

// NewRetryingClient returns a client of the node at index. Unlike those of Clients, it repeats a request until its context ends.
func (n *Network) NewRetryingClient(t *testing.T, index int) *client.Client {
	config := testnet.Must(n.BuildClientConfig())
	config.URLs = []string{n.Nodes[index].API}
	c := testnet.Must(client.New(config))
	t.Cleanup(c.Close)
	return c
}

// StartNode runs the node at index until ctx or the test ends. The result waits
// for the error of node.Run.
func (n *Network) StartNode(ctx context.Context, t *testing.T, index int, options node.Options) (waitForExit func() error) {
	if options.Logger == nil {
		options.Logger = slog.New(slog.NewTextHandler(t.Output(), nil)).With("node", index)
	}
	ctx, cancel := context.WithCancel(ctx)
	errs := make(chan error, 1)
	go func() { errs <- node.Run(ctx, n.Homes[index], options) }()
	waitForExit = sync.OnceValue(func() error { return <-errs })
	t.Cleanup(func() {
		cancel()
		t.Logf("node %d returned %v", index, waitForExit())
	})
	return waitForExit
}

// WaitForState returns once the node at index is in the expected state.
func (n *Network) WaitForState(t *testing.T, index int, expected client.State) {
	t.Helper()
	WaitUntil(t, func(ctx context.Context) error {
		status, err := n.Clients[index].GetStatus(ctx)
		if err == nil && status.State != expected {
			return fmt.Errorf("node %d is %s, expected %s: %s", index, status.State, expected, status.WaitingReason)
		}
		return err
	})
}

// ConfirmDisk acts as `marrow confirm-intact` once the node at index offers that.
func (n *Network) ConfirmDisk(t *testing.T, index int) {
	t.Helper()
	WaitUntil(t, func(ctx context.Context) error {
		status, err := n.Clients[index].GetStatus(ctx)
		if err != nil {
			return err
		}
		if status.Fencing == nil || status.Fencing.ConfirmationCode == "" {
			return fmt.Errorf("node %d is %s without a confirmation code: %s", index, status.State, status.WaitingReason)
		}
		return n.Homes[index].ConfirmIntactDisk(ctx, status.Fencing.ConfirmationCode, false)
	})
}

// WaitUntil polls check until it returns nil, and fails the test after a timeout.
func WaitUntil(t *testing.T, check func(context.Context) error) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
	defer cancel()
	if err := devnet.WaitUntil(ctx, func() error { return check(ctx) }); err != nil {
		t.Fatal(err)
	}
}
