package main

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"marlowe.example/marrow/internal/base/process"
	"marlowe.example/marrow/internal/node/home"
	"marlowe.example/marrow/internal/testing/golden"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/types"
	"marlowe.example/marrow/verify"
)

// releasedNetwork runs the golden homes of an earlier release with this one.
type releasedNetwork struct {
	*workspace
	basePort int
	urls     [goldenValidatorCount]string
	nodes    [goldenValidatorCount]*process.Process
}

func newReleasedNetwork(t *testing.T, extractFiles func(testing.TB, string)) *releasedNetwork {
	n := &releasedNetwork{workspace: newWorkspace(t)}
	extractFiles(t, n.directory)
	// Other tests continue the same genesis with other blocks, so the saved checkpoint must not be shared.
	n.environment = []string{"MARROW_GENESIS=network/genesis.json", "XDG_STATE_HOME=" + n.resolvePath("state")}
	return n
}

func (n *releasedNetwork) startNodes(indexes ...int) {
	n.Helper()
	for _, index := range indexes {
		n.urls[index], n.nodes[index] = n.startGoldenNode("network", index, n.basePort)
	}
	if len(indexes) == goldenValidatorCount {
		n.confirmGoldenDisks(n.urls[:])
	}
	for _, index := range indexes {
		n.runMarrow(0, "status --wait active --timeout 1m --node", n.urls[index])
	}
}

// upgradeWithLostDisks erases node 2 before the upgrade. Afterwards it restores the released data of
// node 3 and stops node 1, so that every later block needs the votes of nodes 2 and 3.
func (n *releasedNetwork) upgradeWithLostDisks() {
	n.Helper()
	n.basePort = n.findBasePort(14)
	restoredPath, backupPath := n.resolvePath("network/nodes/3/data"), n.resolvePath("backup")
	n.requireNoError(os.CopyFS(backupPath, os.DirFS(restoredPath)))
	n.requireNoError(os.RemoveAll(n.resolvePath("network/nodes/2/data")))
	n.startNodes(0, 1, 2, 3)
	n.environment = append(n.environment, "MARROW_NODE="+n.urls[2])
	const transfer = "transfer --key network/members/member0.key --to member3 --amount 1"
	n.runMarrow(0, transfer, "--node", n.urls[3])
	n.waitForNewestVersion()

	process.StopAll(n.nodes[3:])
	n.requireNoError(os.RemoveAll(restoredPath))
	n.requireNoError(os.Rename(backupPath, restoredPath))
	n.startNodes(3)
	process.StopAll(n.nodes[1:2])
	n.runMarrow(0, transfer+" --receipt new.json")
	n.runMarrow(0, "verify new.json --checkpoint documents/checkpoint-latest.json")
	n.requireFields(n.runJSON(0, "block latest")["header"], jsonObject{"version": types.MaxProtocolVersion()})
}

// requireReleasedHistory checks that the erased and the restored node know the earlier payments.
func (n *releasedNetwork) requireReleasedHistory(penaltyCount int) {
	n.Helper()
	released := n.decodeObject(n.readFile("documents/statement.json"))["entries"].([]any)
	for _, url := range n.urls[2:] {
		payroll := n.runJSON(0, "pay documents/payroll.csv --key network/members/member0.key --node", url)
		n.requireFields(payroll, jsonObject{"settled_count": 40, "repeated_count": 40})
		entries := n.runJSON(0, "statement member1/2 --node", url)["entries"].([]any)
		n.requireEqual("entry count", len(entries), len(released))
		for index, entry := range released {
			n.requireFields(entries[index], entry.(jsonObject))
		}
	}
	n.requireEqual("penalty count", len(n.runJSON(0, "evidence list")["penalties"].([]any)), penaltyCount)
}

func TestVersion1NetworkUpgradesWithErasedAndRestoredNodes(t *testing.T) {
	n := newReleasedNetwork(t, golden.ExtractVersion1)
	n.upgradeWithLostDisks()
	n.requireReleasedHistory(2)
}

