package iso20022

import (
	"cmp"
	"io"
	"maps"
	"time"
	"unicode/utf8"

	"marlowe.example/marrow/types"
)

// Codes of the answer to a recall.
const (
	recallAccepted        = "ACCR"
	recallRejected        = "RJCR"
	recallConfirmed       = "CNCL"
	recallPartlyConfirmed = "PECR"
)

// LedgerPayment is a transfer or a hold, as the messages of an inbox describe it.
type LedgerPayment struct {
	// MessageID has at most 35 characters. It is the MsgId and the ClrSysRef of the pacs.008, which answers quote.
	// If it is empty, a Notice quotes the MsgId in Details, under which the payer knows the payment.
	MessageID string
	// ID is the payer's ID on the ledger.
	ID       string
	From, To types.Account
	// Amount is in the syntax of types.FormatAmount. It is empty for an unknown original of a Notice.
	Amount, Currency string
	// Memo is the remittance text of a payment without readable Details.
	Memo string
	// Time is that of the payment's block.
	Time time.Time
	// Deadline is zero unless the payment is a hold.
	Deadline time.Time
	// Details are nil if the payment has none. They are the payer's claim, and are not modified.
	Details Details
}

// Notice is a later event of a payment: its final status, a return, a recall, or the answer to a recall.
type Notice struct {
	// MessageID has at most 35 characters. It is also the default of ID, the RtrId, CxlId, CxlStsId or StsId.
	MessageID, ID string
	// Time is that of the event's block.
	Time     time.Time
	Original *LedgerPayment
	// Amount is what a return pays, in the syntax of types.FormatAmount.
	Amount                 string
	ReasonCode, ReasonText string
	// IsAccepted is the answer to a recall.
	IsAccepted bool
}

// setPayment makes p the source of w's schema nodes. It returns p's references, and what they cannot express.
func (w *documentWriter) setPayment(p *LedgerPayment) (references References, notes []string) {
	w.details = make(Details, len(p.Details))
	maps.Copy(w.details, p.Details)
	w.details.setDefaults(p.From, p.To, p.Memo, p.Details != nil)
	notes = []string{w.details.setDefaultReference(p.ID), w.details[causeKey]}
	for _, path := range referencePaths {
		if text := w.details[path]; utf8.RuneCountInString(text) > maxReferenceCharacters {
			notes = append(notes, path+": "+text)
		}
	}
	return w.details.getReferences(), notes
}

// writeMember identifies a member of the network as one of a clearing system.
func (w *documentWriter) writeMember(element string, account types.Account) {
	w.writeElement(element+memberIDSuffix, account.Member)
}

func (w *documentWriter) writeDate(path string, instant time.Time) {
	if !instant.IsZero() {
		w.writeElement(path, instant.UTC().Format(time.DateOnly))
	}
}

// writeSettlementHeader writes the GrpHdr of a message with only p. totalElement has its amount.
func (w *documentWriter) writeSettlementHeader(messageID, totalElement string, p *LedgerPayment) {
	w.openGroupHeader(messageID, p.Time)
	w.writeElement("NbOfTxs", "1")
	w.writeAmount(totalElement, p.Currency, p.Amount)
	w.writeDate("IntrBkSttlmDt", p.Time)
	w.writeElement("SttlmInf/SttlmMtd", "CLRG")
	if !p.Deadline.IsZero() {
		w.writeElement(instrumentPaths[0], instantCode)
	}
	w.writeMember("InstgAgt", p.From)
	w.writeMember("InstdAgt", p.To)
	w.closeElement()
}

// WriteCreditTransfer writes p as a pacs.008. A hold has the local instrument INST, and its deadline in RjctTm.
// The same p gives the same bytes.
func WriteCreditTransfer(output io.Writer, p *LedgerPayment) error {
	w := startMessage(output, KindCreditTransfer)
	references, notes := w.setPayment(p)
	w.writeSettlementHeader(p.MessageID, "TtlIntrBkSttlmAmt", p)
	w.openElement(paymentElement)
	w.openElement("PmtId")
	w.writeReferences("", references)
	w.writeClearingReference("ClrSysRef", p)
	w.closeElement()
	w.writeAmount("IntrBkSttlmAmt", p.Currency, p.Amount)
	acceptanceText := w.details[acceptancePath]
	if !p.Deadline.IsZero() {
		w.writeElement("SttlmTmReq/RjctTm", p.Deadline.UTC().Format("15:04:05.000Z"))
		if _, err := parseAcceptanceTime(acceptanceText); err != nil {
			acceptanceText = p.Time.UTC().Format(timeLayout)
		}
	}
	w.writeAcceptanceTime(acceptanceText)
	w.writeElement("ChrgBr", "SLEV")
	w.writeNode(writeTransferParties)
	for _, note := range append(notes, w.invalidFields...) {
		w.writeElement("InstrForCdtrAgt/InstrInf", truncateText(note, maxTextCharacters))
	}
	w.writeNode(writeRemittance)
	return w.closeDocument()
}

// getMessageID returns the MsgId that a Notice quotes.
func (p *LedgerPayment) getMessageID() string { return cmp.Or(p.MessageID, p.Details["MsgId"]) }

// openTransaction opens element, and writes the ID of n and the message of its original, whose references it returns.
func (w *documentWriter) openTransaction(element, idElement string, n *Notice) References {
	references, _ := w.setPayment(n.Original)
	w.openElement(element)
	w.writeElement(idElement, formatReference(cmp.Or(n.ID, n.MessageID)))
	w.openOriginalGroup("OrgnlGrpInf", n.Original.getMessageID(), "")
	w.closeElement()
	return references
}

