package cli

import (
	"encoding/json"
	"maps"
	"net/http"
	"slices"
	"strings"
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

// useLeaseIDs gives each of ids a receipt that is no lease.
func (f *reportingFixture) useLeaseIDs(ids []string) {
	for batch := range slices.Chunk(ids, types.MaxTransfersPerTransaction) {
		var transfers []types.Transfer
		for _, id := range batch {
			transfers = append(transfers, newLeaseTransaction("member-0", id, "").Transfers...)
		}
		f.network.FinalizeBlock(f.network.SignWithLifetime(time.Minute, transfers...))
	}
}

func (f *reportingFixture) readSignedLeases(path string) *signedLeases {
	document := testnet.Must(readTransactionDocuments([]string{path}))[0]
	return testnet.Must(document.Lease.decodeTransactions(f.network.Genesis.Hash(), testnet.Must(types.DecodeTransaction(document.Signed))))
}

func TestTxSubmitSendsNothingIfTheIDsOfItsLeasesAreUsed(t *testing.T) {
	f, flags := newPayingFixture(t)
	path := f.signFile(f.writeFile(formatRow("1001", "")), flags)
	f.useLeaseIDs(slices.Collect(maps.Keys(f.readSignedLeases(path).transactionsByID)))
	f.requireOutput(ExitUnknownOutcome, "submit "+path, "sign it again with the same IDs")
	f.requirePaidAmount(0)
	apitest.AssertEqual(t, "error", f.sendMessage(formatRow("1001", ""), flags, true), nil)
	f.requirePaidAmount(900_00)
}

func TestTxSubmitHasALeaseAfterAnotherKeyHasUsedTheFirstIDs(t *testing.T) {
	for name, signingFlags := range map[string]string{"signature": "", "approvals": " --expires-in 1h"} {
		t.Run(name, func(t *testing.T) {
			f, flags := newPayingFixture(t)
			path := f.signFile(f.writeFile(changedFiles["UETR"][0]), flags+signingFlags)
			window := computeSignedLeaseWindow(f.readSignedLeases(path).payment)
			f.useLeaseIDs(formatLeaseIDs(f.network.Genesis.Hash(), window, appendSequence(nil, 0, leaseRootCount*(1+leaseChildCount))...))
			waitForPay := f.requireWaitBeforePayment(func(other *reportingFixture) error { return other.sendMessage(changedFiles["UETR"][1], flags, false) })
			testnet.Must(0, f.submitFile(path))
			if err := waitForPay(); err == nil || getExitCode(err) != ExitFailure {
				t.Errorf("error of the new export is %v, expected a refusal", err)
			}
			f.requirePaidAmount(900_00)
		})
	}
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

func TestPartlyPaidSignedFileHasOneRemedy(t *testing.T) {
	for name, isPaidAfterTheCheck := range map[string]bool{"found by a lookup": false, "refused by the node": true} {
		t.Run(name, func(t *testing.T) {
			f, flags := newPayingFixture(t)
			if isPaidAfterTheCheck {
				f.runBeforeRequest(isPaymentSubmission, func(other *reportingFixture) { testnet.Must(0, other.runTransfer("--id inv-1")) })
			} else {
				testnet.Must(0, f.runTransfer("--id inv-1"))
			}
			output := f.runCommand(ExitUnknownOutcome, "submit "+f.signFile(f.writeFile([]byte("id,to,amount\ninv-1,member-1,900.00\ninv-2,member-1,1.00\n")), flags))
			if !strings.Contains(output, "sign the others again") || strings.Contains(output, "Submit the file again") {
				t.Errorf("output is %q, expected only the advice to sign the other rows again", output)
			}
		})
	}
}

func TestTxSubmitReportsTheExpiryOfAFileWithLeases(t *testing.T) {
	f, flags := newPayingFixture(t)
	path := f.signFile(f.writeFile(formatRow("1001", "")), flags)
	f.network.FinalizeBlockAfter(leaseDuration, nil)
	f.requireOutput(ExitFailure, "submit "+path, `with ID "1001" expired`)
}

func newVersion2Fixture(t *testing.T) *reportingFixture {
	f := newFixtureWithGenesis(t, func(genesis *types.Genesis) {
		makeGenesisUnique(genesis)
		genesis.Version = 2
	})
	f.network.SetBlockVersion(2)
	f.network.FinalizeBlockAfter(time.Hour, nil)
	f.network.StartFinalizing()
	protocol := testnet.Must(f.node.Client.GetProtocol(t.Context()))
	protocol.Version = 2 // Only a node of an earlier release reports it.
	f.interceptRequests(func(w http.ResponseWriter, r *http.Request, node http.Handler) {
		if r.URL.Path == "/v1/protocol" {
			testnet.Must(0, json.NewEncoder(w).Encode(protocol))
		} else {
			node.ServeHTTP(w, r)
		}
	})
	return f
}

func TestFileIsPaidUnderAProtocolVersionWithoutDetails(t *testing.T) {
	f := newVersion2Fixture(t)
	for id, isOffline := range map[string]bool{"1001": false, "inv-1": false, "1002": true} {
		apitest.AssertEqual(t, "error for ID "+id, f.sendMessage(formatRow(id, ""), f.formatOwnerFlags(), isOffline), nil)
	}
	f.requirePaidAmount(3 * 900_00)
}