func TestVersion2NetworkUpgradesWithErasedAndRestoredNodes(t *testing.T) {
	n := newReleasedNetwork(t, golden.ExtractVersion2)
	n.upgradeWithLostDisks()
	n.requireReleasedHistory(0)
	const keyFlag = " --key network/members/"
	const payMessage = "pay documents/pacs008.xml --directory documents/directory.csv" + keyFlag + "member0.key"
	n.requireSubstrings(n.runMarrow(1, payMessage).stderr, "Sending 0", "settled at height 23")
	paidHeight := n.decodeObject(n.readFile("documents/receipt-threshold.json"))["height"]
	n.requireFields(n.runJSON(0, "tx submit documents/approved-transaction.json"), jsonObject{"height": paidHeight})
	n.requireFields(n.runJSON(0, "return member0 wrong-payee"+keyFlag+"member2.key"), jsonObject{"repeated": true})

	const maxPeriodBlocks = 90 * 24 * 36_000
	n.requireSubstrings(strings.Join(strings.Fields(n.runMarrow(0, "protocol").stdout), " "),
		fmt.Sprint("unbonding_blocks ", maxPeriodBlocks), fmt.Sprint("proposal_blocks ", maxPeriodBlocks/30))
	validator := n.runJSON(0, "validator list")["validators"].([]any)[1].(jsonObject)
	n.requireEqual("payout is within the longest period", validator["payout_height"].(float64) < maxPeriodBlocks+2000, true)

	n.requireFields(n.runJSON(0, "proposal approve 5"+keyFlag+"member2.key")["proposal_state"],
		jsonObject{"status": "enacted", "approvers": []string{"member0", "member1", "member2"}})
	const limitedTransfer = "transfer --to member0" + keyFlag + "elm-payments.key --amount"
	n.requireFields(n.runJSON(1, limitedTransfer, "100.01"), jsonObject{"reason": "key_limit_exceeded"})
	n.runMarrow(0, limitedTransfer, "40")
	n.waitUntil("the delayed proposal is enacted", func() bool {
		return n.runJSON(0, "proposal show 7")["status"] == "enacted"
	})
	n.runMarrow(0, "transfer --to member0 --amount 1"+keyFlag+"member5-next.key")
}

// requireValidReceipts also verifies the receipt of a proposal from the first checkpoint.
func (n *releasedNetwork) requireValidReceipts(receiptCount int) {
	n.Helper()
	verifier := verify.New(testnet.Must(home.ReadGenesis(n.resolvePath("network/genesis.json"))))
	for _, path := range n.listFiles("documents/receipt-*.json", receiptCount) {
		_, err := home.ParseFile(path, verifier.VerifyDocument)
		n.requireNoError(err)
	}
	n.runMarrow(0, "verify documents/receipt-proposal.json --checkpoint documents/checkpoint-era-0.json")
}

func TestVersion2DocumentsVerifyAndHomesReplay(t *testing.T) {
	n := newReleasedNetwork(t, golden.ExtractVersion2)
	n.requireValidReceipts(9)
	const tipHash = "1d24a9d291032e83d60147308bd9c229be60844a97d19ae887f079753491ccdf"
	n.requireSubstrings(n.runMarrow(0, "audit network/nodes/0").stdout, tipHash, "2806040000.00")
}

func TestVersion3DocumentsVerifyAndHomesReplay(t *testing.T) {
	n := newReleasedNetwork(t, golden.ExtractVersion3)
	n.requireValidReceipts(7)
	n.runMarrow(0, "verify documents/evidence-4.json")
	n.runMarrow(0, "archive verify network/nodes/0")
	const tipHash = "50992b522c7290a3b0d3b16c4e851d8b622d8219f07c3e5231af5d55a2e035fe"
	n.requireSubstrings(n.runMarrow(0, "audit network/nodes/0").stdout, tipHash, "60406040000.00")
}

func TestVersion3NetworkUpgradesWithErasedAndRestoredNodes(t *testing.T) {
	n := newReleasedNetwork(t, golden.ExtractVersion3)
	n.upgradeWithLostDisks()
	n.requireReleasedHistory(1)
	const keyFlag = " --key network/members/"
	message := n.runMarrow(1, "pay documents/pacs008.xml --directory documents/directory.csv"+keyFlag+"member0.key")
	n.requireSubstrings(message.stderr, "Sending 0", "which was settled at height")
	n.requireSubstrings(n.runMarrow(0, "statement member1/0 --format camt.053"+keyFlag+"member1-new.key").stdout, "<Nm>Creditor</Nm>")
	paidHeight := n.decodeObject(n.readFile("documents/receipt-threshold.json"))["height"]
	n.requireFields(n.runJSON(0, "tx submit documents/approved-transaction.json"), jsonObject{"height": paidHeight})

	withdrawalHeight := n.decodeObject(n.readFile("documents/receipt-withdrawal.json"))["height"].(float64)
	const unbondingBlocks, payoutDelayBlocks = 12_000, 12
	n.requireFields(n.runJSON(0, "validator list")["validators"].([]any)[2], jsonObject{"payout_height": withdrawalHeight + unbondingBlocks + payoutDelayBlocks})
	n.writeFile("proposal.json", n.runMarrow(0, "proposal show 1 --json").stdout)
	n.requireFields(n.runJSON(0, "proposal approve 1 --content proposal.json"+keyFlag+"member3.key")["proposal_state"],
		jsonObject{"status": "enacted", "approvers": []string{"member0", "member2", "member3"}})
}
