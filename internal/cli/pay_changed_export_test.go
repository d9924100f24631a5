package cli

import (
	"bytes"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"marlowe.example/marrow/client/details"
	"marlowe.example/marrow/internal/node/api/apitest"
	"marlowe.example/marrow/internal/payment/iso20022"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/types"
)

// requireRefusal sends message with each of keyFlags, with "marrow pay" and with "marrow tx submit".
func (f *reportingFixture) requireRefusal(message string, keyFlags ...string) {
	f.Helper()
	for index, flags := range keyFlags {
		for _, isOffline := range []bool{false, true} {
			if err := f.sendMessage([]byte(message), flags, isOffline); err == nil || getExitCode(err) != ExitFailure {
				f.Fatalf("key %d, offline %v: error is %v, expected a refusal", index, isOffline, err)
			}
		}
	}
}

func formatNamedExport(payment testPayment) string {
	return string(messageExport{payment, map[string]int{"Dbtr/Nm": 1, "Cdtr/Nm": 1, "InstrId": 1}}.formatMessage())
}

func TestNewExportWithAnotherFormOfAnAccountPaysNothingAgain(t *testing.T) {
	for change, replacement := range map[string][2]string{
		"omitted debtor account": {"<DbtrAcct>.*</DbtrAcct>", ""}, "omitted creditor account": {"<CdtrAcct>.*</CdtrAcct>", ""},
		"BIC with branch code": {"AAAADEFF", "AAAADEFFXXX"},
	} {
		for references, payment := range map[string]testPayment{"EndToEndId": {endToEndID: "INV-7"}, "TxId": {transactionID: "tx-1"}} {
			for changedIndex, position := range []string{"first", "second"} {
				t.Run(change+" in the "+position+" export with "+references, func(t *testing.T) {
					var exports [2]string
					for index := range exports {
						payment.uetrNumber = index + 1
						exports[index] = formatNamedExport(payment)
					}
					exports[changedIndex] = regexp.MustCompile(replacement[0]).ReplaceAllString(exports[changedIndex], replacement[1])
					f, ownerFlags, paymentKeyFlags := newTwoKeyFixture(t)
					f.runCommand(ExitSuccess, "pay "+f.writeFile([]byte(exports[0]))+ownerFlags)
					f.requireRefusal(exports[1], ownerFlags, paymentKeyFlags)
					f.requirePaidAmount(900_00)
				})
			}
		}
	}
}

func TestEqualPaymentsToOtherAccountsArePaid(t *testing.T) {
	f, ownerFlags, paymentKeyFlags := newTwoKeyFixture(t)
	for index, flags := range []string{ownerFlags, ownerFlags, paymentKeyFlags} {
		message := strings.Replace(formatNamedExport(testPayment{endToEndID: "RENT", uetrNumber: index + 1}), "DE021", "DE02"+"123"[index:], 1)
		f.runCommand(ExitSuccess, "pay "+f.writeFile([]byte(message))+flags)
	}
	f.requirePaidAmount(3 * 900_00)
}

func TestNewExportWithOnlyAnInstructionIDPaysNothingAgain(t *testing.T) {
	for name, payment := range map[string]testPayment{"UETR": {uetrNumber: 1}, "TxId": {transactionID: "tx-1"}, "both": {transactionID: "tx-1", uetrNumber: 1}} {
		t.Run(name, func(t *testing.T) {
			f, ownerFlags, paymentKeyFlags := newTwoKeyFixture(t)
			f.runCommand(ExitSuccess, "pay "+f.writeFile([]byte(formatNamedExport(payment)))+ownerFlags)
			newExport := formatNamedExport(testPayment{})
			f.requireRefusal(newExport, ownerFlags, paymentKeyFlags)
			f.requireRefusal(strings.Replace(newExport, "instruction-1", "instruction-2", 1), paymentKeyFlags, ownerFlags)
			// An InstrId distinguishes two payments only if neither has another reference.
			otherPayment := strings.Replace(newExport, "debtor 1", "debtor 2", 1)
			f.runCommand(ExitSuccess, "pay "+f.writeFile([]byte(otherPayment))+paymentKeyFlags)
			f.runCommand(ExitSuccess, "pay "+f.writeFile([]byte(strings.Replace(otherPayment, "instruction-1", "instruction-2", 1)))+ownerFlags)
			f.requirePaidAmount(3 * 900_00)
		})
	}
}

