package payfile

import (
	"fmt"
	"slices"

	"marlowe.example/marrow/internal/cli/iso20022"
)

// A fingerprint covers the accounts as a message spells them. A new export may omit one, or identify its bank in another way.

// mayBeSameAccounts reports whether the results of GetBareAccounts are equal wherever both have an account.
func mayBeSameAccounts(left, right [2]string) bool {
	return !hasDifferentText(left[:], right[:])
}

// hasDifferentText reports whether left and right have different texts, neither of them empty, at one index.
func hasDifferentText(left, right []string) bool {
	return !slices.EqualFunc(left, right, func(a, b string) bool { return a == b || a == "" || b == "" })
}

// listAccountKeys returns keys that a row and a transfer share if they have one EndToEndId, and one has a subset of the other's accounts.
func listAccountKeys(summary *iso20022.Summary, isPaid bool) (keys []string) {
	k, accounts := idKeys{isPaid: isPaid}, summary.GetBareAccounts()
	formatKey := func(subset [2]string) string { return summary.EndToEndID + "\x00" + subset[0] + "\x00" + subset[1] }
	k.addLossyKey("", formatKey(accounts), "", false)
	for _, subset := range [][2]string{accounts, {accounts[0], ""}, {"", accounts[1]}, {}} {
		k.addLossyKey("", formatKey(subset), "", true)
	}
	for _, key := range k.keys {
		keys = append(keys, key.text)
	}
	return keys
}

func (p *fingerprint) formatSubjectKey(hasTransactionID bool) string {
	return fmt.Sprint("subject ", p.subject, p.presenceMask, hasTransactionID)
}

// mayOmitPaidAccount reports whether the row lacks an account, and has a name or a text by which any key can compare it.
func (e *unpaidExport) mayOmitPaidAccount() bool {
	accounts := e.summary.GetBareAccounts()
	return e.presenceMask != 0 && slices.Contains(accounts[:], "")
}

// listChangedAccountKeys returns the keys of which each transfer that findChangedAccounts matches has one.
func (e *unpaidExport) listChangedAccountKeys() []string {
	if e.transactionTag != "" {
		return []string{e.transactionTag}
	} else if !e.hasEndToEndID {
		return nil
	}
	keys := append(listAccountKeys(e.summary, false), e.orderForms...)
	if e.mayOmitPaidAccount() {
		keys = append(keys, e.formatSubjectKey(false), e.formatSubjectKey(!e.hasTransactionID()))
	}
	return keys
}

// findChangedAccounts returns why the row may be paid with another form of its accounts, or "".
func (e *unpaidExport) findChangedAccounts(paid *paidExport) string {
	hasSummaries := e.summary != nil && paid.summary != nil
	if e.hasOtherSubject(paid) || (hasSummaries && !mayBeSameAccounts(e.summary.GetBareAccounts(), paid.summary.GetBareAccounts())) {
		return ""
	}
	const suffix = ", and no account, name or text that is known to differ"
	if _, reference := splitTag(paid.Memo); reference == e.transactionTag {
		return "the same TxId" + suffix
	}
	switch p := paid.fingerprint; {
	case !e.hasEndToEndID:
	case hasSummaries:
		if paid.summary.EndToEndID == e.summary.EndToEndID && e.identity.hasDateOf(paid) {
			return "the same EndToEndId and date" + suffix
		}
	case slices.Contains(e.orderForms, p.order.String()):
		return "the same EndToEndId and date" + suffix
	case p.hasTransactionID() && e.hasTransactionID(), paid.BlockTime.Add(maxClockSkew).Before(e.identity.requestedTime):
	case paid.Height < e.identity.prerequisiteHeight:
	case e.mayOmitPaidAccount() && p.presenceMask == e.presenceMask && paid.mayHaveEndToEndID(e.summary.EndToEndID):
		return "the same names and texts, and accounts that only the owner key can compare"
	}
	return ""
}

// mayHaveEndToEndID reports whether the ID is endToEndID, or can be the fallback ID of a payment with it.
func (p *paidExport) mayHaveEndToEndID(endToEndID string) bool {
	return p.ID == endToEndID || iso20022.IsUETR(p.ID) || p.showsTransactionID(endToEndID)
}

// hasDateOf reports whether paid, which has a summary and the same EndToEndId, has the requested date of the payment.
// Details omit the date, so only a digest shows it.
func (i *identity) hasDateOf(paid *paidExport) bool {
	content, _ := splitTag(paid.Memo)
	return paid.fingerprint.order == i.computeOrderDigest(paid.summary.Accounts, i.formatRequestedDay()) ||
		content == i.computeReleasedDigest(paid.summary, i.dates)
}
