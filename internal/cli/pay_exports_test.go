package cli

import (
	"bytes"
	"fmt"
	"regexp"
	"strings"
	"testing"
	"time"

	"marlowe.example/marrow/internal/cli/app"
	"marlowe.example/marrow/internal/node/api/apitest"
	"marlowe.example/marrow/internal/testing/knownissue"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/types"
)

func formatText(text string) string { return "<RmtInf><Ustrd>" + text + "</Ustrd></RmtInf>" }

// formatNamedExport returns a pacs.008 with the names and accounts of both parties.
func formatNamedExport(messageID string, payments ...testPayment) []byte {
	return []byte(strings.NewReplacer(
		"<DbtrAgt>", "<Dbtr><Nm>Debtor</Nm></Dbtr><DbtrAcct><Id><IBAN>DE011</IBAN></Id></DbtrAcct><DbtrAgt>",
		"<CdtrAcct>", "<Cdtr><Nm>Creditor</Nm></Cdtr><CdtrAcct>",
	).Replace(string(formatPacs008(messageID, payments...))))
}

// requireRefusal sends file with "marrow pay" and with "marrow tx submit".
func (f *reportingFixture) requireRefusal(file []byte, flags string) {
	f.Helper()
	for _, isOffline := range []bool{false, true} {
		if err := f.sendMessage(file, flags, isOffline); err == nil || app.GetExitCode(err) != app.ExitFailure {
			f.Fatalf("offline %v: error is %v, expected a refusal", isOffline, err)
		}
	}
}

func TestNewExportWithAnotherFormOfAnAccountPaysNothingAgain(t *testing.T) {
	for change, replacement := range map[string][2]string{
		"omitted debtor account": {"<DbtrAcct>.*</DbtrAcct>", ""}, "omitted creditor account": {"<CdtrAcct>.*</CdtrAcct>", ""},
		"BIC with branch code": {"AAAADEFF", "AAAADEFFXXX"}, "number for IBAN": {"<IBAN>DE021</IBAN>", "<Othr><Id>001</Id></Othr>"},
	} {
		for references, payment := range map[string]testPayment{
			"EndToEndId": {endToEndID: "INV-7"}, "TxId": {transactionID: "tx-1"}, "both": {endToEndID: "INV-7", transactionID: "tx-1"},
		} {
			for changedIndex, position := range []string{"first", "second"} {
				t.Run(change+" in the "+position+" export with "+references, func(t *testing.T) {
					var exports [2][]byte
					for index := range exports {
						payment.uetrNumber = index + 1
						exports[index] = formatNamedExport(fmt.Sprint("export-", index), payment)
					}
					exports[changedIndex] = regexp.MustCompile(replacement[0]).ReplaceAll(exports[changedIndex], []byte(replacement[1]))
					f, flags := newPayingFixture(t)
					f.requireStatuses(exports[0], flags, "ACSC")
					f.requireRefusal(exports[1], flags)
					f.requirePaidAmount(900_00)
				})
			}
		}
	}
}

func TestRowIsNotPaidAgainFromItsPacs008(t *testing.T) {
	for _, memo := range []string{"", "Inv. 42"} {
		t.Run(memo, func(t *testing.T) {
			f := newFixtureStartingAt(t, testDate)
			f.network.FinalizeBlockAfter(time.Hour, nil)
			f.network.StartFinalizing()
			flags := f.formatOwnerFlags()
			f.runCommand(app.ExitSuccess, "pay "+f.writeFile(formatRow("INV-42", memo))+flags)
			payment := testPayment{endToEndID: "INV-42", transactionID: "tx-1", trailer: formatText("Invoice 42")}
			f.requireRefusal(payment.formatPacs008(), flags)
			f.requireStatuses(payment.formatPacs008(), flags, duplicate)
			f.requirePaidAmount(900_00)
			payment.amount = "5.00"
			f.requireStatuses(payment.formatPacs008(), flags, "ACSC")
		})
	}
}

func TestRowOfAnEarlierMonthRefusesNoPacs008(t *testing.T) {
	const age = 30 * 24 * time.Hour
	f := newFixtureStartingAt(t, testDate.Add(-age))
	f.network.FinalizeBlock(f.network.SignWithLifetime(time.Minute, apitest.NewTransfer("RENT", 900_00)))
	f.network.FinalizeBlockAfter(age+time.Hour, nil)
	f.network.StartFinalizing()
	f.requireStatuses(testPayment{endToEndID: "RENT", transactionID: "tx-2"}.formatPacs008(), f.formatOwnerFlags(), "ACSC")
}

