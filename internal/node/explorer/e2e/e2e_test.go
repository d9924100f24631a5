//go:build e2e

// Package e2e runs the JavaScript client's tests, and the explorer's tests in
// Chromium, against real devnets. It needs node, npm and chromium on PATH:
//
//	go test -tags e2e -count=1 ./internal/node/explorer/e2e
package e2e

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"os/exec"
	"testing"
	"time"

	"marlowe.example/marrow/client"
	"marlowe.example/marrow/internal/base/process"
	"marlowe.example/marrow/internal/node/api"
	"marlowe.example/marrow/internal/node/api/apitest"
	"marlowe.example/marrow/internal/node/explorer"
	"marlowe.example/marrow/internal/node/home"
	"marlowe.example/marrow/internal/node/nodetest"
	"marlowe.example/marrow/internal/operator/devnet"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/types"
)

const (
	commandTimeout = 4 * time.Minute
	// protectedNodeIndex is the node whose API requires a token.
	protectedNodeIndex = 3
)

func runCommand(t *testing.T, directory, program string, arguments ...string) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), commandTimeout)
	defer cancel()
	command := exec.CommandContext(ctx, program, arguments...)
	command.Dir, command.WaitDelay = directory, time.Second
	output, err := command.CombinedOutput()
	t.Logf("%v\n%s", command, output)
	if err != nil {
		t.Fatalf("%v: %v", command, err)
	}
}

