package types

import (
	"cmp"
	"math/bits"
)

// Share is the fraction Part / Whole.
type Share struct{ Part, Whole uint64 }

// Compare orders two shares exactly, in 128 bits.
func (s Share) Compare(other Share) int {
	high, low := bits.Mul64(s.Part, other.Whole)
	otherHigh, otherLow := bits.Mul64(other.Part, s.Whole)
	return cmp.Or(cmp.Compare(high, otherHigh), cmp.Compare(low, otherLow))
}
