package cli

import (
	"encoding/json"
	"io"
	"os"
	"testing"

	"github.com/spf13/cobra"

	"marlowe.example/marrow/internal/node/api/apitest"
	"marlowe.example/marrow/internal/node/home"
	"marlowe.example/marrow/internal/testing/testnet"
)

func TestRepayWaitsForFundsAndPaysOnce(t *testing.T) {
	t.Chdir(t.TempDir())
	network := apitest.NewNetwork(t, testnet.Config{UseRealBLS: true})
	node := network.AddNode(apitest.Options{})
	network.StartFinalizing()
	var lines []byte
	for _, id := range []string{"first", "second"} {
		lines = append(append(lines, testnet.Must(json.Marshal(apitest.NewTransfer(id, testnet.DefaultBalance)))...), '\n')
	}
	writeJSONFile(home.GenesisFile, network.Genesis)
	testnet.Must(0, os.WriteFile("repayments.jsonl", lines, 0o600))
	testnet.Must(0, home.WriteSigningKey("owner.key", network.MemberKeys[0], ""))
	runRepay := func() error {
		a := &app{printer: printer{stdout: io.Discard, stderr: io.Discard}, nodeURLs: []string{node.URL}}
		return runOffline(t, func(*app) *cobra.Command { return a.newRepayCommand() }, ". --key owner.key")
	}
	apitest.AssertEqual(t, "exit code without funds", getExitCode(runRepay()), ExitUnknownOutcome)
	testnet.Must(node.Client.SubmitAndWait(t.Context(), network.SignTransfer(2, 0, "funding", testnet.DefaultBalance, 0)))
	for range 2 {
		apitest.AssertEqual(t, "error", runRepay(), nil)
	}
	balance := testnet.Must(node.Client.GetBalance(t.Context(), testnet.NewAccount(1, 0)))
	apitest.AssertEqual(t, "balance of the payee", balance.Balance, "3000000.00")
}