func (w *documentWriter) writeClearingReference(element string, p *LedgerPayment) {
	w.writeElement(element, truncateText(p.MessageID, maxReferenceCharacters))
}

// writeOriginalSettlement omits an amount that the schema does not allow. Any member can recall an unpaid one of any size.
func (w *documentWriter) writeOriginalSettlement(p *LedgerPayment) {
	if _, err := newAmount(p.Currency, p.Amount); err == nil && p.Amount != "" {
		w.writeAmount("OrgnlIntrBkSttlmAmt", p.Currency, p.Amount)
	}
	w.writeDate("OrgnlIntrBkSttlmDt", p.Time)
}

// writeOriginal writes the elements from OrgnlInstrId to OrgnlIntrBkSttlmDt of a pacs.004 or a camt.056.
func (w *documentWriter) writeOriginal(references References, p *LedgerPayment) {
	w.writeReferences("Orgnl", references)
	w.writeClearingReference("OrgnlClrSysRef", p)
	w.writeOriginalSettlement(p)
}

func (w *documentWriter) writeAssignment(n *Notice, sender, recipient types.Account) {
	w.openElement("Assgnmt")
	w.writeElement("Id", formatReference(n.MessageID))
	w.writeMember("Assgnr/Agt", sender)
	w.writeMember("Assgne/Agt", recipient)
	w.writeTime("CreDtTm", n.Time)
	w.closeElement()
}

// WriteReturn writes n as a pacs.004 from the original's payee to its payer.
func WriteReturn(output io.Writer, n *Notice) error {
	w, original := startMessage(output, KindReturn), n.Original
	w.writeSettlementHeader(n.MessageID, "TtlRtrdIntrBkSttlmAmt",
		&LedgerPayment{From: original.To, To: original.From, Amount: n.Amount, Currency: original.Currency, Time: n.Time})
	w.writeOriginal(w.openTransaction("TxInf", "RtrId", n), original)
	w.writeAmount("RtrdIntrBkSttlmAmt", original.Currency, n.Amount)
	w.writeReason("RtrRsnInf", cmp.Or(n.ReasonCode, ReasonNotSpecified), n.ReasonText)
	w.writeNode(writeOriginalTransaction)
	return w.closeDocument()
}

// WriteRecall writes n as a camt.056 from the original's payer to its payee.
func WriteRecall(output io.Writer, n *Notice) error {
	w := startMessage(output, KindRecall)
	w.writeAssignment(n, n.Original.From, n.Original.To)
	w.openElement("Undrlyg")
	w.writeOriginal(w.openTransaction("TxInf", "CxlId", n), n.Original)
	w.writeReason("CxlRsnInf", n.ReasonCode, n.ReasonText)
	w.writeNode(writeOriginalTransaction)
	return w.closeDocument()
}

// WriteRecallAnswer writes n as a camt.029 from the original's payee to its payer.
func WriteRecallAnswer(output io.Writer, n *Notice) error {
	confirmation, status := recallRejected, recallRejected
	if n.IsAccepted {
		confirmation, status = recallConfirmed, recallAccepted
	}
	w := startMessage(output, KindRecallAnswer)
	w.writeAssignment(n, n.Original.To, n.Original.From)
	w.writeElement("Sts/Conf", confirmation)
	w.openElement("CxlDtls")
	references := w.openTransaction("TxInfAndSts", "CxlStsId", n)
	// Only this message has OrgnlClrSysRef before OrgnlUETR.
	w.writeReferences("Orgnl", References{references.InstructionID, references.EndToEndID, references.TransactionID, ""})
	w.writeClearingReference("OrgnlClrSysRef", n.Original)
	w.writeReferences("Orgnl", References{UETR: references.UETR})
	w.writeElement("TxCxlSts", status)
	w.writeReason("CxlStsRsnInf", n.ReasonCode, n.ReasonText)
	w.writeOriginalSettlement(n.Original)
	w.writeNode(writeOriginalTransaction)
	return w.closeDocument()
}

// WritePaymentStatus writes result as a pacs.002 about n.Original. It ignores the reason of n.
func WritePaymentStatus(output io.Writer, n *Notice, result Result) error {
	w := startMessage(output, KindStatusReport)
	references, _ := w.setPayment(n.Original)
	w.openGroupHeader(n.MessageID, n.Time)
	w.closeElement()
	w.writePaymentGroup(n.Original.getMessageID(), "", result)
	w.openElement("TxInfAndSts")
	w.writeElement("StsId", formatReference(cmp.Or(n.ID, n.MessageID)))
	w.writeStatus(references, result)
	w.writeAcceptanceTime(w.details[acceptancePath])
	w.writeClearingReference("ClrSysRef", n.Original)
	w.writeNode(writeOriginalTransaction)
	return w.closeDocument()
}

// WriteSystemEvent writes an admi.004 in place of an event that its own message cannot express.
func WriteSystemEvent(output io.Writer, cursor, description string) error {
	const maxDescriptionCharacters = 1000
	w := startDocument(output, "admi.004.001.02", "SysEvtNtfctn")
	w.openElement("EvtInf")
	w.writeElement("EvtCd", reasonNarrative)
	w.writeElement("EvtParam", formatReference(cursor))
	w.writeElement("EvtDesc", truncateText(description, maxDescriptionCharacters))
	return w.closeDocument()
}
