package payfile

import (
	"slices"
	"time"

	"marlowe.example/marrow/client/details"
	"marlowe.example/marrow/internal/cli/iso20022"
)

// A transfer of release 3c61a0d has no fingerprint, and its tag omits the TxId of a payment with a UETR.
// A key that cannot read its details therefore refuses every payment that the ID or the tag links to it.

// computeReleasedDigest returns the first digest of the tag that release 3c61a0d gives a payment
// with a UETR, the EndToEndId of i, the parties and remittance text of summary, and dates.
func (i *identity) computeReleasedDigest(summary *iso20022.Summary, dates []string) string {
	other := identity{references: i.references, remittance: summary.Remittance}
	other.references[indexUETR] = iso20022.NotProvided // Only its presence affects the digest.
	released, _ := other.computeContentDigests(summary.Parties, dates)
	return released
}

// listReleasedKeys returns the values of paidExport.listReleasedKeys that an earlier export of the payment can have.
func (i *identity) listReleasedKeys(own *iso20022.Summary) (keys []string) {
	endToEndID := i.references[indexEndToEndID]
	if endToEndID != "" {
		keys = append(keys, formatReleasedIDKey(endToEndID))
	}
	if i.references[indexTransactionID] == "" && i.references[indexUETR] != "" {
		return keys // No hidden reference can be equal.
	}
	keys = append(keys, formatReleasedContentKey(i.computeReleasedDigest(own, i.dates)))
	for dayCount := 1; !i.requestedTime.IsZero() && dayCount <= int(maxResendDelay/(24*time.Hour)); dayCount++ {
		day := i.requestedTime.AddDate(0, 0, -dayCount).Format(time.DateOnly)
		keys = append(keys, formatReleasedContentKey(i.computeReleasedDigest(own, []string{day})))
	}
	return keys
}

func formatReleasedIDKey(id string) string { return "i" + formatTag(id) }

func formatReleasedContentKey(contentDigest string) string { return "c" + contentDigest }

// listReleasedKeys returns nil if the details are readable, are absent, or have a fingerprint.
func (p *paidExport) listReleasedKeys() []string {
	if p.summary != nil || p.Details == "" || details.MayHaveFirstLabelUse(p.Details) {
		return nil
	}
	content, _ := splitTag(p.Memo)
	return []string{formatReleasedIDKey(p.ID), formatReleasedContentKey(content)}
}

// findReleasedIdentity returns why the row may be a payment that release 3c61a0d has paid, or "".
func (e *unpaidExport) findReleasedIdentity(paid *paidExport) string {
	endToEndID := ""
	if e.hasEndToEndID {
		endToEndID = e.summary.EndToEndID
	}
	switch {
	case e.hasTransactionID() && paid.showsTransactionID(endToEndID):
	case slices.ContainsFunc(paid.listReleasedKeys(), func(key string) bool { return slices.Contains(e.releasedKeys, key) }):
		return "the same EndToEndId or the same parties and text, and references that only 'marrow pay' with the owner key can compare"
	case e.hasOnlyInstructionID() && e.summary != nil && paid.summary != nil && paid.summary.InstructionID == e.summary.InstructionID &&
		mayBeSameAccounts(e.summary.GetBareAccounts(), paid.summary.GetBareAccounts()) && !e.hasOtherSubject(paid) && e.identity.hasDateOf(paid):
		return "the same InstrId and date, and no account, name or text that is known to differ"
	}
	return ""
}
