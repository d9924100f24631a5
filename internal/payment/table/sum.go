package table

import (
	"math/big"

	"marlowe.example/marrow/types"
)

// Sum adds amounts without overflow: a file's total may exceed the supply.
type Sum struct{ total, operand big.Int }

// SumAmounts returns the total of transfers.
func SumAmounts(transfers []types.Transfer) *Sum {
	sum := new(Sum)
	for index := range transfers {
		sum.AddAmount(transfers[index].Amount)
	}
	return sum
}

// AddAmount adds amount, in minor units.
func (s *Sum) AddAmount(amount uint64) { s.total.Add(&s.total, s.operand.SetUint64(amount)) }

// Exceeds reports whether the sum is greater than amount.
func (s *Sum) Exceeds(amount uint64) bool { return !s.total.IsUint64() || s.total.Uint64() > amount }

// FormatAmount returns the sum in the syntax of types.FormatAmount.
func (s *Sum) FormatAmount(decimals uint8) string {
	unit := new(big.Int).Exp(big.NewInt(10), big.NewInt(int64(decimals)), nil)
	return new(big.Rat).SetFrac(&s.total, unit).FloatString(int(decimals))
}
