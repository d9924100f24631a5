package main

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"marlowe.example/marrow/internal/base/process"
	"marlowe.example/marrow/internal/node"
	"marlowe.example/marrow/internal/node/home"
	"marlowe.example/marrow/internal/operator/devnet"
)

const confirmationSection = "The network waits for registered stake"

var confirmationCodePattern = regexp.MustCompile(`confirmation code ([0-9a-f]{8})`)

// clearTmpfs removes the digest of a stopped node, as a reboot does.
func (w *workspace) clearTmpfs(homeDirectory string) {
	w.Helper()
	h, err := home.Load(w.resolvePath(homeDirectory))
	w.requireNoError(err)
	w.requireNoError(os.RemoveAll(node.DigestPath(h)))
}

func (c *cluster) startNode(nodeIndex int, flags ...string) {
	c.Helper()
	var err error
	c.nodes[nodeIndex], err = c.network.StartNode(nodeIndex, append([]string{marrowPath, "node"}, flags...)...)
	c.requireNoError(err)
}

func (c *cluster) rebootNode(nodeIndex int, flags ...string) {
	c.Helper()
	c.nodes[nodeIndex].Stop()
	c.clearTmpfs(c.network.Nodes[nodeIndex].Home)
	c.startNode(nodeIndex, flags...)
}

// cutPower stops all nodes, runs commands, and reboots the first nodeCount. It returns once those answer.
func (c *cluster) cutPower(nodeCount int, commands ...string) {
	c.Helper()
	process.StopAll(c.nodes)
	c.runScript(commands...)
	for nodeIndex := range nodeCount {
		c.rebootNode(nodeIndex)
	}
	for _, url := range c.urls[:nodeCount] {
		c.waitForStatus(url, "State:")
	}
}

// readStatus returns the node's status as text with single spaces, or "" if the node does not listen yet.
func (w *workspace) readStatus(url string) string {
	output, _ := w.newCommand(marrowPath, "status", "--node", url).Output()
	return strings.Join(strings.Fields(string(output)), " ")
}

// waitForStatus returns the result of readStatus once it contains expected.
func (w *workspace) waitForStatus(url, expected string) (status string) {
	w.Helper()
	defer func() {
		if w.Failed() {
			w.Log("last status:", status)
		}
	}()
	w.waitUntil(fmt.Sprintf("the status of %s has %q", url, expected), func() bool {
		status = w.readStatus(url)
		return strings.Contains(status, expected)
	})
	return status
}

func (c *cluster) waitForStanding(nodeIndex int, expected string) {
	c.Helper()
	c.waitForStatus(c.urls[nodeIndex], "Standing: "+expected)
}

// waitForCode returns the confirmation code of the node at url.
func (w *workspace) waitForCode(url string) string {
	w.Helper()
	return confirmationCodePattern.FindStringSubmatch(w.waitForStatus(url, "confirmation code"))[1]
}

func (w *workspace) confirmDisk(url, homeDirectory string) {
	w.Helper()
	w.runMarrow(0, "confirm-intact", w.waitForCode(url), "--home", homeDirectory)
}

// requireWait checks that the node at url asks for a confirmation, and finalizes nothing without one.
func (w *workspace) requireWait(url string) {
	w.Helper()
	w.waitForCode(url)
	readHeight := func() any { return w.runJSON(0, "status --node", url)["finalized"].(jsonObject)["height"] }
	height := readHeight()
	time.Sleep(10 * testSlot)
	w.requireEqual("the height without a confirmation", readHeight(), height)
	w.requireSubstrings(w.readStatus(url), "State: recovering", "Standing: candidate")
}

