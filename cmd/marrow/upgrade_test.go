package main

import (
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"marlowe.example/marrow/client"
	"marlowe.example/marrow/internal/operator/devnet"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/types"
)

var (
	upgradeValidatorCount = flag.Int("upgrade-validators", 7, "validators in TestRollingUpgrade, at least 7")
	upgradeSlot           = flag.Duration("upgrade-slot", 500*time.Millisecond, "slot duration in TestRollingUpgrade")
	upgradeRate           = flag.Int("upgrade-rate", 200, "transfers per second in TestRollingUpgrade")
)

// buildNextRelease builds the program with one more protocol version, which changes a rule.
func (w *workspace) buildNextRelease(outputName string) {
	const anchor = "var protocolRules = buildProtocolRules()"
	rulesPath := testnet.Must(filepath.Abs(filepath.Join(repositoryDirectory, "types", "rules.go")))
	source := string(testnet.Must(os.ReadFile(rulesPath)))
	w.requireSubstrings(source, anchor)
	w.writeFile("rules.go", strings.Replace(source, anchor, `var protocolRules = func() []Rules {
		rules := buildProtocolRules()
		next := rules[len(rules)-1]
		next.Version++
		next.PayoutDelayBlocks += 1000
		return append(rules, next)
	}()`, 1))
	w.writeFile("overlay.json", string(testnet.Must(json.Marshal(jsonObject{"Replace": jsonObject{rulesPath: w.resolvePath("rules.go")}}))))
	w.runProgram(0, "go", "build", "-C", testnet.Must(os.Getwd()), "-buildvcs=false", "-overlay", w.resolvePath("overlay.json"), "-o", w.resolvePath(outputName), ".")
}

// startLoad pays until stopLoad, which returns the number of transfers. All must settle.
func (c *cluster) startLoad(transfersPerSecond int) (stopLoad func() int64) {
	const requestsPerSecond = 20
	api := testnet.Must(client.New(client.Config{URLs: c.urls, Genesis: c.network.Genesis}))
	keys := testnet.Must(c.network.ReadMemberKeys())
	ctx, cancel := context.WithCancel(c.Context())
	var group sync.WaitGroup
	var settledCount atomic.Int64
	sendRequest := func(requestIndex int) {
		memberIndex, transfers := requestIndex%len(keys), make([]types.Transfer, transfersPerSecond/requestsPerSecond)
		for index := range transfers {
			from, to := types.Account{Member: c.network.Members[memberIndex].Name}, types.Account{Member: "member1", Number: 1}
			transfers[index] = types.Transfer{ID: fmt.Sprintf("load-%d-%d", requestIndex, index), From: from, To: to, Amount: 100}
		}
		outcomes, err := api.Pay(c.Context(), keys[memberIndex], transfers, nil)
		if err != nil || slices.ContainsFunc(outcomes, func(outcome client.Outcome) bool { return outcome.Status != types.StatusSettled }) {
			c.Errorf("request %d of the load did not settle: %v", requestIndex, err)
		}
		settledCount.Add(int64(len(transfers)))
	}
	group.Go(func() {
		for requestIndex := 0; devnet.SleepFor(ctx, time.Second/requestsPerSecond); requestIndex++ {
			group.Go(func() { sendRequest(requestIndex) })
		}
	})
	c.Cleanup(group.Wait)
	return func() int64 {
		cancel()
		group.Wait()
		return settledCount.Load()
	}
}

// findMaxGapSlots returns the largest distance between two consecutive blocks from firstHeight on.
func (c *cluster) findMaxGapSlots(firstHeight uint64) (maxGapSlots uint64) {
	api := testnet.Must(client.New(client.Config{URLs: c.urls}))
	getSlot := func(height uint64) uint64 { return testnet.Must(api.GetBlock(c.Context(), height)).Header.Slot }
	lastHeight := testnet.Must(api.GetStatus(c.Context())).Finalized.Height
	for height := firstHeight; height < lastHeight; height++ {
		maxGapSlots = max(maxGapSlots, getSlot(height+1)-getSlot(height))
	}
	c.Logf("%d blocks in %d slots, largest gap %d slots", lastHeight-firstHeight, getSlot(lastHeight)-getSlot(firstHeight), maxGapSlots)
	return maxGapSlots
}

// The test measures gaps by the wall clock, so it does not run in parallel.
func TestRollingUpgrade(t *testing.T) {
	w := &workspace{T: t, directory: t.TempDir()}
	w.buildNextRelease("marrow")
	nextVersion := types.MaxProtocolVersion() + 1
	// Node 0 holds a seventh of the stake or less, so the version changes before it is upgraded.
	stakes := slices.Repeat([]string{"1"}, *upgradeValidatorCount)
	for index := range stakes[7:] {
		stakes[7+index] = fmt.Sprintf("%.2f", float64(1+index*37%100)/100)
	}
	c := w.startCluster(devnet.Spec{ValidatorCount: len(stakes), Stakes: stakes, Slot: *upgradeSlot})
	stopLoad := c.startLoad(*upgradeRate)
	firstHeight := c.runJSON(0, "transfer --to member2 --amount 1 --id old --receipt old.json"+payerKey)["height"].(float64)

	// Every third node is restored. Node 0 gets a disk from before the version changed.
	isRestored := func(nodeIndex int) bool { return nodeIndex%3 == 0 }
	runWithOwnBackup := func(nodeIndex int, block string) {
		c.runRunbookBlock(nodeIndex, block, runbookBackupPath, fmt.Sprint("backup-", nodeIndex))
	}
	for nodeIndex := range c.nodes {
		if isRestored(nodeIndex) {
			runWithOwnBackup(nodeIndex, c.readRunbookBlocks("Backup")[0])
		}
	}
	for nodeIndex := range slices.Backward(c.nodes) {
		if nodeIndex == 0 {
			c.waitUntil("the outdated node exits", func() bool { return !c.nodes[0].IsRunning() })
			c.requireSubstrings(c.readFile("logs/node0.log"), fmt.Sprintf("the network uses protocol version %d, but this release supports", nextVersion))
		}
		c.runRunbookBlock(nodeIndex, c.readRunbookBlocks("A new release")[0])
		if isRestored(nodeIndex) {
			runWithOwnBackup(nodeIndex, c.readRunbookBlocks("Restore")[0])
		}
	}

	transferCount := stopLoad()
	t.Logf("%d validators upgraded while %d transfers settled", len(c.nodes), transferCount)
	if gapSlots := c.findMaxGapSlots(uint64(firstHeight)); gapSlots > 2 {
		t.Errorf("largest gap is %d slots, expected at most 2", gapSlots)
	}
	c.waitForFinalizedHeight(0)
	c.requireFields(c.runJSON(0, "balance member1/1"), jsonObject{"balance": fmt.Sprintf("%d.00", 100_000_000+transferCount)})
	c.requireFields(c.runJSON(0, "evidence list"), jsonObject{"penalties": []any{}})
	c.requireFields(c.runJSON(0, "block latest")["header"], jsonObject{"version": nextVersion})
	c.runScript("./marrow verify old.json", "./marrow receipt member0 old --receipt fetched.json", "./marrow verify fetched.json")

	withdrawal := c.runJSON(0, "validator withdraw 0 --amount 1"+payerKey)
	delayBlocks := withdrawal["validator"].(jsonObject)["payout_height"].(float64) - withdrawal["height"].(float64)
	c.requireEqual("payout delay", uint64(delayBlocks), c.network.Genesis.UnbondingBlocks+types.MaxProtocolVersion().Rules().PayoutDelayBlocks+1000)
}
