package node_test

import (
	"context"
	"errors"
	"net"
	"os"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"marlowe.example/marrow/client"
	"marlowe.example/marrow/internal/node"
	"marlowe.example/marrow/internal/node/nodetest"
	"marlowe.example/marrow/internal/testing/lab/inject"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/types"
)

// settleTransfer returns the height of the transfer's verified receipt.
func settleTransfer(t *testing.T, network *nodetest.Network, nodeIndex int, id string) uint64 {
	t.Helper()
	member, key := network.Members[0].Name, testnet.Must(network.ReadMemberKeys())[0]
	transfer := types.Transfer{ID: id, From: types.Account{Member: member, Number: 1}, To: types.Account{Member: member, Number: 2}, Amount: 5}
	transaction := &types.Transaction{Member: member, Expiry: time.Now().Add(client.DefaultLifetime), Transfers: []types.Transfer{transfer}}
	var outcomes []client.Outcome
	nodetest.WaitUntil(t, func(ctx context.Context) (err error) {
		outcomes, err = network.Clients[nodeIndex].Execute(ctx, key, transaction)
		return err
	})
	if outcomes[0].Status != types.StatusSettled {
		t.Fatalf("outcome is %+v, expected settled", outcomes[0])
	}
	return outcomes[0].Height
}

func TestNodeReturnsTheFirstReceiptAfterARestartAndAnErase(t *testing.T) {
	network := nodetest.CreateNetwork(t, "9", "1")
	network.StartNode(t.Context(), t, 0, node.Options{})
	var heights []uint64
	for _, erasesData := range []bool{false, true, false} {
		ctx, stop := context.WithCancel(t.Context())
		waitForExit := network.StartNode(ctx, t, 1, node.Options{})
		heights = append(heights, settleTransfer(t, network, 1, "repeated"))
		stop()
		err := waitForExit()
		if erasesData {
			err = errors.Join(err, os.RemoveAll(network.Homes[1].DataDirectory()))
		}
		if err != nil {
			t.Fatal(err)
		}
	}
	if heights[1] != heights[0] || heights[2] != heights[0] {
		t.Fatalf("one ID has receipts at the heights %v", heights)
	}
}

func TestSecondNodeInAHomeIsRefusedAndHarmless(t *testing.T) {
	network := nodetest.CreateNetwork(t, "1")
	network.StartNode(t.Context(), t, 0, node.Options{})
	settleTransfer(t, network, 0, "before")
	if err := network.StartNode(t.Context(), t, 0, node.Options{})(); err == nil || !strings.Contains(err.Error(), "another marrow process") {
		t.Fatalf("the second node returned %v, expected the lock error", err)
	}
	settleTransfer(t, network, 0, "after")
}

func TestBusyPortIsNamedAndLeavesTheHomeUsable(t *testing.T) {
	network := nodetest.CreateNetwork(t, "1")
	config := network.Homes[0].Config
	for key, address := range map[string]string{"api_listen": config.APIListen, "peer_listen": config.PeerListen} {
		listener := testnet.Must(net.Listen("tcp", address))
		err := errors.Join(network.StartNode(t.Context(), t, 0, node.Options{})(), listener.Close())
		if !errors.Is(err, syscall.EADDRINUSE) || !strings.Contains(err.Error(), key) {
			t.Fatalf("Run returned %v, expected EADDRINUSE for %s", err, key)
		}
	}
	network.StartNode(t.Context(), t, 0, node.Options{})
	settleTransfer(t, network, 0, "after")
}

func TestFullDiskStopsTheNodeAndLosesNoReceipt(t *testing.T) {
	network := nodetest.CreateNetwork(t, "1")
	var isFull atomic.Bool
	waitForExit := network.StartNode(t.Context(), t, 0, node.Options{FS: inject.NewFillableDisk(vfs.Default, isFull.Load)})
	expectedHeight := settleTransfer(t, network, 0, "before")
	isFull.Store(true)
	if err := waitForExit(); !errors.Is(err, syscall.ENOSPC) || strings.Count(err.Error(), "write /") != 1 {
		t.Fatalf("Run returned %q, expected ENOSPC with the path named once", err)
	}
	network.StartNode(t.Context(), t, 0, node.Options{})
	if height := settleTransfer(t, network, 0, "before"); height != expectedHeight {
		t.Fatalf("receipt is at height %d after the restart, expected %d", height, expectedHeight)
	}
}
