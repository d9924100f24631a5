package main

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"marlowe.example/marrow/internal/base/process"
	"marlowe.example/marrow/internal/cli/devnet"
	"marlowe.example/marrow/internal/node"
	"marlowe.example/marrow/internal/node/home"
	"marlowe.example/marrow/internal/testing/knownissue"
)

var (
	confirmationCodePattern = regexp.MustCompile(`confirmation code ([0-9a-f]{8})`)
	latestBlockCodePattern  = regexp.MustCompile(`latest-block code (\w+)`)
)

// rebootNode restarts a node without its digest.
func (c *cluster) rebootNode(nodeIndex int, flags ...string) {
	c.Helper()
	c.nodes[nodeIndex].Stop()
	h, err := home.Load(c.resolvePath(c.network.Nodes[nodeIndex].Home))
	c.requireNoError(err)
	c.requireNoError(os.RemoveAll(node.DigestPath(h)))
	c.nodes[nodeIndex], err = c.network.StartNode(nodeIndex, append([]string{marrowPath, "node"}, flags...)...)
	c.requireNoError(err)
}

// waitForReason returns the node's status as text once it contains expected.
func (c *cluster) waitForReason(nodeIndex int, expected string) (status string) {
	c.Helper()
	return c.waitForStatus(c.urls[nodeIndex], expected)
}

// confirmLatestBlock waits until the node at url asks for that confirmation.
func (w *workspace) confirmLatestBlock(url, homeDirectory string) {
	w.Helper()
	w.runMarrow(0, "confirm-latest", latestBlockCodePattern.FindStringSubmatch(w.waitForStatus(url, "latest-block code"))[1], "--home", homeDirectory)
}

func (w *workspace) waitForStatus(url, expected string) (status string) {
	w.Helper()
	w.waitUntil(fmt.Sprintf("the status of %s has %q", url, expected), func() bool {
		output, _ := w.newCommand(marrowPath, "status", "--node", url).Output() // The node may not listen yet.
		status = string(output)
		return strings.Contains(status, expected)
	})
	return status
}

func TestRunbookResumesFinalityWithoutALostValidator(t *testing.T) {
	c := newWorkspace(t).startCluster(devnet.Spec{Stakes: []string{"1", "1", "1", "1"}, ValidatorCount: 4, Slot: testSlot})
	c.runMarrow(0, "transfer --to member1 --amount 1 --id before"+payerKey)
	process.StopAll(c.nodes)
	for nodeIndex := range 3 {
		c.rebootNode(nodeIndex)
	}
	readCode := func(nodeIndex int) string {
		status := c.waitForReason(nodeIndex, "confirmation code")
		c.requireSubstrings(status, "largest missing: [3]")
		return confirmationCodePattern.FindStringSubmatch(status)[1]
	}
	block := c.readRunbookBlocks("Recovery waits for a validator")[0]
	firstCode := readCode(0)
	c.runRunbookBlock(0, block, "5f3a09c1", firstCode)

	// Neither the same command nor a restored request confirms a later process.
	c.writeFile("nodes/0/data/confirm-intact-"+firstCode, "")
	c.rebootNode(0)
	secondCode := readCode(0)
	c.requireSubstrings(c.runMarrow(1, "confirm-intact --home nodes/0", firstCode).stderr, "nothing was confirmed")
	c.requireSubstrings(c.runMarrow(1, "confirm-intact --home nodes/0 ../yes").stderr, "8 hexadecimal digits")
	c.requireEqual("the confirmation code", readCode(0), secondCode)

	c.runRunbookBlock(0, block, "5f3a09c1", secondCode)
	c.waitForReason(1, "(now 25.00%)")
	c.runRunbookBlock(1, block, "5f3a09c1", readCode(1))
	c.runMarrow(0, "status --wait active --timeout 1m --node", c.urls[2])
	c.runMarrow(0, "transfer --to member1 --amount 1 --id after --node", c.urls[2], "--key", "members/member0.key")
	c.runMarrow(0, "receipt member0 before --node", c.urls[2])
}

func TestNewTransportKeyNeedsNoMissingValidator(t *testing.T) {
	c := newWorkspace(t).startCluster(devnet.Spec{Stakes: []string{"40", "30", "30"}, ValidatorCount: 3, Slot: testSlot})
	c.nodes[1].Stop()
	c.runRunbookBlock(0, c.readRunbookBlocks("Replacing a validator's keys")[1], "key 4", "key 0")
	c.runMarrow(0, "transfer --to member1 --amount 1"+payerKey)
}

