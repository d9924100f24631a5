package ledger

import (
	"errors"
	"fmt"
	"math/bits"

	"marlowe.example/marrow/internal/format/stateproof"
	"marlowe.example/marrow/types"
)

// Balance is an amount in the finalized state after the block at Height and Slot.
type Balance struct {
	Amount uint64
	// Reserved is the part of Amount that open holds have reserved.
	Reserved uint64
	Height   uint64
	Slot     uint64
}

// Registry returns the finalized registry.
func (l *Ledger) Registry() *Registry { return l.registry.Load() }

// Balance returns the finalized balance of an account or a deposit's pseudo-account.
// Its error wraps ErrUnknownAccount.
func (l *Ledger) Balance(account types.Account) (Balance, error) {
	funds, registry, err := l.ListFunds([]types.Account{account})
	balance := Balance{Height: registry.Height, Slot: registry.Slot}
	if err == nil {
		balance.Amount, balance.Reserved = funds[0].GetTotal(), funds[0].Reserved
	}
	return balance, err
}

// Balances is like Balance for many accounts at one height, which the returned
// registry names, also with an error.
func (l *Ledger) Balances(accounts []types.Account) ([]uint64, *Registry, error) {
	return listTotals(l.ListFunds(accounts))
}

func listTotals(funds []Funds, registry *Registry, err error) ([]uint64, *Registry, error) {
	if err != nil {
		return nil, registry, err
	}
	totals := make([]uint64, len(funds))
	for index := range funds {
		totals[index] = funds[index].GetTotal()
	}
	return totals, registry, nil
}

// ListFunds is Balances with the available and reserved part of each balance.
func (l *Ledger) ListFunds(accounts []types.Account) ([]Funds, *Registry, error) {
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	registry, amounts := l.head.registry, make([]Funds, len(accounts))
	for position, account := range accounts {
		if index, exists := registry.FindMember(account.Member).findBalanceIndex(account.Number); exists {
			amounts[position] = l.getCommittedFunds(index)
		} else if validator := registry.FindValidator(types.NodeID(account.Number)); account.Member == types.DepositMember && validator != nil {
			amounts[position].Available = validator.Deposit()
		} else {
			return nil, registry, fmt.Errorf("%w: %v", ErrUnknownAccount, account)
		}
	}
	return amounts, registry, nil
}

// BalanceRange returns the balances of at most count accounts of a member from
// firstNumber on, and the registry at that height. Its error wraps ErrUnknownMember.
func (l *Ledger) BalanceRange(name string, firstNumber, count uint32) ([]uint64, *Registry, error) {
	return listTotals(l.ListFundsInRange(name, firstNumber, count))
}

// ListFundsInRange is BalanceRange with the available and reserved part of each balance.
func (l *Ledger) ListFundsInRange(name string, firstNumber, count uint32) ([]Funds, *Registry, error) {
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	registry := l.head.registry
	member := registry.FindMember(name)
	if member == nil {
		return nil, registry, fmt.Errorf("%w: %.64q", ErrUnknownMember, name)
	}
	amounts := make([]Funds, min(count, member.AccountCount-min(firstNumber, member.AccountCount)))
	for offset := range amounts {
		index, _ := member.findBalanceIndex(firstNumber + uint32(offset))
		amounts[offset] = l.getCommittedFunds(index)
	}
	return amounts, registry, nil
}

// SumSupply returns the sum of all finalized balances and deposits, and an error
// if that is not the supply of genesis. It reads every account.
func (l *Ledger) SumSupply() (Balance, error) {
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	supply, overflow := Balance{Height: l.head.height, Slot: l.head.slot}, uint64(0)
	addAmount := func(amount uint64) {
		sum, carry := bits.Add64(supply.Amount, amount, 0)
		supply.Amount, overflow = sum, overflow|carry
	}
	for index := range l.head.registry.balanceCount {
		funds := l.getCommittedFunds(index)
		addAmount(funds.Available)
		addAmount(funds.Reserved)
		supply.Reserved += funds.Reserved
	}
	if heldAmount := l.sumOpenHolds(); heldAmount != supply.Reserved {
		return supply, fmt.Errorf("%d minor units are reserved at height %d, but the open holds have %d", supply.Reserved, supply.Height, heldAmount)
	}
	for index := range l.head.registry.Validators {
		addAmount(l.head.registry.Validators[index].Deposit())
	}
	if overflow != 0 {
		return supply, errors.New("the sum of all balances and deposits overflows 64 bits")
	}
	if supply.Amount != l.supply {
		return supply, fmt.Errorf("supply at height %d is %d minor units, expected %d", supply.Height, supply.Amount, l.supply)
	}
	return supply, nil
}

// getCommittedFunds requires the read lock.
func (l *Ledger) getCommittedFunds(index uint32) Funds {
	view := l.viewCommittedState()
	funds := Funds{Available: view.getValue(index)}
	if reservedIndex, exists := stateproof.FindReservedIndex(index); exists && l.head.open.countRecords() > 0 {
		funds.Reserved = view.getValue(reservedIndex)
	}
	return funds
}

// viewCommittedState returns a view that is valid while the caller holds the read lock.
func (l *Ledger) viewCommittedState() stateView {
	if l.unflushed == nil {
		return stateView{table: l.balances}
	}
	return stateView{table: l.balances, layers: []*overlay{l.unflushed}}
}
