package iso20022

import (
	"io"

	"marlowe.example/marrow/types"
)

// StatusReportMarker occurs near the start of every status report.
const StatusReportMarker = "PmtStsRpt>"

const maxInformationCharacters = 105

// Codes of the external code sets for statuses and their reasons.
const (
	statusSettled           = "ACSC"
	statusRejected          = "RJCT"
	statusPending           = "PDNG"
	statusPartlyAccepted    = "PART"
	reasonInsufficientFunds = "AM04"
	reasonDuplication       = "AM05"
	reasonNarrative         = "NARR"
)

// Result is what is known about one payment.
type Result struct {
	Status types.Status
	Reason string
	// IsDuplicate says that another payment or message has used one of the payment's IDs.
	IsDuplicate bool
}

// getStatusCode reports an expired payment as pending, because the next run of its file pays it.
func (r Result) getStatusCode() string {
	switch {
	case r.Status == types.StatusSettled:
		return statusSettled
	case r.Status == types.StatusRejected || r.IsDuplicate:
		return statusRejected
	}
	return statusPending
}

func getGroupStatusCode(results []Result) string {
	hasCode := map[string]bool{}
	for _, result := range results {
		hasCode[result.getStatusCode()] = true
	}
	switch {
	case len(hasCode) == 1:
		return results[0].getStatusCode()
	case hasCode[statusSettled]:
		return statusPartlyAccepted
	}
	return statusPending
}

type statusReason struct {
	Code        string   `xml:"Rsn>Cd"`
	Information []string `xml:"AddtlInf"`
}

func (r Result) buildReason() *statusReason {
	code := reasonNarrative
	switch {
	case r.Reason == "":
		return nil
	case r.IsDuplicate:
		code = reasonDuplication
	case r.Reason == types.OutcomeInsufficientFunds.Reason():
		code = reasonInsufficientFunds
	}
	return &statusReason{Code: code, Information: splitText(r.Reason, maxInformationCharacters)}
}

type groupStatus struct {
	MessageID    string        `xml:"OrgnlMsgId"`
	MessageName  string        `xml:"OrgnlMsgNmId"`
	PaymentCount int           `xml:"OrgnlNbOfTxs"`
	Status       string        `xml:"GrpSts"`
	Reason       *statusReason `xml:"StsRsnInf"`
}

type paymentStatus struct {
	References
	Status string        `xml:"TxSts"`
	Reason *statusReason `xml:"StsRsnInf"`
}

// WriteStatusReport writes the pain.002 or pacs.002 that answers m. results has one element per payment.
func (m *Message) WriteStatusReport(output io.Writer, results []Result) error {
	w := m.startReport(output, getGroupStatusCode(results), nil)
	writePayments := func(start, end int) {
		for index := start; index < end; index++ {
			result := results[index]
			w.writeElement("TxInfAndSts", paymentStatus{m.references[index], result.getStatusCode(), result.buildReason()})
		}
	}
	if m.isInterbank {
		writePayments(0, len(results))
	}
	for _, b := range m.batches {
		w.openElement("OrgnlPmtInfAndSts")
		w.writeElement("OrgnlPmtInfId", formatReference(b.id))
		w.writeElement("PmtInfSts", getGroupStatusCode(results[b.start:b.end]))
		writePayments(b.start, b.end)
		w.closeElement()
	}
	return w.closeDocument()
}

// WriteGroupStatus writes a status report with one result for the whole message.
func (m *Message) WriteGroupStatus(output io.Writer, result Result) error {
	return m.startReport(output, result.getStatusCode(), result.buildReason()).closeDocument()
}

func (m *Message) startReport(output io.Writer, status string, reason *statusReason) *documentWriter {
	rootElement := "CstmrPmtStsRpt"
	if m.isInterbank {
		rootElement = "FIToFIPmtStsRpt"
	}
	w := startDocument(output, m.reportName, rootElement)
	w.writeElement("OrgnlGrpInfAndSts", groupStatus{formatReference(m.id), m.Name, len(m.references), status, reason})
	return w
}