func TestRunbookResumesFinalityWithoutALostValidator(t *testing.T) {
	c := newWorkspace(
		t,
	).startCluster(devnet.Spec{Stakes: []string{"1", "1", "1", "1", "1"}, ValidatorCount: 5, Slot: testSlot})
	c.runMarrow(0, "transfer --to member1 --amount 1 --id before"+payerKey)
	c.cutPower(4)
	block := c.readRunbookBlocks(confirmationSection)[0]
	firstCode := c.waitForCode(c.urls[0])
	c.requireSubstrings(
		c.readStatus(c.urls[0]),
		"waits for the return of validators 4 (member4) and one confirmation",
		"validators 0 (member0), 1 (member1), 2 (member2)",
		"Missing validators (1)",
		"Registered stake: 0.0%, and 80.0% in candidates",
	)
	c.runRunbookBlock(0, block, "5f3a09c1", firstCode)
	c.waitForStatus(c.urls[1], "Registered stake: 20.0%")

	// Neither the same command nor a restored request confirms a later process.
	c.writeFile("nodes/0/data/confirm-intact-"+firstCode, "")
	c.rebootNode(0)
	secondCode := c.waitForCode(c.urls[0])
	c.requireSubstrings(c.runMarrow(1, "confirm-intact --home nodes/0", firstCode).stderr, "nothing was confirmed")
	c.requireSubstrings(c.runMarrow(1, "confirm-intact --home nodes/0 ../yes").stderr, "8 hexadecimal digits")
	c.requireEqual("the confirmation code", c.waitForCode(c.urls[0]), secondCode)

	c.runRunbookBlock(0, block, "5f3a09c1", secondCode)
	c.runRunbookBlock(1, block, "5f3a09c1", c.waitForCode(c.urls[1]))
	c.waitForStatus(c.urls[3], "Registered stake: 40.0%")
	c.requireWait(c.urls[3])
	c.runRunbookBlock(2, block, "5f3a09c1", c.waitForCode(c.urls[2]))
	c.waitForStanding(3, "registered")
	c.runMarrow(0, "transfer --to member1 --amount 1 --id after --node", c.urls[3], "--key", "members/member0.key")
	c.runMarrow(0, "receipt member0 before --node", c.urls[3])
}

func TestRebootedQuorumResumesWithoutASmallValidator(t *testing.T) {
	c := newWorkspace(
		t,
	).startCluster(devnet.Spec{Stakes: []string{"100", "80", "60", "59", "1"}, ValidatorCount: 5, Slot: testSlot})
	process.StopAll(append(c.nodes[:3:3], c.nodes[4]))
	for nodeIndex := range 3 {
		c.rebootNode(nodeIndex)
	}
	c.waitForStanding(0, "registered")
	c.runMarrow(0, "transfer --to member1 --amount 1"+payerKey)
}

// Version 4 took a change of a file's times, owner or links for a restore.
func TestChangedFileAttributesKeepTheIncarnation(t *testing.T) {
	c := newWorkspace(
		t,
	).startCluster(devnet.Spec{ValidatorCount: 1, MemberCount: 2, Slot: testSlot, DigestStore: "directory"})
	for _, command := range []string{
		"chown -R $(id -u) nodes; chmod -R go-rwx nodes", "cp -al nodes links", "find nodes -exec touch {} +",
		"cp -r nodes copy; rm -r nodes; mv copy nodes",
	} {
		c.cutPower(1, command)
		c.runMarrow(0, "transfer --to member1 --amount 1"+payerKey)
	}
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
	c.startNode(0)
	c.runMarrow(0, "status --wait active --timeout 1m")

	port := c.findBasePort(2)
	laterURL, laterAddress := fmt.Sprint("http://127.0.0.1:", port), fmt.Sprint("127.0.0.1:", port+1)
	c.runMarrow(
		0,
		fmt.Sprintf(
			"init --home later --genesis genesis.json --api-listen 127.0.0.1:%d --peer-listen %s",
			port,
			laterAddress,
		),
	)
	deposit := c.runJSON(0, "validator list")["validators"].([]any)[0].(jsonObject)["deposit"].(string)
	c.runMarrow(0, "proposal create approve-stake --member member1 --amount "+deposit+payerKey)
	c.runMarrow(
		0,
		"validator register --home later --key members/member1.key --address "+laterAddress+" --deposit "+deposit,
	)
	later, err := process.Start(c.resolvePath("later.log"), nil, marrowPath, "node", "--home", c.resolvePath("later"))
	c.requireNoError(err)
	c.Cleanup(later.Stop)
	c.runMarrow(0, "status --wait active --timeout 1m --token-file later/api.token --node", laterURL)
	c.runMarrow(0, "transfer --to member1 --amount 1 --id later"+payerKey)
	c.writeFile("checkpoint.json", c.runMarrow(0, "checkpoint").stdout)

	c.cutPower(1, "rm -r nodes/0", "mv backup nodes/0")
	c.waitForStatus(c.urls[0], "recovery needs block")
	c.rebootNode(0, "--checkpoint", c.resolvePath("checkpoint.json"))
	// Half of the stake is no majority, so both validators take part in a mass restart.
	c.runMarrow(0, "status --wait active --timeout 1m")
	c.runMarrow(0, "receipt member0 later")
}

