package cli

import (
	"testing"
	"time"

	"marlowe.example/marrow/internal/node/api/apitest"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/types"
)

// requireWaitForLease requires that a run of second on another machine waits while the next payment is in flight.
func (f *reportingFixture) requireWaitForLease(second []byte, flags string) {
	path := f.writeFile(second)
	f.runBeforeRequest(isPaymentSubmission, func(other *reportingFixture) {
		if err := other.runPay(path + flags + " --text-ids --timeout 1s"); getExitCode(err) != ExitUnknownOutcome {
			f.Errorf("error of the second run is %v, expected a timeout", err)
		}
	})
}

func TestExportThatTxSubmitHasInFlightElsewherePaysNothingAgain(t *testing.T) {
	for name, files := range changedFiles {
		t.Run(name, func(t *testing.T) {
			f, flags := newPayingFixture(t)
			f.requireWaitForLease(files[1], flags)
			apitest.AssertEqual(t, "error", f.sendMessage(files[0], flags+" --text-ids", true), nil)
			f.runCommand(ExitFailure, "pay --text-ids "+f.writeFile(files[1])+flags)
			f.requirePaidAmount(900_00)
		})
	}
}

func TestPaymentWhoseRowIsInFlightElsewherePaysNothingAgain(t *testing.T) {
	for command, isOffline := range map[string]bool{"pay": false, "tx submit": true} {
		t.Run(command, func(t *testing.T) {
			f, flags := newPayingFixture(t)
			f.requireWaitForLease(testPayment{endToEndID: "INV-42", transactionID: "tx-1"}.formatPacs008(), flags)
			apitest.AssertEqual(t, "error", f.sendMessage(formatRow("tx-1", ""), flags, isOffline), nil)
			f.requirePaidAmount(900_00)
		})
	}
}

func TestRewrittenIDThatTransferHasInFlightPaysNothingAgain(t *testing.T) {
	f, flags := newPayingFixture(t)
	f.requireWaitForLease(formatRow("Jan-27", ""), flags)
	f.runCommand(ExitSuccess, "transfer --id 2027-01 --to member-1 --amount 900 --key "+f.writeKey(f.network.MemberKeys[0]))
	f.requirePaidAmount(900_00)
}

func TestTxSubmitRefusesARowThatHasSettledBeforeItsLeaseAndReleasesIt(t *testing.T) {
	f, flags := newPayingFixture(t)
	files := changedFiles["number"]
	flags += " --text-ids"
	f.runBeforeRequest(isLeaseSubmission, func(other *reportingFixture) { testnet.Must(0, other.sendMessage(files[0], flags, false)) })
	f.runCommand(ExitFailure, "submit "+f.signFile(f.writeFile([]byte("id,to,amount\n123,member-1,900.00\n0777,member-1,900.00\n")), flags))
	f.runCommand(ExitSuccess, "pay --timeout 10s "+f.writeFile(formatRow("777", ""))+flags)
	f.requirePaidAmount(2 * 900_00)
}

// signFileAndUseItsLeaseIDs returns the path of a signed file for which no lease can be written.
func (f *reportingFixture) signFileAndUseItsLeaseIDs(file []byte, flags string) string {
	path := f.signFile(f.writeFile(file), flags)
	window := computeSignedLeaseWindow(&types.Transaction{Expiry: testnet.Must(readTransactionDocuments([]string{path}))[0].Expiry})
	var transfers []types.Transfer
	for number := range signedLeasePageCount * leasesPerPage {
		transfers = append(transfers, newLeaseTransaction("member-0", formatLeaseID(f.network.Genesis.Hash(), window, number), "").Transfers...)
	}
	f.network.FinalizeBlock(f.network.SignWithLifetime(time.Minute, transfers...))
	return path
}

func TestTxSubmitPaysIfTheIDsOfItsLeasesAreUsed(t *testing.T) {
	f, flags := newPayingFixture(t)
	f.runCommand(ExitSuccess, "submit "+f.signFileAndUseItsLeaseIDs(formatRow("1001", ""), flags))
	f.requirePaidAmount(900_00)
}

func TestTxSubmitReportsTheExpiryOfAFileWithLeases(t *testing.T) {
	f, flags := newPayingFixture(t)
	path := f.signFile(f.writeFile(formatRow("1001", "")), flags)
	f.network.FinalizeBlockAfter(leaseDuration, nil)
	f.requireOutput(ExitFailure, "submit "+path, `with ID "1001" expired`)
}

func TestFileIsPaidUnderAProtocolVersionWithoutDetails(t *testing.T) {
	f := newFixtureWithGenesis(t, func(genesis *types.Genesis) {
		makeGenesisUnique(genesis)
		genesis.Version = 2
	})
	f.network.FinalizeBlockAfter(time.Hour, nil)
	f.network.StartFinalizing()
	for id, isOffline := range map[string]bool{"1001": false, "inv-1": false, "1002": true} {
		apitest.AssertEqual(t, "error for ID "+id, f.sendMessage(formatRow(id, ""), f.formatOwnerFlags(), isOffline), nil)
	}
	f.requirePaidAmount(3 * 900_00)
}
