package cli

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/spf13/cobra"

	"marlowe.example/marrow/client/details"
	"marlowe.example/marrow/internal/node/api/apitest"
	"marlowe.example/marrow/internal/node/home"
	payfile "marlowe.example/marrow/internal/payment/table"
	"marlowe.example/marrow/internal/testing/knownissue"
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
	a := &app{printer: printer{stdout: io.Discard, stderr: io.Discard}, nodeURLs: []string{node.URL}}
	return runOffline(t, func(*app) *cobra.Command { return a.newRepayCommand() }, arguments)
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

func TestRepayReservesTheFundsOfAnEarlierTransfer(t *testing.T) {
	f, runRepay := prepareRepayments(t, apitest.NewTransfer("first", testnet.DefaultBalance+1), apitest.NewTransfer("second", 5))
	apitest.AssertEqual(t, "exit code without funds", getExitCode(runRepay()), ExitUnknownOutcome)
	f.requirePaidAmount(0)
	testnet.Must(f.node.Client.SubmitAndWait(t.Context(), f.network.SignTransfer(2, 0, "funding", 1, 0)))
	apitest.AssertEqual(t, "exit code with the funds of the first transfer", getExitCode(runRepay()), ExitUnknownOutcome)
	f.requirePaidAmount(testnet.DefaultBalance + 1)
}

