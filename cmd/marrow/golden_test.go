package main

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"marlowe.example/marrow/internal/base/process"
	"marlowe.example/marrow/internal/node/home"
	"marlowe.example/marrow/internal/testing/golden"
	"marlowe.example/marrow/types"
)

const (
	goldenValidatorCount = 4
	goldenHeight         = 269
	goldenPayoutHeight   = 359
)

func newGoldenWorkspace(t *testing.T) *workspace {
	w := newWorkspace(t)
	golden.ExtractVersion1(t, w.directory)
	w.environment = []string{"MARROW_GENESIS=network/genesis.json"}
	// Each test continues the same genesis with other blocks, so it needs its own saved checkpoint.
	w.environment = append(w.environment, "XDG_STATE_HOME="+w.resolvePath("state"))
	return w
}

func (w *workspace) listFiles(pattern string, expectedCount int) []string {
	paths, err := filepath.Glob(w.resolvePath(pattern))
	w.requireNoError(err)
	w.requireEqual("count of "+pattern, len(paths), expectedCount)
	return paths
}

// startGoldenNode moves the home to the ports from basePort on, since genesis fixes the original ones.
func (w *workspace) startGoldenNode(network string, index, basePort int) (url string, node *process.Process) {
	url, directory := w.configureGoldenNode(network, index, basePort)
	node, err := process.Start(directory+".log", nil, marrowPath, "node", "--home", directory)
	w.requireNoError(err)
	w.Cleanup(func() { process.StopAll([]*process.Process{node}) })
	return url, node
}

func (w *workspace) configureGoldenNode(network string, index, basePort int) (url, directory string) {
	directory = w.resolvePath(fmt.Sprintf("%s/nodes/%d", network, index))
	genesis, err := home.ReadGenesis(filepath.Join(directory, home.GenesisFile))
	w.requireNoError(err)
	config, err := home.ReadConfig(directory)
	w.requireNoError(err)
	formatAddress := func(offset int) string { return fmt.Sprintf("127.0.0.1:%d", basePort+offset) }
	config.APIListen, config.PeerListen = formatAddress(2*index), formatAddress(2*index+1)
	config.DialOverrides = map[types.NodeID][]string{}
	for peer := range len(genesis.Validators) + 1 {
		config.DialOverrides[types.NodeID(peer)] = []string{formatAddress(2*peer + 1)}
	}
	w.requireNoError(home.WriteConfig(directory, config))
	return "http://" + config.APIListen, directory
}

// waitForNewestVersion waits for the validators' signals.
func (w *workspace) waitForNewestVersion() {
	w.Helper()
	w.waitUntil("a block has the newest version", func() bool {
		return w.runJSON(0, "block latest")["header"].(jsonObject)["version"] == float64(types.MaxProtocolVersion())
	})
}

func TestVersion1DocumentsVerify(t *testing.T) {
	w := newGoldenWorkspace(t)
	for _, path := range append(w.listFiles("documents/receipt-*.json", 7), w.listFiles("documents/evidence-*.json", 2)...) {
		expectedCode := 0
		if strings.HasSuffix(path, "rejected.json") {
			expectedCode = 1
		}
		w.requireFields(w.runJSON(expectedCode, "verify", path), jsonObject{"valid": true})
	}
	w.runMarrow(0, "verify documents/receipt-late-era.json --checkpoint documents/checkpoint-era-0.json")
	w.runMarrow(0, "verify documents/receipt-late-era.json --checkpoint documents/checkpoint-latest.json")
	report := w.runJSON(0, "verify documents/fork-report.json --genesis fork/genesis.json")
	w.requireFields(report, jsonObject{"valid": true, "offenders": []int{1, 2}})
}

// confirmGoldenDisks plays the operators of homes that are all old copies, until every node is active.
func (w *workspace) confirmGoldenDisks(urls []string) {
	w.Helper()
	w.waitUntil("all nodes are active", func() bool {
		activeCount := 0
		for index, url := range urls {
			status := w.readStatus(url)
			if match := confirmationCodePattern.FindStringSubmatch(status); match != nil && !strings.Contains(status, "height 0,") {
				// The other confirmations may have ended the wait meanwhile.
				_ = w.newCommand(marrowPath, "confirm-intact", match[1], "--home", fmt.Sprint("network/nodes/", index)).Run()
			} else if strings.Contains(status, "State: active") {
				activeCount++
			}
		}
		return activeCount == len(urls)
	})
}

func TestVersion1HomesReplay(t *testing.T) {
	w := newGoldenWorkspace(t)
	const tipHash = "f17f850968977af1ef8e974af65b79fb136704e37f07daa8781ac7dfa43d47c4"
	w.requireSubstrings(w.runMarrow(0, "audit network/nodes/0").stdout, tipHash, "2810080000.00")
	w.requireFields(w.runJSON(1, "audit fork/nodes/4 fork/nodes/6 --genesis fork/genesis.json"), jsonObject{"offenders": []int{1, 2}})
}

