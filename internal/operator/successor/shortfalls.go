package successor

import (
	"cmp"
	"errors"
	"io"
	"maps"
	"math"
	"math/big"
	"os"
	"slices"

	"marlowe.example/marrow/internal/base/safetext"
	"marlowe.example/marrow/internal/ledger"
	"marlowe.example/marrow/types"
)

// ShortfallsFile lists the accounts whose balances do not cover their repayments.
const ShortfallsFile = "shortfalls.csv"

// accountAmounts can be negative, and can exceed 64 bits.
type accountAmounts map[types.Account]*big.Int

func (a accountAmounts) addAmount(account types.Account, amount *big.Int) {
	if a[account] == nil {
		a[account] = new(big.Int)
	}
	a[account].Add(a[account], amount)
}

func (a accountAmounts) applyTransfer(transfer *types.Transfer) {
	amount := new(big.Int).SetUint64(transfer.Amount)
	a.addAmount(transfer.To, amount)
	a.addAmount(transfer.From, amount.Neg(amount))
}

// computeShortfalls returns new funds with which all repayments settle on state.
func (b *Branches) computeShortfalls(state *ledger.Ledger) (accountAmounts, error) {
	netCredits, balances, shortfalls := accountAmounts{}, accountAmounts{}, accountAmounts{}
	for _, lines := range b.repayments {
		for _, line := range lines {
			netCredits.applyTransfer(&line.Transfer)
		}
	}
	for account, netCredit := range netCredits {
		// exported is empty for an account that only a discarded block has opened.
		exported, _, err := state.BalanceRange(account.Member, account.Number, 1)
		if err != nil && !errors.Is(err, ledger.ErrUnknownMember) {
			return nil, err
		}
		if balances[account] = new(big.Int); len(exported) > 0 {
			balances[account].SetUint64(exported[0])
		}
		if finalBalance := new(big.Int).Add(balances[account], netCredit); finalBalance.Sign() < 0 {
			shortfalls[account] = finalBalance.Neg(finalBalance)
			balances.addAmount(account, shortfalls[account])
		}
	}
	addBlockingShortfalls(b.repayments, balances, shortfalls)
	return shortfalls, nil
}

// writeShortfalls writes, as CSV, the amount that each account lacks for the repayments, because several branches have
// spent its funds or a credit is a conflict. genesis and directory are those of Export. It must follow writeRepayments.
func (b *Branches) writeShortfalls(genesis *types.Genesis, directory string, output io.Writer) (accountCount int, _ error) {
	state, err := ledger.Open(genesis, b.sources[0].Scheme, os.DirFS(directory), nil)
	if err != nil {
		return 0, err
	}
	shortfalls, err := b.computeShortfalls(state)
	if err != nil {
		return 0, err
	}
	buffer := safetext.AppendCSVRecord(nil, "account", "shortfall")
	for _, account := range slices.SortedFunc(maps.Keys(shortfalls), func(left, right types.Account) int {
		return cmp.Or(cmp.Compare(left.Member, right.Member), cmp.Compare(left.Number, right.Number))
	}) {
		amount := uint64(math.MaxUint64) // It exceeds any supply.
		if accountCount++; shortfalls[account].IsUint64() {
			amount = shortfalls[account].Uint64()
		}
		buffer = safetext.AppendCSVRecord(buffer, account.String(), types.FormatAmount(amount, genesis.Decimals))
	}
	_, err = output.Write(buffer)
	return accountCount, err
}
