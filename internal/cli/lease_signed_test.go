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
	checkReleaseAfterRefusal(t, "")
}

func checkReleaseAfterRefusal(t *testing.T, signingFlags string) {
	f, flags := newPayingFixture(t)
	files := changedFiles["number"]
	flags += " --text-ids"
	f.runBeforeRequest(isLeaseSubmission, func(other *reportingFixture) { testnet.Must(0, other.sendMessage(files[0], flags, false)) })
	f.runCommand(ExitFailure, "submit "+f.signFile(f.writeFile([]byte("id,to,amount\n123,member-1,900.00\n0777,member-1,900.00\n")), flags+signingFlags))
	f.runCommand(ExitSuccess, "pay --timeout 10s "+f.writeFile(formatRow("777", ""))+flags)
	f.requirePaidAmount(2 * 900_00)
}

// signFileAndUseLeaseIDs returns the path of a signed file in whose window the first usedCount IDs of each of pageCount pages are used.
func (f *reportingFixture) signFileAndUseLeaseIDs(file []byte, flags string, pageCount, usedCount int) string {
	path := f.signFile(f.writeFile(file), flags)
	window := computeSignedLeaseWindow(testnet.Must(types.DecodeTransaction(testnet.Must(readTransactionDocuments([]string{path}))[0].Signed)))
	var transfers []types.Transfer
	for page := range pageCount {
		for _, id := range listLeaseIDs(f.network.Genesis.Hash(), window, page)[:usedCount] {
			transfers = append(transfers, newLeaseTransaction("member-0", id, "").Transfers...)
		}
	}
	f.network.FinalizeBlock(f.network.SignWithLifetime(time.Minute, transfers...))
	return path
}

func TestTxSubmitSendsNothingIfTheIDsOfItsLeasesAreUsed(t *testing.T) {
	f, flags := newPayingFixture(t)
	f.requireOutput(ExitUnknownOutcome, "submit "+f.signFileAndUseLeaseIDs(formatRow("1001", ""), flags, signedLeasePageCount, leasesPerPage), "sign it again with the same IDs")
	f.requirePaidAmount(0)
	f.network.FinalizeBlockAfter(leaseDuration, nil)
	apitest.AssertEqual(t, "error", f.sendMessage(formatRow("1001", ""), flags, true), nil)
	f.requirePaidAmount(900_00)
}

func TestTxSubmitHasALeaseAfter640Others(t *testing.T) {
	f, flags := newPayingFixture(t)
	path := f.signFileAndUseLeaseIDs(changedFiles["UETR"][0], flags, 20, leasesPerPage/2)
	f.requireWaitForLease(changedFiles["UETR"][1], flags)
	apitest.AssertEqual(t, "error", f.submitFile(path), nil)
	f.requirePaidAmount(900_00)
}

func TestPartlyPaidSignedFileBlocksNoOtherFile(t *testing.T) {
	for name, firstRow := range map[string]string{"repeat": "1001,member-1,900.00", "conflict": "1001,member-1,5.00"} {
		t.Run(name, func(t *testing.T) {
			f, flags := newPayingFixture(t, apitest.NewTransfer("1001", 900_00))
			path := f.signFile(f.writeFile([]byte("id,to,amount\n"+firstRow+"\n1002,member-1,900.00\n1003,member-1,1.00\n")), flags)
			f.requireOutput(ExitUnknownOutcome, "submit "+path, "sign the others again with the same IDs")
			f.runCommand(ExitSuccess, "submit --timeout 10s "+f.signFile(f.writeFile(formatRow("1002", "")), flags))
			f.network.FinalizeBlockAfter(leaseDuration, nil)
			f.requireOutput(ExitFailure, "submit "+path, "expired")
			f.requirePaidAmount(2 * 900_00)
		})
	}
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
