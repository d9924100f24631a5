package gateway

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"marlowe.example/marrow/internal/payment/identity"
	"marlowe.example/marrow/internal/payment/iso20022"
	"marlowe.example/marrow/types"
)

// errUnverifiable reports a payment that only its details could tell from another customer's with the same EndToEndId.
var errUnverifiable = errors.New("the gateway cannot read its details, which have its MsgId")

// quotation is what one transaction of a message says about an earlier payment.
type quotation struct {
	*iso20022.Action
	// kind is nil for a status request, which either side can send.
	kind *actionKind
}

func (q *quotation) isByPayee() bool { return q.kind != nil && !q.kind.isByPayer }

func (q *quotation) getMessageID() string { return iso20022.NormalizeReference(q.OriginalMessageID) }

// hasBankReference reports whether q has a reference that a bank assigns to one payment. Customers reuse an EndToEndId.
func (q *quotation) hasBankReference() bool {
	return q.UETR != "" || q.RemovePlaceholders().TransactionID != ""
}

// checkQuotation decides whether q is about p: it fails unless everything that q quotes agrees with p. No message acts
// on a payment, or gets its status, without this check. lookupID is the ID or secondary ID under which p was found, or "".
func (g *Gateway) checkQuotation(q *quotation, p *iso20022.LedgerPayment, lookupID string) error {
	switch {
	case q.isByPayee() && p.To.Member != g.member, q.kind != nil && q.kind.isByPayer && p.From.Member != g.member:
		return fmt.Errorf("it is from %v to %v, so member %q may not %s", p.From, p.To, g.member, q.kind.name)
	case p.MessageID != "" && messageIDPattern.MatchString(q.ClearingReference) && q.ClearingReference != p.MessageID:
		return errors.New("its ClrSysRef differs")
	}
	for _, amount := range q.OriginalAmounts {
		if !amount.HasValue(p.Amount) || (amount.Currency != "" && p.Currency != "" && !strings.EqualFold(amount.Currency, p.Currency)) {
			return fmt.Errorf("its amount is %s %s, which differs from %s", p.Amount, p.Currency, amount.Element)
		}
	}
	return cmp.Or(g.checkParties(q, p), checkReferences(q, p, lookupID))
}

// checkReferences compares the references and the MsgId.
func checkReferences(q *quotation, p *iso20022.LedgerPayment, lookupID string) error {
	messageID, hasCursor := q.getMessageID(), slices.Contains(q.listCursors(), p.MessageID)
	if p.Details.GetCause() != "" && !hasCursor {
		// Only the ID that follows from the references says anything about them.
		switch {
		case lookupID == "" || lookupID != identity.DeriveOriginalID(q.Action):
			return errors.New("the gateway cannot read its details, which have its references")
		case messageID != "" && !q.hasBankReference() && q.RemovePlaceholders().EndToEndID != "":
			return errUnverifiable
		}
		return nil
	}
	own := p.GetReferences().ListNormalized()
	for index, quoted := range q.ListNormalized() {
		// A hub may fill an element that the payment lacks with another of its references.
		isSubstitute := (own[index] == "" || hasCursor) && (quoted == p.ID || slices.Contains(own[:], quoted))
		if quoted != "" && quoted != own[index] && !isSubstitute {
			return fmt.Errorf("its %s differs", iso20022.ReferenceElements[index])
		}
	}
	if messageID != "" && messageID != p.MessageID && messageID != iso20022.NormalizeReference(p.Details["MsgId"]) {
		return errors.New("its MsgId differs from OrgnlMsgId")
	}
	return nil
}

func (g *Gateway) checkParties(q *quotation, p *iso20022.LedgerPayment) error {
	debtor, creditor := p.Details.GetParties()
	// A party's own bank need not be the member that has settled for it.
	isPartysBank := iso20022.CompareBanks(q.InstructedAgent, slices.Concat(debtor.Bank, creditor.Bank)) == iso20022.Equal
	switch member := g.resolveBank(q.InstructedAgent); {
	case member != "" && member != p.From.Member && member != p.To.Member && !isPartysBank:
		return fmt.Errorf("it is from %v to %v, but the message is for member %q", p.From, p.To, member)
	case !g.isSameParty(&q.Debtor, &debtor, p.From):
		return errors.New("its debtor differs")
	case !g.isSameParty(&q.Creditor, &creditor, p.To):
		return errors.New("its creditor differs")
	}
	return nil
}

// isSameParty compares quoted with the party own of a payment's details. Where those cannot decide, it resolves quoted
// as a payment does, and compares the result with the payment's account on the ledger.
func (g *Gateway) isSameParty(quoted, own *iso20022.NamedParty, account types.Account) bool {
	accounts, banks := quoted.CompareAccount(&own.Party), iso20022.CompareBanks(quoted.Bank, own.Bank)
	switch {
	case banks == iso20022.Different:
		return false
	case accounts == iso20022.Equal:
		return true // An account identifies its party, whose name can then have another spelling.
	case accounts == iso20022.Different && quoted.UnqualifiedNumber != account.String(), quoted.CompareName(own) == iso20022.Different:
		return false
	}
	if member := g.resolveBank(quoted.Bank); banks == iso20022.Incomparable && member != "" && member != account.Member {
		return false
	}
	resolved := g.config.Directory.FindPartyAccount(&quoted.Party)
	return cmp.Or(quoted.IBAN, quoted.UnqualifiedNumber) == "" || resolved.Member == "" || resolved == account
}

// resolveBank returns the member of the bank with identifiers, or "". Besides the directory's banks, it knows a
// member's name as a clearing member ID, which is how the inbox writes it.
func (g *Gateway) resolveBank(identifiers []string) string {
	if member := g.config.Directory.FindBankMember(identifiers); member != "" {
		return member
	}
	for _, identifier := range identifiers {
		// In a named clearing system, a number is that of a bank, whatever a member calls itself.
		system, name, _ := strings.Cut(identifier, ":")
		if g.registry.Load().members[name] != nil && (system == "MMBID" || strings.Trim(name, "0123456789-") != "") {
			return name
		}
	}
	return ""
}
