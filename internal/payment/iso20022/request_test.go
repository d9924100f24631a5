package iso20022

import (
	"fmt"
	"io"
	"strings"
	"testing"

	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/types"
)

const (
	testHeader     = "<GrpHdr><MsgId>m</MsgId></GrpHdr>"
	testAssignment = "<Assgnmt><Id>m</Id></Assgnmt>"
	testGroup      = "<OrgnlMsgId>o</OrgnlMsgId><OrgnlMsgNmId>pacs.008.001.02</OrgnlMsgNmId>"
	testReference  = "<OrgnlTxId>t</OrgnlTxId>"
)

var testRequests = map[string]string{
	"pacs.028.001.03": testHeader + "<OrgnlGrpInf>" + testGroup + "</OrgnlGrpInf><TxInf><StsReqId>a</StsReqId>" + testReference + "</TxInf>" +
		"<TxInf><OrgnlGrpInf><OrgnlMsgId>p</OrgnlMsgId></OrgnlGrpInf><OrgnlTxId>u</OrgnlTxId></TxInf>",
	"pacs.002.001.03": testHeader + "<OrgnlGrpInfAndSts>" + testGroup + "<GrpSts>ACCP</GrpSts></OrgnlGrpInfAndSts><TxInfAndSts>" +
		testReference + "</TxInfAndSts>",
	"pacs.002.001.10": testHeader + "<OrgnlGrpInfAndSts>" + testGroup + "<GrpSts>RJCT</GrpSts><StsRsnInf><Rsn><Cd>AC04</Cd></Rsn></StsRsnInf>" +
		"<StsRsnInf><Rsn><Cd>AC06</Cd></Rsn><AddtlInf>x</AddtlInf><AddtlInf>y</AddtlInf></StsRsnInf></OrgnlGrpInfAndSts>",
	"pacs.004.001.09": "<GrpHdr><MsgId>m</MsgId><NbOfTxs>1</NbOfTxs><TtlRtrdIntrBkSttlmAmt>3</TtlRtrdIntrBkSttlmAmt></GrpHdr><TxInf><RtrId>a</RtrId>" +
		testReference + `<RtrdIntrBkSttlmAmt Ccy="EUR">+03.00</RtrdIntrBkSttlmAmt></TxInf>`,
	"camt.056.001.01": testAssignment + "<Undrlyg><TxInf><CxlId>a</CxlId>" + testReference +
		"<CxlRsnInf><Rsn><Prtry>FRAD</Prtry></Rsn></CxlRsnInf></TxInf></Undrlyg>",
	"camt.029.001.09": testAssignment + "<Sts><Conf>CNCL</Conf></Sts><CxlDtls><TxInfAndSts>" + testReference + "</TxInfAndSts></CxlDtls>",
}

func formatRequest(name, content string) []byte {
	root := kindSchemas[Kind(name[:len(KindReturn)])].rootElement
	return fmt.Appendf(nil, `<Document xmlns="%s%s"><%s>%s</%[3]s></Document>`, namespacePrefix, name, root, content)
}

func TestRequestsAreReadAndAnswered(t *testing.T) {
	var reports []string
	for name, expected := range map[string][2]string{
		"pacs.028.001.03": {"a o t false; m/2 p u false;", "o PDNG AG09 p PDNG AG09"},
		"pacs.002.001.03": {"m/1 o t true;", "o PDNG AG09"},
		"pacs.002.001.10": {"m/1 o false AC04 x y;", "o PDNG AG09"},
		"pacs.004.001.09": {"a t false MS03 3 EUR;", "m PDNG a PDNG AG09"},
		"camt.056.001.01": {"a t false FRAD;", "m PDNG a PDNG AG09"},
		"camt.029.001.09": {"m/1 t true;", "m PDNG m/1 PDNG AG09"},
	} {
		request := testnet.Must(ParseRequest(formatRequest(name, testRequests[name])))
		var actions string
		var results []Result
		for _, a := range request.Actions {
			text := fmt.Sprintln(a.ID, a.OriginalMessageID, a.TransactionID, a.IsAccepted, a.ReasonCode, a.ReasonText, a.Amount, a.Currency)
			actions += " " + strings.Join(strings.Fields(text), " ") + ";"
			results = append(results, Result{Status: types.StatusUnknown})
		}
		report := captureMessage(func(w io.Writer) error { return request.WriteStatusReport(w, results) })
		if actual := [2]string{actions[1:], listTexts(report, "OrgnlMsgId|GrpSts|OrgnlInstrId|TxSts|Cd")}; actual != expected {
			t.Errorf("%s: the actions and the report are %q, expected %q", name, actual, expected)
		}
		reports = append(reports, report)
	}
	requireValidMessages(t, "pacs.002.001.10", reports...)
}