func TestNewExportThatKeepsTheInstructionIDAndOmitsTheEndToEndIDPaysNothingAgain(t *testing.T) {
	for name, test := range map[string]struct{ paid, unpaid testPayment }{
		"omitted TxId":       {paid: testPayment{endToEndID: "INV-1", transactionID: "tx-1"}},
		"omitted UETR":       {paid: testPayment{endToEndID: "INV-1", transactionID: "tx-1", uetrNumber: 1, ageDays: 1}},
		"UETR replaces TxId": {testPayment{endToEndID: "INV-1", transactionID: "tx-1"}, testPayment{uetrNumber: 1}},
		"new UETR":           {testPayment{endToEndID: "INV-1", uetrNumber: 1}, testPayment{uetrNumber: 2}},
		"new TxId":           {testPayment{endToEndID: "INV-1", transactionID: "tx-1"}, testPayment{transactionID: "tx-2"}},
	} {
		t.Run(name, func(t *testing.T) {
			f, ownerFlags, paymentKeyFlags := newTwoKeyFixture(t)
			f.runCommand(ExitSuccess, "pay "+f.writeFile([]byte(formatNamedExport(test.paid)))+ownerFlags)
			newExport := formatNamedExport(test.unpaid)
			f.requireRefusal(newExport, ownerFlags, paymentKeyFlags)
			f.runCommand(ExitSuccess, "pay "+f.writeFile([]byte(strings.Replace(newExport, "debtor 1", "debtor 2", 1)))+paymentKeyFlags)
			f.requirePaidAmount(2 * 900_00)
		})
	}
}

func TestDistinctPaymentsWithoutAnEndToEndIDArePaid(t *testing.T) {
	f, ownerFlags, paymentKeyFlags := newTwoKeyFixture(t)
	for index, message := range []string{
		formatNamedExport(testPayment{endToEndID: "INV-1", uetrNumber: 1}),
		strings.Replace(formatNamedExport(testPayment{uetrNumber: 2}), "instruction-1", "instruction-2", 1),
		strings.Replace(formatNamedExport(testPayment{uetrNumber: 3}), "instruction-1", "instruction-2", 1),
	} {
		f.runCommand(ExitSuccess, "pay "+f.writeFile([]byte(message))+[]string{ownerFlags, paymentKeyFlags}[index%2])
	}
	f.requirePaidAmount(3 * 900_00)
}

// settleAsCommit3c61a0d settles the payment name of releasedPayments, and returns its message.
func (f *reportingFixture) settleAsCommit3c61a0d(name string) string {
	f.network.FinalizeBlock(f.network.SignWithLifetime(time.Minute, buildTransferOfCommit3c61a0d(name, f.network.MemberKeys[0].PublicKey())))
	return formatReleasedMessage(releasedPayments[name].testPayment)
}

func buildTransferOfCommit3c61a0d(name string, reader types.PublicKey) types.Transfer {
	payment := releasedPayments[name]
	message, paid := formatReleasedMessage(payment.testPayment), apitest.NewTransfer(payment.id, 900_00)
	paid.Memo = payment.memo3c61a0d
	encrypter := testnet.Must(details.NewEncrypter([]types.PublicKey{reader}))
	testnet.Must(iso20022.Read(strings.NewReader(message), false, func(read *iso20022.Payment) {
		encrypter.EncryptDetails(&paid, read.Details)
	}))
	return paid
}

func TestNewExportOfAPaymentOfCommit3c61a0dPaysNothingAgain(t *testing.T) {
	for name, test := range map[string]struct {
		paymentName  string
		replacements []string
	}{
		"later date":                {"structured with UETR", []string{"2026-01-05", "2026-01-25"}},
		"other text":                {"structured with UETR", []string{structuredInvoice, "<RmtInf><Ustrd>Invoice 1</Ustrd></RmtInf>"}},
		"added text without TxId":   {"structured with UETR", []string{"<RmtInf>", "<RmtInf><Ustrd>Text</Ustrd>", "<TxId>tx-1</TxId>", ""}},
		"no EndToEndId":             {"no EndToEndId", nil},
		"no EndToEndId, later date": {"no EndToEndId", []string{"2026-01-05", "2026-01-25"}},
	} {
		t.Run(name, func(t *testing.T) {
			f, ownerFlags, paymentKeyFlags := newTwoKeyFixture(t)
			replacer := strings.NewReplacer(append(test.replacements, "1</UETR>", "2</UETR>")...)
			f.requireRefusal(replacer.Replace(f.settleAsCommit3c61a0d(test.paymentName)), ownerFlags, paymentKeyFlags)
			f.requirePaidAmount(900_00)
		})
	}
}

