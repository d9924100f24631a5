package cli

import (
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"marlowe.example/marrow/internal/node/api/apitest"
	"marlowe.example/marrow/types"
)

const (
	releasedUETR      = "00000000-0000-4000-8000-000000000001"
	releasedPurpose   = "<Purp><Cd>SUPP</Cd></Purp>"
	structuredInvoice = "<RmtInf><Strd><AddtlRmtInf>Invoice 1</AddtlRmtInf></Strd></RmtInf>"
)

// releasedPayments have the ID and the memos that the programs of commits 469af79 and 3c61a0d have signed for them.
var releasedPayments = map[string]struct {
	testPayment
	id, memo469af79, memo3c61a0d string
}{
	"text":       {testPayment{endToEndID: "rent", trailer: "<RmtInf><Ustrd>Text</Ustrd></RmtInf>"}, "rent", "Text", "#0e19b7aa"},
	"structured": {testPayment{endToEndID: "rent", trailer: structuredInvoice}, "rent", "", "#d360b54e"},
	"purpose":    {testPayment{endToEndID: "rent", trailer: releasedPurpose}, "rent", "", "#d360b54e"},
	"structured with UETR": {
		testPayment{endToEndID: "rent", transactionID: "tx-1", uetrNumber: 1, trailer: structuredInvoice}, "rent", "", "#0ee1ec66#11e594f4",
	},
	"purpose with UETR": {
		testPayment{endToEndID: "rent", transactionID: "tx-1", uetrNumber: 1, trailer: releasedPurpose}, "rent", "", "#0ee1ec66#11e594f4",
	},
	"UETR":          {testPayment{endToEndID: "rent", transactionID: "tx-1", uetrNumber: 1}, "rent", "", "#0ee1ec66#11e594f4"},
	"no EndToEndId": {testPayment{transactionID: "tx-1", uetrNumber: 1}, releasedUETR, "", "#13c56260#11e594f4"},
	"proxy": {
		testPayment{endToEndID: "rent", transactionID: "tx-1", account: "<Id><Othr><Id>NOTPROVIDED</Id></Othr></Id><Prxy><Id>ann</Id></Prxy>"},
		"rent", "", "#b350254f#045ef594",
	},
}

func formatReleasedMessage(payment testPayment) string {
	return strings.Replace(string(payment.formatPacs008()), payment.formatDate(), "2026-01-05", 1)
}

func TestMessagePaidByCommit469af79IsNotPaidAgain(t *testing.T) {
	for name, payment := range releasedPayments {
		t.Run(name, func(t *testing.T) {
			paid := apitest.NewTransfer(payment.id, 900_00)
			paid.Memo = payment.memo469af79
			f, flags := newPayingFixture(t, paid)
			command := "pay --json " + f.writeFile([]byte(formatReleasedMessage(payment.testPayment))) + flags
			if payment.id != releasedUETR {
				f.requireOutput(ExitFailure, command, "pass --id-element EndToEndId")
				command += " --id-element EndToEndId"
			}
			f.requireOutput(ExitSuccess, command, `"repeated_count": 1`)
			f.requirePaidAmount(900_00)
		})
	}
}

func TestMessagePaidByCommit3c61a0dIsNotPaidAgain(t *testing.T) {
	for name, payment := range releasedPayments {
		t.Run(name, func(t *testing.T) {
			f, ownerFlags, paymentKeyFlags := newTwoKeyFixture(t)
			message := f.settleAsCommit3c61a0d(name)
			command := "pay --json " + f.writeFile([]byte(message))
			if payment.trailer == releasedPurpose { // The details lack it.
				f.requireOutput(ExitFailure, command+ownerFlags, "pass --id-element EndToEndId")
			} else {
				f.requireOutput(ExitSuccess, command+ownerFlags, `"repeated_count": 1`)
			}
			f.requireOutput(ExitSuccess, command+paymentKeyFlags+" --id-element EndToEndId", `"repeated_count": 1`)
			if other := strings.NewReplacer("Invoice 1", "Invoice 2", ">ann<", ">bob<").Replace(message); other != message {
				command := "pay " + f.writeFile([]byte(other))
				f.requireOutput(ExitFailure, command+ownerFlags+" --id-element EndToEndId", "a payment with another party")
				f.requireOutput(ExitFailure, command+paymentKeyFlags, "does not show whether it is this payment")
			}
			if payment.uetrNumber != 0 {
				newExport := strings.Replace(message, "1</UETR>", "2</UETR>", 1)
				f.requireOutput(ExitFailure, "pay "+f.writeFile([]byte(newExport))+ownerFlags, "may repeat the transfer")
			}
			f.requirePaidAmount(900_00)
		})
	}
}

func TestPaymentOfCommit3c61a0dDoesNotConfirmOneWithoutItsStructuredText(t *testing.T) {
	f := newFixtureWithGenesis(t, func(genesis *types.Genesis) { genesis.Currency, genesis.Version = "EUR", 3 })
	message := f.settleAsCommit3c61a0d("structured")
	f.network.StartFinalizing()
	other := strings.Replace(message, structuredInvoice, "", 1)
	f.requireOutput(ExitFailure, "pay "+f.writeFile([]byte(other))+f.formatOwnerFlags(), "a payment with another party")
	f.requireOutput(ExitSuccess, "pay --json "+f.writeFile([]byte(f.settleAsCommit3c61a0d("no EndToEndId")))+f.formatOwnerFlags(), `"repeated_count": 1`)
}

