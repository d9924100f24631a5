package payfile

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"marlowe.example/marrow/apitypes"
	"marlowe.example/marrow/internal/cli/iso20022"
)

// A payment whose ID is its UETR, TxId or InstrId gets another ID if its sender exports it again with a new
// or omitted one. Its tag and its details still show what it has in common with the settled transfer.

const (
	// maxResendDelay bounds how much later a sender dates a payment that it sends again. It is less than any month.
	maxResendDelay = 27 * 24 * time.Hour
	// maxDateShiftDays bounds the change of the requested date that is detectable from a tag alone. It is less than a week.
	maxDateShiftDays = 6

	// These suffixes restrict a key to the transfers that lack a reference.
	withoutUETRSuffix          = " without UETR"
	withoutTransactionIDSuffix = " without TxId"
)

// getResendStart returns the block time before which a transfer with a reused reference is another payment.
// It is zero if the payment has no requested date.
func (i *identity) getResendStart() time.Time {
	if i.requestedTime.IsZero() {
		return time.Time{}
	}
	if !i.creationTime.IsZero() && i.creationTime.Before(i.requestedTime) {
		return i.creationTime.Add(-maxResendDelay)
	}
	return i.requestedTime.Add(-maxResendDelay)
}

// getResendStart returns zero for a transfer that was signed offline without a valid aliasResendStart.
func (f *File) getResendStart(index int) time.Time {
	if f.Message == nil {
		start, _ := time.Parse(time.RFC3339, strings.Join(f.listImported(index, aliasResendStart), ""))
		return start
	}
	return f.identities[index].getResendStart()
}

// mayBeNewExport reports whether the ID of the transfer at index is a reference that a new export can change.
func (f *File) mayBeNewExport(index int) bool {
	transfer := &f.Transfers[index]
	if f.Message == nil {
		_, reference := splitTag(transfer.Memo)
		isUniqueReference := reference != "" && (iso20022.IsUETR(transfer.ID) || reference == formatTag(transfer.ID))
		return f.isSigned && (isUniqueReference || len(f.listImported(index, aliasResendStart)) > 0)
	}
	return transfer.ID != f.identities[index].references[indexEndToEndID]
}

// listContentDigests returns the first digests that the payment's tag has in any release, with its requested date,
// and with a close one or none.
func (i *identity) listContentDigests() (sameDate, otherDates []string) {
	parties := iso20022.SummarizeDetails(i.details).Parties
	listDigests := func(dates ...string) []string {
		released, current := i.computeContentDigests(parties, dates)
		return slices.Compact([]string{released, current})
	}
	otherDates = listDigests()
	for _, day := range i.listCloseDays() {
		otherDates = append(otherDates, listDigests(day)...)
	}
	return listDigests(i.dates...), otherDates
}

// listCloseDays returns the dates within maxDateShiftDays of the requested date, or else of today.
func (i *identity) listCloseDays() (days []string) {
	center := i.requestedTime
	if center.IsZero() {
		center = time.Now()
	}
	for shift := -maxDateShiftDays; shift <= maxDateShiftDays; shift++ {
		days = append(days, center.AddDate(0, 0, shift).Format(time.DateOnly))
	}
	return days
}

// listExportKeys returns the keys of which each transfer that fails checkNewExport has one.
func (f *File) listExportKeys(index int) []string {
	if !f.mayBeNewExport(index) {
		return nil
	}
	var keys []string
	if export := f.newUnpaidExport(index); export != nil {
		keys = export.listKeys()
	}
	if f.Message == nil {
		return append(keys, f.Transfers[index].Memo)
	}
	i := &f.identities[index]
	for _, digest := range slices.Concat(i.listContentDigests()) {
		// Without an EndToEndId, equal content matters only if each payment lacks the other's reference.
		switch {
		case i.references[indexEndToEndID] != "":
			keys = append(keys, digest)
		case i.references[indexTransactionID] == "":
			keys = append(keys, digest+withoutUETRSuffix)
		case i.references[indexUETR] == "":
			keys = append(keys, digest+withoutTransactionIDSuffix)
		}
	}
	if transactionID := i.references[indexTransactionID]; transactionID != "" {
		keys = append(keys, formatTag(transactionID))
	}
	slices.Sort(keys)
	return slices.Compact(keys)
}

// paidExport is a settled payment with a UETR or a TxId.
type paidExport struct {
	*apitypes.Entry
	// summary is nil if the key cannot read the details.
	summary *iso20022.Summary
	// fingerprint is nil without details. It is random if an earlier release has encrypted them.
	fingerprint *fingerprint
}

// showsUETR reports whether the payment is known to have a UETR.
func (p *paidExport) showsUETR() bool {
	return iso20022.IsUETR(p.ID) || (p.summary != nil && p.summary.UETR != "")
}

