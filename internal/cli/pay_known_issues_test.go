package cli

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"marlowe.example/marrow/client"
	"marlowe.example/marrow/internal/node/api/apitest"
	"marlowe.example/marrow/internal/testing/knownissue"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/types"
)

const (
	falseRefusalIssue = "`pay` can refuse a distinct payment as a repeat."
	changedIDIssue    = "A payment whose ID has changed can be paid twice."
	historyWaitIssue  = "Some IDs wait for the node's history."
	paidTwicePattern  = "the paid amount is 180000 minor units, expected 90000"
)

func TestRewrittenIDThatAnotherClientHasInFlightPaysNothingAgain(t *testing.T) {
	knownissue.ExpectFailure(t, changedIDIssue, paidTwicePattern, func(t *testing.T) {
		f, flags := newPayingFixture(t)
		f.runBeforeRequest(isPaymentSubmission, func(*reportingFixture) {
			f.network.FinalizeBlock(f.network.SignWithLifetime(time.Minute, apitest.NewTransfer("2027-01", 900_00)))
		})
		t.Log(f.runPay(f.writeFile(formatRow("Jan-27", "")) + flags + " --text-ids"))
		f.requirePaidAmount(900_00)
	})
}

// checkRunWithoutALease pays second on another machine while the payment of sendFirst is in flight.
func checkRunWithoutALease(t *testing.T, f *reportingFixture, second []byte, sendFirst func()) {
	f.runBeforeRequest(isPaymentSubmission, func(other *reportingFixture) {
		t.Log(other.sendMessage(second, f.formatOwnerFlags()+" --text-ids --timeout 20s", false))
	})
	sendFirst()
	f.requirePaidAmount(900_00)
}

func TestFileOfAnotherSigningProgramThatIsInFlightPaysNothingAgain(t *testing.T) {
	knownissue.ExpectFailure(t, changedIDIssue, paidTwicePattern, func(t *testing.T) {
		f, _ := newPayingFixture(t)
		checkRunWithoutALease(t, f, formatRow("Jan-27", ""), func() {
			f.runCommand(ExitSuccess, "submit "+f.writeSigned(apitest.NewTransfer("2027-01", 900_00)))
		})
	})
}

func TestSignedFileThatIsInFlightUnderProtocolVersion2PaysNothingAgain(t *testing.T) {
	knownissue.ExpectFailure(t, changedIDIssue, paidTwicePattern, func(t *testing.T) {
		f := newVersion2Fixture(t)
		checkRunWithoutALease(t, f, formatRow("Jan-27", ""), func() {
			testnet.Must(0, f.sendMessage(formatRow("2027-01", ""), f.formatOwnerFlags()+" --text-ids", true))
		})
	})
}

// The transfer writes its lease after that of the message.
func TestLaterTransferUnderTheTxIDOfAMessagePaysNothingAgain(t *testing.T) {
	knownissue.ExpectFailure(t, changedIDIssue, paidTwicePattern, func(t *testing.T) {
		f, flags := newPayingFixture(t)
		f.runBeforeRequest(isPaymentSubmission, func(other *reportingFixture) { t.Log(other.runTransfer("--id tx-1")) })
		t.Log(f.sendMessage(testPayment{endToEndID: "INV-42", transactionID: "tx-1"}.formatPacs008(), flags, false))
		f.requirePaidAmount(900_00)
	})
}

func TestExportThatOmitsItsEndToEndIDPaysNothingAgain(t *testing.T) {
	knownissue.ExpectFailure(t, changedIDIssue, paidTwicePattern, func(t *testing.T) {
		f, flags := newPayingFixture(t)
		for _, payment := range []testPayment{{endToEndID: "INV-1"}, {}} {
			t.Log(f.sendMessage([]byte(formatNamedExport(payment)), flags, false))
		}
		f.requirePaidAmount(900_00)
	})
}

func TestExportWithANewUETRAndDateThatOmitsItsEndToEndIDPaysNothingAgain(t *testing.T) {
	knownissue.ExpectFailure(t, changedIDIssue, paidTwicePattern, func(t *testing.T) {
		f, flags := newPayingFixture(t)
		for _, payment := range []testPayment{{endToEndID: "INV-1", uetrNumber: 1, ageDays: 1}, {uetrNumber: 2}} {
			t.Log(f.sendMessage([]byte(formatNamedExport(payment)), flags, false))
		}
		f.requirePaidAmount(900_00)
	})
}

func TestExportWithANewUETRAfterOneWithoutAnEndToEndIDPaysNothingAgain(t *testing.T) {
	t.Parallel()
	for name, endToEndID := range map[string]string{"never present": "", "added": "INV-1"} {
		t.Run(name, func(t *testing.T) {
			knownissue.ExpectFailure(t, changedIDIssue, paidTwicePattern, func(t *testing.T) {
				f, flags := newPayingFixture(t)
				for _, payment := range []testPayment{{uetrNumber: 1}, {endToEndID: endToEndID, uetrNumber: 2}} {
					t.Log(f.sendMessage([]byte(formatNamedExport(payment)), flags, false))
				}
				f.requirePaidAmount(900_00)
			})
		})
	}
}

