package payment

import (
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/text/encoding/unicode"

	"marlowe.example/marrow/internal/payment/directory"
	"marlowe.example/marrow/internal/payment/identity"
	"marlowe.example/marrow/internal/payment/table"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/types"
)

const (
	testDirectory = "Identifier;Account;Name;Bank\nDE07 5121 0800 1245 1261 62;acme;Acme\nDE36210501700024690959;birch/1;\n*;Cedar;;CEDRDEFF\n"
	testMessage   = `<?xml version="1.0" encoding="UTF-8"?>
<Document xmlns="urn:iso:std:iso:20022:tech:xsd:pain.001.001.09"><CstmrCdtTrfInitn>
<GrpHdr><MsgId>m</MsgId><NbOfTxs>2</NbOfTxs><CtrlSum>1253.50</CtrlSum></GrpHdr>
<PmtInf><PmtInfId>p</PmtInfId><PmtMtd>TRF</PmtMtd><CtrlSum>1253.5</CtrlSum><ReqdExctnDt><Dt>2027-01-08</Dt></ReqdExctnDt>
<DbtrAcct><Id><IBAN>DE07512108001245126162</IBAN></Id></DbtrAcct>
<CdtTrfTxInf><PmtId><EndToEndId>a</EndToEndId></PmtId><Amt><InstdAmt Ccy="EUR">1250.500</InstdAmt></Amt>
<CdtrAgt><FinInstnId><BICFI>CEDRDEFF</BICFI></FinInstnId></CdtrAgt>
<CdtrAcct><Id><IBAN>DE36210501700024690959</IBAN></Id></CdtrAcct><RmtInf><Ustrd>Grüße</Ustrd></RmtInf></CdtTrfTxInf>
<CdtTrfTxInf><PmtId><EndToEndId>b</EndToEndId></PmtId><Amt><InstdAmt Ccy="EUR"> +03. </InstdAmt></Amt>
<CdtrAgt><FinInstnId><BICFI>CEDRDEFFXXX</BICFI></FinInstnId></CdtrAgt>
<CdtrAcct><Id><Othr><Id>123456/2010</Id></Othr></Id></CdtrAcct></CdtTrfTxInf>
</PmtInf></CstmrCdtTrfInitn></Document>`
)

var (
	testOptions       = Options{Options: table.Options{Source: types.Account{Member: "acme"}, Decimals: 2, Currency: "EUR"}}
	expectedTransfers = []types.Transfer{
		{ID: "a", From: testOptions.Source, To: types.Account{Member: "birch", Number: 1}, Amount: 125050},
		{ID: "b", From: testOptions.Source, To: types.Account{Member: "cedar"}, Amount: 300},
	}
)

func readText(text string, options Options) (*File, error) {
	return Read(strings.NewReader(text), options)
}

func requireError(t *testing.T, err error, expected string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), expected) {
		t.Errorf("error is %v, expected %q", err, expected)
	}
}

func parseDirectory(text string) directory.Directory {
	return testnet.Must(table.ReadDirectory(strings.NewReader(text)))
}

func readTestMessage(text string) (*File, error) {
	options := testOptions
	options.Directory = parseDirectory(testDirectory)
	options.Now = time.Date(2027, 1, 8, 0, 0, 0, 0, time.Local)
	return readText(text, options)
}

func isEqualWithoutTag(actual, expected types.Transfer) bool {
	tag, _ := identity.ParseMemo(actual.Memo)
	expected.Memo, expected.SecondaryIDs = actual.Memo, actual.SecondaryIDs
	return actual == expected && tag != ""
}

func TestMessageFormsGiveTheSameTransfers(t *testing.T) {
	toUTF16 := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder()
	for name, text := range map[string]string{
		"plain":    testMessage,
		"Latin-1":  strings.NewReplacer("UTF-8", "ISO-8859-1", "üß", "\xfc\xdf").Replace(testMessage),
		"UTF-16":   testnet.Must(toUTF16.String(strings.Replace(testMessage, "UTF-8", "UTF-16", 1))),
		"envelope": strings.Replace(testMessage, "<Document", "<Envelope><AppHdr/><Document", 1) + "</Envelope>",
		"comment":  strings.Replace(testMessage, "1250.500", "12<!-- -->50<![CDATA[.5]]>", 1),
		"account":  strings.NewReplacer("123456/2010", "cedar/0", "CEDRDEFFXXX", "OTHRDEFF").Replace(testMessage),
	} {
		if file, err := readTestMessage(text); err != nil || !slices.EqualFunc(file.Transfers, expectedTransfers, isEqualWithoutTag) {
			t.Errorf("%s: got %+v and error %v", name, file, err)
		} else if details := string(file.Details[0]); !strings.Contains(details, "\x07Grüße\x00") {
			t.Errorf("%s: the details %q lack the remittance text", name, details)
		}
	}
}

