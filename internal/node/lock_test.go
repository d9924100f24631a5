package node_test

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"marlowe.example/marrow/internal/node"
	"marlowe.example/marrow/internal/node/nodetest"
	"marlowe.example/marrow/internal/testing/testnet"
)

func TestHomeThatSharesDataWithARunningNodeIsRefused(t *testing.T) {
	network := nodetest.CreateNetwork(t, "9", "1")
	network.StartNode(t.Context(), t, 0, node.Options{})
	ctx, stop := context.WithCancel(t.Context())
	waitForExit := network.StartNode(ctx, t, 1, node.Options{})
	settleTransfer(t, network, 0, "before")
	stop()
	testnet.Must(0, waitForExit())
	for _, shared := range []string{"", "blocks", "history"} {
		target, link := filepath.Join(network.Homes[0].DataDirectory(), shared), filepath.Join(network.Homes[1].DataDirectory(), shared)
		testnet.Must(0, errors.Join(os.RemoveAll(network.Homes[1].DataDirectory()), os.MkdirAll(filepath.Dir(link), 0o700), os.Symlink(target, link)))
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
		err := network.StartNode(ctx, t, 1, node.Options{})()
		if cancel(); err == nil || !strings.Contains(err.Error(), link+": another marrow process") {
			t.Fatalf("the node that shares %s returned %v, expected the lock error", target, err)
		}
	}
	settleTransfer(t, network, 0, "after")
}