// The messages equal a payment and its new export, which must be refused.
func TestDistinctPaymentWithTheInstructionIDOfAnotherIsPaid(t *testing.T) {
	knownissue.ExpectFailure(t, falseRefusalIssue, "the paid amount is 90000 minor units", func(t *testing.T) {
		f, flags := newPayingFixture(t)
		for _, payment := range []testPayment{{endToEndID: "INV-1", uetrNumber: 1}, {uetrNumber: 2}} {
			t.Log(f.sendMessage([]byte(formatNamedExport(payment)), flags, false))
		}
		f.requirePaidAmount(2 * 900_00)
	})
}

// checkPrunedEntry pays first, prunes its entry, and pays second.
func checkPrunedEntry(t *testing.T, first, second []byte, expectedAmount uint64) {
	f, flags := newPayingFixture(t)
	f.runCommand(ExitSuccess, "pay --text-ids "+f.writeFile(first)+flags)
	f.pruneEntries(testDate.AddDate(0, 0, -2))
	t.Log(f.runPay(f.writeFile(second) + flags + " --text-ids"))
	f.requirePaidAmount(expectedAmount)
}

func TestUnusualFormOfAPrunedIDPaysNothingAgain(t *testing.T) {
	knownissue.ExpectFailure(t, changedIDIssue, paidTwicePattern, func(t *testing.T) {
		checkPrunedEntry(t, formatRow("1.001E3", ""), formatRow("1001", ""), 900_00)
	})
}

func TestFormOfAPrunedIDWithAnotherAmountIsPaid(t *testing.T) {
	knownissue.ExpectFailure(t, falseRefusalIssue, "used in a pruned block", func(t *testing.T) {
		f, flags := newPayingFixture(t, apitest.NewTransfer("2027-01", 1))
		f.pruneEntries(f.network.Now())
		f.failRequests("/v1/outcomes", func(r *http.Request) *client.Problem {
			if strings.Contains(string(peekBody(r)), `"2027-01"`) {
				return client.NewProblem(client.CodePruned, "block 1 is pruned")
			}
			return nil
		})
		f.runCommand(ExitSuccess, "pay --text-ids "+f.writeFile(formatRow("Jan-27", ""))+flags)
	})
}

func TestNewPaymentWithADateInPrunedHistoryIsPaid(t *testing.T) {
	knownissue.ExpectFailure(t, falseRefusalIssue, "lacks entries since", func(t *testing.T) {
		checkPrunedEntry(t, formatRow("rent", ""), testPayment{uetrNumber: 1, ageDays: 5}.formatPacs008(), 2*900_00)
	})
}

func TestPaymentKeyPaysASecondPaymentOfTheDayThatLacksAName(t *testing.T) {
	knownissue.ExpectFailure(t, falseRefusalIssue, "no account, name or text that is known to differ", func(t *testing.T) {
		f, _, paymentKeyFlags := newTwoKeyFixture(t)
		for index, valuesByElement := range []map[string]int{{"Dbtr/Nm": 1, "Ustrd": 1}, {"Ustrd": 2}} {
			message := messageExport{testPayment{endToEndID: "RENT", uetrNumber: index + 1}, valuesByElement}.formatMessage()
			f.runCommand(ExitSuccess, "pay "+f.writeFile(message)+paymentKeyFlags)
		}
	})
}

func TestPaymentKeyRefusesAnExportOfCommit3c61a0dWithANewUETRAndText(t *testing.T) {
	knownissue.ExpectFailure(t, changedIDIssue, paidTwicePattern, func(t *testing.T) {
		f, _, paymentKeyFlags := newTwoKeyFixture(t)
		replacer := strings.NewReplacer("1</UETR>", "2</UETR>", "</CdtrAcct>", "</CdtrAcct><RmtInf><Ustrd>Text</Ustrd></RmtInf>")
		t.Log(f.runPay(f.writeFile([]byte(replacer.Replace(f.settleAsCommit3c61a0d("no EndToEndId")))) + paymentKeyFlags))
		f.requirePaidAmount(900_00)
	})
}

func TestPaymentOfCommit3c61a0dConfirmsNoOtherWithItsMsgID(t *testing.T) {
	knownissue.ExpectFailure(t, "A payment of commit 3c61a0d can confirm a similar one.", "exit code is 0, expected 1", func(t *testing.T) {
		f, flags := newPayingFixture(t)
		f.runCommand(ExitFailure, "pay "+f.writeFile([]byte(strings.Replace(f.settleAsCommit3c61a0d("purpose"), releasedPurpose, "", 1)))+flags)
	})
}

