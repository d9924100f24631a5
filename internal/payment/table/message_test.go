package table

import (
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/text/encoding/unicode"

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

func parseDirectory(text string) Directory {
	return testnet.Must(ReadDirectory(strings.NewReader(text)))
}

func readTestMessage(text string) (*File, error) {
	options := testOptions
	options.Directory = parseDirectory(testDirectory)
	options.Now = time.Date(2027, 1, 8, 0, 0, 0, 0, time.Local)
	return readText(text, options)
}

func isEqualWithoutTag(actual, expected types.Transfer) bool {
	expected.Memo = actual.Memo
	return actual == expected && tagPattern.MatchString(actual.Memo)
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
		} else if details := string(file.identities[0].details); !strings.Contains(details, "\x07Grüße\x00") {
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
		{">b<", ">a<", `payment 2: duplicate id "a", first used in payment 1`},
		{">b<", ">NOTPROVIDED<", "only a unique id"},
		{">b<", ">" + strings.Repeat("b", 36) + "<", "more than 35 characters"},
		{"CEDRDEFFXXX", "CEDRDEFF123", `the creditor "123456/2010" at the bank ["CEDRDEFF123"] is not in the directory`},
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

func TestDirectoryErrorsNameRowAndCause(t *testing.T) {
	for text, expected := range map[string]string{
		"identifier,account\n":                         "no entry",
		"BANKDEFF,acme\nbankdeffxxx,birch\n":           `row 2: identifier "BANKDEFF" maps to both acme/0 and birch/0`,
		"identifier,account,status\nDE1,acme,closed\n": `row 2: column 3 has "closed"`,
		"*,acme\n":                   `row 1: bank is ""`,
		"DE1,acme/41\nDE2,acme/4":    "row 2: the file ends with",
		"identifier,account\nDE1,\n": "row 2: expected an identifier and an account",
	} {
		_, err := ReadDirectory(strings.NewReader(text))
		requireError(t, err, expected)
	}
}