func TestMessageThatCommit469af79DecodedAsLatin1IsNotPaidAgain(t *testing.T) {
	paid := apitest.NewTransfer("instruction-1", 900_00)
	paid.Memo = "Miete MÃ¤rz"
	f, flags := newPayingFixture(t, paid)
	message := string(testPayment{endToEndID: "rent", trailer: "<RmtInf><Ustrd>Miete März</Ustrd></RmtInf>"}.formatPain001())
	f.requireRefusal(strings.Replace(message, "<PmtId>", "<PmtId><InstrId>instruction-1</InstrId>", 1), flags)
	f.requirePaidAmount(900_00)
}

func TestPaymentOfCommit3c61a0dConfirmsNoSimilarPayment(t *testing.T) {
	for name, replacements := range map[string][]string{"structured": {structuredInvoice, ""}, "purpose": {releasedPurpose, "", ">message<", ">another<"}} {
		t.Run(name, func(t *testing.T) {
			f, ownerFlags, paymentKeyFlags := newTwoKeyFixture(t)
			message := f.settleAsCommit3c61a0d(name)
			f.requireRefusal(strings.NewReplacer(replacements...).Replace(message), ownerFlags, paymentKeyFlags)
			f.requireOutput(ExitSuccess, "pay --json --id-element EndToEndId "+f.writeFile([]byte(message))+paymentKeyFlags, `"repeated_count": 1`)
			f.requirePaidAmount(900_00)
		})
	}
}

// The payments of one message can have their IDs from different elements, and the flag names only one.
func TestAnyIDElementConfirmsAPaymentWithTheTagOfCommit3c61a0d(t *testing.T) {
	f, _, paymentKeyFlags := newTwoKeyFixture(t)
	f.requireOutput(ExitSuccess, "pay --json --id-element TxId "+f.writeFile([]byte(f.settleAsCommit3c61a0d("text")))+paymentKeyFlags, `"repeated_count": 1`)
	f.requirePaidAmount(900_00)
}

func TestPaymentThatCommit3c61a0dHasInFlightConfirmsNoOther(t *testing.T) {
	for command, isOffline := range map[string]bool{"pay": false, "tx submit": true} {
		for _, name := range []string{"structured", "structured with UETR"} {
			t.Run(command+", "+name, func(t *testing.T) {
				f, flags := newPayingFixture(t)
				f.runBeforeRequest(isPaymentSubmission, func(other *reportingFixture) { other.settleAsCommit3c61a0d(name) })
				message := strings.Replace(formatReleasedMessage(releasedPayments[name].testPayment), structuredInvoice, "", 1)
				if err := f.sendMessage([]byte(message), flags, isOffline); err == nil || getExitCode(err) != ExitFailure {
					t.Errorf("error is %v, expected a refusal", err)
				}
				f.requirePaidAmount(900_00)
			})
		}
	}
}

func TestPaymentThatCommit3c61a0dHasInFlightConfirmsItsOwnMessage(t *testing.T) {
	f, flags := newPayingFixture(t)
	f.runBeforeRequest(isPaymentSubmission, func(other *reportingFixture) { other.settleAsCommit3c61a0d("text") })
	f.runCommand(ExitSuccess, "pay "+f.writeFile([]byte(formatReleasedMessage(releasedPayments["text"].testPayment)))+flags)
	f.requirePaidAmount(900_00)
}

func TestPaymentIsUnknownUntilItsBlockIsRead(t *testing.T) {
	f, flags := newPayingFixture(t)
	var isReadable atomic.Bool
	f.interceptRequests(func(w http.ResponseWriter, r *http.Request, node http.Handler) {
		if strings.HasSuffix(r.URL.Path, "/raw") && !isReadable.Load() {
			r.URL.Path += "-absent"
		}
		node.ServeHTTP(w, r)
	})
	command := "pay --json " + f.writeFile(testPayment{endToEndID: "rent"}.formatPain001()) + flags
	f.requireOutput(ExitUnknownOutcome, command, `"unknown_count": 1`)
	isReadable.Store(true)
	f.requireOutput(ExitSuccess, command, `"repeated_count": 1`)
}

func TestUETROfCommit3c61a0dConfirmsNoPaymentWithOtherDetails(t *testing.T) {
	f, ownerFlags, paymentKeyFlags := newTwoKeyFixture(t)
	f.requireRefusal(strings.Replace(f.settleAsCommit3c61a0d("structured with UETR"), structuredInvoice, "", 1), ownerFlags, paymentKeyFlags)
}

func TestUETROfCommit3c61a0dConfirmsOnlyItsOwnMessage(t *testing.T) {
	f, ownerFlags, paymentKeyFlags := newTwoKeyFixture(t)
	message := f.settleAsCommit3c61a0d("UETR")
	for _, flags := range []string{ownerFlags, paymentKeyFlags} {
		for _, isOffline := range []bool{false, true} {
			apitest.AssertEqual(t, "error of the repeat", f.sendMessage([]byte(message), flags, isOffline), nil)
		}
	}
	// The first message may have had a purpose, which the details omit.
	f.requireOutput(ExitFailure, "pay "+f.writeFile([]byte(strings.Replace(message, ">message<", ">another<", 1)))+ownerFlags, "pass --id-element")
	f.requirePaidAmount(900_00)
}
