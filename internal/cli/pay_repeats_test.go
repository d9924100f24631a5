package cli

import (
	"cmp"
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"golang.org/x/text/encoding/charmap"
	"golang.org/x/text/encoding/unicode"

	"marlowe.example/marrow/internal/node/api/apitest"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/types"
)

// testPayment is a payment of 900.00 from member 0 to member 1. Its empty fields are omitted or have defaults.
type testPayment struct {
	endToEndID, transactionID string
	uetrNumber                int
	// ageDays is the age of the requested date.
	ageDays int
	// account is the content of CdtrAcct, and trailer follows that element.
	account, trailer string
}

func (p testPayment) formatReferences() string {
	references := "<EndToEndId>" + cmp.Or(p.endToEndID, "NOTPROVIDED") + "</EndToEndId>"
	if p.transactionID != "" {
		references += "<TxId>" + p.transactionID + "</TxId>"
	}
	if p.uetrNumber != 0 {
		references += fmt.Sprintf("<UETR>00000000-0000-4000-8000-%012d</UETR>", p.uetrNumber)
	}
	return references
}

// testDate is fixed once, so that no test depends on midnight.
var testDate = time.Now()

func (p testPayment) formatDate() string {
	return testDate.AddDate(0, 0, -p.ageDays).Format(time.DateOnly)
}

func (p testPayment) formatPacs008() []byte {
	return fmt.Appendf(nil, `<Document xmlns="urn:iso:std:iso:20022:tech:xsd:pacs.008.001.08"><FIToFICstmrCdtTrf>
	<GrpHdr><MsgId>message</MsgId><NbOfTxs>1</NbOfTxs></GrpHdr><CdtTrfTxInf><PmtId>%s</PmtId>
	<IntrBkSttlmAmt Ccy="EUR">900.00</IntrBkSttlmAmt><IntrBkSttlmDt>%s</IntrBkSttlmDt>
	<DbtrAgt><FinInstnId><BICFI>AAAADEFF</BICFI></FinInstnId></DbtrAgt><CdtrAgt><FinInstnId><BICFI>BBBBDEFF</BICFI></FinInstnId></CdtrAgt>
	<CdtrAcct>%s</CdtrAcct>%s</CdtTrfTxInf></FIToFICstmrCdtTrf></Document>`,
		p.formatReferences(), p.formatDate(), cmp.Or(p.account, "<Id><IBAN>DE021</IBAN></Id>"), p.trailer)
}

func (p testPayment) formatPain001() []byte {
	return fmt.Appendf(nil, `<Document xmlns="urn:iso:std:iso:20022:tech:xsd:pain.001.001.09"><CstmrCdtTrfInitn>
	<GrpHdr><MsgId>message</MsgId><NbOfTxs>1</NbOfTxs></GrpHdr><PmtInf><PmtInfId>batch</PmtInfId><ReqdExctnDt><Dt>%s</Dt></ReqdExctnDt>
	<DbtrAcct><Id><Othr><Id>member-0/0</Id></Othr></Id></DbtrAcct><CdtTrfTxInf><PmtId>%s</PmtId>
	<Amt><InstdAmt Ccy="EUR">900.00</InstdAmt></Amt><CdtrAcct>%s</CdtrAcct>%s</CdtTrfTxInf></PmtInf></CstmrCdtTrfInitn></Document>`,
		p.formatDate(), p.formatReferences(), cmp.Or(p.account, "<Id><Othr><Id>member-1/0</Id></Othr></Id>"), p.trailer)
}

func formatRow(id, memo string) []byte {
	return []byte("id,to,amount,memo\n" + id + ",member-1,900.00," + memo + "\n")
}

