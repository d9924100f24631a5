package cli

import (
	"bytes"
	"fmt"
	"net/http"
	"regexp"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/text/encoding/charmap"
	"golang.org/x/text/encoding/unicode"

	"marlowe.example/marrow/internal/cli/app"
	"marlowe.example/marrow/internal/node/api/apitest"
	"marlowe.example/marrow/internal/testing/testnet"
)

const duplicate = "RJCT/AM05"

func TestNewExportIsADuplicate(t *testing.T) {
	const text, creditor = "<RmtInf><Ustrd>Flat 1</Ustrd></RmtInf>", "<Cdtr><Nm>Birch</Nm></Cdtr>"
	complete := testPayment{endToEndID: "RENT", transactionID: "tx-1", uetrNumber: 1}
	for name, exports := range map[string][2]testPayment{
		"only the UETR is kept":  {complete, {endToEndID: "other", uetrNumber: 1, amount: "5.00", ageDays: 1}},
		"new UETR and date":      {complete, {endToEndID: "RENT", transactionID: "tx-1", uetrNumber: 2, ageDays: 40}},
		"omitted UETR, new date": {complete, {endToEndID: "RENT", transactionID: "tx-1", ageDays: 1}},
		"new UETR, TxId and text": {complete,
			{endToEndID: "RENT", transactionID: "tx-2", uetrNumber: 2, trailer: text}},
		"new UETR and name": {complete, {endToEndID: "RENT", uetrNumber: 2, trailer: creditor}},
		"new UETR, name and date": {complete,
			{endToEndID: "RENT", transactionID: "tx-1", uetrNumber: 2, ageDays: 1, trailer: creditor}},
		"only the EndToEndId": {complete, {endToEndID: "RENT"}},
		"other form of the IBAN": {complete,
			{endToEndID: "RENT", uetrNumber: 2, account: "<Id><Othr><Id>de02 1</Id></Othr></Id>"}},
		"InstrId and a new UETR": {{instructionID: "7", uetrNumber: 1}, {instructionID: "7", uetrNumber: 2}},
		"only an InstrId":        {{instructionID: "7"}, {instructionID: "7"}},
		"TxId and a new UETR": {{transactionID: "tx-1", uetrNumber: 1},
			{transactionID: "tx-1", uetrNumber: 2, ageDays: 1}},
		"only a text is kept":      {{uetrNumber: 1, trailer: text}, {transactionID: "tx-2", trailer: text}},
		"other normalization form": {{endToEndID: "M\u00e4rz"}, {endToEndID: "Ma\u0308rz"}},
	} {
		t.Run(name, func(t *testing.T) {
			f, flags := newPayingFixture(t)
			first, second := formatPacs008("first", exports[0]), formatPacs008("second", exports[1])
			f.requireStatuses(first, flags, "ACSC")
			expected := duplicate
			if name == "only an InstrId" {
				expected = "PDNG/NARR" // It may be a resend of the settled payment.
			}
			if report := f.requireStatuses(second, flags, expected); !strings.Contains(report, "at height 2") {
				t.Errorf("the report lacks the height of the first payment:\n%s", report)
			}
			if err := f.sendMessage(second, flags, true); err == nil || app.GetExitCode(err) != app.ExitFailure {
				t.Errorf("error of tx submit is %v, expected a refusal", err)
			}
			f.requireStatuses(first, flags, "ACSC")
			f.requirePaidAmount(900_00)
		})
	}
}

func TestDistinctPaymentsArePaid(t *testing.T) {
	f, flags := newPayingFixture(t)
	payments := []testPayment{
		{endToEndID: "RENT", transactionID: "tx-1", uetrNumber: 1, ageDays: 30},
		{endToEndID: "RENT", transactionID: "tx-2", uetrNumber: 2, ageDays: 1},
		{endToEndID: "RENT", transactionID: "tx-3", uetrNumber: 3},
		{endToEndID: "RENT", transactionID: "tx-3", uetrNumber: 4, account: "<Id><IBAN>DE029</IBAN></Id>"},
		{endToEndID: "RENT", transactionID: "tx-4", amount: "900.00", ageDays: 2},
		{endToEndID: "FEE", transactionID: "tx-4"},
		{instructionID: "1", ageDays: 7}, {instructionID: "1"}, {instructionID: "2"},
		{uetrNumber: 5, trailer: "<RmtInf><Ustrd>Flat 1</Ustrd></RmtInf>"},
		{uetrNumber: 6, trailer: "<RmtInf><Ustrd>Flat 2</Ustrd></RmtInf>"},
	}
	for index, payment := range payments {
		f.requireStatuses(formatPacs008(fmt.Sprint("message-", index), payment), flags, "ACSC")
	}
	f.requirePaidAmount(uint64(len(payments)) * 900_00)
}

