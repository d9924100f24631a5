package iso20022

import (
	"io"
	"regexp"
	"strings"
	"testing"
	"time"

	"marlowe.example/marrow/types"
)

func TestStatusesHaveTheSchemesCodes(t *testing.T) {
	const reserved, queued, rejected = types.StatusReserved, types.StatusQueued, types.StatusRejected
	cases := map[Result]string{
		{Status: reserved}: "ACSP ACSP", {Status: queued}: "PDNG PDNG", {Status: types.StatusUnknown}: "PDNG PDNG",
		{Status: types.StatusSettled}:                                       "ACSC ACSC",
		{Status: types.StatusSettled, FirstStatus: reserved}:                "ACCP ACSC",
		{Status: types.StatusTimedOut, FirstStatus: reserved}:               "RJCT RJCT AB05",
		{Status: types.StatusTimedOut, FirstStatus: queued}:                 "RJCT RJCT AB03",
		{Status: types.StatusCanceled}:                                      "RJCT RJCT DS02",
		{Status: rejected, ReasonCode: ReasonTooLate}:                       "RJCT RJCT AB06",
		{Status: rejected, Reason: "rejected_by_payee", ReasonCode: "AC04"}: "RJCT RJCT AC04",
		{Status: rejected, Reason: "insufficient_funds"}:                    "RJCT RJCT AM04",
		{Status: rejected, ReasonCode: "<closed>"}:                          "RJCT RJCT NARR",
		{Status: rejected, Reason: "paid before", IsDuplicate: true}:        "RJCT RJCT AM05",
	}
	interbank := readInstantPayment()
	customer := strings.NewReplacer("FIToFICstmrCdtTrf", "CstmrCdtTrfInitn", "<CdtTrfTxInf>", "<PmtInf><PmtInfId>p</PmtInfId><CdtTrfTxInf>",
		"</CdtTrfTxInf>", "</CdtTrfTxInf></PmtInf>").Replace(regexp.MustCompile(`<TtlIntr.*`).ReplaceAllString(interbank, ""))
	for name, reportName := range map[string]string{
		"pacs.008.001.02": "pacs.002.001.03", "pacs.008.001.08": "pacs.002.001.10", "pacs.008.001.12": "pacs.002.001.10",
		"pain.001.001.03": "pain.002.001.03", "pain.001.001.09": "pain.002.001.10", "pain.001.001.11": "pain.002.001.10",
	} {
		t.Run(name, func(t *testing.T) {
			text, isCustomer := interbank, strings.HasPrefix(name, "pain")
			if isCustomer {
				text = customer
			}
			message, _, err := parsePayment(strings.Replace(text, "pacs.008.001.08", name, 1))
			if err != nil {
				t.Fatal(err)
			}
			var reports []string
			for result, expected := range cases {
				report := captureMessage(func(w io.Writer) error { return message.WriteStatusReport(w, []Result{result}) })
				if isCustomer {
					expected = strings.Replace(expected, "ACCP", "ACSC", 1)
				}
				if actual := listTexts(report, "GrpSts|TxSts|Cd"); actual != expected {
					t.Errorf("%+v has the codes %q, expected %q", result, actual, expected)
				}
				reports = append(reports, report)
			}
			requireValidMessages(t, reportName, reports...)
		})
	}
}

func TestInstantPaymentNeedsAZonedAcceptanceTime(t *testing.T) {
	const acceptanceText = "2027-01-08T09:30:00.123+01:00"
	message, _, _ := parsePayment(readInstantPayment())
	actual, err := message.Payments[0].ParseAcceptanceTime()
	if expected := time.Date(2027, 1, 8, 8, 30, 0, 123e6, time.UTC); err != nil || !actual.Equal(expected) || !message.Payments[0].IsInstant {
		t.Errorf("payment is %+v, with the time %v and error %v", message.Payments[0], actual, err)
	}
	for text, expected := range map[string]string{"": "missing", "2027-01-08T09:30:00": "with a zone", "2027-02-30T09:30:00Z": "is not a time"} {
		message, _, _ := parsePayment(strings.Replace(readInstantPayment(), acceptanceText, text, 1))
		_, err := message.Payments[0].ParseAcceptanceTime()
		requireError(t, err, expected)
	}
}

func TestPaymentOverridesTheInstrumentOfItsHeader(t *testing.T) {
	_, payment, err := parsePayment(strings.Replace(readInstantPayment(), "</PmtId>", "</PmtId><PmtTpInf><LclInstrm><Prtry>CTRC</Prtry></LclInstrm></PmtTpInf>", 1))
	if err != nil || payment.Err != nil || payment.IsInstant {
		t.Errorf("payment is %+v, with error %v", payment, err)
	}
}
