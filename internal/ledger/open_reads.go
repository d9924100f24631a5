package ledger

import (
	"fmt"
	"math"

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
	// MemberOpenCount counts all open payments that the listed member pays.
	MemberOpenCount int
}

// ListOpenPayments returns at most query.Limit payments, and at least one if there is any. Its error wraps ErrUnknownMember.
func (l *Ledger) ListOpenPayments(query OpenPaymentQuery) (OpenPaymentPage, error) {
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	page, view := OpenPaymentPage{Registry: l.head.registry}, l.viewCommittedState()
	memberIndex, exists := page.Registry.findNamedIndex([]byte(query.Accounts.Member))
	if !exists {
		return page, fmt.Errorf("%w: %.64q", ErrUnknownMember, query.Accounts.Member)
	}
	page.MemberOpenCount = int(l.head.open.getUsage(memberIndex).openCount)
	tree := byPayer
	if query.IsIncoming {
		tree = byPayee
	}
	start, end := query.computeRange(memberIndex)
	l.head.open.trees[tree].Ascend(start, func(entry indexEntry) bool {
		if !entry.precedes(end) {
			return false
		}
		if len(page.Payments) >= max(query.Limit, 1) {
			page.Next = query.BuildCursor(&page.Payments[len(page.Payments)-1])
			return false
		}
		page.Payments = append(page.Payments, l.readOpenPayment(&view, entry.slot))
		return true
	})
	return page, nil
}

// computeRange returns the keys of the page's list, from start up to end.
func (q *OpenPaymentQuery) computeRange(memberIndex uint32) (start, end indexEntry) {
	first := newAccountKey(memberIndex, q.Accounts.Number)
	last := first
	if q.Accounts.IsWildcard {
		last = newAccountKey(memberIndex, math.MaxUint32)
	}
	start, end = newListStart(q.Kind, first), newListStart(q.Kind, last+1)
	if c := q.After; c != nil {
		next := newListEntry(q.Kind, newAccountKey(memberIndex, c.Number), c.Priority, encodeArrival(c.FirstHeight, c.FirstIndex)+1)
		if start.precedes(next) {
			start = next
		}
	}
	return start, end
}

// BuildCursor returns the After of the page that follows last.
func (q *OpenPaymentQuery) BuildCursor(last *OpenPayment) *OpenPaymentCursor {
	cursor := &OpenPaymentCursor{Number: last.From.Number, Priority: last.Priority, FirstHeight: last.FirstHeight, FirstIndex: last.FirstIndex}
	if q.IsIncoming {
		cursor.Number = last.To.Number
	}
	return cursor
}

// ListAllOpenPayments returns every open payment of the finalized state, by deadline and then by arrival.
func (l *Ledger) ListAllOpenPayments() (payments []types.OpenPayment) {
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	view := l.viewCommittedState()
	l.head.open.trees[byDeadline].Scan(func(entry indexEntry) bool {
		payments = append(payments, l.readOpenPayment(&view, entry.slot).OpenPayment)
		return true
	})
	return payments
}

// FindOpenPayment returns the payment with digest, or nil unless it is open in the state of the returned registry.
func (l *Ledger) FindOpenPayment(digest types.IDDigest) (*OpenPayment, *Registry) {
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	if slot, isOpen := l.head.open.findSlot(&digest); isOpen {
		return new(l.readOpenPayment(new(l.viewCommittedState()), slot)), l.head.registry
	}
	return nil, l.head.registry
}

// readOpenPayment requires the read lock.
func (l *Ledger) readOpenPayment(view *stateView, slot uint32) OpenPayment {
	record := view.readRecord(slot)
	return OpenPayment{record.describePayment(l.head.registry), types.Terms{Deadline: record.deadline, Priority: record.priority}}
}

// sumOpenHolds requires the read lock.
func (l *Ledger) sumOpenHolds() (sum uint64) {
	view := l.viewCommittedState()
	l.head.open.trees[byDigest].Scan(func(entry indexEntry) bool {
		if record := view.readRecord(entry.slot); record.kind == types.ItemHold {
			sum += record.amount
		}
		return true
	})
	return sum
}