// newTwoKeyFixture returns the flags of "marrow pay" with member 0's owner key, and with a payment key.
func newTwoKeyFixture(t *testing.T) (f *reportingFixture, ownerFlags, paymentKeyFlags string) {
	paymentKey := testnet.Must(types.GenerateKey())
	f = newFixtureWithGenesis(t, func(genesis *types.Genesis) {
		makeGenesisUnique(genesis)
		genesis.Currency, genesis.Members[0].PaymentKeys = "EUR", []types.PublicKey{paymentKey.PublicKey()}
	})
	f.network.FinalizeBlockAfter(time.Hour, nil) // The proof of the keys needs a block that is later than the clock.
	f.network.StartFinalizing()
	flags := f.formatOwnerFlags()
	return f, flags, flags + " --key " + f.writeKey(paymentKey)
}

func TestRewrittenIDPaysNothingAgain(t *testing.T) {
	for paidID, rewrittenID := range map[string]string{
		"1001.000000": "1001", "01.2027": "1.2027", "2027-01": "Jan-27", "27E0001": "270", "Müller-Jo\u0308rg": "Müller-Jörg",
		"pensja-£ukasz": "pensja-Łukasz", "Ñ÷åò-17": "Счет-17", "Müller": "MÃ¼ller", "Łukasz": "?ukasz",
	} {
		t.Run(rewrittenID, func(t *testing.T) {
			f, flags := newPayingFixture(t, apitest.NewTransfer(paidID, 900_00))
			for _, file := range [][]byte{formatRow(rewrittenID, ""), testPayment{endToEndID: rewrittenID}.formatPain001()} {
				f.requireOutput(ExitFailure, "pay --text-ids "+f.writeFile(file)+flags, "which is settled")
			}
			f.requirePaidAmount(900_00)
		})
	}
}

func TestSearchReadsEveryPageOfEntries(t *testing.T) {
	f, flags := newPayingFixture(t, apitest.NewTransfer("2027-01", 900_00))
	for batch := range 11 {
		f.network.FinalizeBlock(f.network.SignWithLifetime(time.Minute, apitest.NewTransfers(fmt.Sprint("batch", batch), 1000)...))
	}
	f.requireOutput(ExitFailure, "pay --text-ids "+f.writeFile(formatRow("Jan-27", ""))+flags, `"2027-01"`)
}

func TestNewIDMustBeNormalized(t *testing.T) {
	f, flags := newPayingFixture(t)
	f.requireOutput(ExitFailure, "pay "+f.writeFile(formatRow("Mu\u0308ller", ""))+flags, "normalization form NFC")
	f.requirePaidAmount(0)
}

func TestEqualPaymentsUnderNewIDsNeedNoFlag(t *testing.T) {
	f, flags := newPayingFixture(t)
	ids := []string{"1001", "1002", "rent-2027-01", "rent-2027-02", "Miete-März", "Miete-Mai", "Аренда-январь", "Аренда-февраль"}
	for _, id := range ids {
		f.runCommand(ExitSuccess, "pay "+f.writeFile(formatRow(id, "Rent"))+flags)
	}
	f.requirePaidAmount(uint64(len(ids)) * 900_00)
}

func TestByteOrderMarkOverridesTheDeclaredEncoding(t *testing.T) {
	f, flags := newPayingFixture(t)
	text := append([]byte(`<?xml version="1.0" encoding="ISO-8859-1"?>`), testPayment{endToEndID: "März"}.formatPain001()...)
	for _, encoded := range [][]byte{
		testnet.Must(charmap.ISO8859_1.NewEncoder().Bytes(text)), testnet.Must(unicode.UTF8BOM.NewEncoder().Bytes(text)),
		testnet.Must(unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().Bytes(text)),
	} {
		f.runCommand(ExitSuccess, "pay "+f.writeFile(encoded)+flags)
	}
	f.requireOutput(ExitFailure, "pay "+f.writeFile(text)+flags, "the file is UTF-8")
	f.requirePaidAmount(900_00)
}