func TestDuplicateBlocksNoOtherPayment(t *testing.T) {
	f, flags := newPayingFixture(t)
	f.requireStatuses(formatPain001("first", testPayment{endToEndID: "a", uetrNumber: 1}), flags, "ACSC")
	message := formatPain001("second", []testPayment{
		{endToEndID: "a", uetrNumber: 1}, {endToEndID: "b", uetrNumber: 1},
		{endToEndID: "c", uetrNumber: 2},
		{endToEndID: "c", uetrNumber: 2}, {endToEndID: "d", uetrNumber: 2}, {endToEndID: "e", amount: "9000000.00"},
		{endToEndID: "f"},
		{endToEndID: "f"},
	}...)
	f.requireOutput(app.ExitFailure, "pay --dry-run "+f.writeFile(message)+flags, "4 payments would be refused")
	for range 2 {
		f.requireStatuses(message, flags, strings.ReplaceAll("ACSC * ACSC * * RJCT/AM04 ACSC *", "*", duplicate))
	}
	f.requirePaidAmount(3 * 900_00)
}

func TestResentMessageGetsTheFirstOutcome(t *testing.T) {
	f, flags := newPayingFixture(t)
	formatMessage := func(messageID, creationTime string) []byte {
		header := []byte("<CreDtTm>" + creationTime + "</CreDtTm><NbOfTxs>")
		return bytes.Replace(formatPain001(messageID, testPayment{endToEndID: "1"}), []byte("<NbOfTxs>"), header, 1)
	}
	f.requireStatuses(formatMessage("a", "2026-01-01T00:00:00"), flags, "ACSC")
	f.requireStatuses(formatMessage("b", "2026-01-01T00:00:00"), flags, "ACSC")
	f.requireStatuses(formatMessage("a", "2026-02-01T00:00:00"), flags, "ACSC")
	f.requireStatuses(formatMessage("a", "2026-01-01T00:00:00"), flags, "ACSC")
	f.requirePaidAmount(900_00)
}

func TestNextRecurrenceWithEqualReferencesIsNotConfirmed(t *testing.T) {
	withTransactionID, withEndToEndID := testPayment{endToEndID: "RENT", transactionID: "1"}, testPayment{endToEndID: "RENT"}
	for name, message := range map[string][]byte{
		"TxId without a date": regexp.MustCompile("<IntrBkSttlmDt>.*</IntrBkSttlmDt>").ReplaceAll(withTransactionID.formatPacs008(), nil),
		"constant date":       bytes.Replace(withEndToEndID.formatPain001(), []byte(withEndToEndID.formatDate()), []byte("1999-01-01"), 1),
	} {
		t.Run(name, func(t *testing.T) {
			f, flags := newPayingFixture(t)
			paidAt := f.network.Now()
			f.requireStatuses(addCreationTime(message, paidAt), flags, "ACSC")
			f.requireStatuses(addCreationTime(message, paidAt.Add(time.Hour)), flags, "ACSC")
			f.requireStatuses(addCreationTime(message, paidAt.AddDate(0, 1, 0)), flags, "PDNG/NARR")
			f.requirePaidAmount(900_00)
		})
	}
}

// The sender would issue a rejected payment again.
func TestPaidMessageIsNotRejectedWithAnotherDirectoryOrText(t *testing.T) {
	f, flags := newPayingFixture(t)
	message := testPayment{uetrNumber: 1}.formatPacs008()
	f.requireStatuses(message, flags, "ACSC")
	f.requireStatuses(message, flags+" --directory "+f.writeFile([]byte("AAAADEFF,member-0\nBBBBDEFF,member-1/2\n")),
		"PDNG/NARR")
	f.requireStatuses(testPayment{uetrNumber: 1, trailer: "<RmtInf><Ustrd>Rent</Ustrd></RmtInf>"}.formatPacs008(),
		flags, "PDNG/NARR")
}

func TestRejectedPaymentCanBeIssuedAgain(t *testing.T) {
	f, flags := newPayingFixture(t, apitest.NewTransfer("everything", testnet.DefaultBalance))
	payment := testPayment{endToEndID: "RENT", transactionID: "tx-1", uetrNumber: 1}
	f.requireStatuses(formatPacs008("first", payment), flags, "RJCT/AM04")
	f.runCommand(app.ExitSuccess,
		"transfer --from member-0/1 --to member-0 --amount 900 --key "+f.writeKey(f.network.MemberKeys[0]))
	payment.uetrNumber = 2
	f.requireStatuses(formatPacs008("second", payment), flags, "ACSC")
}