func TestRequestErrorsNameTheCause(t *testing.T) {
	const answer, payback, recall = "pacs.002.001.03", "pacs.004.001.09", "camt.056.001.01"
	for _, test := range []struct{ name, original, replacement, expected string }{
		{answer, "ACCP", "PDNG", `GrpSts is "PDNG", expected RJCT to reject`},
		{answer, "ACCP", "ACTC", `GrpSts is "ACTC"`},
		{answer, "ACCP", "PART", `GrpSts is "PART"`},
		{answer, "ACCP", "", "TxSts is missing"},
		{answer, testReference, "<TxSts>RJCT</TxSts>", "contradicts"},
		{answer, testReference, "<TxSts>ACCP</TxSts><TxSts>RJCT</TxSts>", "TxSts is repeated"},
		{answer, testReference, "<OrgnlUETR>7</OrgnlUETR>", "not a version 4 UUID"},
		{answer, ">t<", ">" + strings.Repeat("t", 36) + "<", "more than 35 characters"},
		{answer, "pacs.008.001.02", "pacs.004.001.09", `OrgnlMsgNmId is "pacs.004.001.09"`},
		{answer, ">m<", "><", "MsgId is missing"},
		{answer, "pacs.002.001.03", "pacs.002.001.02", "expected a version from pacs.002.001.03"},
		{answer, "pacs.002.001.03", "camt.053.001.08", "unsupported message"},
		{answer, "pacs.002.001.03", "pacs.008.001.08", "expected one that refers to earlier payments"},
		{answer, "</Document>", "", "truncated"},
		{answer, "</Document>", "</Document><Document/>", "a second message"},
		{answer, "<Document", "<CpyDplct>COPY</CpyDplct><Document", "is a copy"},
		{answer, "</Document>", "</Document>" + strings.Repeat(" ", MaxRequestBytes), "the limit is"},
		{"pacs.002.001.10", "AC04", "closed", "not a code of four"},
		{payback, testReference, "", "names no payment"},
		{payback, "+03.00", "3,00", "not a positive decimal number"},
		{payback, "+03.00", "0", "not a positive decimal number"},
		{payback, "+03.00", "4", "TtlRtrdIntrBkSttlmAmt"},
		{payback, ` Ccy="EUR"`, "", "@Ccy is missing"},
		{payback, "<NbOfTxs>1", "<NbOfTxs>2", "NbOfTxs"},
		{payback, "TxInf>", "OrgnlGrpInf>", "no element TxInf"},
		{recall, "</Undrlyg>", "</Undrlyg><Undrlyg><OrgnlGrpInfAndCxl/></Undrlyg>", "Undrlyg has no TxInf"},
		{"camt.029.001.09", "CNCL", "PDCR", `Sts/Conf is "PDCR"`},
	} {
		text := strings.ReplaceAll(string(formatRequest(test.name, testRequests[test.name])), test.original, test.replacement)
		_, err := ParseRequest([]byte(text))
		requireError(t, err, test.expected)
	}
}

func FuzzParseRequest(f *testing.F) {
	for name, content := range testRequests {
		f.Add(formatRequest(name, content))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		request, err := ParseRequest(data)
		if err != nil {
			return
		}
		if kind, err := DetectKind(data); err != nil || kind != request.Kind || len(request.Actions) == 0 {
			t.Errorf("request is %+v, but the kind is %q with error %v", request, kind, err)
		}
	})
}