func TestVersion1HaltSurvivesTheUpgrade(t *testing.T) {
	w := newGoldenWorkspace(t)
	url, _ := w.startGoldenNode("fork", 4, w.findBasePort(18))
	w.environment = []string{"MARROW_GENESIS=fork/genesis.json", "MARROW_NODE=" + url}
	w.writeFile("report.json", w.runMarrow(0, "evidence fork-report --timeout 1m").stdout)
	w.requireFields(w.runJSON(0, "verify report.json"), jsonObject{"offenders": []int{1, 2}})
}

func TestVersion1NetworkContinuesUnderTheCurrentRules(t *testing.T) {
	w := newGoldenWorkspace(t)
	basePort := w.findBasePort(14)
	urls, nodes := make([]string, goldenValidatorCount), make([]*process.Process, goldenValidatorCount)
	for index := range urls {
		urls[index], nodes[index] = w.startGoldenNode("network", index, basePort)
	}
	w.environment = append(w.environment, "MARROW_NODE="+strings.Join(urls, ","), "MARROW_PASSPHRASE_FILE=network/passphrase")
	w.confirmGoldenDisks(urls)
	for _, url := range urls {
		w.runMarrow(0, "status --wait active --timeout 1m --node", url)
	}
	readLatestHeight := func() int { return int(w.runJSON(0, "block latest")["header"].(jsonObject)["height"].(float64)) }
	// Each active validator signals after the next block, and an accepted operation settles within 12.
	signaledHeight := readLatestHeight() + 14
	released := w.decodeObject(w.readFile("documents/statement.json"))
	requireOldHistory := func(url string) {
		w.Helper()
		payroll := w.runJSON(0, "pay documents/payroll.csv --key network/members/member0.key --node", url)
		w.requireFields(payroll, jsonObject{"settled_count": 40, "repeated_count": 40})
		w.runMarrow(0, "receipt member0 invoice-1 --receipt again.json --node", url)
		w.requireFields(w.runJSON(0, "verify again.json"), jsonObject{"valid": true, "amount": "12.50"})
		w.requireNoError(os.Remove(w.resolvePath("again.json")))
		entries := w.runJSON(0, "statement member1/2 --node", url)["entries"].([]any)
		w.requireEqual("entry count", len(entries), len(released["entries"].([]any)))
		for index, entry := range released["entries"].([]any) {
			w.requireFields(entries[index], entry.(jsonObject))
		}
	}
	requireOldHistory(urls[0])

	w.runMarrow(0, "transfer --key network/members/elm-encrypted.key --to member2 --amount 1 --receipt new.json")
	w.runMarrow(0, "verify new.json")
	w.runMarrow(0, "verify new.json --checkpoint documents/checkpoint-latest.json")
	w.waitUntil("the signals are due", func() bool { return readLatestHeight() >= signaledHeight })
	for height, version := range map[int]types.ProtocolVersion{goldenHeight + 1: types.MinLiveProtocolVersion, signaledHeight: types.MaxProtocolVersion()} {
		w.requireFields(w.runJSON(0, fmt.Sprint("block ", height))["header"], jsonObject{"version": version})
	}

	w.runMarrow(0, "evidence submit documents/vote-conflicting.json")
	w.waitUntil("the stored stray vote convicts its key", func() bool { return len(w.runJSON(0, "evidence list")["penalties"].([]any)) == 3 })
	w.waitUntil("the running withdrawal is due", func() bool { return readLatestHeight() >= goldenPayoutHeight })
	w.requireFields(w.runJSON(0, "validator list")["validators"].([]any)[1], jsonObject{"deposit": "999998.00"})

	w.writeFile("checkpoint.json", w.runMarrow(0, "checkpoint").stdout)
	w.runMarrow(0, "receipt member0 invoice-1 --receipt old.json")
	w.runMarrow(0, "verify old.json --checkpoint checkpoint.json")
	w.runMarrow(0, "verify old.json --checkpoint documents/checkpoint-latest.json")

	process.StopAll(nodes[2:3])
	w.requireNoError(os.RemoveAll(w.resolvePath("network/nodes/2/data")))
	_, nodes[2] = w.startGoldenNode("network", 2, basePort)
	w.runMarrow(0, "status --wait active --timeout 1m --node", urls[2])
	requireOldHistory(urls[2])
	process.StopAll(nodes)
	if height := w.runJSON(0, "audit network/nodes/0")["height"].(float64); height <= goldenHeight {
		t.Fatalf("the audit ended at height %v, expected more than %d", height, goldenHeight)
	}
}
