package payfile

import (
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"slices"
	"strings"
	"time"

	"marlowe.example/marrow/client/details"
	"marlowe.example/marrow/internal/cli/iso20022"
	"marlowe.example/marrow/types"
)

// A tag changes with any descriptive element, so it cannot show that two exports are one payment. A payment with a
// UETR or a TxId therefore has a fingerprint as the label of its details, which every key can read.
// The ledger stores it, so its derivation in docs/formats.md must never change.

type shortDigest [4]byte

func computeShortDigest(fields ...string) shortDigest {
	digest := sha256.Sum256([]byte(strings.Join(fields, "\x00")))
	return shortDigest(digest[:])
}

func (d shortDigest) String() string { return hex.EncodeToString(d[:]) }

type fingerprint struct {
	// order covers the EndToEndId, the accounts and the requested date.
	order shortDigest
	// transaction covers the TxId, and the EndToEndId or else the accounts. It is zero without a TxId.
	transaction shortDigest
	// subject covers Summary.Subject, and presenceMask has a bit for each of its elements that is not empty.
	subject      [2]byte
	presenceMask byte
}

func readFingerprint(ciphertext types.Ciphertext) *fingerprint {
	label, isPresent := details.ReadLabel(ciphertext)
	if !isPresent {
		return nil
	}
	return parseFingerprint(label)
}

func parseFingerprint(label details.Label) *fingerprint {
	return &fingerprint{shortDigest(label[:4]), shortDigest(label[4:8]), [2]byte(label[8:10]), label[10]}
}

func (p *fingerprint) hasTransactionID() bool { return p.transaction != shortDigest{} }

func (i *identity) computeOrderDigest(accounts [2]string, date string) shortDigest {
	return computeShortDigest("order", i.references[indexEndToEndID], accounts[0], accounts[1], date)
}

func (i *identity) computeFingerprint(own *iso20022.Summary) *fingerprint {
	subject := computeShortDigest(own.Subject...)
	p := &fingerprint{order: i.computeOrderDigest(own.Accounts, i.formatRequestedDay()), subject: [2]byte(subject[:])}
	if transactionID := i.references[indexTransactionID]; transactionID != "" {
		fields := []string{"transaction", transactionID, i.references[indexEndToEndID]}
		if i.references[indexEndToEndID] == "" {
			fields = append(fields, own.Accounts[:]...)
		}
		p.transaction = computeShortDigest(fields...)
	}
	p.presenceMask = computePresenceMask(own.Subject)
	return p
}

func computePresenceMask(texts []string) (mask byte) {
	for index, text := range texts {
		if text != "" {
			mask |= 1 << index
		}
	}
	return mask
}

// formatRequestedDay returns the first requested date without its time and zone, or "".
func (i *identity) formatRequestedDay() string {
	const dayLength = len("2027-01-31")
	if len(i.dates) == 0 {
		return ""
	}
	return i.dates[0][:min(dayLength, len(i.dates[0]))]
}

// EncryptDetails sets the details of transfer, which is a payment of a valid message.
func (f *File) EncryptDetails(encrypter *details.Encrypter, transfer *types.Transfer) {
	i := &f.identities[f.rowNumberByID[transfer.ID]-1]
	if i.getUniqueReference() == "" && i.references[indexEndToEndID] != "" {
		encrypter.EncryptDetails(transfer, i.details)
		return
	}
	encrypter.EncryptLabeledDetails(transfer, i.details, i.computeLabel())
}

func (i *identity) computeLabel() details.Label {
	p := i.computeFingerprint(iso20022.SummarizeDetails(i.details))
	return details.Label(slices.Concat(p.order[:], p.transaction[:], p.subject[:], []byte{p.presenceMask}))
}

// unpaidExport is what a row that may be a new export has for the comparison with fingerprints.
type unpaidExport struct {
	*fingerprint
	uetr          string
	hasEndToEndID bool
	// closeOrders are the values of order, in hexadecimal, for the dates within maxDateShiftDays and for none.
	// Without an EndToEndId, it also has those of Summary.ListAccountForms for the requested date.
	// It is empty if the row has both a UETR and a TxId, one of which then shows whether a transfer is that payment.
	closeOrders []string
	// releasedKeys is the result of identity.listReleasedKeys.
	releasedKeys []string
	// transactionTag is the digest of the TxId in the tag of a row without an EndToEndId, or "".
	transactionTag string
	// isComparedBySubject is set if the row has closeOrders and no EndToEndId, and mayOmitPaidAccount is true.
	isComparedBySubject bool
	// exportTime is the result of File.GetExportTime.
	exportTime time.Time

	// The remaining fields are nil for a transfer that was signed offline.
	identity *identity
	summary  *iso20022.Summary
	// orderForms are the values of order, in hexadecimal, for the results of Summary.ListAccountForms.
	orderForms []string
}

func (e *unpaidExport) hasOnlyInstructionID() bool { return e.uetr == "" && !e.hasTransactionID() }

func formatInstructionKey(summary *iso20022.Summary) string {
	return "InstrId " + summary.InstructionID
}