func TestConfirmationLiftsOnlyADigest(t *testing.T) {
	for _, isOffline := range []bool{false, true} {
		t.Run(fmt.Sprint("offline ", isOffline), func(t *testing.T) {
			f, flags := newPayingFixture(t)
			confirmingFlags := flags + " --confirm-new " + f.writeFile([]byte("\ufeff"+formatUETR(2)+"\r\n other \r\n"))
			formatExport := func(number int) []byte {
				return formatPacs008(fmt.Sprint(number),
					testPayment{endToEndID: "RENT", transactionID: "tx", uetrNumber: number})
			}
			for _, step := range []struct {
				message       []byte
				flags         string
				expectedCount uint64
			}{
				{formatExport(1), flags, 1}, {formatExport(2), flags, 1}, {formatExport(3), confirmingFlags, 1},
				{formatExport(2), confirmingFlags, 2}, {formatExport(2), confirmingFlags, 2},
				{testPayment{endToEndID: "other", uetrNumber: 1}.formatPain001(), confirmingFlags, 2},
			} {
				t.Log(f.sendMessage(step.message, step.flags, isOffline))
				f.requirePaidAmount(step.expectedCount * 900_00)
			}
			apitest.AssertEqual(t, "error of a repeat without the flag",
				f.sendMessage(formatExport(2), flags, isOffline), nil)
		})
	}
}

func TestEqualPaymentsOfOneMessageNeedAConfirmation(t *testing.T) {
	f, flags := newPayingFixture(t)
	message := formatPacs008("twins", testPayment{uetrNumber: 1}, testPayment{uetrNumber: 2})
	f.requireStatuses(message, flags, "ACSC "+duplicate)
	f.requireStatuses(message, flags+" --confirm-new "+f.writeFile([]byte(formatUETR(2))), "ACSC ACSC")
	f.requireStatuses(message, flags, "ACSC ACSC")
	f.requirePaidAmount(2 * 900_00)
}

func TestUETRFindsItsPayment(t *testing.T) {
	payment := testPayment{endToEndID: "RENT", uetrNumber: 1}
	for name, message := range map[string][]byte{"pain.001": payment.formatPain001(),
		"pacs.008": payment.formatPacs008()} {
		t.Run(name, func(t *testing.T) {
			f, flags := newPayingFixture(t)
			f.requireStatuses(message, flags, "ACSC")
			uetr, receiptPath := formatUETR(1), f.writeFile(nil)
			f.requireOutput(app.ExitSuccess, "receipt member-0 "+uetr+" --receipt "+receiptPath, "settled at height 2")
			f.requireOutput(app.ExitFailure, "transfer --to member-1 --amount 900 --id "+uetr+" --key "+
				f.writeKey(f.network.MemberKeys[0]), "was used at height 2")
			f.requireOutput(app.ExitFailure, "pay "+f.writeFile(formatRow(uetr, ""))+flags, "was used at height 2")
			f.requirePaidAmount(900_00)
			payeeFlag := " --key " + f.writeKey(f.network.MemberKeys[1])
			for range 2 {
				f.runCommand(app.ExitSuccess, "return member-0 "+uetr+payeeFlag)
			}
			if name == "pain.001" {
				f.requireOutput(app.ExitSuccess, "return member-0 RENT --json"+payeeFlag, `"repeated": true`)
			}
			f.requirePaidAmount(0)
		})
	}
}

func TestExportThatSettlesAfterTheLookupsIsNotRepeated(t *testing.T) {
	formatExport := func(messageID string, uetrNumber int) []byte {
		return formatPacs008(messageID, testPayment{endToEndID: "RENT", uetrNumber: uetrNumber},
			testPayment{endToEndID: messageID})
	}
	for name, test := range map[string]struct {
		other         []byte
		expected      string
		expectedCount uint64
	}{
		"same message": {formatExport("own", 1), "ACSC ACSC", 2},
		"same UETR":    {formatExport("other", 1), "ACSC ACSC", 3},
		"other UETR":   {formatExport("other", 2), duplicate + " ACSC", 3},
	} {
		// The first lookup is that of the IDs, and the second that of the secondary IDs.
		for stage, requestNumber := range map[string]int32{"second lookup": 2, "submission": 3} {
			t.Run(name+" before the "+stage, func(t *testing.T) {
				f, flags := newPayingFixture(t)
				var requestCount atomic.Int32
				f.runBeforeRequest(func(r *http.Request) bool {
					return (r.URL.Path == "/v1/outcomes" || isPaymentSubmission(r)) &&
						requestCount.Add(1) == requestNumber
				}, func(other *reportingFixture) { other.requireStatuses(test.other, flags, "ACSC ACSC") })
				f.requireStatuses(formatExport("own", 1), flags, test.expected)
				f.requirePaidAmount(test.expectedCount * 900_00)
			})
		}
	}
}