// The backup lists no other validator, so the restored node refuses the connections of the later one.
func TestRestoredFounderDoesNotFinalizeAlone(t *testing.T) {
	w := newWorkspace(t)
	c := w.startCluster(devnet.Spec{ValidatorCount: 1, MemberCount: 2, Slot: testSlot})
	c.runMarrow(0, "transfer --to member1 --amount 1"+payerKey)
	c.nodes[0].Stop()
	c.runScript("cp -a nodes/0 backup")
	c.rebootNode(0)
	c.runMarrow(0, "status --wait active --timeout 1m")

	port := c.findBasePort(2)
	laterURL, laterAddress := fmt.Sprint("http://127.0.0.1:", port), fmt.Sprint("127.0.0.1:", port+1)
	c.runMarrow(0, fmt.Sprintf("init --home later --genesis genesis.json --api-listen 127.0.0.1:%d --peer-listen %s", port, laterAddress))
	deposit := c.runJSON(0, "validator list")["validators"].([]any)[0].(jsonObject)["deposit"].(string)
	c.runMarrow(0, "proposal create approve-stake --member member1 --amount "+deposit+payerKey)
	c.runMarrow(0, "validator register --home later --key members/member1.key --address "+laterAddress+" --deposit "+deposit)
	later, err := process.Start(c.resolvePath("later.log"), nil, marrowPath, "node", "--home", c.resolvePath("later"))
	c.requireNoError(err)
	c.Cleanup(later.Stop)
	c.runMarrow(0, "status --wait active --timeout 1m --token-file later/api.token --node", laterURL)
	c.runMarrow(0, "transfer --to member1 --amount 1 --id later"+payerKey)
	c.writeFile("checkpoint.json", c.runMarrow(0, "checkpoint").stdout)

	c.nodes[0].Stop()
	c.runScript("rm -r nodes/0", "mv backup nodes/0")
	c.rebootNode(0)
	c.waitForReason(0, "recovery needs block")
	c.rebootNode(0, "--checkpoint", c.resolvePath("checkpoint.json"))
	c.runMarrow(0, "status --wait active --timeout 1m")
	c.runMarrow(0, "receipt member0 later")
}

// No node has the later block, as if the validators that hold it were unreachable.
func TestValidatorsThatAreAllRestoredWaitForAConfirmation(t *testing.T) {
	for _, validatorCount := range []int{1, 3} {
		t.Run(fmt.Sprint(validatorCount), func(t *testing.T) {
			c := newWorkspace(t).startCluster(devnet.Spec{ValidatorCount: validatorCount, MemberCount: 3, Slot: testSlot})
			rebootAll := func(commands ...string) {
				process.StopAll(c.nodes)
				c.runScript(commands...)
				for nodeIndex := range c.nodes {
					c.rebootNode(nodeIndex)
				}
			}
			const transfer = "transfer --to member1 --amount 1" + payerKey
			c.runMarrow(0, transfer)
			rebootAll("tar -cf backup.tar nodes")
			c.runMarrow(0, "status --wait active --timeout 1m")
			c.runMarrow(0, transfer)

			rebootAll("rm -r nodes", "tar -xf backup.tar")
			var status string
			for nodeIndex := range c.nodes {
				status = c.waitForReason(nodeIndex, "every validator was restored")
			}
			code, lastIndex := latestBlockCodePattern.FindStringSubmatch(status)[1], validatorCount-1
			c.requireSubstrings(c.runMarrow(1, "confirm-intact", code, "--home", c.network.Nodes[lastIndex].Home).stderr, "nothing was confirmed")
			c.runRunbookBlock(lastIndex, c.readRunbookBlocks("Recovery cannot exclude a later block")[0], "7be01d42", code)
			c.runMarrow(0, "status --wait active --timeout 1m --node", c.urls[0])

			rebootAll("true")
			c.runMarrow(0, "status --wait active --timeout 1m")
		})
	}
}

func TestCopiedDevnetReopensWithoutAnOperator(t *testing.T) {
	w := newWorkspace(t)
	basePort := w.findBasePort(8)
	w.startDevnet(marrowPath, basePort).Stop()
	for nodeIndex := range 4 {
		h, err := home.Load(w.resolvePath(fmt.Sprint("marrow-devnet/nodes/", nodeIndex)))
		w.requireNoError(err)
		w.requireNoError(os.RemoveAll(node.DigestPath(h)))
	}
	w.runScript("mv marrow-devnet original", "cp -a original marrow-devnet")
	w.startDevnet(marrowPath, basePort)
	w.requireSubstrings(w.readFile("marrow-devnet/logs/node0.log"), "confirmed that no later block exists")
}

