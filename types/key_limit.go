package types

import (
	"fmt"
	"math"
	"slices"

	"marlowe.example/marrow/internal/base/codec"
)

const (
	// MaxAccountRanges bounds KeyLimit.Accounts.
	MaxAccountRanges = 16
	// NoAmountLimit, in a change of a KeyLimit, removes the limit on an amount.
	NoAmountLimit = math.MaxUint64
)

// AccountRange is the account numbers from First through Last.
type AccountRange struct {
	First uint32 `json:"first"`
	Last  uint32 `json:"last"`
}

// AllAccounts, in a change of a KeyLimit, removes the limit on accounts.
var AllAccounts = AccountRange{Last: math.MaxUint32}

// KeyLimit restricts the transfers of a payment key. A zero field sets no limit. In
// an operation, a zero field leaves that limit unchanged.
type KeyLimit struct {
	Key PublicKey `json:"key"`
	// Accounts are those from which the key can pay.
	Accounts       []AccountRange `json:"accounts,omitempty"`
	MaxPerTransfer uint64         `json:"max_per_transfer_minor_units,string,omitzero"`
	// MaxPerDay bounds the sum of the key's transfers in any 24 hours of block time.
	MaxPerDay uint64 `json:"max_per_day_minor_units,string,omitzero"`
}

// Code defines the binary layout.
func (l *KeyLimit) Code(c *codec.Coder) {
	c.Fixed(l.Key[:])
	codec.SliceFunc(c, &l.Accounts, MaxAccountRanges, func(accounts *AccountRange) {
		c.Uint32(&accounts.First)
		c.Uint32(&accounts.Last)
	})
	c.Uint64(&l.MaxPerTransfer)
	c.Uint64(&l.MaxPerDay)
}

// IsEmpty reports whether every field except Key is zero.
func (l *KeyLimit) IsEmpty() bool {
	return len(l.Accounts) == 0 && l.MaxPerTransfer == 0 && l.MaxPerDay == 0
}

// AllowsTransfer checks Accounts and MaxPerTransfer.
func (l *KeyLimit) AllowsTransfer(fromNumber uint32, amount uint64) bool {
	hasNumber := func(accounts AccountRange) bool { return accounts.First <= fromNumber && fromNumber <= accounts.Last }
	return (l.MaxPerTransfer == 0 || amount <= l.MaxPerTransfer) && (len(l.Accounts) == 0 || slices.ContainsFunc(l.Accounts, hasNumber))
}

// ApplyChange sets the limits that change names.
func (l *KeyLimit) ApplyChange(change *KeyLimit) {
	if slices.Contains(change.Accounts, AllAccounts) {
		l.Accounts = nil
	} else if len(change.Accounts) > 0 {
		l.Accounts = change.Accounts
	}
	applyAmount := func(limit *uint64, amount uint64) {
		if amount == NoAmountLimit {
			*limit = 0
		} else if amount != 0 {
			*limit = amount
		}
	}
	applyAmount(&l.MaxPerTransfer, change.MaxPerTransfer)
	applyAmount(&l.MaxPerDay, change.MaxPerDay)
}

func validateKeyLimits(limits []KeyLimit) error {
	for index, limit := range limits {
		switch {
		case limit.IsEmpty() || slices.ContainsFunc(limits[:index], func(other KeyLimit) bool { return other.Key == limit.Key }):
			return fmt.Errorf("the limit of key %v is empty or repeated", limit.Key)
		case len(limit.Accounts) > MaxAccountRanges:
			return checkRange("account range count", len(limit.Accounts), 0, MaxAccountRanges)
		case slices.ContainsFunc(limit.Accounts, func(accounts AccountRange) bool { return accounts.First > accounts.Last }):
			return fmt.Errorf("an account range of key %v ends before it starts", limit.Key)
		}
	}
	return nil
}
