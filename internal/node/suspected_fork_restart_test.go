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
	readProof := func(ctx context.Context) error {
		_, err := network.Clients[0].GetFinalityProof(ctx, height)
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
	network.StartNode(t.Context(), t, 1, node.Options{})
	nodetest.WaitUntil(t, readProof)
}
