package main

import (
	"fmt"
	"os"
	"strconv"
	"strings"
	"testing"

	"marlowe.example/marrow/internal/operator/devnet"
	"marlowe.example/marrow/internal/testing/golden"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/types"
)

// lastVersion5Commit is the release that precedes protocol version 6.
const lastVersion5Commit = "6412435f"

func TestVersion5DocumentsVerifyAndHomesReplay(t *testing.T) {
	n := newReleasedNetwork(t, golden.ExtractVersion5)
	for name, exitCode := range map[string]int{
		"settled": 0, "late": 0, "accepted": 0, "withdrawal": 0, "rejected": 1, "canceled": 1, "reserved": 4, "queued": 4,
	} {
		result := n.runJSON(exitCode, "verify --checkpoint documents/checkpoint-era-0.json documents/receipt-"+name+".json")
		n.requireFields(result, jsonObject{"valid": true})
	}
	n.runMarrow(0, "archive verify network/nodes/0")
	const tipHash = "be9d9e6cdfb1140a7ed0b73c2746495836ed4cac69ec2cb13e5b8cf746c88cdb"
	n.requireSubstrings(n.runMarrow(0, "audit network/nodes/0").stdout, tipHash, "60406040000.00")
	// A backup reads every file of a home, and fails for damaged or incomplete data.
	n.runMarrow(0, "backup verified --home network/nodes/1")
}

func TestVersion5NetworkUpgradesWithErasedAndRestoredNodes(t *testing.T) {
	n := newReleasedNetwork(t, golden.ExtractVersion5)
	n.upgradeWithLostDisks()
	n.requireReleasedHistory(0)
	const keyFlag = " --key network/members/"
	// Node 0 has the released index, and node 3 a restored copy of it.
	for _, url := range []string{n.urls[0], n.urls[3]} {
		bulk := n.runJSON(0, "pay documents/bulk.csv"+keyFlag+"member3.key --node", url)
		n.requireFields(bulk, jsonObject{"settled_count": 9000, "repeated_count": 9000})
	}
	message := n.runJSON(0, "pay documents/pacs008.xml --directory documents/directory.csv --currency EUR"+keyFlag+"member0.key")
	n.requireFields(message, jsonObject{"settled_count": 1, "repeated_count": 1})
	n.requireSubstrings(n.runMarrow(0, "statement member1/0 --format camt.053 --currency EUR"+keyFlag+"member1-reading.key").stdout, "<Nm>Creditor</Nm>")
	n.requireFields(n.runJSON(0, "return member0 invoice-1 --amount 2.50"+keyFlag+"member2.key"), jsonObject{"repeated": true})

	n.requireFields(n.runJSON(0, "receipt member0 accepted"), jsonObject{"status": "settled"})
	for payment, status := range map[string]string{"member0 canceled": "canceled", "member0 open-hold": "timed_out", "member4 open-queued": "timed_out"} {
		n.requireFields(n.runJSON(1, "receipt "+payment), jsonObject{"status": status})
	}
	n.requireFields(n.runJSON(0, "balance member0/0"), jsonObject{"reserved": "0.00"})
	n.requireFields(n.runJSON(0, "validator list")["validators"].([]any)[2], jsonObject{"payout_height": 12048})
	n.requireFields(n.runJSON(0, "proposal show 1"), jsonObject{"approvers": []string{"member0"}})
	// Its journal has blocks of both releases.
	n.runMarrow(0, "audit network/nodes/1")
}

func TestVersion5NetworkUpgradesUnderLoad(t *testing.T) {
	w := newWorkspace(t)
	released := w.buildRelease(lastVersion5Commit)
	// Finality needs no single validator, and the version changes without node 0.
	w.runProgram(0, released, "devnet", "--init-only", "--dir", ".", "--stakes", "1,3,3,3",
		"--slot", upgradeSlot.String(), "--base-port", strconv.Itoa(w.findBasePort(8)))
	c := w.startNetwork(testnet.Must(devnet.Open(w.directory)), released)
	stopLoad := c.startLoad(*upgradeRate)
	runRelease := func(expectedCode int, commandLine string) {
		c.runProgram(expectedCode, released, strings.Fields(commandLine)...)
	}
	runRelease(0, "transfer --to member2 --amount 1 --id old --receipt old.json"+payerKey)
	runRelease(4, "transfer --to member2 --amount 2 --id hold --hold 1h"+payerKey)

	// Each message has enough references for three secondary IDs, of which version 5 accepts two.
	c.writeFile("banks.csv", "identifier,account,bank\nALDRDEFF,member0,\nBIRCDEFF,member2,\n")
	golden.ExtractVersion5(t, c.resolvePath("golden"))
	template, payCommands := c.readFile("golden/documents/pacs008.xml"), []string{}
	c.requireNoError(os.RemoveAll(c.resolvePath("golden")))
	writeMessage := func() (payCommand string) {
		number := len(payCommands) + 1
		name := fmt.Sprintf("message-%d.xml", number)
		c.writeFile(name, strings.NewReplacer("-1<", fmt.Sprintf("-%d<", number), "RENT", fmt.Sprint("RENT-", number),
			"001</UETR>", fmt.Sprintf("%03d</UETR>", number), "800.00", fmt.Sprintf("80%d.00", number)).Replace(template))
		payCommands = append(payCommands, "pay "+name+" --directory banks.csv --currency EUR"+payerKey)
		return payCommands[number-1]
	}
	runRelease(0, writeMessage())

	c.restartWithProgram(3, marrowPath)
	c.restartWithProgram(2, marrowPath)
	for _, url := range []string{c.urls[0], c.urls[3]} {
		c.requireFields(c.runJSON(0, writeMessage(), "--node", url), jsonObject{"settled_count": 1, "repeated_count": 0})
	}
	c.requireFields(c.runJSON(0, "block latest")["header"], jsonObject{"version": 5})

	c.restartWithProgram(1, marrowPath)
	c.waitUntil("the outdated node exits", func() bool { return !c.nodes[0].IsRunning() })
	c.requireSubstrings(c.readFile("logs/node0.log"), "the network uses protocol version 6")
	c.restartWithProgram(0, marrowPath)
	c.waitForBlockVersion(types.MaxProtocolVersion())
	c.runMarrow(0, writeMessage())
	for _, payCommand := range payCommands {
		c.requireFields(c.runJSON(0, payCommand), jsonObject{"settled_count": 1, "repeated_count": 1})
	}
	// The earlier program keeps working.
	runRelease(0, "accept member0 hold --key members/member2.key")
	runRelease(0, "transfer --to member2 --amount 1 --id new"+payerKey)

	transferCount := stopLoad()
	c.waitForFinalizedHeight(0)
	c.requireFields(c.runJSON(0, "balance member1/1"), jsonObject{"balance": fmt.Sprintf("%d.00", 100_000_000+transferCount)})
	c.requireFields(c.runJSON(0, "evidence list"), jsonObject{"penalties": []any{}})
	c.runMarrow(0, "receipt member0 old --receipt fetched.json")
	c.runMarrow(0, "verify old.json")
	c.runMarrow(0, "verify fetched.json")
}
