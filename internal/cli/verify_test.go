package cli

import (
	"encoding/json"
	"io"
	"os"
	"path/filepath"
	"testing"

	"marlowe.example/marrow/internal/cli/app"
	"marlowe.example/marrow/internal/cli/proofcmd"
	"marlowe.example/marrow/internal/node/api/apitest"
	"marlowe.example/marrow/internal/node/home"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/verify"
)

func writeJSONFile(path string, document any) string {
	testnet.Must(0, os.WriteFile(path, testnet.Must(json.Marshal(document)), 0o600))
	return path
}

func assertVerifyExitCode(t *testing.T, a *app.App, document any, expectedCode int) {
	t.Helper()
	a.Printer = app.Printer{Stdout: io.Discard, Stderr: io.Discard}
	command, code := proofcmd.NewVerifyCommand(a), app.ExitSuccess
	command.SetContext(t.Context())
	err := command.RunE(command, []string{writeJSONFile(filepath.Join(t.TempDir(), "document.json"), document)})
	if err != nil {
		code = app.GetExitCode(err)
	}
	if code != expectedCode {
		t.Errorf("exit code is %d with error %v, expected %d", code, err, expectedCode)
	}
}

func TestVerifyFailsForARejectionAndForAReceiptThatTheNodeDisputes(t *testing.T) {
	f := newReportingFixture(t)
	f.network.FinalizeBlock(f.network.SignTransfers(0, 0,
		apitest.NewTransfer("before", 1), apitest.NewTransfer("rejected", 2*testnet.DefaultBalance)))
	f.network.FinalizeBlock(f.network.SignTransfers(0, 0, apitest.NewTransfer("after", 1)))
	receipts := map[int]any{}
	for code, id := range map[int]string{app.ExitSuccess: "before", app.ExitFailure: "rejected", app.ExitUnknownOutcome: "after"} {
		receipts[code] = testnet.Must(f.node.Client.GetOutcome(t.Context(), "member-0", id)).Receipt
	}
	f.node.HaltOnFork(2)
	genesisPath := writeJSONFile(filepath.Join(t.TempDir(), "genesis.json"), f.network.Genesis)
	for code, receipt := range receipts {
		assertVerifyExitCode(t, &app.App{GenesisPath: genesisPath, NodeURLs: []string{f.node.URL}}, receipt, code)
	}
}

func TestVerifyRemembersAForkReportOffline(t *testing.T) {
	t.Setenv("XDG_STATE_HOME", t.TempDir())
	t.Setenv(app.NodeVariable, "")
	fork, _ := writeForkedHomes(t)
	a := &app.App{GenesisPath: "side0/genesis.json"}
	before, after := fork.Sides[0].BuildReceipt(3, 0), fork.Sides[0].BuildReceipt(4, 0)
	assertVerifyExitCode(t, a, after, app.ExitSuccess)
	assertVerifyExitCode(t, a, json.RawMessage(testnet.Must(os.ReadFile("fork-report.json"))), app.ExitSuccess)
	assertVerifyExitCode(t, a, before, app.ExitSuccess)
	assertVerifyExitCode(t, a, after, app.ExitUnknownOutcome)
}

func TestVerifyAsksTheNodeAboutAReceiptBelowTheSavedFork(t *testing.T) {
	t.Setenv("XDG_STATE_HOME", t.TempDir())
	network := apitest.NewNetwork(t, testnet.Config{UseRealBLS: true})
	f := &reportingFixture{t, network, network.AddNode(apitest.Options{})}
	f.network.FinalizeBlock(f.network.SignTransfers(0, 0, apitest.NewTransfer("a", 1)))
	receipt := testnet.Must(f.node.Client.GetOutcome(t.Context(), "member-0", "a")).Receipt
	writeForkedHomes(t)
	laterReport := testnet.Must(home.ParseFile("fork-report.json", verify.ParseDocument)).ForkReport
	testnet.Must(0, app.SaveUserForkReport(f.network.Genesis, laterReport))
	f.node.HaltOnFork(receipt.Height)
	genesisPath := writeJSONFile("genesis.json", f.network.Genesis)
	assertVerifyExitCode(t, &app.App{GenesisPath: genesisPath, NodeURLs: []string{f.node.URL}}, receipt, app.ExitUnknownOutcome)
}