func TestRowIsNotPaidAgainFromItsPacs008(t *testing.T) {
	for _, memo := range []string{"", "Inv. 42"} {
		t.Run(memo, func(t *testing.T) {
			f, flags := newPayingFixture(t)
			f.runCommand(ExitSuccess, "pay "+f.writeFile(formatRow("INV-42", memo))+flags)
			payment := testPayment{endToEndID: "INV-42", transactionID: "tx-1", trailer: "<RmtInf><Ustrd>Invoice 42</Ustrd></RmtInf>"}
			f.requireOutput(ExitFailure, "pay "+f.writeFile(payment.formatPacs008())+flags, "may repeat the transfer")
			f.requirePaidAmount(900_00)
		})
	}
}

func TestNewExportOfAnInterbankPaymentPaysNothingAgain(t *testing.T) {
	for _, endToEndID := range []string{"first", "reused", ""} {
		for name, exports := range map[string][2]testPayment{
			"new UETR":               {{uetrNumber: 1}, {uetrNumber: 2}},
			"new UETR and date":      {{uetrNumber: 1, ageDays: 1}, {uetrNumber: 2}},
			"added UETR, new date":   {{ageDays: 3}, {uetrNumber: 2}},
			"omitted UETR, new date": {{uetrNumber: 1, ageDays: 1}, {}},
		} {
			t.Run(endToEndID+" "+name, func(t *testing.T) {
				f, ownerFlags, paymentKeyFlags := newTwoKeyFixture(t)
				other := testPayment{endToEndID: "reused", uetrNumber: 9, account: "<Id><IBAN>DE029</IBAN></Id>"}
				for index := range exports {
					exports[index].endToEndID, exports[index].transactionID = endToEndID, "tx-1"
				}
				f.runCommand(ExitSuccess, "pay "+f.writeFile(other.formatPacs008())+ownerFlags)
				f.runCommand(ExitSuccess, "pay "+f.writeFile(exports[0].formatPacs008())+paymentKeyFlags)
				for _, flags := range []string{ownerFlags, paymentKeyFlags} {
					f.requireOutput(ExitFailure, "pay "+f.writeFile(exports[1].formatPacs008())+flags, "may repeat the transfer")
				}
				f.requirePaidAmount(2 * 900_00)
			})
		}
	}
}

func TestStandingOrdersArePaid(t *testing.T) {
	f, ownerFlags, paymentKeyFlags := newTwoKeyFixture(t)
	paymentCount := 0
	for _, order := range []struct {
		endToEndID, flags string
		intervalDays      int
	}{{"daily", ownerFlags, 1}, {"weekly", paymentKeyFlags, 7}, {"monthly", paymentKeyFlags, 30}, {"", paymentKeyFlags, 0}} {
		for remainingCount := 2; remainingCount >= 0; remainingCount-- {
			paymentCount++
			payment := testPayment{
				endToEndID: order.endToEndID, transactionID: fmt.Sprint("tx-", paymentCount), uetrNumber: paymentCount,
				ageDays: remainingCount * order.intervalDays,
			}
			f.runCommand(ExitSuccess, "pay "+f.writeFile(payment.formatPacs008())+order.flags)
		}
	}
	f.requirePaidAmount(uint64(paymentCount) * 900_00)
}

func TestPaymentUnderItsTxIDIsFoundAtAnyAge(t *testing.T) {
	const age = 40 * 24 * time.Hour
	t.Parallel()
	f := newFixtureStartingAt(t, time.Now().Add(-age))
	f.network.FinalizeBlock(f.network.SignWithLifetime(time.Minute, apitest.NewTransfer("tx-1", 900_00), apitest.NewTransfer("RENT", 900_00)))
	f.network.FinalizeBlockAfter(age+time.Hour, nil)
	f.network.StartFinalizing()
	flags := f.formatOwnerFlags()
	f.requireOutput(ExitFailure, "pay "+f.writeFile(testPayment{endToEndID: "INV-42", transactionID: "tx-1"}.formatPacs008())+flags, `"tx-1"`)
	f.runCommand(ExitSuccess, "pay "+f.writeFile(testPayment{endToEndID: "RENT", transactionID: "tx-2"}.formatPacs008())+flags)
	f.requirePaidAmount(3 * 900_00)
}