func (p *paidExport) listKeys() []string {
	content, reference := splitTag(p.Memo)
	keys := []string{p.Memo, content, reference}
	if p.summary != nil && p.summary.TransactionID != "" {
		keys = append(keys, formatTag(p.summary.TransactionID))
	} else if p.summary != nil {
		keys = append(keys, content+withoutTransactionIDSuffix)
	}
	if p.summary != nil && p.summary.UETR == "" {
		keys = append(keys, content+withoutUETRSuffix)
	}
	if p.fingerprint != nil {
		keys = append(keys, p.fingerprint.transaction.String())
	}
	return slices.Concat(keys, p.listReleasedKeys(), addSubjectKeyPrefix(p.listSubjectKeys()))
}

func (p *paidExport) listSubjectKeys() []string {
	paid := p.fingerprint
	if paid == nil {
		return nil
	}
	_, reference := splitTag(p.Memo)
	keys := append(p.listReplacedReferenceKeys(), reference, paid.order.String(), paid.formatSubjectKey(paid.hasTransactionID()))
	if p.summary != nil {
		keys = append(append(keys, formatInstructionKey(p.summary)), listAccountKeys(p.summary, true)...)
	}
	return keys
}

// showsTransactionID reports whether the ID is that of formatLocalID, which starts with the TxId.
func (p *paidExport) showsTransactionID(endToEndID string) bool {
	_, reference := splitTag(p.Memo)
	return strings.HasSuffix(p.ID, formatTag(endToEndID)) || (reference == formatTag(p.ID) && !iso20022.IsUETR(p.ID))
}

// comparedRow has the results of newUnpaidExport and listContentDigests for a row.
type comparedRow struct {
	export               *unpaidExport
	sameDate, otherDates []string
}

// getComparedRow caches its result, because a row can share a key with many transfers.
func (f *File) getComparedRow(index int) *comparedRow {
	const maxCachedRows = 1 << 16
	if row := f.comparedRows[index]; row != nil {
		return row
	}
	if f.comparedRows == nil || len(f.comparedRows) == maxCachedRows {
		f.comparedRows = map[int]*comparedRow{}
	}
	row := &comparedRow{export: f.newUnpaidExport(index)}
	if f.comparedRows[index] = row; f.Message != nil {
		row.sameDate, row.otherDates = f.identities[index].listContentDigests()
	}
	return row
}

// checkNewExport fails if the payment at index may be paid, which has the same payee and amount.
func (f *File) checkNewExport(index int, paid *paidExport) error {
	evidence, row := "", f.getComparedRow(index)
	if f.Message != nil {
		evidence = f.identities[index].findCommonIdentity(paid, row.sameDate, row.otherDates)
	} else if paid.Memo == f.Transfers[index].Memo {
		evidence = "the same parties, date, text and TxId"
	}
	if evidence == "" && row.export != nil {
		evidence = row.export.findCommonIdentity(paid)
	}
	if evidence == "" || paid.BlockTime.Before(f.getResendStart(index)) {
		return nil
	}
	return fmt.Errorf("id %q may repeat the transfer of %s to %v that settled as %q at height %d with %s: "+
		"remove the payment if it is that one, and otherwise change its references or its text",
		f.Transfers[index].ID, paid.Amount, paid.To, paid.ID, paid.Height, evidence)
}

// findCommonIdentity returns why the payment may be paid, or "" if it is another one.
func (i *identity) findCommonIdentity(paid *paidExport, sameDate, otherDates []string) string {
	endToEndID, transactionID := i.references[indexEndToEndID], i.references[indexTransactionID]
	content, reference := splitTag(paid.Memo)
	hasSameContent := slices.Contains(sameDate, content)
	hasSimilarContent := hasSameContent || slices.Contains(otherDates, content)
	hasSameTransactionID := transactionID != "" && reference == formatTag(transactionID) &&
		(hasSimilarContent || paid.ID == endToEndID || paid.ID == i.formatLocalID())
	switch summary := paid.summary; {
	case hasSameContent && endToEndID != "":
		return "the same EndToEndId, parties, date and text"
	case hasSameTransactionID || (summary != nil && i.hasSameReferencesAndAccounts(summary)):
		return "the same EndToEndId and TxId"
	case !hasSimilarContent:
	case summary != nil:
		hasTwoUETRs := i.references[indexUETR] != "" && summary.UETR != ""
		if hasTwoTransactionIDs := transactionID != "" && summary.TransactionID != ""; !hasTwoUETRs && !hasTwoTransactionIDs {
			return "the same EndToEndId, parties and text, and no reference that differs"
		}
	case endToEndID != "" && transactionID != "" && !paid.showsTransactionID(endToEndID):
		return "the same EndToEndId, parties and text, and a TxId that only the owner key can compare"
	}
	return ""
}

func (i *identity) hasSameReferencesAndAccounts(paid *iso20022.Summary) bool {
	return paid.TransactionID != "" && i.references[indexTransactionID] == paid.TransactionID &&
		removePlaceholder(paid.EndToEndID) == i.references[indexEndToEndID] &&
		mayBeSameAccounts(iso20022.SummarizeDetails(i.details).GetBareAccounts(), paid.GetBareAccounts())
}
