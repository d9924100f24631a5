package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"testing"

	"marlowe.example/marrow/apitypes"
	"marlowe.example/marrow/internal/node"
	"marlowe.example/marrow/internal/node/nodetest"
	"marlowe.example/marrow/internal/operator/devnet"
	"marlowe.example/marrow/internal/replica"
	"marlowe.example/marrow/internal/testing/testnet"
)

// pruningNetwork has six validators, of which the first five are the archive nodes. They run in the
// test's process, because no setting makes groups of blocks as small as it needs.
type pruningNetwork struct {
	*workspace
	network  *nodetest.Network
	stopNode [6]func()
}

func startPruningNetwork(t *testing.T) *pruningNetwork {
	n := &pruningNetwork{workspace: newWorkspace(t)}
	spec := testnet.Must(
		devnet.Spec{Stakes: slices.Repeat([]string{"100"}, len(n.stopNode)), Slot: testSlot}.Complete(),
	)
	spec.BasePort = testnet.Must(devnet.FindBasePort(spec.CountPorts()))
	n.network = nodetest.LoadNetwork(t, testnet.Must(devnet.Create(n.resolvePath("net"), spec)))
	n.environment = []string{"MARROW_GENESIS=net/genesis.json", "MARROW_NODE=" + n.network.Nodes[5].API}
	for index := range n.stopNode {
		n.startNode(index)
	}
	return n
}

func (n *pruningNetwork) startNode(index int) {
	const groupSize = 8
	ctx, cancel := context.WithCancel(n.Context())
	n.network.Homes[index].Config.Retention.Duration = groupSize * testSlot
	options := node.Options{
		BlockGroupSize: groupSize,
		OnOpen:         func(r *replica.Replica) { r.Syncer.SnapshotIntervalBlocks = 1 },
	}
	waitForExit := n.network.StartNode(ctx, n.T, index, options)
	n.stopNode[index] = func() {
		cancel()
		n.requireNoError(waitForExit())
	}
}

func (n *pruningNetwork) waitForStatus(index int, description string, isDone func(*apitypes.Status) bool) {
	n.Helper()
	nodetest.WaitUntil(n.T, func(ctx context.Context) error {
		status, err := n.network.Clients[index].GetStatus(ctx)
		if err == nil && !isDone(status) {
			err = fmt.Errorf(
				"node %d has %+v and %+v, expected %s",
				index,
				status.HistoryStatus,
				status.ArchiveNodes,
				description,
			)
		}
		return err
	})
}

func (n *pruningNetwork) waitUntilPruned(index int, height uint64) {
	n.Helper()
	n.waitForStatus(index, "a pruned height", func(status *apitypes.Status) bool {
		return status.PrunedHeight >= height && status.IsHistoryComplete && status.IsReady
	})
}

// payInvoice returns the height of the payment of member with a constant ID.
func (n *pruningNetwork) payInvoice(member int) uint64 {
	n.Helper()
	result := n.runJSON(
		0,
		fmt.Sprintf("transfer --key net/members/member%d.key --to member1 --amount 7.25 --id invoice-1", member),
	)
	return uint64(result["height"].(float64))
}

// checkHistory requires that node 5 shows the payments of members 5 and 0 at heights, and pays neither again.
func (n *pruningNetwork) checkHistory(heights []uint64) {
	n.Helper()
	n.requireEqual("heights of the repeated payments", []uint64{n.payInvoice(5), n.payInvoice(0)}, heights)
	n.requireSubstrings(n.runMarrow(0, "statement member1").stdout, "member5/0", "member0/0", "7.25")
	n.runMarrow(0, "receipt member0 invoice-1 --receipt receipt.json")
	n.runMarrow(0, "verify receipt.json")
}

func TestPrunedHistoryIsServedByAnyNodeAndOutlastsItsArchiveNodes(t *testing.T) {
	n := startPruningNetwork(t)
	n.runMarrow(0, "status --wait active")
	heights := []uint64{n.payInvoice(5), n.payInvoice(0)}
	n.waitUntilPruned(5, heights[1])
	n.requireSubstrings(
		n.runMarrow(0, "archive nodes").stdout,
		"member4",
		"current",
		"1 to ",
		`failure domain "127.0.0.1"`,
	)
	n.checkHistory(heights)

	n.stopNode[5]()
	n.requireNoError(os.RemoveAll(n.network.Homes[5].DataDirectory()))
	n.startNode(5)
	n.waitUntilPruned(5, heights[1])
	n.waitForStatus(
		5,
		"an active node",
		func(status *apitypes.Status) bool { return status.State == apitypes.StateActive },
	)
	n.stopNode[0]()
	n.stopNode[1]()
	n.checkHistory(heights)
	n.startNode(0)
	n.startNode(1)

	const proposal = "proposal create set-archive-nodes --key net/members/member0.key --archive-node "
	n.requireSubstrings(n.runMarrow(2, proposal+"3=north,4=north,5=south").stderr, `"north" has at least half`)
	n.runMarrow(0, proposal+"3=north,4=east,5=south")
	n.requireSubstrings(n.runMarrow(0, "proposal show 1").stdout, "3=north 4=east 5=south")
	for member := 1; member < 4; member++ {
		n.runMarrow(0, fmt.Sprintf("proposal approve 1 --key net/members/member%d.key", member))
	}
	n.waitForStatus(5, "all history", func(status *apitypes.Status) bool {
		return len(status.ArchiveNodes.Nodes) == 3 && status.PrunedHeight == 0
	})
	n.waitUntilPruned(0, heights[1])
	n.checkOfflineCommands(heights[1])
}

// checkOfflineCommands compares the pruned home 0 with home 3, which has all blocks.
func (n *pruningNetwork) checkOfflineCommands(height uint64) {
	n.stopNode[0]()
	n.stopNode[3]()
	n.requireSubstrings(n.runMarrow(0, "audit net/nodes/0 --json").stdout, `"base_height": 0`)
	export := fmt.Sprint("genesis export --height ", height, " --home net/nodes/")
	n.requireEqual(
		"hash of the successor",
		n.runJSON(0, export+"0 --output pruned")["hash"],
		n.runJSON(0, export+"3 --output complete")["hash"],
	)

	n.environment = []string{"MARROW_GENESIS=net/genesis.json"}
	n.requireSubstrings(n.runMarrow(0, "audit net/nodes/0").stderr, "pass --node")
	n.requireSubstrings(n.runMarrow(1, export+"0 --output failed").stderr, "--node with the URL")
	if _, err := os.Stat(n.resolvePath("failed")); !errors.Is(err, os.ErrNotExist) {
		n.Errorf("the failed export has left its directory, with the error %v", err)
	}
}