func newFixtureStartingAt(t *testing.T, start time.Time) *reportingFixture {
	network := apitest.NewNetwork(t, testnet.Config{UseRealBLS: true, Stakes: []uint64{1000_00, 1000_00}, Edit: func(genesis *types.Genesis) {
		makeGenesisUnique(genesis)
		genesis.Currency, genesis.Time = "EUR", start.Truncate(time.Second).UTC()
	}})
	return &reportingFixture{t, network, network.AddNode(apitest.Options{})}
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
		for number, expectedCode := range []int{ExitSuccess, ExitFailure} {
			payment := testPayment{endToEndID: fmt.Sprint("vendor-", index), uetrNumber: index + 1, trailer: fmt.Sprintf(template, number+1)}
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

func TestRowIsTheSameAsAMessagePaymentOnlyIfItsDetailsAgree(t *testing.T) {
	f, ownerFlags, paymentKeyFlags := newTwoKeyFixture(t)
	payment := testPayment{endToEndID: "refund", trailer: "<RmtInf><Ustrd>For Ann</Ustrd></RmtInf>"}
	f.runCommand(ExitSuccess, "pay "+f.writeFile(payment.formatPain001())+ownerFlags)
	f.requireOutput(ExitFailure, "pay "+f.writeFile(formatRow("refund", "For Bob"))+ownerFlags, "another remittance text")
	sameRow := "pay " + f.writeFile(formatRow("refund", "For Ann"))
	f.requireOutput(ExitSuccess, sameRow+ownerFlags+" --json", `"repeated_count": 1`)
	f.requireOutput(ExitFailure, sameRow+paymentKeyFlags, "--key cannot read")
	f.requireOutput(ExitFailure, sameRow+ownerFlags+" --directory "+f.writeFile([]byte("DE022,member-1\n")), "another customer")
	f.requirePaidAmount(900_00)
}

func TestRefusedFileLeavesNoEarlierResults(t *testing.T) {
	first, second := testPayment{endToEndID: "rent", ageDays: 1}.formatPain001(), testPayment{endToEndID: "rent"}.formatPain001()
	for name, test := range map[string]struct {
		paid, refused        []byte
		suffix, confirmation string
	}{
		"conflicting row":     {formatRow("rent", "January"), formatRow("rent", "February"), ".results.csv", "settled"},
		"invalid row":         {formatRow("rent", "January"), formatRow("", ""), ".results.csv", "settled"},
		"conflicting message": {first, second, ".results.xml", "ACSC"},
		"truncated message":   {first, second[:200], ".results.xml", "ACSC"},
		"empty message":       {first, nil, ".results.xml", "ACSC"},
	} {
		t.Run(name, func(t *testing.T) {
			f, flags := newPayingFixture(t)
			path := f.writeFile(test.paid)
			requireConfirmation := func(suffix string, expected bool) {
				t.Helper()
				if results, _ := os.ReadFile(path + suffix); strings.Contains(string(results), test.confirmation) != expected {
					t.Errorf("%s is %q, expected %s: %v", suffix, results, test.confirmation, expected)
				}
			}
			f.runCommand(ExitSuccess, "pay "+path+flags)
			testnet.Must(0, os.WriteFile(path, test.refused, 0o600))
			f.runCommand(ExitFailure, "pay "+path+flags)
			requireConfirmation(test.suffix, false)
			requireConfirmation(test.suffix+".previous", true)
			testnet.Must(0, os.WriteFile(path, test.paid, 0o600))
			f.runCommand(ExitSuccess, "pay "+path+flags)
			requireConfirmation(test.suffix, true)
			requireConfirmation(test.suffix+".previous", false)
		})
	}
}
