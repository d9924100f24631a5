package node_test

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"marlowe.example/marrow/internal/node"
	"marlowe.example/marrow/internal/node/nodetest"
	"marlowe.example/marrow/internal/testing/testnet"
)

func TestRestartedNodeWithholdsSuspectedBlocksUntilAQuorumVotes(t *testing.T) {
	network := nodetest.CreateNetwork(t, "1", "1")
	ctx, stopNodes := context.WithCancel(t.Context())
	waitForFirst, waitForSecond := network.StartNode(ctx, t, 0, node.Options{}), network.StartNode(ctx, t, 1, node.Options{})
	height := settleTransfer(t, network, 0, "suspected")
	stopNodes()
	t.Log("the nodes returned", waitForFirst(), waitForSecond())
	testnet.Must(0, os.WriteFile(filepath.Join(network.Homes[0].DataDirectory(), "fork.suspected"), []byte("damaged"), 0o600))

	network.StartNode(t.Context(), t, 0, node.Options{})
	requireWithheldBlock(t, network, 0, height, func() { network.StartNode(t.Context(), t, 1, node.Options{}) })
}

// Node 1 lacks the block, and reaches only node 0.
func TestNodeWithholdsTheBlocksOfASuspectingPeer(t *testing.T) {
	t.Parallel()
	network := nodetest.CreateNetwork(t, "1", "1", "8")
	ctx, stopNodes := context.WithCancel(t.Context())
	lateCtx, stopLateNode := context.WithCancel(ctx)
	waitForFirst, waitForLate := network.StartNode(ctx, t, 0, node.Options{}), network.StartNode(lateCtx, t, 1, node.Options{})
	waitForLargest := network.StartNode(ctx, t, 2, node.Options{})
	settleTransfer(t, network, 1, "common")
	stopLateNode()
	t.Log("node 1 returned", waitForLate())
	height := settleTransfer(t, network, 0, "suspected")
	stopNodes()
	t.Log("the nodes returned", waitForFirst(), waitForLargest())
	testnet.Must(0, os.WriteFile(filepath.Join(network.Homes[0].DataDirectory(), "fork.suspected"), []byte("damaged"), 0o600))

	network.StartNode(t.Context(), t, 0, node.Options{})
	network.StartNode(t.Context(), t, 1, node.Options{})
	requireWithheldBlock(t, network, 1, height, func() { network.StartNode(t.Context(), t, 2, node.Options{}) })
}

// requireWithheldBlock expects that the node at index serves the block at height only after startQuorum.
func requireWithheldBlock(t *testing.T, network *nodetest.Network, index int, height uint64, startQuorum func()) {
	t.Helper()
	readProof := func(ctx context.Context) error {
		_, err := network.Clients[index].GetFinalityProof(ctx, height)
		return err
	}
	nodetest.WaitUntil(t, func(ctx context.Context) error {
		if err := readProof(ctx); err == nil {
			t.Fatalf("the node serves the suspected block %d", height)
		} else if !strings.Contains(err.Error(), "may dispute") {
			return fmt.Errorf("expected a suspected fork: %w", err)
		}
		return nil
	})
	startQuorum()
	nodetest.WaitUntil(t, readProof)
}
