package cli

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"marlowe.example/marrow/internal/node/api/apitest"
	"marlowe.example/marrow/internal/testing/knownissue"
)

const (
	falseRefusalIssue = "`pay` can refuse a distinct payment as a repeat."
	changedIDIssue    = "A payment whose ID has changed can be paid twice."
	paidTwicePattern  = "the paid amount is 180000 minor units, expected 90000"
)

func TestRewrittenIDInARunOnAnotherMachinePaysNothingAgain(t *testing.T) {
	knownissue.ExpectFailure(t, changedIDIssue, paidTwicePattern, func(t *testing.T) {
		f, flags := newPayingFixture(t)
		f.interceptRequests(func(w http.ResponseWriter, r *http.Request, node http.Handler) {
			if r.URL.Path == "/v1/transactions" && f.network.GetPaidAmount() == 0 {
				f.network.FinalizeBlock(f.network.SignWithLifetime(time.Minute, apitest.NewTransfer("2027-01", 900_00)))
			}
			node.ServeHTTP(w, r)
		})
		t.Log(f.runPay(f.writeFile(formatRow("Jan-27", "")) + flags + " --text-ids"))
		f.requirePaidAmount(900_00)
	})
}

func TestRoundedIDOfAPrunedEntryPaysNothingAgain(t *testing.T) {
	knownissue.ExpectFailure(t, changedIDIssue, paidTwicePattern, func(t *testing.T) {
		f, flags := newPayingFixture(t, apitest.NewTransfer("12345678901234567890", 900_00))
		f.pruneEntries(f.network.Now())
		t.Log(f.runPay(f.writeFile(formatRow("12345678901234500000", "")) + flags + " --text-ids"))
		f.requirePaidAmount(900_00)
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

func TestDateAsAnIDIsPaidWhileTheArchiveFails(t *testing.T) {
	knownissue.ExpectFailure(t, "Some IDs wait for the node's history.", "the paid amount is 0 minor units", func(t *testing.T) {
		f, flags := newPayingFixture(t)
		f.withholdEntries(func() string { return "read block 1: the archive is unreachable" })
		t.Log(f.runPay(f.writeFile(formatRow("2027-01", "")) + flags + " --text-ids --timeout 1s"))
		f.requirePaidAmount(900_00)
	})
}

func TestPaymentKeyPaysAWeeklyOrderAfterCommit3c61a0d(t *testing.T) {
	knownissue.ExpectFailure(t, falseRefusalIssue, "with the owner key can compare", func(t *testing.T) {
		f, _, paymentKeyFlags := newTwoKeyFixture(t)
		replacer := strings.NewReplacer("2026-01-05", "2026-01-12", "tx-1", "tx-2", "1</UETR>", "2</UETR>")
		f.runCommand(ExitSuccess, "pay "+f.writeFile([]byte(replacer.Replace(f.settleAsCommit3c61a0d("no EndToEndId"))))+paymentKeyFlags)
	})
}
