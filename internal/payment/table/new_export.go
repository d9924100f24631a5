package table

import (
	"strings"
	"time"

	"marlowe.example/marrow/internal/payment/iso20022"
)

// A payment whose ID is its UETR, TxId or InstrId gets another ID if its sender exports it again with a new
// or omitted one. Its tag and its details still show what it has in common with the settled transfer.

const (
	// maxResendDelay bounds how much later a sender dates a payment that it sends again. It is less than any month.
	maxResendDelay = maxResendDays * 24 * time.Hour
	maxResendDays  = 27
	// maxDateShiftDays bounds the change of the requested date between two exports without a common reference. It is less than a week.
	maxDateShiftDays = 6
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

// mayBeNewExport reports whether the ID of the transfer at index is a reference that a new export can change, or ForceSearch applies.
func (f *File) mayBeNewExport(index int) bool {
	transfer := &f.Transfers[index]
	if f.isSearchForced[index] {
		return true
	}
	if f.Message == nil {
		_, reference := splitTag(transfer.Memo)
		isUniqueReference := reference != "" && (iso20022.IsUETR(transfer.ID) || reference == formatTag(transfer.ID))
		return f.isSigned && (isUniqueReference || len(f.listImported(index, aliasResendStart)) > 0)
	}
	return transfer.ID != f.identities[index].references[indexEndToEndID]
}

// listCloseDays returns the dates from earlierDayCount days before day, or else before today, to maxDateShiftDays after it.
func listCloseDays(day requestedDay, earlierDayCount int) (days []string) {
	center, err := time.Parse(time.DateOnly, string(day[:]))
	if err != nil {
		center = time.Now()
	}
	for shift := -earlierDayCount; shift <= maxDateShiftDays; shift++ {
		days = append(days, center.AddDate(0, 0, shift).Format(time.DateOnly))
	}
	return days
}

// listExportKeys returns the keys of row, which is the result of getExport for index.
func (f *File) listExportKeys(index int, row *export) []exportKey {
	keys := row.listUnpaidKeys(listCloseDays(row.Day, maxDateShiftDays))
	if f.Message == nil { // Release 3c61a0d signs no fingerprint.
		keys = append(keys, ruleTag.formatKey([]byte(f.Transfers[index].Memo)))
	}
	return keys
}

// listPaidExportKeys returns the keys of a settled transfer. paid is nil if its fingerprint is unknown.
func listPaidExportKeys(id, memo string, paid *export) []exportKey {
	switch {
	case paid != nil:
		return paid.listPaidKeys()
	case IsUniqueTag(memo):
		return append(listPaidReleasedKeys(id, memo), ruleTag.formatKey([]byte(memo)))
	}
	return nil
}
