package cli

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"strings"
	"testing"

	"github.com/spf13/cobra"

	"marlowe.example/marrow/internal/cli/app"
	"marlowe.example/marrow/internal/cli/genesiscmd"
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
	return &reportingFixture{t, network, node}, func() error { return runRepayCommand(t, node, ". --key owner.key") }
}

func runRepayCommand(t *testing.T, node *apitest.Node, arguments string) error {
	a := &app.App{Printer: app.Printer{Stdout: io.Discard, Stderr: io.Discard}, NodeURLs: []string{node.URL}}
	return runOffline(t, func(*app.App) *cobra.Command { return genesiscmd.NewRepayCommand(a) }, arguments)
}

func TestRepayWaitsForFundsAndPaysOnce(t *testing.T) {
	f, runRepay := prepareRepayments(t,
		apitest.NewTransfer("first", testnet.DefaultBalance), apitest.NewTransfer("second", testnet.DefaultBalance))
	network, node := f.network, f.node
	apitest.AssertEqual(t, "exit code without funds", app.GetExitCode(runRepay()), app.ExitUnknownOutcome)
	testnet.Must(node.Client.SubmitAndWait(t.Context(), network.SignTransfer(2, 0, "funding", testnet.DefaultBalance, 0)))
	for range 2 {
		apitest.AssertEqual(t, "error", runRepay(), nil)
	}
	balance := testnet.Must(node.Client.GetBalance(t.Context(), testnet.NewAccount(1, 0)))
	apitest.AssertEqual(t, "balance of the payee", balance.Balance, "3000000.00")
}

func TestRepayReservesTheFundsOfAnEarlierTransfer(t *testing.T) {
	f, runRepay := prepareRepayments(t, apitest.NewTransfer("first", testnet.DefaultBalance+1), apitest.NewTransfer("second", 5))
	apitest.AssertEqual(t, "exit code without funds", app.GetExitCode(runRepay()), app.ExitUnknownOutcome)
	f.requirePaidAmount(0)
	testnet.Must(f.node.Client.SubmitAndWait(t.Context(), f.network.SignTransfer(2, 0, "funding", 1, 0)))
	apitest.AssertEqual(t, "exit code with the funds of the first transfer", app.GetExitCode(runRepay()), app.ExitUnknownOutcome)
	f.requirePaidAmount(testnet.DefaultBalance + 1)
}

func TestRepaySendsAReturnOnlyAfterItsPayment(t *testing.T) {
	for _, amount := range []uint64{5, 6} {
		t.Run(fmt.Sprint("paid amount ", amount), func(t *testing.T) {
			payment := newPayment("invoice", 2, 0, 5)
			f, runRepay := prepareRepayments(t, payment, types.NewReturn(payment, 1))
			apitest.AssertEqual(t, "exit code before the payment", app.GetExitCode(runRepay()), app.ExitUnknownOutcome)
			testnet.Must(f.node.Client.SubmitAndWait(t.Context(), f.network.SignTransfers(2, 0, newPayment(payment.ID, 2, 0, amount))))
			if err := runRepay(); (err == nil) != (amount == payment.Amount) || app.GetExitCode(err) == app.ExitUnknownOutcome {
				t.Errorf("error after the payment is %v, expected a failure only for another amount", err)
			}
			lookup := testnet.Must(f.node.Client.GetOutcome(t.Context(), "member-0", types.NewReturn(payment, 1).ID))
			apitest.AssertEqual(t, "the return is settled", lookup.Status == types.StatusSettled, amount == payment.Amount)
		})
	}
}

