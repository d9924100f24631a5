package audit

import (
	"fmt"
	"iter"

	"marlowe.example/marrow/internal/ledger"
	"marlowe.example/marrow/types"
)

// balanceTable holds the balances of each member, and the deposits, by number.
type balanceTable map[string][]uint64

func readBalances(state *ledger.Ledger) (balanceTable, error) {
	registry, table := state.Registry(), balanceTable{}
	for _, member := range registry.Members {
		amounts, _, err := state.BalanceRange(member.Name, 0, member.AccountCount)
		if err != nil {
			return nil, err
		}
		table[member.Name] = amounts
	}
	for index := range registry.Validators {
		table[types.DepositMember] = append(table[types.DepositMember], registry.Validators[index].Deposit())
	}
	return table, nil
}

// ensureBalance returns the balance of an account that the ledger has. One that
// was opened during the replay starts at zero.
func (t balanceTable) ensureBalance(account types.Account) *uint64 {
	amounts := t[account.Member]
	if missingCount := int(account.Number) + 1 - len(amounts); missingCount > 0 {
		amounts = append(amounts, make([]uint64, missingCount)...)
		t[account.Member] = amounts
	}
	return &amounts[account.Number]
}

// applyEntries applies a block's entries in order, except that the credits of a group precede its debits.
func (t balanceTable) applyEntries(entries iter.Seq[types.Entry], visit func(*types.Entry)) error {
	var debits []types.Entry
	for entry := range entries {
		visit(&entry)
		if debits = append(debits, entry); !entry.IsGrouped {
			if err := t.applyDebits(debits); err != nil {
				return err
			}
			debits = debits[:0]
		}
		*t.ensureBalance(entry.To) += entry.Amount
	}
	return t.applyDebits(debits)
}

func (t balanceTable) applyDebits(entries []types.Entry) (err error) {
	for index := 0; index < len(entries) && err == nil; index++ {
		err = t.applyDebit(&entries[index])
	}
	return err
}

func (t balanceTable) applyDebit(entry *types.Entry) error {
	source := t.ensureBalance(entry.From)
	if *source < entry.Amount {
		return fmt.Errorf("entry %d takes %d minor units from %v, which has %d", entry.Index, entry.Amount, entry.From, *source)
	}
	*source -= entry.Amount
	return nil
}

func (t balanceTable) compareWithLedger(state *ledger.Ledger) error {
	actual, err := readBalances(state)
	for member, amounts := range actual {
		for number, amount := range amounts {
			account := types.Account{Member: member, Number: uint32(number)}
			if expected := *t.ensureBalance(account); amount != expected {
				return fmt.Errorf("account %v has %d minor units, but its entries give %d", account, amount, expected)
			}
		}
	}
	return err
}
