package payfile

import "slices"

// A new export may replace or omit its UETR or TxId, and also omit an account, so that no order digest of its fingerprint matches.

// hasNoComparableReference reports whether no UETR, TxId or InstrId is known to tell the row from paid.
func (e *unpaidExport) hasNoComparableReference(paid *paidExport) bool {
	if e.hasOnlyInstructionID() {
		return !e.hasOtherInstruction(paid)
	}
	return len(e.closeOrders) > 0 && paid.fingerprint.hasTransactionID() != e.hasTransactionID() && (e.uetr == "" || !paid.showsUETR())
}

// listReplacedReferenceKeys returns the keys of which each transfer that findReplacedReferences matches has one.
func (e *unpaidExport) listReplacedReferenceKeys() (keys []string) {
	prefixes := slices.Clone(e.closeOrders)
	if len(prefixes) > 0 && e.summary != nil {
		prefixes = append(prefixes, listAccountKeys(e.summary, false)...)
	}
	if e.isComparedBySubject {
		prefixes = append(prefixes, e.formatSubjectKey(false))
	}
	for _, prefix := range prefixes {
		keys = append(keys, formatCloseOrderKey(prefix, !e.hasTransactionID()))
		if e.hasOnlyInstructionID() {
			keys = append(keys, formatCloseOrderKey(prefix, false))
		}
	}
	return keys
}

func (p *paidExport) listReplacedReferenceKeys() []string {
	keys := []string{p.fingerprint.order.String(), p.fingerprint.formatSubjectKey(false)}
	if p.summary != nil {
		keys = append(keys, listAccountKeys(p.summary, true)...)
	}
	for index, prefix := range keys {
		keys[index] = formatCloseOrderKey(prefix, p.fingerprint.hasTransactionID())
	}
	return keys
}

// findReplacedReferences returns why the row may be paid under a kind of reference that it lacks, or "".
func (e *unpaidExport) findReplacedReferences(paid *paidExport) string {
	switch p := paid.fingerprint; {
	case e.hasOtherSubject(paid) || !e.hasNoComparableReference(paid):
	case slices.Contains(e.closeOrders, p.order.String()):
		return "the same accounts, and no reference, name or text that is known to differ"
	case e.summary != nil && paid.summary != nil:
		hasDay := func(day string) bool { return p.order == e.identity.computeOrderDigest(paid.summary.Accounts, day) }
		if mayBeSameAccounts(e.summary.GetBareAccounts(), paid.summary.GetBareAccounts()) &&
			slices.ContainsFunc(append(e.identity.listCloseDays(), ""), hasDay) {
			return "no reference, account, name or text that is known to differ"
		}
	case e.isComparedBySubject && p.presenceMask == e.presenceMask && paid.mayHaveEndToEndID("") && !paid.BlockTime.Before(e.exportTime):
		return "the same names and texts, and accounts that only 'marrow pay' with the owner key can compare"
	}
	return ""
}