func TestRepaySettlesATransactionWhollyOrNotAtAll(t *testing.T) {
	legs := []types.Transfer{apitest.NewTransfer("leg-1", 5), apitest.NewTransfer("leg-2", testnet.DefaultBalance)}
	prepareTransaction := func(t *testing.T, atomicCount int) (*reportingFixture, func() error) {
		f, runRepay := prepareRepayments(t, legs...)
		lines := bytes.ReplaceAll(testnet.Must(os.ReadFile("repayments.jsonl")), []byte("}\n"), fmt.Appendf(nil, ",\"AtomicCount\":%d}\n", atomicCount))
		testnet.Must(0, os.WriteFile("repayments.jsonl", lines, 0o600))
		return f, runRepay
	}
	t.Run("lack of funds", func(t *testing.T) {
		f, runRepay := prepareTransaction(t, 2)
		apitest.AssertEqual(t, "exit code", app.GetExitCode(runRepay()), app.ExitUnknownOutcome)
		f.requirePaidAmount(0)
		testnet.Must(f.node.Client.SubmitAndWait(t.Context(), f.network.SignTransfer(2, 0, "funding", 5, 0)))
		apitest.AssertEqual(t, "error", runRepay(), nil)
		f.requirePaidAmount(testnet.DefaultBalance + 5)
	})
	t.Run("rejected ID", func(t *testing.T) {
		f, runRepay := prepareTransaction(t, 2)
		testnet.Must(f.node.Client.SubmitAndWait(t.Context(), f.network.SignTransfer(0, 1, "leg-2", testnet.DefaultBalance+1, 0)))
		apitest.AssertEqual(t, "exit code", app.GetExitCode(runRepay()), app.ExitFailure)
		f.requirePaidAmount(0)
	})
	t.Run("truncated file", func(t *testing.T) {
		f, runRepay := prepareTransaction(t, 3)
		if err := runRepay(); err == nil || !strings.Contains(err.Error(), "line 1: the all-or-nothing transaction has 2 transfers, expected 3") {
			t.Errorf("error is %v, expected one that names the incomplete transaction", err)
		}
		f.requirePaidAmount(0)
	})
}

func TestRepayPaysOnlyTheMemberThatADiscardedBlockAdmitted(t *testing.T) {
	f := newForkFixture(t)
	newAdmission := func(keyIndex int) *types.Operation {
		return &types.Operation{ID: "admit", Kind: types.OperationAdmitMember, Name: "acme", OwnerKey: f.getKey(keyIndex).PublicKey(), AccountCount: 1}
	}
	payment, refund := newPayment("invoice", 4, 1, 9), newPayment("refund", 1, 4, 2)
	payment.To.Member, refund.From.Member = "acme", "acme"
	appendBlock(f.Sides[0])
	appendBlock(f.Sides[1], f.SignTransaction(f.CooperativeKey, types.Transaction{Member: types.TreasuryMember, Expiry: f.ComputeExpiry(1), Operation: newAdmission(1)}))
	appendBlock(f.Sides[1], f.signPayment(f.MemberKeys[4], payment), f.signPayment(f.getKey(1), refund))
	writeBranchHomes(t, f.Fork)
	testnet.Must(0, home.WriteSigningKey("payer.key", f.MemberKeys[4], ""))
	for keyIndex, expectedBalance := range map[int]string{1: "1.07", 2: "1.00"} {
		directory := testnet.Must(f.exportBlock(0, 1, ""))
		network, node := startSuccessor(t, directory)
		funding := types.Transfer{ID: "funding", From: types.Account{Member: types.TreasuryMember}, To: payment.To, Amount: 1_00}
		testnet.Must(node.Client.Execute(t.Context(), network.CooperativeKey, &types.Transaction{Member: types.TreasuryMember, Operation: newAdmission(keyIndex)}))
		testnet.Must(node.Client.Pay(t.Context(), network.CooperativeKey, []types.Transfer{funding}, nil))
		testnet.Must(0, home.WriteSigningKey(directory+"/acme.key", f.getKey(keyIndex), ""))
		for _, keyPath := range []string{"payer.key", directory + "/acme.key"} {
			apitest.AssertEqual(t, "success with "+keyPath, runRepayCommand(t, node, directory+" --key "+keyPath) == nil, keyIndex == 1)
		}
		apitest.AssertEqual(t, "balance", testnet.Must(node.Client.GetBalance(t.Context(), payment.To)).Balance, expectedBalance)
	}
}

