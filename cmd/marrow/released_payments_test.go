package main

import (
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"marlowe.example/marrow/internal/base/process"
	"marlowe.example/marrow/internal/operator/devnet"
	"marlowe.example/marrow/internal/testing/testnet"
)

// releasedFilesDirectory has payment files, and the transfers that each release has signed for them.
const releasedFilesDirectory = repositoryDirectory + "/internal/cli/testdata/releases"

var updatesReleasedTransfers = flag.Bool("update-released-transfers", false,
	"record the transfers that the releases sign")

// upgradingNetwork is a network of one validator that an earlier release has started.
type upgradingNetwork struct {
	*workspace
	commit, program string
	node            *process.Process
}

func startUpgradingNetwork(t *testing.T, commit string) *upgradingNetwork {
	n := &upgradingNetwork{workspace: newWorkspace(t), commit: commit}
	n.program = n.buildRelease(commit)
	basePort := n.findBasePort(2)
	n.runRelease(0,
		fmt.Sprint("devnet --init-only --dir network --validators 1 --slot ", testSlot, " --base-port ", basePort))
	n.environment = []string{"MARROW_GENESIS=network/genesis.json",
		fmt.Sprint("MARROW_NODE=http://127.0.0.1:", basePort)}
	n.startNode(n.program)
	entries, err := os.ReadDir(releasedFilesDirectory)
	n.requireNoError(err)
	for _, entry := range entries {
		content, err := os.ReadFile(filepath.Join(releasedFilesDirectory, entry.Name()))
		n.requireNoError(err)
		n.writeFile(entry.Name(), strings.NewReplacer("PAYER", "member0", "PAYEE", "member1").Replace(string(content)))
	}
	return n
}

func (n *upgradingNetwork) runRelease(expectedCode int, commandLine string) commandOutput {
	n.Helper()
	return n.runProgram(expectedCode, n.program, strings.Fields(commandLine)...)
}

func (n *upgradingNetwork) startNode(program string) {
	node, err := process.Start(n.resolvePath(fmt.Sprint("node-", time.Now().UnixNano(), ".log")), nil, program, "node",
		"--home", n.resolvePath("network/nodes/0"))
	n.requireNoError(err)
	n.Cleanup(func() { process.StopAll([]*process.Process{node}) })
	n.node = node
	n.waitUntil("the node settles a transfer", func() bool {
		return n.newCommand(program, strings.Fields(
			"transfer --to member0 --amount 1 --timeout 2s --key network/members/member0.key")...).Run() == nil
	})
}

// formatPayCommand returns the command line for the file with name. A suffix of its name is the element with its IDs.
func (n *upgradingNetwork) formatPayCommand(name string, isForRelease bool) string {
	commandLine := "pay " + name + " --results results-" + filepath.Ext(name) + " --key network/members/member0.key"
	_, element, _ := strings.Cut(strings.TrimSuffix(name, ".xml"), "-")
	switch isMessage := filepath.Ext(name) == ".xml"; {
	case isMessage && isForRelease && n.commit == "469af79" && strings.ToLower(element) != element:
		return commandLine + " --directory directory.csv --currency EUR --id-element " + element
	case isMessage:
		return commandLine + " --directory directory.csv --currency EUR"
	case isForRelease && n.commit != "c1218f3":
		return commandLine + " --text-ids"
	}
	return commandLine
}

// listTransfers returns the fields of the payee's entries that a payment file determines.
func (n *upgradingNetwork) listTransfers() (transfers []jsonObject) {
	for _, entry := range n.runJSON(0, "statement member1/0")["entries"].([]any) {
		transfer := jsonObject{}
		for _, name := range []string{"id", "amount", "memo", "details"} {
			if value := entry.(jsonObject)[name]; value != nil {
				transfer[name] = value
			}
		}
		transfers = append(transfers, transfer)
	}
	return transfers
}

