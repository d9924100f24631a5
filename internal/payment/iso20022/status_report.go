package iso20022

import (
	"cmp"
	"fmt"
	"io"
	"strconv"

	"marlowe.example/marrow/types"
)

// StatusReportMarker occurs near the start of every status report.
const StatusReportMarker = "PmtStsRpt>"

const maxInformationCharacters = 105

// WriteStatusReport writes the pain.002 or pacs.002 that answers m. results has one element per payment.
func (m *Message) WriteStatusReport(output io.Writer, results []Result) error {
	if len(results) != len(m.Payments) {
		return fmt.Errorf("the message has %d payments, but results has %d elements", len(m.Payments), len(results))
	}
	w := m.startReport(output, m.getGroupStatusCode(results), Result{})
	writePayments := func(start, end int) {
		for index := start; index < end; index++ {
			payment := &m.Payments[index]
			w.openElement("TxInfAndSts")
			w.writeStatus(payment.References, results[index])
			w.writeAcceptanceTime(payment.AcceptanceText)
			w.closeElement()
		}
	}
	if m.isInterbank() {
		writePayments(0, len(results))
	}
	for _, b := range m.batches {
		w.openElement("OrgnlPmtInfAndSts")
		w.writeElement("OrgnlPmtInfId", formatReference(b.id))
		w.writeElement("PmtInfSts", m.getGroupStatusCode(results[b.start:b.end]))
		writePayments(b.start, b.end)
		w.closeElement()
	}
	return w.closeDocument()
}

// getGroupStatusCode returns ACCP only between banks. To a customer, that code does not mean settled.
func (m *Message) getGroupStatusCode(results []Result) string {
	code := getGroupStatusCode(results)
	if code == statusConfirmed && !m.isInterbank() {
		return statusSettled
	}
	return code
}

// WriteGroupStatus writes a status report with one result for the whole message.
func (m *Message) WriteGroupStatus(output io.Writer, result Result) error {
	return m.startReport(output, result.getStatusCode(), result).closeDocument()
}

// startReport writes the headers, with the reason of groupResult.
func (m *Message) startReport(output io.Writer, status string, groupResult Result) *documentWriter {
	name, rootElement := "pain.002.001.10", "CstmrPmtStsRpt"
	if m.isInterbank() {
		name, rootElement = "pacs.002.001.10", kindSchemas[KindStatusReport].rootElement
	}
	if !m.hasUETR() {
		name = name[:len(name)-2] + "03"
	}
	w := startDocument(output, name, rootElement)
	w.writeNewGroupHeader()
	w.openOriginalGroup("OrgnlGrpInfAndSts", m.ID, m.Name)
	w.writeElement("OrgnlNbOfTxs", strconv.Itoa(len(m.Payments)))
	w.writeElement("GrpSts", status)
	w.writeReason("StsRsnInf", groupResult.getReasonCode(), groupResult.Reason)
	w.closeElement()
	return w
}

// WriteStatusReport writes the pacs.002 that answers r. results has one element per action. For a pacs.028 or a
// pacs.002 they are those of the original payments, and otherwise those of the actions, which OrgnlInstrId identifies.
func (r *Request) WriteStatusReport(output io.Writer, results []Result) error {
	if len(results) != len(r.Actions) {
		return fmt.Errorf("the message has %d transactions, but results has %d elements", len(r.Actions), len(results))
	}
	w := startMessage(output, KindStatusReport)
	w.writeNewGroupHeader()
	isAboutOriginal := r.Kind == KindStatusRequest || r.Kind == KindStatusReport
	if !isAboutOriginal {
		w.openOriginalGroup("OrgnlGrpInfAndSts", r.ID, r.Name)
		w.writeElement("GrpSts", getGroupStatusCode(results))
		w.closeElement()
	} else if len(results) == 1 {
		w.writePaymentGroup(r.Actions[0].OriginalMessageID, r.Actions[0].OriginalMessageName, results[0])
	}
	for index, result := range results {
		action := &r.Actions[index]
		references := action.References
		if w.openElement("TxInfAndSts"); !isAboutOriginal {
			references.InstructionID = action.ID
		} else if len(results) > 1 {
			w.openOriginalGroup("OrgnlGrpInf", action.OriginalMessageID, action.OriginalMessageName)
			w.closeElement()
		}
		if result.Status == types.StatusUnknown {
			result.ReasonCode = cmp.Or(result.ReasonCode, ReasonNotReceived)
		}
		w.writeStatus(references, result)
		w.writeElement("ClrSysRef", action.ClearingReference)
		w.closeElement()
	}
	return w.closeDocument()
}

// writePaymentGroup quotes the message of one payment. That can have others, so it is never rejected as a whole.
func (w *documentWriter) writePaymentGroup(messageID, messageName string, result Result) {
	if w.openOriginalGroup("OrgnlGrpInfAndSts", messageID, messageName); result.isConfirmed() {
		w.writeElement("GrpSts", statusConfirmed)
	}
	w.closeElement()
}

// openOriginalGroup takes an empty messageName for that of a credit transfer.
func (w *documentWriter) openOriginalGroup(element, messageID, messageName string) {
	if messageName == "" {
		messageName = KindCreditTransfer.formatWrittenName()
	}
	w.openElement(element)
	w.writeElement("OrgnlMsgId", formatReference(messageID))
	w.writeElement("OrgnlMsgNmId", formatReference(messageName))
}

// writeReferences writes the children of PmtId, with prefix before their names.
func (w *documentWriter) writeReferences(prefix string, r References) {
	w.writeElement(prefix+"InstrId", truncateText(r.InstructionID, maxReferenceCharacters))
	w.writeElement(prefix+"EndToEndId", truncateText(r.EndToEndID, maxReferenceCharacters))
	w.writeElement(prefix+"TxId", truncateText(r.TransactionID, maxReferenceCharacters))
	if IsUETR(r.UETR) {
		w.writeElement(prefix+"UETR", r.UETR)
	}
}

func (w *documentWriter) writeStatus(references References, result Result) {
	w.writeReferences("Orgnl", references)
	w.writeElement("TxSts", result.getStatusCode())
	w.writeReason("StsRsnInf", result.getReasonCode(), result.Reason)
}

// writeReason writes nothing if code and text are empty. A code of another form than the external ones joins the text.
func (w *documentWriter) writeReason(element, code, text string) {
	if code == "" && text == "" {
		return
	} else if code != "" && !reasonCodePattern.MatchString(code) {
		code, text = "", code+" "+text
	}
	w.openElement(element)
	w.writeElement("Rsn/Cd", cmp.Or(code, reasonNarrative))
	for _, part := range splitText(text, maxInformationCharacters) {
		w.writeElement("AddtlInf", part)
	}
	w.closeElement()
}

// writeAcceptanceTime writes text as the sender has spelled it, if it is valid.
func (w *documentWriter) writeAcceptanceTime(text string) {
	if _, err := parseAcceptanceTime(text); err == nil {
		w.writeElement(acceptancePath, text)
	}
}
