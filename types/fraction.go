package types

import (
	"cmp"
	"math/bits"
)

// Fraction is Part / Whole.
type Fraction struct{ Part, Whole uint64 }

// Compare orders two fractions exactly, in 128 bits.
func (f Fraction) Compare(other Fraction) int {
	high, low := bits.Mul64(f.Part, other.Whole)
	otherHigh, otherLow := bits.Mul64(other.Part, f.Whole)
	return cmp.Or(cmp.Compare(high, otherHigh), cmp.Compare(low, otherLow))
}