// No node has the later block, as if the validators that hold it were unreachable.
func TestValidatorsThatAreAllRestoredWaitForAConfirmation(t *testing.T) {
	for _, validatorCount := range []int{1, 3} {
		t.Run(fmt.Sprint(validatorCount), func(t *testing.T) {
			spec := devnet.Spec{ValidatorCount: validatorCount, MemberCount: 3, Slot: testSlot, DigestStore: "directory"}
			c := newWorkspace(t).startCluster(spec)
			const transfer = "transfer --to member1 --amount 1" + payerKey
			c.runMarrow(0, transfer)
			c.cutPower(validatorCount, "tar -cf backup.tar nodes")
			for _, url := range c.urls {
				c.runMarrow(0, transfer, "--node", url)
			}

			c.cutPower(validatorCount, "rm -r nodes", "tar -xf backup.tar")
			c.environment = append(c.environment, "XDG_STATE_HOME="+c.resolvePath("state of another client"))
			for _, url := range c.urls {
				c.waitForStatus(url, "Do not confirm it")
			}
			c.requireWait(c.urls[0])
			confirm := "confirm-intact --home nodes/0 " + c.waitForCode(c.urls[0])
			c.requireSubstrings(c.runMarrow(1, confirm).stderr, "nothing was confirmed", "--despite-rollback")
			c.runMarrow(0, confirm+" --despite-rollback")
			for nodeIndex := range c.nodes {
				c.waitForStanding(nodeIndex, "registered")
			}

			c.cutPower(validatorCount)
			c.runMarrow(0, transfer)
		})
	}
}

func TestCopiedDevnetReopensWithoutAnOperator(t *testing.T) {
	w := newWorkspace(t)
	basePort := w.findBasePort(8)
	w.startDevnet(marrowPath, basePort).Stop()
	for nodeIndex := range 4 {
		w.clearTmpfs(fmt.Sprint("marrow-devnet/nodes/", nodeIndex))
	}
	w.runScript("mv marrow-devnet original", "cp -a original marrow-devnet")
	w.startDevnet(marrowPath, basePort)
	w.requireSubstrings(w.runScript("cat marrow-devnet/logs/*"), "the operator has confirmed the disk")
}

// A founder launches from a copy of its keys. No other home of them may finalize a second block 1, however new the
// genesis is.
func TestOnlyTheConfirmedHomeLaunchesAGenesis(t *testing.T) {
	w := newWorkspace(t)
	port := w.findBasePort(2)
	url, address := fmt.Sprint("http://127.0.0.1:", port), fmt.Sprint("127.0.0.1:", port+1)
	createHome := fmt.Sprintf("marrow init --home node --api-listen 127.0.0.1:%d --peer-listen %s --digest-store %s",
		port, address, w.resolvePath("digests"))
	w.environment = []string{"PATH=" + filepath.Dir(marrowPath) + ":" + os.Getenv("PATH")}
	w.runScript(
		createHome,
		"marrow keys generate owner.key",
		"marrow keys generate cooperative.key > cooperative.pub",
		"marrow genesis entry acme --key owner.key --balance 1000 --home node --deposit 500 --address "+address+" > entry.json",
		"marrow genesis create entry.json --cooperative-key cooperative.pub --output genesis.json --slot "+testSlot.String(),
		"cp genesis.json node",
		"mv node original",
		"cp -a original node",
	)
	w.environment = append(
		w.environment,
		"MARROW_NODE="+url,
		"MARROW_GENESIS=genesis.json",
		"MARROW_TOKEN_FILE=node/api.token",
	)
	startAfterReboot := func() *process.Process {
		w.clearTmpfs("node")
		founder, err := process.Start(w.resolvePath("node.log"), nil, marrowPath, "node", "--home", w.resolvePath("node"))
		w.requireNoError(err)
		w.Cleanup(founder.Stop)
		return founder
	}
	founder := startAfterReboot()
	w.requireWait(url)
	w.confirmDisk(url, "node")
	w.runMarrow(0, "transfer --key owner.key --to treasury --amount 1")
	for _, restore := range []string{
		"rm -rf node/data node/trust",
		"rm -r node; cp -a original node",
		"rm -r node; " + createHome + " --genesis genesis.json; cp original/*.key node",
		"rm -r node; mv original node",
	} {
		founder.Stop()
		w.runScript(restore)
		founder = startAfterReboot()
		w.requireWait(url)
	}
}
