package cli

import (
	"bytes"
	"testing"
	"time"

	"marlowe.example/marrow/internal/cli/app"
	"marlowe.example/marrow/internal/node/api/apitest"
	"marlowe.example/marrow/internal/testing/knownissue"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/types"
)

const (
	changedExportIssue = "`pay` pays some changed exports again."
	doublePaymentText  = "the paid amount is 180000 minor units"
)

func TestExportWithNewReferencesAndDateIsNotPaidAgain(t *testing.T) {
	knownissue.ExpectFailure(t, changedExportIssue, doublePaymentText, func(t *testing.T) {
		f, flags := newPayingFixture(t)
		f.requireStatuses(formatNamedExport("first", testPayment{endToEndID: "INV-7", transactionID: "1", uetrNumber: 1, ageDays: 1}), flags, "ACSC")
		t.Log(f.runPay(f.writeFile(formatNamedExport("second", testPayment{endToEndID: "INV-7", transactionID: "2", uetrNumber: 2})) + flags))
		f.requirePaidAmount(900_00)
	})
}

// A payment of version 5 has the secondary IDs that commit 6412435f gives it.
func TestPaymentOfVersion5IsNotPaidAgainWithAnotherFormOfItsAccount(t *testing.T) {
	knownissue.ExpectFailure(t, changedExportIssue, doublePaymentText, func(t *testing.T) {
		f := newFixtureWithGenesis(t, func(genesis *types.Genesis) {
			makeGenesisUnique(genesis)
			genesis.Currency, genesis.Version = "EUR", 5
		})
		f.network.FinalizeBlockAfter(time.Hour, nil)
		f.network.StartFinalizing()
		flags, payment := f.formatOwnerFlags(), testPayment{endToEndID: "INV-7", transactionID: "1", uetrNumber: 1}
		f.requireStatuses(formatNamedExport("first", payment), flags, "ACSC")
		payment.uetrNumber = 2
		t.Log(f.runPay(f.writeFile(bytes.Replace(formatNamedExport("second", payment), []byte("DE021"), []byte("DE0201"), 1)) + flags))
		f.requirePaidAmount(900_00)
	})
}

func TestConcurrentRenumberedFileIsNotPaidAgain(t *testing.T) {
	knownissue.ExpectFailure(t, changedExportIssue, doublePaymentText, func(t *testing.T) {
		f, flags := newPayingFixture(t)
		f.runBeforeRequest(isPaymentSubmission, func(f *reportingFixture) {
			f.runCommand(app.ExitSuccess, "pay "+f.writeFile(formatRows("1,900"))+flags)
		})
		t.Log(f.runPay(f.writeFile(formatRows("1,7", "2,900")) + flags))
		f.requirePaidAmount(900_00)
	})
}

func TestRepaySkipsAPaymentThatWasRepeatedUnderNewBankReferencesAndADate(t *testing.T) {
	const title = "`genesis repay` misses a repeat with new bank references and a new date."
	knownissue.ExpectFailure(t, title, doublePaymentText, func(t *testing.T) {
		discarded, repeated := apitest.NewTransfer("first-uetr", 900_00), apitest.NewTransfer("second-uetr", 900_00)
		discarded.Memo, repeated.Memo = "#11111111#22222222/33333333", "#66666666#44444444/55555555"
		f, runRepay := prepareRepayments(t, discarded)
		testnet.Must(f.node.Client.Pay(t.Context(), f.network.MemberKeys[0], []types.Transfer{repeated}, nil))
		t.Log(runRepay())
		f.requirePaidAmount(900_00)
	})
}
