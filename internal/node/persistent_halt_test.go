package node_test

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"testing"
	"time"

	"marlowe.example/marrow/client"
	"marlowe.example/marrow/internal/node"
	"marlowe.example/marrow/internal/node/nodetest"
	"marlowe.example/marrow/internal/operator/devnet"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/types"
)

// Nodes 2 and 3 are the second hosts of nodes 0 and 1. False confirmations let them finalize a branch of their own.
func TestRestoredMachineWithAPersistentStoreStaysHalted(t *testing.T) {
	t.Parallel()
	spec := devnet.Spec{
		Stakes:         []string{"1", "1"},
		ValidatorCount: 2,
		Pairs:          []types.NodeID{0, 1},
		Slot:           250 * time.Millisecond,
	}
	spec.BasePort = testnet.Must(devnet.FindBasePort(spec.CountPorts()))
	network := nodetest.LoadNetwork(t, testnet.Must(devnet.Create(t.TempDir(), spec)))
	restored := network.Homes[0]
	restored.Config.DigestStore = t.TempDir()
	startNodes := func(indexes ...int) (stopNodes func()) {
		ctx, cancel := context.WithCancel(t.Context())
		var waits []func() error
		for _, index := range indexes {
			waits = append(waits, network.StartNode(ctx, t, index, node.Options{}))
		}
		return func() {
			cancel()
			for _, waitForExit := range waits {
				testnet.Must(0, waitForExit())
			}
		}
	}
	stopNodes := startNodes(0, 1)
	settleTransfer(t, network, 0, "first branch")
	stopNodes()
	stopNodes = startNodes(2, 3)
	network.ConfirmDisk(t, 2)
	network.ConfirmDisk(t, 3)
	network.WaitForState(t, 3, client.StateActive)
	settleTransfer(t, network, 3, "second branch")
	stopFirstNode := startNodes(0)
	nodetest.WaitUntil(t, func(ctx context.Context) error {
		_, err := network.Clients[0].GetForkReport(ctx)
		return err
	})
	nodetest.WaitUntil(t, func(context.Context) error {
		if entries, _ := fs.Glob(os.DirFS(restored.Config.DigestStore), "*.halt"); len(entries) == 0 {
			return errors.New("the store has no halt")
		}
		return nil
	})
	stopFirstNode()
	stopNodes()

	paths := []string{restored.DataDirectory(), restored.ResolvePath("trust"), node.DigestPath(restored)}
	for _, prefix := range node.ListHaltMarkerPaths(restored) {
		paths = append(paths, prefix+"-fork", prefix+"-fork.halted")
	}
	for _, path := range paths {
		testnet.Must(0, os.RemoveAll(path))
	}
	startNodes(0)
	network.WaitForState(t, 0, client.StateHalted)
	if _, err := network.Clients[0].GetForkReport(t.Context()); err != nil {
		t.Errorf("the restored node has no fork report: %v", err)
	}
}
