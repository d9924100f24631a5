package interval

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"marlowe.example/marrow/internal/base/codec"
)

func TestSetMatchesABitmapAtBothEndsOfUint64(t *testing.T) {
	const numberCount = 24
	random := rand.New(rand.NewPCG(1, 2))
	for _, base := range []uint64{0, math.MaxUint64 - numberCount + 1} {
		var set Set
		var isPresent [numberCount]bool
		for range 2000 {
			first, last := random.Uint64N(numberCount), random.Uint64N(numberCount)
			operand, isAdded := New(base+first, base+last), random.IntN(2) == 0
			if expected := first > last || !slices.Contains(isPresent[first:last+1], false); set.Covers(operand) != expected {
				t.Fatalf("%v.Covers(%v) is not %v", set, operand, expected)
			}
			shared, original := set, slices.Clone(set)
			if isAdded {
				set = set.Add(operand)
			} else {
				set = set.Remove(operand)
			}
			if err := codec.Decode(codec.Encode(&set), new(Set)); err != nil || !slices.Equal(shared, original) {
				t.Fatalf("operand %v changed %v to %v, and gave %v with decoding error %v", operand, original, shared, set, err)
			}
			for offset := first; offset <= last; offset++ {
				isPresent[offset] = isAdded
			}
			gaps := set.ListGaps(New(base, base+numberCount-1))
			for offset, expected := range isPresent {
				if number := base + uint64(offset); set.Contains(number) != expected || gaps.Contains(number) == expected {
					t.Fatalf("set is %v with gaps %v, expected presence of %d to be %v", set, gaps, number, expected)
				}
			}
		}
	}
}