// newUnpaidExport returns nil for a transfer that was signed without details.
func (f *File) newUnpaidExport(index int) *unpaidExport {
	if transfer := &f.Transfers[index]; f.Message == nil {
		e := &unpaidExport{fingerprint: readFingerprint(transfer.Details), closeOrders: f.listImported(index, aliasCloseOrder)}
		if e.fingerprint == nil {
			return nil
		}
		e.isComparedBySubject, e.exportTime = len(f.listImported(index, aliasOmittedAccount)) > 0, f.GetExportTime(index)
		if iso20022.IsUETR(transfer.ID) {
			e.uetr = transfer.ID
		}
		if e.releasedKeys = f.listImported(index, aliasReleasedKey); e.hasTransactionID() {
			_, e.transactionTag = splitTag(transfer.Memo)
		}
		return e
	}
	i := &f.identities[index]
	own := iso20022.SummarizeDetails(i.details)
	e := &unpaidExport{
		fingerprint: i.computeFingerprint(own), uetr: i.references[indexUETR],
		hasEndToEndID: i.references[indexEndToEndID] != "", releasedKeys: i.listReleasedKeys(own), identity: i, summary: own,
		exportTime: f.GetExportTime(index),
	}
	if e.hasEndToEndID {
		e.orderForms = i.listOrderForms(own)
	} else if e.hasTransactionID() {
		e.transactionTag = formatTag(i.references[indexTransactionID])
	}
	if e.uetr == "" || !e.hasTransactionID() {
		for _, day := range append(i.listCloseDays(), "") {
			e.closeOrders = append(e.closeOrders, i.computeOrderDigest(own.Accounts, day).String())
		}
		if !e.hasEndToEndID {
			e.closeOrders, e.isComparedBySubject = append(e.closeOrders, i.listOrderForms(own)...), e.mayOmitPaidAccount()
		}
	}
	return e
}

func (i *identity) listOrderForms(own *iso20022.Summary) (orders []string) {
	for _, accounts := range own.ListAccountForms() {
		orders = append(orders, i.computeOrderDigest(accounts, i.formatRequestedDay()).String())
	}
	return orders
}

func formatCloseOrderKey(order string, hasTransactionID bool) string {
	if hasTransactionID {
		return order + " with TxId"
	}
	return order + withoutTransactionIDSuffix
}

// subjectKeyPrefix starts a key that shows a repeat only if hasOtherSubject is false.
const subjectKeyPrefix = "~"

func addSubjectKeyPrefix(keys []string) []string {
	for index := range keys {
		keys[index] = subjectKeyPrefix + keys[index]
	}
	return keys
}

// listKeys returns the keys of which each transfer that findCommonIdentity matches has one.
func (e *unpaidExport) listKeys() (keys []string) {
	if e.uetr != "" {
		keys = append(keys, formatTag(e.uetr))
	}
	if e.hasTransactionID() {
		keys = append(keys, e.transaction.String())
	}
	return slices.Concat(keys, e.releasedKeys, addSubjectKeyPrefix(e.listSubjectKeys()))
}

func (e *unpaidExport) listSubjectKeys() (keys []string) {
	if e.hasEndToEndID {
		keys = append(keys, e.order.String())
	}
	if e.hasOnlyInstructionID() && e.summary != nil {
		keys = append(keys, formatInstructionKey(e.summary))
	}
	return slices.Concat(keys, e.listReplacedReferenceKeys(), e.listChangedAccountKeys())
}

// findCommonIdentity returns why the row may be paid, or "" if the fingerprint of paid shows another payment.
func (e *unpaidExport) findCommonIdentity(paid *paidExport) string {
	if _, reference := splitTag(paid.Memo); e.uetr != "" && reference == formatTag(e.uetr) {
		return "the same UETR"
	}
	switch p := paid.fingerprint; {
	case p == nil:
		return ""
	case e.hasTransactionID() && p.transaction == e.transaction:
		return "the same EndToEndId and TxId"
	case e.hasOtherSubject(paid), e.hasOnlyInstructionID() && e.hasOtherInstruction(paid):
	case e.hasEndToEndID && p.order == e.order:
		return "the same EndToEndId, accounts and date, and no name or text that is known to differ"
	}
	return cmp.Or(e.findReplacedReferences(paid), e.findChangedAccounts(paid), e.findReleasedIdentity(paid))
}

// hasOtherInstruction reports whether both payments are known to have an InstrId, with different values.
func (e *unpaidExport) hasOtherInstruction(paid *paidExport) bool {
	return e.summary != nil && paid.summary != nil && removePlaceholder(paid.summary.InstructionID) != "" &&
		paid.summary.InstructionID != e.summary.InstructionID
}

// hasOtherSubject reports whether a name or a text is known to be in both payments with different values.
func (e *unpaidExport) hasOtherSubject(paid *paidExport) bool {
	if paid.summary == nil || e.summary == nil {
		return paid.fingerprint.presenceMask == e.presenceMask && paid.fingerprint.subject != e.subject
	}
	return hasDifferentText(e.summary.Subject, paid.summary.Subject)
}
