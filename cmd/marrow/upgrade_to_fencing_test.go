package main

import (
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"testing"

	"marlowe.example/marrow/internal/base/process"
	"marlowe.example/marrow/internal/operator/devnet"
	"marlowe.example/marrow/internal/testing/prerequisite"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/types"
)

// lastVersion4Commit is the release that precedes incarnations.
const lastVersion4Commit = "5a69bec9"

// buildRelease returns the program of commit, from $MARROW_RELEASES/COMMIT/marrow or else from the repository's
// history.
func (w *workspace) buildRelease(commit string) (path string) {
	path = filepath.Join(os.Getenv("MARROW_RELEASES"), commit, "marrow")
	if _, err := os.Stat(path); err == nil && filepath.IsAbs(path) {
		return path
	}
	repository := testnet.Must(filepath.Abs(repositoryDirectory))
	if w.newCommand("git", "-C", repository, "cat-file", "-e", commit+"^{commit}").Run() != nil {
		prerequisite.Skipf(w, "the source has no Git history with commit %s", commit)
	}
	w.runProgram(0, "sh", "-ec", `mkdir "$1"; git -C "$0" archive "$1" | tar -x -C "$1"
		go build -C "$1" -buildvcs=false -o marrow ./cmd/marrow`, repository, commit)
	return w.resolvePath(filepath.Join(commit, "marrow"))
}

// The test measures gaps by the wall clock, so it does not run in parallel.
func TestVersion4NetworkUpgradesToFencingUnderLoad(t *testing.T) {
	w := &workspace{T: t, directory: t.TempDir()}
	const validatorCount = 7
	released := w.buildRelease(lastVersion4Commit)
	w.runProgram(0, released, "devnet", "--init-only", "--dir", ".", "--stakes", "1,1,1,1,1,1,1",
		"--slot", upgradeSlot.String(), "--base-port", strconv.Itoa(w.findBasePort(2*validatorCount)))
	c := w.startNetwork(testnet.Must(devnet.Open(w.directory)), released)
	stopLoad := c.startLoad(*upgradeRate)
	firstHeight := c.runJSON(0, "transfer --to member2 --amount 1 --id old --receipt old.json"+payerKey)["height"].(float64)
	c.requireFields(c.runJSON(0, "block latest")["header"], jsonObject{"version": 4})

	// The version changes without node 0. Nodes 3 to 6 get a persistent store with the release.
	c.requireNoError(os.Mkdir(c.resolvePath("digests"), 0o700))
	for nodeIndex := range slices.Backward(c.nodes) {
		if nodeIndex == 0 {
			c.waitUntil("the outdated node exits", func() bool { return !c.nodes[0].IsRunning() })
			c.requireSubstrings(c.readFile("logs/node0.log"), "the network uses protocol version 6")
		}
		if nodeIndex >= 3 {
			config := c.network.Nodes[nodeIndex].Home + "/config.toml"
			c.writeFile(config, "digest_store = '../../digests'\n"+c.readFile(config))
		}
		c.nodes[nodeIndex].Stop()
		c.startNode(nodeIndex)
		c.runMarrow(0, "status --wait active --timeout 1m --node", c.urls[nodeIndex])
	}
	for nodeIndex := range c.nodes {
		c.waitForStanding(nodeIndex, "registered")
	}
	c.waitForStatus(c.urls[0], "57.1% of the stake")
	if gapSlots := c.findMaxGapSlots(uint64(firstHeight)); gapSlots > 2 {
		t.Errorf("largest gap is %d slots, expected at most 2", gapSlots)
	}

	// Version 4 waited for all validators after this power cut.
	process.StopAll(c.nodes)
	for nodeIndex := 2; nodeIndex < validatorCount; nodeIndex++ {
		c.rebootNode(nodeIndex)
	}
	c.waitForStanding(2, "registered")
	transferCount := stopLoad()
	t.Logf("%d transfers settled", transferCount)
	c.environment = append(c.environment, "MARROW_NODE="+c.urls[2])
	c.runMarrow(0, "transfer --to member2 --amount 1 --id new"+payerKey)
	c.requireFields(
		c.runJSON(0, "balance member1/1"),
		jsonObject{"balance": strconv.FormatInt(100_000_000+transferCount, 10) + ".00"},
	)
	c.requireFields(c.runJSON(0, "evidence list"), jsonObject{"penalties": []any{}})
	c.requireFields(c.runJSON(0, "block latest")["header"], jsonObject{"version": types.MaxProtocolVersion()})
	c.runMarrow(0, "receipt member0 old --receipt fetched.json")
	c.runMarrow(0, "verify old.json")
	c.runMarrow(0, "verify fetched.json")
}