func TestRowIsNotPaidAgainFromAPacs008OfAMonthLater(t *testing.T) {
	knownissue.ExpectFailure(t, changedIDIssue, paidTwicePattern, func(t *testing.T) {
		const age = 30 * 24 * time.Hour
		f := newFixtureStartingAt(t, time.Now().Add(-age))
		f.network.FinalizeBlock(f.network.SignWithLifetime(time.Minute, apitest.NewTransfer("INV-42", 900_00)))
		f.network.FinalizeBlockAfter(age+time.Hour, nil)
		f.network.StartFinalizing()
		t.Log(f.runPay(f.writeFile(testPayment{endToEndID: "INV-42", transactionID: "tx-1"}.formatPacs008()) + f.formatOwnerFlags()))
		f.requirePaidAmount(900_00)
	})
}

func TestSearchedIDIsPaidWhileTheNodeLacksHistory(t *testing.T) {
	archiveProblem := client.NewProblem(client.CodeHistoryIncomplete, "read block 1: the archive is unreachable")
	for name, variant := range map[string]struct {
		file    []byte
		problem *client.Problem
	}{
		"date with a failed archive":           {formatRow("2027-01", ""), archiveProblem},
		"non-ASCII ID with a failed archive":   {formatRow("Müller", ""), archiveProblem},
		"UETR during a backfill":               {testPayment{uetrNumber: 1}.formatPacs008(), client.NewProblem(client.CodeHistoryIncomplete, "read block 1")},
		"number with a block that no peer has": {formatRow("1001", ""), newBodyMissingProblem(1)},
	} {
		t.Run(name, func(t *testing.T) {
			knownissue.ExpectFailure(t, historyWaitIssue, "the paid amount is 0 minor units", func(t *testing.T) {
				f, flags := newPayingFixture(t)
				f.failRequests("/v1/entries", func(*http.Request) *client.Problem { return variant.problem })
				t.Log(f.runPay(f.writeFile(variant.file) + flags + " --text-ids --timeout 1s"))
				f.requirePaidAmount(900_00)
			})
		})
	}
}

func TestPaymentKeyPaysAWeeklyOrderAfterCommit3c61a0d(t *testing.T) {
	knownissue.ExpectFailure(t, falseRefusalIssue, "with the owner key can compare", func(t *testing.T) {
		f, _, paymentKeyFlags := newTwoKeyFixture(t)
		replacer := strings.NewReplacer("2026-01-05", "2026-01-12", "tx-1", "tx-2", "1</UETR>", "2</UETR>")
		f.runCommand(ExitSuccess, "pay "+f.writeFile([]byte(replacer.Replace(f.settleAsCommit3c61a0d("no EndToEndId"))))+paymentKeyFlags)
	})
}

func TestPaymentOfCommit3c61a0dConfirmsNoOtherWithItsUETRToAPaymentKey(t *testing.T) {
	knownissue.ExpectFailure(t, "A payment of commit 3c61a0d can confirm a similar one.", "exit code is 0, expected 1", func(t *testing.T) {
		f, _, paymentKeyFlags := newTwoKeyFixture(t)
		other := strings.NewReplacer(releasedPurpose, "", ">message<", ">another<").Replace(f.settleAsCommit3c61a0d("purpose with UETR"))
		f.runCommand(ExitFailure, "pay "+f.writeFile([]byte(other))+paymentKeyFlags)
	})
}

func TestExportWithANewUETRAndADateOfAMonthLaterPaysNothingAgain(t *testing.T) {
	knownissue.ExpectFailure(t, changedIDIssue, paidTwicePattern, func(t *testing.T) {
		const age = 30 * 24 * time.Hour
		f := newFixtureStartingAt(t, time.Now().Add(-age))
		f.network.FinalizeBlock(f.network.SignWithLifetime(time.Minute, buildExportTransfer(testPayment{transactionID: "tx-1", uetrNumber: 1, ageDays: 30}, true)))
		f.network.FinalizeBlockAfter(age+time.Hour, nil)
		f.network.StartFinalizing()
		t.Log(f.runPay(f.writeFile(changedFiles["UETR"][1]) + f.formatOwnerFlags()))
		f.requirePaidAmount(900_00)
	})
}

func TestTxSubmitRefusesAnExportOfCommit3c61a0dWithANewUETRAndText(t *testing.T) {
	knownissue.ExpectFailure(t, changedIDIssue, paidTwicePattern, func(t *testing.T) {
		f, flags := newPayingFixture(t)
		replacer := strings.NewReplacer("1</UETR>", "2</UETR>", "</CdtrAcct>", "</CdtrAcct><RmtInf><Ustrd>Text</Ustrd></RmtInf>")
		t.Log(f.sendMessage([]byte(replacer.Replace(f.settleAsCommit3c61a0d("no EndToEndId"))), flags, true))
		f.requirePaidAmount(900_00)
	})
}

