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
	"marlowe.example/marrow/types"
)

// prepareRepayments starts a successor network whose export lists transfers of member 0.
func prepareRepayments(t *testing.T, transfers ...types.Transfer) (f *reportingFixture, runRepay func() error) {
	t.Chdir(t.TempDir())
	network := apitest.NewNetwork(t, testnet.Config{UseRealBLS: true})
	node := network.AddNode(apitest.Options{})
	network.StartFinalizing()
	var lines []byte
	for _, transfer := range transfers {
		lines = append(append(lines, testnet.Must(json.Marshal(transfer))...), '\n')
	}
	writeJSONFile(home.GenesisFile, network.Genesis)
	testnet.Must(0, os.WriteFile("repayments.jsonl", lines, 0o600))
	testnet.Must(0, home.WriteSigningKey("owner.key", network.MemberKeys[0], ""))
	return &reportingFixture{t, network, node}, func() error {
		a := &app{printer: printer{stdout: io.Discard, stderr: io.Discard}, nodeURLs: []string{node.URL}}
		return runOffline(t, func(*app) *cobra.Command { return a.newRepayCommand() }, ". --key owner.key")
	}
}

// The second payment had its fallback ID on the old network, and 'marrow pay' has run its message again.
func TestRepaySkipsAPaymentThatHasSettledUnderItsEndToEndID(t *testing.T) {
	first, second := apitest.NewTransfer("RENT", 5), apitest.NewTransfer("tx-2#afb1c476", 5)
	first.Memo, second.Memo = "#11111111#11111111", "#22222222#22222222"
	f, runRepay := prepareRepayments(t, first, second)
	second.ID = first.ID
	testnet.Must(f.node.Client.Pay(t.Context(), f.network.MemberKeys[0], []types.Transfer{second}, nil))
	apitest.AssertEqual(t, "exit code", getExitCode(runRepay()), ExitFailure)
	f.requirePaidAmount(5)
}

func TestRepayWaitsForFundsAndPaysOnce(t *testing.T) {
	f, runRepay := prepareRepayments(t,
		apitest.NewTransfer("first", testnet.DefaultBalance), apitest.NewTransfer("second", testnet.DefaultBalance))
	network, node := f.network, f.node
	apitest.AssertEqual(t, "exit code without funds", getExitCode(runRepay()), ExitUnknownOutcome)
	testnet.Must(node.Client.SubmitAndWait(t.Context(), network.SignTransfer(2, 0, "funding", testnet.DefaultBalance, 0)))
	for range 2 {
		apitest.AssertEqual(t, "error", runRepay(), nil)
	}
	balance := testnet.Must(node.Client.GetBalance(t.Context(), testnet.NewAccount(1, 0)))
	apitest.AssertEqual(t, "balance of the payee", balance.Balance, "3000000.00")
}
