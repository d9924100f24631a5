package legacy

import (
	"errors"
	"fmt"

	"marlowe.example/marrow/apitypes"
	"marlowe.example/marrow/internal/payment/identity"
	"marlowe.example/marrow/internal/payment/iso20022"
	"marlowe.example/marrow/types"
)

// maxStatementEntries bounds the time that a Statement adds to a run.
const maxStatementEntries = 100_000

// ErrStatementTooLong ends the reading of a Statement.
var ErrStatementTooLong = errors.New("the statement before the upgrade is too long")

// NeedsStatement reports whether p can be a later export of a payment with which it shares only its TxId. No
// release before version 5 has stored that beside a UETR. uses are those of the results of ListIDs.
func (p *Payment) NeedsStatement(uses []Use) bool {
	return p.References.TransactionID != "" && p.mayHaveOtherID(uses)
}

// Statement has the transfers that earlier releases have made for one member under a UETR.
type Statement struct {
	// IsComplete means that it has every entry from each payment's ComputeResendStart until the activation.
	IsComplete bool

	member     string
	decimals   uint8
	entryCount int
	latest     map[payeeAmount]apitypes.Entry
}

// payeeAmount omits the account, which the directory selects.
type payeeAmount struct{ payee, amount string }

// NewStatement returns an empty Statement of member.
func NewStatement(member string, decimals uint8) *Statement {
	return &Statement{member: member, decimals: decimals, latest: map[payeeAmount]apitypes.Entry{}}
}

// AddEntry takes the member's entries in ledger order.
func (s *Statement) AddEntry(entry *apitypes.Entry) error {
	if s.entryCount++; s.entryCount > maxStatementEntries {
		return ErrStatementTooLong
	}
	_, messageHash := identity.ParseMemo(entry.Memo)
	if entry.From.Member == s.member && messageHash == "" && iso20022.IsUETR(entry.ID) {
		s.latest[payeeAmount{entry.To.Member, entry.Amount}] = *entry
	}
	return nil
}

// CheckPayment fails unless s shows that no earlier release has paid another export of payment.
func (s *Statement) CheckPayment(payment *Payment, transfer *types.Transfer) error {
	entry, isFound := s.latest[payeeAmount{transfer.To.Member, types.FormatAmount(transfer.Amount, s.decimals)}]
	if isFound && !entry.BlockTime.Before(payment.ComputeResendStart()) {
		return fmt.Errorf("id %q may be the payment that an earlier release has sent as %q, which was settled at height %d",
			transfer.ID, entry.ID, entry.Height)
	}
	if !s.IsComplete {
		return fmt.Errorf("id %q has no EndToEndId of its own, so an earlier release may have paid another export of "+
			"it, and the statement before the upgrade is unavailable or exceeds %d entries", transfer.ID,
			maxStatementEntries)
	}
	return nil
}