func TestRepaySendsAReturnOnlyAfterItsPayment(t *testing.T) {
	for _, amount := range []uint64{5, 6} {
		t.Run(fmt.Sprint("paid amount ", amount), func(t *testing.T) {
			payment := newPayment("invoice", 2, 0, 5)
			f, runRepay := prepareRepayments(t, payment, types.NewReturn(payment, 1))
			apitest.AssertEqual(t, "exit code before the payment", getExitCode(runRepay()), ExitUnknownOutcome)
			testnet.Must(f.node.Client.SubmitAndWait(t.Context(), f.network.SignTransfers(2, 0, newPayment(payment.ID, 2, 0, amount))))
			if err := runRepay(); (err == nil) != (amount == payment.Amount) || getExitCode(err) == ExitUnknownOutcome {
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
		apitest.AssertEqual(t, "exit code", getExitCode(runRepay()), ExitUnknownOutcome)
		f.requirePaidAmount(0)
		testnet.Must(f.node.Client.SubmitAndWait(t.Context(), f.network.SignTransfer(2, 0, "funding", 5, 0)))
		apitest.AssertEqual(t, "error", runRepay(), nil)
		f.requirePaidAmount(testnet.DefaultBalance + 5)
	})
	t.Run("rejected ID", func(t *testing.T) {
		f, runRepay := prepareTransaction(t, 2)
		testnet.Must(f.node.Client.SubmitAndWait(t.Context(), f.network.SignTransfer(0, 1, "leg-2", testnet.DefaultBalance+1, 0)))
		apitest.AssertEqual(t, "exit code", getExitCode(runRepay()), ExitFailure)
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

// The payment's EndToEndId is no ID of the repayments, and 'marrow pay' has run its message on the successor.
func TestRepaySkipsAPaymentThatHasSettledUnderAnUnlistedID(t *testing.T) {
	const tag = "#11111111#22222222"
	for paidMemo, expectedAmount := range map[string]uint64{tag: 5, "#33333333#22222222": 5, "#11111111#33333333": 5, "#33333333#44444444": 10} {
		t.Run(paidMemo, func(t *testing.T) {
			discarded, paid := apitest.NewTransfer("fallback", 5), apitest.NewTransfer("RENT", 5)
			discarded.Memo, paid.Memo = tag, paidMemo
			f, runRepay := prepareRepayments(t, discarded)
			testnet.Must(f.node.Client.Pay(t.Context(), f.network.MemberKeys[0], []types.Transfer{paid}, nil))
			apitest.AssertEqual(t, "refusal", runRepay() != nil, expectedAmount == 5)
			f.requirePaidAmount(expectedAmount)
		})
	}
}

func TestRepaySendsAPaymentThatResemblesAnotherRepayment(t *testing.T) {
	first, second := apitest.NewTransfer("RENT", 5), apitest.NewTransfer("fallback", 5)
	first.Memo, second.Memo = "#11111111#22222222", "#11111111#33333333"
	f, runRepay := prepareRepayments(t, first, second)
	testnet.Must(f.node.Client.Pay(t.Context(), f.network.MemberKeys[0], []types.Transfer{first}, nil))
	apitest.AssertEqual(t, "error", runRepay(), nil)
	f.requirePaidAmount(10)
}

func TestRepaySkipsAReturnThatHasSettledUnderAnotherID(t *testing.T) {
	payment := newPayment("invoice", 1, 0, 5)
	f, runRepay := prepareRepayments(t, types.NewReturn(payment, 2))
	testnet.Must(f.node.Client.Pay(t.Context(), f.network.MemberKeys[0], []types.Transfer{types.NewReturn(payment, 1)}, nil))
	apitest.AssertEqual(t, "exit code", getExitCode(runRepay()), ExitFailure)
	f.requirePaidAmount(5)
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

func TestRepaySkipsATransferThatWasRepeatedUnderANewID(t *testing.T) {
	const tag = "#11111111#22222222"
	for _, memos := range [][2]string{{"", ""}, {"Invoice 7", "Invoice 7, second attempt"}, {tag, ""}, {"", tag}} {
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

// The genesis has no markers, like one that commit 3c61a0d has exported, so 'marrow pay' sends the EndToEndId.
func TestRepayConcurrentWithPayPaysNothingAgain(t *testing.T) {
	for name, matches := range map[string]func(*http.Request) bool{
		"first submission": func(r *http.Request) bool { return readSubmittedID(r) != "" }, "repayment": isPaymentSubmission,
	} {
		t.Run("pay runs before the "+name, func(t *testing.T) {
			payment, discarded := releasedPayments["structured with UETR"], apitest.NewTransfer(releasedUETR, 900_00)
			discarded.Memo = payment.memo3c61a0d
			f, runRepay := prepareRepayments(t, discarded)
			f.network.FinalizeBlockAfter(max(time.Since(f.network.Now()), 0)+time.Hour, nil)
			arguments := f.writeFile([]byte(formatReleasedMessage(payment.testPayment))) + f.formatOwnerFlags() + " --currency EUR --timeout 2s"
			f.runBeforeRequest(matches, func(other *reportingFixture) { t.Log(other.runPay(arguments)) })
			t.Log(runRepay())
			f.requirePaidAmount(900_00)
		})
	}
}

func TestRepayConcurrentWithAClientWithoutALeasePaysNothingAgain(t *testing.T) {
	const title = "`genesis repay` can repeat a payment that another client has in flight."
	knownissue.ExpectFailure(t, title, "the paid amount is 10 minor units, expected 5", func(t *testing.T) {
		discarded, paid := apitest.NewTransfer("fallback", 5), apitest.NewTransfer("RENT", 5)
		discarded.Memo, paid.Memo = "#11111111#22222222", "#11111111#22222222"
		f, runRepay := prepareRepayments(t, discarded)
		f.runBeforeRequest(isPaymentSubmission, func(*reportingFixture) {
			testnet.Must(f.node.Client.Pay(t.Context(), f.network.MemberKeys[0], []types.Transfer{paid}, nil))
		})
		t.Log(runRepay())
		f.requirePaidAmount(5)
	})
}

// The transfer writes its lease after that of the repayment.
func TestLaterTransferDuringARepaymentPaysNothingAgain(t *testing.T) {
	const title = "`genesis repay` can repeat a payment that another client has in flight."
	knownissue.ExpectFailure(t, title, paidTwicePattern, func(t *testing.T) {
		f, runRepay := prepareRepayments(t, apitest.NewTransfer("rent", 900_00))
		f.runBeforeRequest(isPaymentSubmission, func(other *reportingFixture) { t.Log(other.runTransfer("--id rent-again")) })
		t.Log(runRepay())
		f.requirePaidAmount(900_00)
	})
}

func TestRepaySkipsAPaymentWhoseUETROrTxIDHasSettledWithAnotherTag(t *testing.T) {
	complete := testPayment{endToEndID: "INV-1", transactionID: "tx-1", uetrNumber: 1}
	for name, test := range map[string]struct {
		discarded, paid testPayment
		hasDetails      bool
	}{
		"added EndToEndId":      {testPayment{transactionID: "tx-1", uetrNumber: 1}, complete, false},
		"omitted EndToEndId":    {complete, testPayment{transactionID: "tx-1", uetrNumber: 1}, false},
		"only the TxId remains": {complete, testPayment{transactionID: "tx-1"}, true},
		"TxId replaces UETR":    {testPayment{uetrNumber: 1, ageDays: 1}, testPayment{transactionID: "tx-1"}, true},
		"UETR replaces TxId":    {testPayment{transactionID: "tx-1"}, testPayment{uetrNumber: 1, trailer: releasedPurpose}, true},
	} {
		t.Run(name, func(t *testing.T) {
			discarded, paid := buildExportTransfer(test.discarded, test.hasDetails), buildExportTransfer(test.paid, test.hasDetails)
			f, runRepay := prepareRepayments(t, discarded)
			testnet.Must(f.node.Client.Pay(t.Context(), f.network.MemberKeys[0], []types.Transfer{paid}, nil))
			apitest.AssertEqual(t, "refusal", runRepay() != nil, true)
			f.requirePaidAmount(900_00)
		})
	}
}

func buildExportTransfer(payment testPayment, hasDetails bool) types.Transfer {
	directory := testnet.Must(payfile.ReadDirectory(strings.NewReader("AAAADEFF,member-0\nBBBBDEFF,member-1\n")))
	options := payfile.Options{Source: types.Account{Member: "member-0"}, Decimals: 2, Currency: "EUR", Directory: directory, Now: time.Now()}
	file := testnet.Must(payfile.Read(bytes.NewReader(payment.formatPacs008()), options))
	if hasDetails {
		readers := []types.PublicKey{testnet.Must(types.GenerateKey()).PublicKey()}
		file.EncryptDetails(testnet.Must(details.NewEncrypter(readers)), &file.Transfers[0])
	}
	return file.Transfers[0]
}

func TestRepayComparesExportsWithOneEndToEndIDAndDayByTheirTexts(t *testing.T) {
	const text = "<RmtInf><Ustrd>Flat 1</Ustrd></RmtInf>"
	for trailer, expectedCount := range map[string]uint64{releasedPurpose + text: 1, "": 1, strings.Replace(text, "1", "2", 1): 2} {
		t.Run(trailer, func(t *testing.T) {
			discarded := buildExportTransfer(testPayment{endToEndID: "RENT", uetrNumber: 1, trailer: text}, true)
			discarded.ID = releasedUETR
			f, runRepay := prepareRepayments(t, discarded)
			paid := buildExportTransfer(testPayment{endToEndID: "RENT", uetrNumber: 2, trailer: trailer}, true)
			testnet.Must(f.node.Client.Pay(t.Context(), f.network.MemberKeys[0], []types.Transfer{paid}, nil))
			apitest.AssertEqual(t, "refusal", runRepay() != nil, expectedCount == 1)
			f.requirePaidAmount(expectedCount * 900_00)
		})
	}
}

func TestRepaySkipsAPaymentThatATransferOfCommit3c61a0dMayRepeat(t *testing.T) {
	newExport := testPayment{transactionID: "tx-1", uetrNumber: 2, trailer: releasedPurpose}
	for name, test := range map[string]struct {
		releasedName  string
		other         testPayment
		expectedCount uint64
	}{
		"new UETR":           {"no EndToEndId", newExport, 1},
		"no UETR":            {"no EndToEndId", testPayment{transactionID: "tx-1"}, 1},
		"omitted EndToEndId": {"UETR", newExport, 1},
		"two EndToEndIds":    {"UETR", testPayment{endToEndID: "INV-2", uetrNumber: 2}, 2},
	} {
		for discardedIndex := range 2 {
			t.Run(fmt.Sprint(name, " ", discardedIndex), func(t *testing.T) {
				reader := types.NewKeyFromSeed([32]byte{}).PublicKey()
				transfers := []types.Transfer{buildTransferOfCommit3c61a0d(test.releasedName, reader), buildExportTransfer(test.other, true)}
				f, runRepay := prepareRepayments(t, transfers[discardedIndex])
				testnet.Must(f.node.Client.Pay(t.Context(), f.network.MemberKeys[0], []types.Transfer{transfers[1-discardedIndex]}, nil))
				apitest.AssertEqual(t, "refusal", runRepay() != nil, test.expectedCount == 1)
				f.requirePaidAmount(test.expectedCount * 900_00)
			})
		}
	}
}