func TestMessageErrorsNameTheCause(t *testing.T) {
	for _, test := range []struct{ original, replacement, expected string }{
		{"<NbOfTxs>2", "<NbOfTxs>3", `NbOfTxs "3", but contains 2 payments`},
		{"<NbOfTxs>2</NbOfTxs>", "", "NbOfTxs is missing"},
		{"1253.50", "1253.51", `GrpHdr has the control sum CtrlSum "1253.51", but its amounts add up to 1253.50`},
		{"1253.5<", "1253<", `PmtInf "p" has the control sum`},
		{`"EUR"`, `"JPY"`, `payment 1: line 6, id "a": currency is "JPY"`},
		{` Ccy="EUR"`, "", "@Ccy is missing"},
		{"</DbtrAcct>", "<Ccy>USD</Ccy></DbtrAcct>", `currency is "USD"`},
		{"2027-01-08", "2027-01-09", "is in the future"},
		{"2027-01-08", "08.01.2027", "is not a date"},
		{"</PmtInf>", "<IntrBkSttlmDt>2099-01-01</IntrBkSttlmDt></PmtInf>", "follows the payments"},
		{">TRF<", ">CHK<", "PmtMtd"},
		{"1250.500", "1250.501", "more than 2 decimals"},
		{"1250.500", "1,250.50", "not a decimal number"},
		{"</Amt>", `<InstdAmt Ccy="EUR">1</InstdAmt></Amt>`, "Amt/InstdAmt is repeated"},
		{"</Amt>", "<EqvtAmt/></Amt>", "Amt/EqvtAmt is not supported"},
		{">b<", ">NOTPROVIDED<", "only a unique id"},
		{">b<", ">" + strings.Repeat("b", 36) + "<", "more than 35 characters"},
		{"CEDRDEFFXXX", "CEDRDEMM123", `the creditor "123456/2010" at the bank ["CEDRDEMM123"] is not in the directory`},
		{"DE07512108001245126162", "DE00", "the debtor"},
		{"DE07512108001245126162", "DE36210501700024690959", `signs for member "acme"`},
		{"</Amt>", "</Amt><InstrForDbtrAgt>hold</InstrForDbtrAgt>", "InstrForDbtrAgt is not supported"},
		{"</Amt>", "</Amt><CdtrAgtAcct/>", "CdtrAgtAcct is not supported"},
		{"</Amt>", "</Amt><IntrmyAgt2/>", "IntrmyAgt2 is not supported"},
		{"</Amt>", `</Amt><IntrBkSttlmAmt Ccy="EUR">1</IntrBkSttlmAmt>`, "IntrBkSttlmAmt is not supported"},
		{"</Amt>", "</Amt><DbtrAcct><Id><IBAN>DE1</IBAN></Id></DbtrAcct>", "IBAN differs between the payment and its header"},
		{"</GrpHdr>", "<Authstn><Prtry>TEST</Prtry></Authstn></GrpHdr>", "Authstn/Prtry is not supported"},
		{"</GrpHdr>", "<Authstn><Cd>ILEV</Cd></Authstn></GrpHdr>", `Authstn/Cd is "ILEV"`},
		{"</GrpHdr>", "<IntrBkSttlmDt>2099-01-01</IntrBkSttlmDt></GrpHdr>", "is in the future"},
		{"</PmtInf>", "</PmtInf><SplmtryData/>", "SplmtryData is not supported"},
		{"<Document", "<AppHdr><BizSvc>TEST</BizSvc></AppHdr><Document", `BizSvc is "TEST"`},
		{"<Document", "<TstCode>T</TstCode><Document", `TstCode is "T"`},
		{"<Document", "<AppHdr><CpyDplct>COPY</CpyDplct></AppHdr><Document", "the message is a copy"},
		{"pain.001.001.09", "pain.008.001.02", "unsupported message"},
		{"</Document>", "", "truncated"},
		{"</Document>", "</Document>" + testMessage, "a second message"},
		{"Grüße", "&entity;", "malformed"},
		{"Grüße", strings.Repeat("<a>", 1000), "unexpected element"},
		{"Grüße", strings.Repeat("a", 2<<20), "exceeds the limit"},
	} {
		_, err := readTestMessage(strings.Replace(testMessage, test.original, test.replacement, 1))
		requireError(t, err, test.expected)
	}
}

func FuzzReadMessage(f *testing.F) {
	f.Add(testMessage)
	f.Fuzz(func(t *testing.T, text string) {
		file, err := readTestMessage(text)
		for index := 0; err == nil && index < len(file.Transfers); index++ {
			if transfer := file.Transfers[index]; transfer.Validate() != nil || transfer.From.Member != testOptions.Source.Member {
				t.Fatalf("accepted the invalid transfer %+v", transfer)
			}
		}
	})
}
