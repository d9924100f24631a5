//go:build e2e

// Package e2e runs the JavaScript client's tests, and the explorer's tests in
// Chromium, against one devnet. It needs node, npm and chromium on PATH:
//
//	go test -tags e2e -count=1 ./internal/explorer/e2e
package e2e

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"os/exec"
	"testing"
	"time"

	"marlowe.example/marrow/internal/devnet"
	"marlowe.example/marrow/internal/home"
	"marlowe.example/marrow/internal/process"
	"marlowe.example/marrow/internal/testnet"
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

// startDevnet starts six validators. The JavaScript tests get the three small ones slashed.
func startDevnet(t *testing.T) {
	spec := devnet.Spec{Stakes: []string{"10", "1", "10", "10", "1", "1"}, Slot: 400 * time.Millisecond}
	spec.BasePort = testnet.Must(devnet.FindBasePort(2 * len(spec.Stakes)))
	network := testnet.Must(devnet.Create(t.TempDir(), spec))
	t.Setenv("MARROW_DEVNET", network.Directory)
	enableToken(t, network)
	var nodes []*process.Process
	t.Cleanup(func() { process.StopAll(nodes) })
	for nodeIndex := range network.Nodes {
		nodes = append(nodes, testnet.Must(network.StartNode(nodeIndex, "marrow", "node")))
	}
	for _, node := range network.Nodes {
		runCommand(t, ".", "marrow", "status", "--wait", "active", "--node", node.API)
	}
}

func TestJavaScriptAgainstDevnet(t *testing.T) {
	t.Setenv("CHROMIUM", testnet.Must(exec.LookPath(cmp.Or(os.Getenv("CHROMIUM"), "chromium"))))
	binaryDirectory := t.TempDir()
	runCommand(t, "../../..", "go", "build", "-o", binaryDirectory, "./cmd/...")
	t.Setenv("PATH", binaryDirectory+string(os.PathListSeparator)+os.Getenv("PATH"))
	startDevnet(t)
	for name, suite := range map[string]struct {
		directory string
		scripts   []string
	}{
		"client":   {"../../../examples/javascript", []string{"test:devnet", "test"}},
		"explorer": {".", []string{"test"}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runCommand(t, suite.directory, "npm", "ci", "--no-audit", "--no-fund", "--prefer-offline")
			for _, script := range suite.scripts {
				runCommand(t, suite.directory, "npm", "run", script)
			}
		})
	}
}