// prepareLateLaunch creates the home "node" of the only validator of a genesis that is an hour old.
func prepareLateLaunch(t *testing.T) (w *workspace, url, createHome string, startAfterReboot func() *process.Process) {
	w = newWorkspace(t)
	port := w.findBasePort(2)
	url, address := fmt.Sprint("http://127.0.0.1:", port), fmt.Sprint("127.0.0.1:", port+1)
	createHome = fmt.Sprintf("marrow init --home node --api-listen 127.0.0.1:%d --peer-listen %s", port, address)
	w.environment = append(w.environment, "PATH="+filepath.Dir(marrowPath)+":"+os.Getenv("PATH"))
	w.runScript(createHome, "marrow keys generate owner.key", "marrow keys generate cooperative.key > cooperative.pub",
		"marrow genesis entry acme --key owner.key --balance 1000 --home node --deposit 500 --address "+address+" > entry.json",
		"marrow genesis create entry.json --cooperative-key cooperative.pub --output genesis.json --slot "+testSlot.String()+
			" --start "+time.Now().Add(-time.Hour).UTC().Format(time.RFC3339),
		"cp genesis.json node")
	w.environment = append(w.environment, "MARROW_NODE="+url, "MARROW_GENESIS=genesis.json", "MARROW_TOKEN_FILE=node/api.token")
	return w, url, createHome, func() *process.Process {
		h, err := home.Load(w.resolvePath("node"))
		w.requireNoError(err)
		w.requireNoError(os.RemoveAll(node.DigestPath(h)))
		founder, err := process.Start(w.resolvePath("node.log"), nil, marrowPath, "node", "--home", h.Directory)
		w.requireNoError(err)
		w.Cleanup(founder.Stop)
		return founder
	}
}

func TestLateLaunchWaitsOnlyWithoutAValidLaunchMarker(t *testing.T) {
	w, url, createHome, startAfterReboot := prepareLateLaunch(t)
	// The backup preserves the marker's access time, like tar --atime-preserve.
	w.runScript("touch -r node/launch-marker times", "cp -a node backup", "touch -r times node/launch-marker", "chown -R $(id -u) node")
	founder := startAfterReboot()
	w.runMarrow(0, "status --wait active --timeout 1m")
	w.runMarrow(0, "transfer --key owner.key --to treasury --amount 1")
	for _, restore := range []string{
		"rm -r node/data node/trust",
		"rm -r node/data; cp -a backup/. node",
		"rm -r node; cp -a backup node",
		"rm -r node; " + createHome + " --genesis genesis.json; cp backup/*.key node",
	} {
		founder.Stop()
		w.runScript(restore)
		founder = startAfterReboot()
		w.waitForStatus(url, "the genesis is older than 10m0s, and two thirds of the stake have no valid launch-marker")
	}
}

// requireWaitOfUnusedHome launches the home that copyCommands create from "original", and then starts "original".
func requireWaitOfUnusedHome(t *testing.T, copyCommands ...string) {
	w, url, _, startAfterReboot := prepareLateLaunch(t)
	w.runScript(append([]string{"mv node original"}, copyCommands...)...)
	founder := startAfterReboot()
	w.confirmLatestBlock(url, "node")
	w.runMarrow(0, "status --wait active --timeout 1m")
	founder.Stop()
	w.runScript("rm -r node", "mv original node")
	startAfterReboot()
	w.waitUntil("the original home waits for a confirmation", func() bool {
		output, _ := w.newCommand(marrowPath, "status", "--json").Output() // The node may not listen yet.
		if regexp.MustCompile(`"state": *"active"`).Match(output) {
			t.Fatal("the original home is active without a confirmation")
		}
		return latestBlockCodePattern.Match(output)
	})
}

func TestOriginalOfALaunchedHomeWaitsForAConfirmation(t *testing.T) {
	const checkAccessTime = `cd "$0"; echo content > probe; touch -a -d @1 probe; cat probe; test "$(stat -c %X probe)" != 1`
	if exec.CommandContext(t.Context(), "sh", "-ec", checkAccessTime, t.TempDir()).Run() != nil {
		t.Skip("the temporary directory records no access times")
	}
	requireWaitOfUnusedHome(t, "cp -a original node")
}

func TestOriginalOfLaunchedKeyFilesWaitsForAConfirmation(t *testing.T) {
	knownissue.ExpectFailure(t, "Restored founders that no later validator reaches can fork the ledger.", "active without a confirmation", func(t *testing.T) {
		requireWaitOfUnusedHome(t, "mkdir -m 700 node", "find original -type f ! -name launch-marker -exec cp -p {} node ';'")
	})
}

// A cold standby gets the same keys and genesis as the host that launches the successor.
func TestSuccessorHomeWithCopiedKeysHasNoLaunchMarker(t *testing.T) {
	c := startCluster(t, 1)
	c.runMarrow(0, "transfer --id exported --to treasury --amount 1"+payerKey)
	height := c.runJSON(0, "receipt member0 exported")["height"]
	process.StopAll(c.nodes)
	c.runMarrow(0, fmt.Sprint("genesis export --home nodes/0 --height ", height))
	c.runScript("mkdir -m 700 standby", "cp -p nodes/0/*.key nodes/0/config.toml standby")
	genesis, err := home.ReadGenesis(c.resolvePath("successor/genesis.json"))
	c.requireNoError(err)
	c.runMarrow(0, "genesis install successor/genesis.json --home standby --hash", genesis.Hash().String())
	c.requireEqual("HasLaunchMarker", (&home.Home{Directory: c.resolvePath("standby")}).HasLaunchMarker(), false)
}