// Without a purpose or structured data, commit 3c61a0d signs the same tag, and no fingerprint.
func TestTxSubmitRefusesAnExportThatOmitsTheInstrIDOfCommit3c61a0d(t *testing.T) {
	knownissue.ExpectFailure(t, changedIDIssue, paidTwicePattern, func(t *testing.T) {
		f, _, paymentKeyFlags := newTwoKeyFixture(t)
		first := strings.Replace(string(testPayment{}.formatPacs008()), "<EndToEndId>", "<InstrId>instruction-1</InstrId><EndToEndId>", 1)
		signed := testnet.Must(readTransactionDocuments([]string{f.signFile(f.writeFile([]byte(first)), paymentKeyFlags)}))[0].Transfers[0]
		paid := apitest.NewTransfer(signed.ID, 900_00)
		paid.Memo = signed.Memo
		f.network.FinalizeBlock(f.network.SignWithLifetime(time.Minute, paid))
		second := testPayment{transactionID: "tx-1"}.formatPacs008()
		f.runCommand(ExitFailure, "pay "+f.writeFile(second)+paymentKeyFlags)
		t.Log(f.sendMessage(second, paymentKeyFlags, true))
		f.requirePaidAmount(900_00)
	})
}

func TestApprovalsThatANodeSubmitsAfterTheirLeasePayNothingAgain(t *testing.T) {
	knownissue.ExpectFailure(t, changedIDIssue, paidTwicePattern, func(t *testing.T) {
		f, flags := newPayingFixture(t)
		path := f.signFile(f.writeFile(formatRow("2027-01", "")), flags+" --text-ids --expires-in 1h")
		f.runBeforeRequest(isPaymentSubmission, func(other *reportingFixture) {
			f.network.FinalizeBlockAfter(leaseDuration+time.Second, nil)
			t.Log(other.sendMessage(formatRow("Jan-27", ""), flags+" --text-ids", false))
			withheld := testnet.Must(types.DecodeTransaction(testnet.Must(readTransactionDocuments([]string{path}))[0].Signed))
			testnet.Must(f.node.Client.ExecuteApproved(t.Context(), withheld))
		})
		t.Log(f.submitFile(path))
		f.requirePaidAmount(900_00)
	})
}

func TestSignedFileIsPaidAfterASearchOfFiveMinutes(t *testing.T) {
	knownissue.ExpectFailure(t, historyWaitIssue, `with ID "1001" expired`, func(t *testing.T) {
		f, flags := newPayingFixture(t)
		f.runBeforeRequest(func(r *http.Request) bool { return r.URL.Path == "/v1/entries" }, func(*reportingFixture) {
			f.network.FinalizeBlockAfter(5*time.Minute, nil)
		})
		f.runCommand(ExitSuccess, "submit "+f.signFile(f.writeFile(formatRow("1001", "")), flags))
	})
}

// The lookup of one pruned lease takes as long as that of thousands on a slow link.
func TestFileIsPaidAfterALookupOfPrunedLeasesOfFiveMinutes(t *testing.T) {
	knownissue.ExpectFailure(t, historyWaitIssue, "leases have expired unused|rows expired without an outcome", func(t *testing.T) {
		f, flags := newPayingFixture(t)
		quotedID := `"` + formatLeaseIDs(f.network.Genesis.Hash(), computeApprovalWindow(f.network.Now().Add(72*time.Hour)), 0)[0] + `"`
		f.failRequests("/v1/outcomes", func(r *http.Request) *client.Problem {
			body := string(peekBody(r))
			if !strings.Contains(body, quotedID) {
				return nil
			} else if strings.Contains(body, "["+quotedID+"]") {
				f.network.FinalizeBlockAfter(leaseDuration, nil)
			}
			return client.NewProblem(client.CodePruned, "block 1 is pruned")
		})
		f.runCommand(ExitSuccess, "pay "+f.writeFile(formatRow("1001", ""))+flags)
	})
}

// The genesis has no markers, like one that commit 3c61a0d has exported.
func TestNewExportOfARepaymentWithoutMarkersPaysNothingAgain(t *testing.T) {
	knownissue.ExpectFailure(t, changedIDIssue, paidTwicePattern, func(t *testing.T) {
		payment, discarded := releasedPayments["UETR"], apitest.NewTransfer(releasedUETR, 900_00)
		discarded.Memo = payment.memo3c61a0d
		f, flags := newPayingFixture(t, discarded)
		payment.uetrNumber = 2
		t.Log(f.runPay(f.writeFile([]byte(formatReleasedMessage(payment.testPayment))) + flags))
		f.requirePaidAmount(900_00)
	})
}
