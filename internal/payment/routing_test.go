package payment

import (
	"fmt"
	"strings"
	"testing"
	"time"
)

func formatAgent(element, bank string) string {
	identifier := "<BICFI>" + bank + "</BICFI>"
	if system, id, isMember := strings.Cut(bank, ":"); isMember {
		identifier = fmt.Sprintf("<ClrSysMmbId><ClrSysId><Cd>%s</Cd></ClrSysId><MmbId>%s</MmbId></ClrSysMmbId>", system, id)
	}
	return fmt.Sprintf("<%s><FinInstnId>%s</FinInstnId></%[1]s>", element, identifier)
}

func formatCreditor(bank, accountNumber string) string {
	return formatAgent("CdtrAgt", bank) + "<CdtrAcct><Id><Othr><Id>" + accountNumber + "</Id></Othr></Id></CdtrAcct>"
}

func TestIdentifiersResolveWithinTheirTypeAndScope(t *testing.T) {
	options := testOptions
	options.Directory = parseDirectory("ACMEDEFF,acme\nBIRCDEFF,birch\n123,birch/4,BIRCDEFF\nCEDRDEFF,cedar\n" +
		"USABA:777,delta\n*,elder/2,ELDRDEFF\n555,fir\nPRXY:ann,elder/7,ELDRDEFF\nBIRCDEFF900,delta/9\n8,elder/8,ELDRDEFF500\n")
	atCedar, viaBirch := formatCreditor("CEDRDEFF", "123"), formatAgent("InstdAgt", "BIRCDEFF")
	for _, test := range []struct{ header, payment, expected string }{
		{"", formatCreditor("BIRCDEFFXXX", "123"), "pays birch/4"},
		{"", viaBirch + formatCreditor("BIRCDEFF", "123"), "pays birch/4"},
		{"", atCedar, "pays cedar/0"},
		{"", formatCreditor("CEDRDEFF500", "123"), "pays cedar/0"},
		{"", formatCreditor("ELDRDEFF500", "123"), "pays elder/2"},
		{"", viaBirch + formatCreditor("BIRCDEFF500", "123"), "pays birch/4"},
		{"", formatAgent("InstdAgt", "BIRCDEFF500") + atCedar, "pays birch/0"},
		{"", formatCreditor("BIRCDEFF900", "123"), "pays delta/9"},
		{"", formatCreditor("ELDRDEFF500", "8"), "pays elder/8"},
		{"", formatCreditor("OTHRDEFF500", "123"), "is not in the directory"},
		{"", formatCreditor("ELDRDEFF", "123"), "pays elder/2"},
		{"", formatCreditor("USABA:777", "123"), "pays delta/0"},
		{"", formatCreditor("DEBLZ:777", "123"), "is not in the directory"},
		{"", formatCreditor("DEBLZ:555", "123"), "is not in the directory"},
		{"", formatCreditor("BIRCDEFF", "124"), "is not in the directory"},
		{"", formatCreditor("CEDRDEFF", "555"), "its directory row has no bank"},
		{"", formatCreditor("CEDRDEFF", "BIRCDEFF"), "its directory row has no bank"},
		{"", formatCreditor("CEDRDEFF", "birch/4"), `is member "cedar"`},
		{"", formatCreditor("CEDRDEFF", "CEDAR/4"), "pays cedar/4"},
		{"", formatCreditor("CEDRDEFF", "AB12/4"), "pays cedar/0"},
		{"", strings.Replace(formatCreditor("CEDRDEFF", "cedar/4"), "</Othr>", "<Issr>Marrow</Issr></Othr>", 1), "pays cedar/4"},
		{"", strings.Replace(formatCreditor("ELDRDEFF", "NOTPROVIDED"), "</CdtrAcct>", "<Prxy><Id>ann</Id></Prxy></CdtrAcct>", 1), "pays elder/7"},
		{"", viaBirch + atCedar, "pays birch/0"},
		{viaBirch, atCedar, "pays birch/0"},
		{"", formatAgent("IntrmyAgt1", "BIRCDEFF") + atCedar, "pays birch/0"},
		{"", formatAgent("InstdAgt", "OTHRDEFF") + atCedar, `InstdAgt ["OTHRDEFF"] settles for the creditor`},
		{viaBirch, formatAgent("InstdAgt", "USABA:1") + atCedar, "InstdAgt differs"},
		{formatAgent("InstgAgt", "CEDRDEFF"), atCedar, `from is cedar/0, but the key signs for member "acme"`},
		{"<SttlmInf><SttlmMtd>COVE</SttlmMtd></SttlmInf>", atCedar, `SttlmMtd is "COVE"`},
		{"<SttlmInf><ClrSys><Cd>TGT</Cd></ClrSys></SttlmInf>", atCedar, "SttlmInf/ClrSys/Cd is not supported"},
		{"<SttlmInf><ClrSys><Prtry>MARROW</Prtry></ClrSys></SttlmInf>", atCedar, "pays cedar/0"},
		{"<SttlmInf><SttlmAcct/></SttlmInf>", atCedar, "SttlmInf/SttlmAcct is not supported"},
	} {
		file, err := readText(fmt.Sprintf(`<Document xmlns="pacs.008.001.08"><FIToFICstmrCdtTrf>
			<GrpHdr><MsgId>m</MsgId><NbOfTxs>1</NbOfTxs>%s</GrpHdr><CdtTrfTxInf><PmtId><EndToEndId>a</EndToEndId></PmtId>
			<IntrBkSttlmAmt Ccy="EUR">1</IntrBkSttlmAmt>%s%s</CdtTrfTxInf></FIToFICstmrCdtTrf></Document>`,
			test.header, formatAgent("DbtrAgt", "ACMEDEFF"), test.payment), options)
		if err == nil {
			err = fmt.Errorf("pays %v", file.Transfers[0].To)
		}
		requireError(t, err, test.expected)
	}
}

func TestBankRowDoesNotCoverCustomerPayments(t *testing.T) {
	options := testOptions
	options.Directory = parseDirectory("DE07512108001245126162,acme\nCEDRDEFF,cedar\n")
	_, err := readText(strings.Replace(testMessage, "<ReqdExctnDt><Dt>2027-01-08</Dt></ReqdExctnDt>", "", 1), options)
	requireError(t, err, `"DE36210501700024690959" at the bank ["CEDRDEFF"] is not in the directory`)
}

func TestAccountNumberDoesNotResolveAsAClearingMemberID(t *testing.T) {
	options := testOptions
	// 50010517 is the clearing member ID of delta, and also the number of an account at cedar.
	options.Directory = parseDirectory(testDirectory + "50010517;delta;\n")
	options.Now = time.Date(2027, 1, 8, 0, 0, 0, 0, time.Local)
	file, err := readText(strings.Replace(testMessage, "123456/2010", "50010517", 1), options)
	if err == nil && file.Transfers[1].To.Member != "cedar" {
		t.Errorf("the payment with CdtrAgt CEDRDEFFXXX goes to %v, expected cedar/0 or an error", file.Transfers[1].To)
	}
}