func TestRepaySkipsAPaymentWhoseSecondaryIDIsUsed(t *testing.T) {
	for name, isConcurrent := range map[string]bool{"earlier": false, "concurrent": true} {
		t.Run(name, func(t *testing.T) {
			f, runRepay := prepareRepayments(t, apitest.NewTransfer("first-export", 5, "#digest"), apitest.NewTransfer("other", 100))
			payAgain := func(*reportingFixture) {
				testnet.Must(f.node.Client.Pay(t.Context(), f.network.MemberKeys[0], []types.Transfer{apitest.NewTransfer("second-export", 5, "#digest")}, nil))
			}
			if isConcurrent {
				f.runBeforeRequest(isPaymentSubmission, payAgain)
			} else {
				payAgain(f)
			}
			if err := runRepay(); err == nil || app.GetExitCode(err) != app.ExitFailure {
				t.Errorf("error is %v, expected a refusal", err)
			}
			f.requirePaidAmount(105)
		})
	}
}

func TestRepaySkipsATransferThatWasRepeatedUnderANewID(t *testing.T) {
	const tag = "#11111111#22222222/33333333"
	for _, memos := range [][2]string{
		{"", ""}, {"Invoice 7", "Invoice 7, second attempt"}, {tag, ""}, {"", tag}, {"#11111111/33333333", "#44444444/55555555"},
		{tag, "#11111111#44444444/55555555"},
	} {
		t.Run(fmt.Sprint(memos), func(t *testing.T) {
			discarded, repeated := apitest.NewTransfer("invoice", 5), apitest.NewTransfer("invoice-again", 5)
			discarded.Memo, repeated.Memo = memos[0], memos[1]
			f, runRepay := prepareRepayments(t, discarded, apitest.NewTransfer("other-amount", 100))
			testnet.Must(f.node.Client.Pay(t.Context(), f.network.MemberKeys[0], []types.Transfer{repeated}, nil))
			apitest.AssertEqual(t, "refusal", runRepay() != nil, true)
			f.requirePaidAmount(105)
			// If they are different payments, the member sends the discarded one under its own ID.
			testnet.Must(f.node.Client.Pay(t.Context(), f.network.MemberKeys[0], []types.Transfer{discarded}, nil))
			apitest.AssertEqual(t, "error", runRepay(), nil)
			f.requirePaidAmount(110)
		})
	}
}

func TestRepaySkipsATransferThatIsHeldUnderANewIDUntilItIsConfirmed(t *testing.T) {
	f, runRepay := prepareRepayments(t, apitest.NewTransfer("rent-january", 5))
	hold := f.network.NewOpenPayment(types.ItemHold, "rent-february", 5, 10_000)
	testnet.Must(f.node.Client.Pay(t.Context(), f.network.MemberKeys[0], []types.Transfer{hold}, nil))
	apitest.AssertEqual(t, "exit code", app.GetExitCode(runRepay()), app.ExitFailure)
	f.requirePaidAmount(0)
	apitest.AssertEqual(t, "error", runRepayCommand(t, f.node, ". --key owner.key --confirm-new "+f.writeFile([]byte("rent-january"))), nil)
	f.requirePaidAmount(5)
}

func TestRepayComparesNeitherTwoRepaymentsNorTwoPaymentsWithBankReferences(t *testing.T) {
	discarded, other := apitest.NewTransfer("discarded", 7), apitest.NewTransfer("other", 7)
	discarded.Memo, other.Memo = "#11111111#55555555/22222222", "#33333333#66666666/44444444"
	repaid := apitest.NewTransfer("first", 5)
	f, runRepay := prepareRepayments(t, repaid, apitest.NewTransfer("second", 5), discarded)
	testnet.Must(f.node.Client.Pay(t.Context(), f.network.MemberKeys[0], []types.Transfer{repaid, other}, nil))
	apitest.AssertEqual(t, "error", runRepay(), nil)
	f.requirePaidAmount(24)
}