func enableToken(t *testing.T, network *devnet.Network) {
	nodeHome := network.Nodes[protectedNodeIndex].Home
	tokenPath, configPath := network.ResolvePath(nodeHome, home.TokenFile), network.ResolvePath(nodeHome, home.ConfigFile)
	config := fmt.Sprintf("api_token_file = %q\n%s", home.TokenFile, testnet.Must(os.ReadFile(configPath)))
	for path, content := range map[string]string{tokenPath: home.NewToken(), configPath: config} {
		if err := os.WriteFile(path, []byte(content), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	t.Setenv("MARROW_TOKEN_FILE", tokenPath)
}

func createDevnet(t *testing.T, spec devnet.Spec) *devnet.Network {
	spec.Slot = 400 * time.Millisecond
	spec = testnet.Must(spec.Complete())
	spec.BasePort = testnet.Must(devnet.FindBasePort(spec.CountPorts()))
	return testnet.Must(devnet.Create(t.TempDir(), spec))
}

// startNodes starts the nodes at nodeIndexes, and waits until isReady holds for the status of each.
func startNodes(t *testing.T, network *devnet.Network, isReady func(*client.Status) bool, nodeIndexes ...int) (nodes []*process.Process) {
	t.Cleanup(func() { process.StopAll(nodes) })
	for _, nodeIndex := range nodeIndexes {
		nodes = append(nodes, testnet.Must(network.StartNode(nodeIndex, "marrow", "node")))
	}
	clients := testnet.Must(network.NewClients())
	for _, nodeIndex := range nodeIndexes {
		nodetest.WaitUntil(t, func(ctx context.Context) error {
			status, err := clients[nodeIndex].GetStatus(ctx)
			if err == nil && !isReady(status) {
				return fmt.Errorf("node %d has the status %+v", nodeIndex, status)
			}
			return err
		})
	}
	return nodes
}

func isFinalizing(status *client.Status) bool {
	return status.State == client.StateActive && status.IsReady && status.Finalized.Height > 2
}

// startDevnet starts six validators. The JavaScript tests get small ones slashed.
func startDevnet(t *testing.T) (directory string) {
	network := createDevnet(t, devnet.Spec{Stakes: []string{"10", "1", "10", "10", "1", "1"}})
	enableToken(t, network)
	protected := testnet.Must(network.StartNode(protectedNodeIndex, "marrow", "node"))
	t.Cleanup(func() { process.StopAll([]*process.Process{protected}) })
	startNodes(t, network, isFinalizing, 0, 1, 2, 4, 5)
	runCommand(t, ".", "marrow", "status", "--wait", "active", "--node", network.Nodes[protectedNodeIndex].API)
	return network.Directory
}

// startStalledDevnet stops validator 2, which has half of the stake.
func startStalledDevnet(t *testing.T) {
	network := createDevnet(t, devnet.Spec{Stakes: []string{"1", "1", "2"}})
	process.StopAll(startNodes(t, network, isFinalizing, 0, 1, 2)[2:])
	t.Setenv("MARROW_STALLED_NODE", network.Nodes[0].API)
}

// startGovernanceDevnet leaves the ports of validator 2 to the node that replaces its key.
func startGovernanceDevnet(t *testing.T) {
	network := createDevnet(t, devnet.Spec{Stakes: []string{"10", "10", "1"}, MemberCount: 4})
	process.StopAll(startNodes(t, network, isFinalizing, 0, 1, 2)[2:])
	t.Setenv("MARROW_GOVERNANCE_DEVNET", network.Directory)
}

// startRecoveringNode starts one of two validators with an erased disk, so its recovery waits for the other.
func startRecoveringNode(t *testing.T) {
	network := createDevnet(t, devnet.Spec{Stakes: []string{"1", "1"}})
	testnet.Must(0, os.RemoveAll(network.ResolvePath(network.Nodes[0].Home, home.DataSubdirectory)))
	startNodes(t, network, func(status *client.Status) bool { return status.State == client.StateRecovering }, 0)
	t.Setenv("MARROW_RECOVERING_NODE", network.Nodes[0].API)
}

// startForkedDevnet lets the first instances of two failover pairs finalize one
// branch and the second instances, after a false confirmation, another. It then connects them.
func startForkedDevnet(t *testing.T) {
	network := createDevnet(t, devnet.Spec{Stakes: []string{"1", "1"}, Pairs: []types.NodeID{0, 1}})
	firstInstances := startNodes(t, network, isFinalizing, 0, 1)
	runCommand(t, network.Directory, "marrow", "transfer", "--genesis", network.GenesisFile,
		"--node", network.Nodes[0].API, "--key", network.Members[0].Key, "--to=member1", "--amount=1", "--id=forked")
	process.StopAll(firstInstances)
	startNodes(t, network, func(status *client.Status) bool { return status.Fencing.Wait != nil }, 2, 3)
	secondInstances := nodetest.LoadNetwork(t, network)
	secondInstances.ConfirmDisk(t, 2)
	secondInstances.ConfirmDisk(t, 3)
	nodetest.WaitUntil(t, func(ctx context.Context) error {
		_, err := secondInstances.Clients[3].GetBlock(ctx, 3)
		return err
	})
	startNodes(t, network, func(status *client.Status) bool { return status.State == client.StateHalted }, 0)
	t.Setenv("MARROW_FORKED_NODE", network.Nodes[0].API)
	t.Setenv("MARROW_FORKED_GENESIS", network.ResolvePath(network.GenesisFile))
}

// startMidnightNode serves a chain with transfers of 1.00 in the last block before a midnight (UTC),
// in a block at that midnight, and in the next. Its clock is the time of its last block.
func startMidnightNode(t *testing.T) {
	midnight := time.Now().UTC().Truncate(24 * time.Hour)
	network := apitest.NewNetwork(t, testnet.Config{Edit: func(genesis *types.Genesis) { genesis.Time = midnight.Add(-2 * genesis.SlotDuration()) }})
	node := network.AddNode(apitest.Options{EditConfig: func(config *api.Config) { config.Explorer = explorer.NewHandler() }})
	for _, ids := range [][]string{{"before"}, {"at"}, {"trail", "trail ", "two spaces", "two  spaces"}} {
		var transfers []types.Transfer
		for _, id := range ids {
			transfers = append(transfers, apitest.NewTransfer(id, 1_00))
		}
		network.FinalizeBlock(network.SignWithLifetime(time.Minute, transfers...))
	}
	t.Setenv("MARROW_MIDNIGHT_NODE", node.URL)
	t.Setenv("MARROW_MIDNIGHT", midnight.Format(time.RFC3339))
}

// startOpenPaymentsNode serves a chain whose block 1 opens holds and queued payments of member 0. Block 2 ends four.
func startOpenPaymentsNode(t *testing.T) {
	network := apitest.NewNetwork(t, testnet.Config{})
	node := network.AddNode(apitest.Options{EditConfig: func(config *api.Config) { config.Explorer = explorer.NewHandler() }})
	var payments []types.Transfer
	addPayment := func(id string, kind types.ItemKind, amount uint64, duration time.Duration, priority uint8) {
		payment := apitest.NewTransfer(id, amount)
		payment.Kind, payment.Terms = kind, types.Terms{Deadline: types.NewDeadline(network.Now().Add(duration)), Priority: priority}
		payments = append(payments, payment)
	}
	for _, id := range []string{"<b>open</b>", "accepted", "rejected"} {
		addPayment(id, types.ItemHold, 10_00, time.Hour, 0)
	}
	addPayment("ignored", types.ItemHold, 10_00, network.Genesis.SlotDuration(), 0)
	addPayment("canceled", types.ItemQueued, 2*testnet.DefaultBalance, time.Hour, 0)
	for index := range 50 {
		addPayment(fmt.Sprint("queued-", index), types.ItemQueued, 2*testnet.DefaultBalance, time.Hour, 0)
	}
	addPayment("urgent", types.ItemQueued, 2*testnet.DefaultBalance, time.Hour, 7)
	network.FinalizeBlock(network.SignWithLifetime(time.Minute, payments...))
	accept := types.NewAccept("member-1", "member-0", "accepted", 1)
	reject := types.NewReject("member-1", "member-0", "rejected", testnet.Must(types.ParseReasonCode("AC04")), 1)
	network.FinalizeBlock(network.SignTransfers(1, 1, accept, reject, types.NewAccept("member-1", "member-0", "absent", 1)), network.SignTransfers(0, 1, types.NewCancel("member-0", "canceled", 1)))
	t.Setenv("MARROW_OPEN_PAYMENTS_NODE", node.URL)
	t.Setenv("MARROW_ACCEPT_ID", accept.ID)
}

func TestJavaScriptAgainstDevnet(t *testing.T) {
	t.Setenv("CHROMIUM", testnet.Must(exec.LookPath(cmp.Or(os.Getenv("CHROMIUM"), "chromium"))))
	binaryDirectory := t.TempDir()
	runCommand(t, "../../../..", "go", "build", "-o", binaryDirectory, "./cmd/...")
	t.Setenv("PATH", binaryDirectory+string(os.PathListSeparator)+os.Getenv("PATH"))
	startStalledDevnet(t)
	startForkedDevnet(t)
	// The form of a receipt depends on the eras before it, so the suites share no devnet. The token is that of the last.
	clientDevnet, explorerDevnet := startDevnet(t), startDevnet(t)
	startRecoveringNode(t)
	startGovernanceDevnet(t)
	startMidnightNode(t)
	startOpenPaymentsNode(t)
	for name, suite := range map[string]struct {
		directory, devnet string
		scripts           []string
	}{
		"client":   {"../../../../examples/javascript", clientDevnet, []string{"test:devnet", "test"}},
		"explorer": {".", explorerDevnet, []string{"test"}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runCommand(t, suite.directory, "npm", "ci", "--no-audit", "--no-fund", "--prefer-offline")
			for _, script := range suite.scripts {
				runCommand(t, suite.directory, "env", "MARROW_DEVNET="+suite.devnet, "npm", "run", script)
			}
		})
	}
}
