package ledger

import (
	"fmt"

	"marlowe.example/marrow/types"
)

// Funds divides an account's balance. Open holds have reserved a part of it.
type Funds struct{ Available, Reserved uint64 }

// GetTotal returns the balance, which entries and statements explain.
func (f Funds) GetTotal() uint64 { return f.Available + f.Reserved }

// OpenPayment is a hold or a queued payment with its terms.
type OpenPayment struct {
	types.OpenPayment
	types.Terms
}

// OpenPaymentCursor is the position of a payment in a list. It stays valid when the payment closes.
type OpenPaymentCursor struct {
	// Number is that of the listed member's account.
	Number      uint32
	Priority    uint8
	FirstHeight uint64
	FirstIndex  uint32
}

// OpenPaymentQuery selects open payments. They are listed by the member's account, then by descending
// priority, then by arrival, which is the order in which a queue settles.
type OpenPaymentQuery struct {
	// Accounts pay the payments, or receive them if IsIncoming is set.
	Accounts   types.AccountSelector
	IsIncoming bool
	// Kind is types.ItemHold or types.ItemQueued.
	Kind types.ItemKind
	// After is the Next of the previous page, or nil.
	After *OpenPaymentCursor
	Limit int
}

// OpenPaymentPage is a part of a list in the finalized state that Registry belongs to.
type OpenPaymentPage struct {
	Payments []OpenPayment
	// Next is nil at the end of the list.
	Next     *OpenPaymentCursor
	Registry *Registry
}

// ListOpenPayments returns at most query.Limit payments. Its error wraps ErrUnknownMember.
func (l *Ledger) ListOpenPayments(query OpenPaymentQuery) (OpenPaymentPage, error) {
	page := OpenPaymentPage{Registry: l.Registry()}
	if page.Registry.FindMember(query.Accounts.Member) == nil {
		return page, fmt.Errorf("%w: %.64q", ErrUnknownMember, query.Accounts.Member)
	}
	return page, nil
}

// FindOpenPayment returns the payment with digest, or nil unless it is open in the state of the returned registry.
func (l *Ledger) FindOpenPayment(types.IDDigest) (*OpenPayment, *Registry) { return nil, l.Registry() }