func TestNoFileOfAnEarlierReleaseIsPaidAgain(t *testing.T) {
	tables := []string{"ordinary.csv", "unstable.csv"}
	allFiles := append(strings.Fields(
		"pain.xml pain-structured.xml pain-InstrId.xml pacs.xml pacs-UETR.xml pacs-TxId.xml"), tables...)
	for commit, names := range map[string][]string{"c1218f3": tables, "469af79": allFiles, "3c61a0d": allFiles,
		"5a69bec9": allFiles} {
		t.Run(commit, func(t *testing.T) {
			n := startUpgradingNetwork(t, commit)
			for _, name := range names {
				n.runRelease(0, n.formatPayCommand(name, true))
			}
			process.StopAll([]*process.Process{n.node})
			n.startNode(marrowPath)
			n.waitForNewestVersion()
			paid := n.listTransfers()
			for _, name := range names {
				if filepath.Ext(name) == ".csv" || commit == "5a69bec9" {
					n.requireSubstrings(n.runMarrow(0, n.formatPayCommand(name, false)).stderr, "Sending 0")
				} else {
					n.requireSubstrings(n.runMarrow(1, n.formatPayCommand(name, false)).stderr, "Sending 0",
						"which was settled at height")
				}
			}
			// The earlier program cannot pay any more, so that lookups find all its payments.
			n.writeFile("new.csv", "id,to,amount\n000777,member1,1.00\n")
			if n.newCommand(n.program,
				strings.Fields(n.formatPayCommand("new.csv", true)+" --timeout 2s")...).Run() == nil {
				t.Error("the earlier program has paid a row after the upgrade")
			}
			n.requireEqual("the transfers after the repeats", n.listTransfers(), paid)
			if *updatesReleasedTransfers {
				content, err := json.MarshalIndent(paid, "", " ")
				n.requireNoError(err)
				n.requireNoError(os.WriteFile(filepath.Join(releasedFilesDirectory, commit+".json"),
					append(content, '\n'), 0o600))
			}
		})
	}
}

// writeUndatedExport writes export.xml, whose only references are a TxId and the UETR with uetrNumber.
func (w *workspace) writeUndatedExport(uetrNumber int, creationTime time.Time) {
	w.writeFile("export.xml", fmt.Sprintf(`<Document xmlns="urn:iso:std:iso:20022:tech:xsd:pacs.008.001.08">
	<FIToFICstmrCdtTrf><GrpHdr><MsgId>%d</MsgId><CreDtTm>%s</CreDtTm><NbOfTxs>1</NbOfTxs></GrpHdr><CdtTrfTxInf>
	<PmtId><EndToEndId>NOTPROVIDED</EndToEndId><TxId>kept</TxId><UETR>00000000-0000-4000-8000-%012[1]d</UETR></PmtId>
	<IntrBkSttlmAmt Ccy="EUR">24.00</IntrBkSttlmAmt><DbtrAgt><FinInstnId><BICFI>AAAADEFF</BICFI></FinInstnId></DbtrAgt>
	<CdtrAgt><FinInstnId><BICFI>BBBBDEFF</BICFI></FinInstnId></CdtrAgt></CdtTrfTxInf></FIToFICstmrCdtTrf></Document>`,
		uetrNumber, creationTime.UTC().Format(time.RFC3339)))
}

func TestLaterExportOfAPaymentOfVersion4IsRefused(t *testing.T) {
	const pay = "pay export.xml --directory banks.csv --currency EUR" + payerKey
	for name, expectedCause := range map[string]string{"upgrade": "which was settled", "successor": "is unavailable"} {
		t.Run(name, func(t *testing.T) {
			w := newWorkspace(t)
			released := w.buildRelease(lastVersion4Commit)
			w.runProgram(0, released, strings.Fields(fmt.Sprint("devnet --init-only --dir . --validators 1 --slot ",
				testSlot, " --base-port ", w.findBasePort(2)))...)
			c := w.startNetwork(testnet.Must(devnet.Open(w.directory)), released)
			w.writeFile("banks.csv", "identifier,account\nAAAADEFF,member0\nBBBBDEFF,member1\n")
			w.writeUndatedExport(1, time.Now())
			w.runProgram(0, released, strings.Fields(pay)...)
			if name == "successor" {
				c.startSuccessorAt(c.getHeight())
			} else {
				process.StopAll(c.nodes)
				w.startNetwork(c.network, marrowPath).waitForNewestVersion()
			}
			w.writeUndatedExport(2, time.Now().AddDate(0, 0, 1))
			w.requireSubstrings(w.runMarrow(1, pay).stderr, expectedCause)
			w.requireFields(w.runJSON(0, "balance member1/0"), jsonObject{"balance": "1000024.00"})
		})
	}
}
