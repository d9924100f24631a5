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

// ShortfallsFile lists the accounts whose balances do not cover their net repayments.
const ShortfallsFile = "shortfalls.csv"

// netDebits has, by account, the repayments from it minus those to it.
type netDebits map[types.Account]*big.Int

func (d netDebits) addTransfer(transfer *types.Transfer) {
	for _, account := range []types.Account{transfer.From, transfer.To} {
		if d[account] == nil {
			d[account] = new(big.Int)
		}
	}
	amount := new(big.Int).SetUint64(transfer.Amount)
	d[transfer.From].Add(d[transfer.From], amount)
	d[transfer.To].Sub(d[transfer.To], amount)
}

// WriteShortfalls writes, as CSV, the amount that each account lacks after all repayments, because several branches have
// spent its funds or a credit is a conflict. genesis and directory are those of Export. It must follow WriteRepayments.
func (b *Branches) WriteShortfalls(genesis *types.Genesis, directory string, output io.Writer) (accountCount int, _ error) {
	state, err := ledger.Open(genesis, b.sources[0].Scheme, os.DirFS(directory), nil)
	if err != nil {
		return 0, err
	}
	buffer := safetext.AppendCSVRecord(nil, "account", "shortfall")
	for _, account := range slices.SortedFunc(maps.Keys(b.debits), func(left, right types.Account) int {
		return cmp.Or(cmp.Compare(left.Member, right.Member), cmp.Compare(left.Number, right.Number))
	}) {
		// balances is empty for an account that only a discarded block has opened.
		balances, _, err := state.BalanceRange(account.Member, account.Number, 1)
		if err != nil && !errors.Is(err, ledger.ErrUnknownMember) {
			return 0, err
		}
		shortfall := new(big.Int).Set(b.debits[account])
		for _, balance := range balances {
			shortfall.Sub(shortfall, new(big.Int).SetUint64(balance))
		}
		if shortfall.Sign() > 0 {
			amount := uint64(math.MaxUint64) // It exceeds any supply.
			if accountCount++; shortfall.IsUint64() {
				amount = shortfall.Uint64()
			}
			buffer = safetext.AppendCSVRecord(buffer, account.String(), types.FormatAmount(amount, genesis.Decimals))
		}
	}
	_, err = output.Write(buffer)
	return accountCount, err
}