func TestManyPaymentsThatDifferOnlyInTextDoNotTimeOut(t *testing.T) {
	const paymentCount = 4000
	f, flags := newPayingFixture(t)
	for messageIndex := range 2 {
		var message, payments []byte
		for index := range paymentCount {
			number := messageIndex*paymentCount + index + 1
			message = testPayment{endToEndID: "PREMIUM", uetrNumber: number, trailer: fmt.Sprint("<RmtInf><Ustrd>Policy ", number, "</Ustrd></RmtInf>")}.formatPacs008()
			payments = append(payments, bytes.Replace(paymentElementPattern.Find(message), []byte("900.00"), []byte("1.00"), 1)...)
		}
		f.runCommand(ExitSuccess, "pay --timeout 20s "+f.writeFile(replacePayments(message, payments, paymentCount))+flags)
	}
	f.requirePaidAmount(2 * paymentCount * 1_00)
}

func TestPaymentWhoseTxIDIsAnotherEndToEndIDIsPaidOnce(t *testing.T) {
	first := bytes.Replace(testPayment{endToEndID: "1002", transactionID: "1001"}.formatPacs008(), []byte("900.00"), []byte("800.00"), 1)
	second := testPayment{transactionID: "1002"}.formatPacs008()
	joinMessages := func(left, right []byte) []byte {
		return replacePayments(left, slices.Concat(paymentElementPattern.Find(left), paymentElementPattern.Find(right)), 2)
	}
	for name, messages := range map[string][][]byte{
		"two messages": {first, second}, "one message": {joinMessages(first, second)}, "TxId first": {joinMessages(second, first)},
	} {
		t.Run(name, func(t *testing.T) {
			f, ownerFlags, paymentKeyFlags := newTwoKeyFixture(t)
			for _, message := range slices.Concat(messages, [][]byte{second, first, joinMessages(second, first), joinMessages(first, second)}) {
				f.runCommand(ExitSuccess, "pay "+f.writeFile(message)+paymentKeyFlags)
			}
			for _, changed := range []string{
				strings.Replace(string(second), "900.00", "901.00", 1), string(testPayment{transactionID: "1002", ageDays: 1}.formatPacs008()),
			} {
				f.requireRefusal(changed, ownerFlags, paymentKeyFlags)
			}
			// An added UETR keeps the tag, so this export is confirmed or refused.
			t.Log(f.runPay(f.writeFile(testPayment{transactionID: "1002", uetrNumber: 1}.formatPacs008()) + paymentKeyFlags))
			f.requirePaidAmount(1700_00)
		})
	}
}

// formatNumberedExport is formatNamedExport with an account number, whose digest covers the bank, as the debtor's account.
func formatNumberedExport(payment testPayment) string {
	return debtorAccountPattern.ReplaceAllString(formatNamedExport(payment), "<DbtrAcct><Id><Othr><Id>111</Id></Othr></Id></DbtrAcct>")
}

var debtorAccountPattern = regexp.MustCompile("<DbtrAcct>.*</DbtrAcct>")

func removeDebtorAccount(message string) string {
	return debtorAccountPattern.ReplaceAllString(message, "")
}

func TestNewExportWithOtherReferencesAndAccountFormsPaysNothingAgain(t *testing.T) {
	for change, changeMessage := range map[string]func(string) string{
		"omitted account": removeDebtorAccount, "BIC with branch code": strings.NewReplacer("AAAADEFF", "AAAADEFFXXX").Replace,
	} {
		for references, payments := range map[string][2]testPayment{
			"TxId for UETR": {{uetrNumber: 1}, {transactionID: "tx-1"}}, "UETR for TxId": {{transactionID: "tx-1"}, {uetrNumber: 1}},
			"only InstrId": {{uetrNumber: 1}, {}},
		} {
			for changedIndex := range payments {
				t.Run(fmt.Sprintf("%s in export %d with %s", change, changedIndex, references), func(t *testing.T) {
					exports := [2]string{formatNumberedExport(payments[0]), formatNumberedExport(payments[1])}
					exports[changedIndex] = changeMessage(exports[changedIndex])
					f, ownerFlags, paymentKeyFlags := newTwoKeyFixture(t)
					f.runCommand(ExitSuccess, "pay "+f.writeFile([]byte(exports[0]))+ownerFlags)
					f.requireRefusal(exports[1], ownerFlags, paymentKeyFlags)
					f.requirePaidAmount(900_00)
				})
			}
		}
	}
}