func TestPacs008IsNotPaidAgainFromItsRow(t *testing.T) {
	const title = "A row can repeat an earlier pacs.008."
	knownissue.ExpectFailure(t, title, "the paid amount is 180000 minor units", func(t *testing.T) {
		f, flags := newPayingFixture(t)
		f.requireStatuses(testPayment{endToEndID: "INV-42", uetrNumber: 1}.formatPacs008(), flags, "ACSC")
		t.Log(f.runPay(f.writeFile(formatRow("INV-42", "")) + flags))
		f.requirePaidAmount(900_00)
	})
}

func TestEqualPaymentsOfOneMessageArePaidOnce(t *testing.T) {
	const otherAccount = "<Id><IBAN>DE029</IBAN></Id>"
	for name, exports := range map[string][2][]testPayment{
		"numbered InstrId": {
			{{instructionID: "1", trailer: formatText("Fee")}, {instructionID: "2", trailer: formatText("Fee")}},
			{{instructionID: "3", trailer: formatText("Fee")}, {instructionID: "4", trailer: formatText("Fee")}},
		},
		"two accounts of one name": {
			{{endToEndID: "FEE", transactionID: "1", uetrNumber: 1}, {endToEndID: "FEE", transactionID: "1", uetrNumber: 2, account: otherAccount}},
			{
				{endToEndID: "FEE", transactionID: "1", uetrNumber: 3, account: "<Id><Othr><Id>1</Id></Othr></Id>"},
				{endToEndID: "FEE", transactionID: "1", uetrNumber: 4, account: "<Id><Othr><Id>9</Id></Othr></Id>"},
			},
		},
	} {
		t.Run(name, func(t *testing.T) {
			f, flags := newPayingFixture(t)
			f.requireStatuses(formatNamedExport("first", exports[0][0]), flags, "ACSC") // As by a run that has crashed.
			f.requireStatuses(formatNamedExport("first", exports[0]...), flags, "ACSC ACSC")
			f.requireStatuses(formatNamedExport("second", exports[1]...), flags, duplicate+" "+duplicate)
			f.requirePaidAmount(2 * 900_00)
		})
	}
}

func TestRemittanceTextCanEqualTheInstructionID(t *testing.T) {
	for name, send := range fileSenders {
		t.Run(name, func(t *testing.T) {
			f, flags := newPayingFixture(t)
			payment := testPayment{instructionID: "INV-1", trailer: formatText("INV-1")}
			testnet.Must(0, send(f, f.writeFile(formatPain001("first", payment))+flags))
			payment.instructionID = "2"
			f.requireRefusal(formatPain001("second", payment), flags)
			f.requirePaidAmount(900_00)
		})
	}
}

func TestCumulativeExportPaysAnotherAccountOfOneName(t *testing.T) {
	for _, transactionID := range []string{"", "1"} {
		paid := testPayment{transactionID: transactionID, uetrNumber: 1, trailer: formatText("Salary")}
		added := paid
		added.uetrNumber, added.account = 2, "<Id><IBAN>DE029</IBAN></Id>"
		for order, payments := range map[string][]testPayment{"last": {paid, added}, "first": {added, paid}} {
			t.Run(fmt.Sprintf("TxId %q, added payment %s", transactionID, order), func(t *testing.T) {
				f, flags := newPayingFixture(t)
				f.requireStatuses(formatNamedExport("first", paid), flags, "ACSC")
				for range 2 {
					f.requireStatuses(formatNamedExport("second", payments...), flags, "ACSC ACSC")
				}
				f.requirePaidAmount(2 * 900_00)
			})
		}
	}
}

func TestPaymentsOfVersion5AreNotPaidAgainInVersion6(t *testing.T) {
	f := newFixtureWithGenesis(t, func(genesis *types.Genesis) {
		makeGenesisUnique(genesis)
		genesis.Currency, genesis.Version = "EUR", 5
	})
	f.network.FinalizeBlockAfter(time.Hour, nil)
	f.network.StartFinalizing()
	flags := f.formatOwnerFlags()
	formatExport := func(transactionID string, uetrNumber int) []byte {
		return formatNamedExport(fmt.Sprint(uetrNumber), testPayment{endToEndID: transactionID, transactionID: transactionID, uetrNumber: uetrNumber})
	}
	f.requireStatuses(formatExport("online", 1), flags, "ACSC")
	testnet.Must(0, f.sendMessage(formatExport("offline", 2), flags, true))
	f.signalVersion(6)
	f.requireStatuses(formatExport("online", 1), flags, "ACSC")
	f.requireRefusal(formatExport("online", 3), flags)
	f.requireRefusal(formatExport("offline", 4), flags)
	f.requireStatuses(formatExport("later", 5), flags, "ACSC")
	f.requireRefusal(bytes.Replace(formatExport("later", 6), []byte("DE021"), []byte("DE0201"), 1), flags)
	f.requirePaidAmount(3 * 900_00)
}