func TestExportThatIsInFlightIsNotRepeated(t *testing.T) {
	t.Parallel()
	f := newFixtureStartingAt(t, time.Now())
	f.network.FinalizeBlockAfter(time.Hour, nil)
	flags, errs := f.formatOwnerFlags(), make(chan error)
	for number := 1; number <= 2; number++ {
		message := formatPacs008(fmt.Sprint(number), testPayment{endToEndID: "RENT", uetrNumber: number})
		go func() { errs <- f.sendMessage(message, flags, false) }()
	}
	apitest.WaitUntil(t, "both exports are in flight", func() bool { return f.network.CountForwarded() == 2 })
	f.network.StartFinalizing()
	if first, second := <-errs, <-errs; (first == nil) == (second == nil) {
		t.Errorf("the errors are %v and %v, expected exactly one", first, second)
	}
	f.requirePaidAmount(900_00)
}

func TestPrunedPaymentBlocksNoOtherPayment(t *testing.T) {
	f, flags := newPayingFixture(t)
	paid := testPayment{endToEndID: "RENT", uetrNumber: 1}
	f.requireStatuses(formatPacs008("first", paid), flags, "ACSC")
	f.hideReceipts(false)
	f.requireStatuses(formatPacs008("second", testPayment{endToEndID: "RENT", uetrNumber: 2},
		testPayment{endToEndID: "FEE"}), flags, "PDNG/NARR ACSC")
	f.requireOutput(app.ExitUnknownOutcome, "pay --json "+
		f.writeFile(formatPacs008("first", paid, testPayment{endToEndID: "TAX"}))+flags, `"settled_count": 1`)
	f.requirePaidAmount(3 * 900_00)
}

func TestByteOrderMarkOverridesTheDeclaredEncoding(t *testing.T) {
	f, flags := newPayingFixture(t)
	text := append([]byte(`<?xml version="1.0" encoding="ISO-8859-1"?>`),
		testPayment{endToEndID: "März"}.formatPain001()...)
	for _, encoded := range [][]byte{
		testnet.Must(charmap.ISO8859_1.NewEncoder().Bytes(text)),
		testnet.Must(unicode.UTF8BOM.NewEncoder().Bytes(text)),
		testnet.Must(unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().Bytes(text)),
	} {
		f.runCommand(app.ExitSuccess, "pay "+f.writeFile(encoded)+flags)
	}
	f.requireOutput(app.ExitFailure, "pay "+f.writeFile(text)+flags, "the file is UTF-8")
	f.requirePaidAmount(900_00)
}

func TestPaymentThatDiffersInAnyIdentifyingElementIsNotConfirmed(t *testing.T) {
	f, flags := newPayingFixture(t)
	const proxyAccount = "<Id><Othr><Id>NOTPROVIDED</Id></Othr></Id><Prxy><Id>%d@example.com</Id></Prxy>"
	templates := []string{
		"<RmtInf><Strd><AddtlRmtInf>Invoice %d</AddtlRmtInf></Strd></RmtInf>",
		"<RmtInf><Ustrd>Text</Ustrd><Strd><RfrdDocInf><Nb>%d</Nb></RfrdDocInf></Strd></RmtInf>",
		"<RmtInf><Strd><RfrdDocInf><Nb>%d</Nb></RfrdDocInf><CdtrRefInf><Ref>77</Ref></CdtrRefInf></Strd></RmtInf>",
		"<RmtInf><Strd><RfrdDocInf><RltdDt>2026-0%d-01</RltdDt></RfrdDocInf></Strd></RmtInf>",
		"<RltdRmtInf><RmtId>%d</RmtId></RltdRmtInf>", "<Tax><RefNb>%d</RefNb></Tax>", "<Purp><Prtry>%d</Prtry></Purp>",
		"<UltmtCdtr><Id><PrvtId><Othr><Id>%d</Id></Othr></PrvtId></Id></UltmtCdtr>", proxyAccount,
	}
	for index, template := range templates {
		for number, expectedCode := range []int{app.ExitSuccess, app.ExitFailure} {
			payment := testPayment{endToEndID: fmt.Sprint("vendor-", index), uetrNumber: index + 1,
				trailer: fmt.Sprintf(template, number+1)}
			if template == proxyAccount {
				payment.account, payment.trailer = payment.trailer, ""
			}
			f.runCommand(expectedCode, "pay "+f.writeFile(payment.formatPacs008())+flags)
			if payment.endToEndID, payment.uetrNumber = fmt.Sprint("customer-", index), 0; template != proxyAccount {
				f.runCommand(expectedCode, "pay "+f.writeFile(payment.formatPain001())+flags)
			}
		}
	}
	f.requirePaidAmount(uint64(2*len(templates)-1) * 900_00)
}