func TestOwnerKeyRefusesANewExportWithAnotherReferenceDateAndAccountForm(t *testing.T) {
	for _, endToEndID := range []string{"RENT", iso20022.NotProvided} {
		t.Run(endToEndID, func(t *testing.T) {
			f, flags := newPayingFixture(t)
			f.runCommand(ExitSuccess, "pay "+f.writeFile([]byte(formatNumberedExport(testPayment{endToEndID: endToEndID, uetrNumber: 1, ageDays: 1})))+flags)
			newExport := removeDebtorAccount(formatNumberedExport(testPayment{endToEndID: endToEndID, transactionID: "tx-1"}))
			f.requireOutput(ExitFailure, "pay "+f.writeFile([]byte(newExport))+flags, "may repeat")
			f.requirePaidAmount(900_00)
		})
	}
}

// formatRefunds returns a message of 500 payments of 1.00 without a debtor account. Each has its own UETR and text,
// and some of messageIndex 0 and 1 have the same 16-bit digest of that text.
func formatRefunds(endToEndID string, messageIndex int) []byte {
	const paymentCount = 500
	var message, payments []byte
	for index := range paymentCount {
		number := messageIndex*paymentCount + index + 1
		message = testPayment{endToEndID: endToEndID, uetrNumber: number, trailer: fmt.Sprint("<RmtInf><Ustrd>Refund ", number, "</Ustrd></RmtInf>")}.formatPacs008()
		payments = append(payments, bytes.Replace(paymentElementPattern.Find(message), []byte("900.00"), []byte("1.00"), 1)...)
	}
	return replacePayments(message, payments, paymentCount)
}

func TestPaymentKeyPaysEqualAmountsWithAnotherEndToEndID(t *testing.T) {
	f, _, paymentKeyFlags := newTwoKeyFixture(t)
	for index, endToEndID := range []string{"REFUND-A", "REFUND-B"} {
		f.runCommand(ExitSuccess, "pay "+f.writeFile(formatRefunds(endToEndID, index))+paymentKeyFlags)
	}
	f.requirePaidAmount(1000_00)
}

func TestPaymentKeyPaysEqualAmountsWithOneEndToEndID(t *testing.T) {
	f, _, paymentKeyFlags := newTwoKeyFixture(t)
	for index := range 2 {
		f.runCommand(ExitSuccess, "pay "+f.writeFile(formatRefunds("REFUND", index))+paymentKeyFlags)
	}
	f.requirePaidAmount(1000_00)
}

func TestEveryKeyRefusesANewExportWithCombinedChanges(t *testing.T) {
	changes := [][2]string{{"AAAADEFF", "AAAADEFFXXX"}, {"<Nm>debtor 1</Nm>", ""}, {debtorAccountPattern.String(), ""}}
	for references, payments := range map[string][2]testPayment{
		"TxId for UETR, new date": {{uetrNumber: 1, ageDays: 1}, {transactionID: "tx-1"}},
		"new UETR and TxId":       {{endToEndID: "RENT", transactionID: "tx-1", uetrNumber: 1}, {endToEndID: "RENT", transactionID: "tx-2", uetrNumber: 2}},
	} {
		for changedIndex := range payments {
			for changeCount := 1; changeCount <= len(changes); changeCount++ {
				t.Run(fmt.Sprintf("%s, %d changes in export %d", references, changeCount, changedIndex), func(t *testing.T) {
					exports := [2]string{formatNumberedExport(payments[0]), formatNumberedExport(payments[1])}
					for _, change := range changes[:changeCount] {
						exports[changedIndex] = regexp.MustCompile(change[0]).ReplaceAllString(exports[changedIndex], change[1])
					}
					f, ownerFlags, paymentKeyFlags := newTwoKeyFixture(t)
					f.runCommand(ExitSuccess, "pay "+f.writeFile([]byte(exports[0]))+paymentKeyFlags)
					f.requireRefusal(exports[1], ownerFlags, paymentKeyFlags)
					f.requirePaidAmount(900_00)
				})
			}
		}
	}
}

func TestNewExportThatSharesNoIDWithTheFirstPaysNothingAgain(t *testing.T) {
	for name, payments := range map[string][2]testPayment{
		"UETR after only an InstrId": {{}, {uetrNumber: 1}},
		"only the TxId remains":      {{endToEndID: "INV-1", transactionID: "tx-1", uetrNumber: 1}, {transactionID: "tx-1"}},
	} {
		t.Run(name, func(t *testing.T) {
			f, ownerFlags, paymentKeyFlags := newTwoKeyFixture(t)
			f.runCommand(ExitSuccess, "pay "+f.writeFile([]byte(formatNamedExport(payments[0])))+ownerFlags)
			f.requireRefusal(strings.Replace(formatNamedExport(payments[1]), "instruction-1", "instruction-2", 1), ownerFlags, paymentKeyFlags)
			f.requirePaidAmount(900_00)
		})
	}
}
