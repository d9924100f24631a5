// Package quantile selects weighted quantiles.
package quantile

import (
	"cmp"
	"slices"
)

// Samples is a multiset of weighted values. The zero value is empty.
type Samples[T cmp.Ordered] []sample[T]

type sample[T cmp.Ordered] struct {
	value  T
	weight uint64
}

// Add adds value with weight.
func (s *Samples[T]) Add(value T, weight uint64) { *s = append(*s, sample[T]{value, weight}) }

// FindQuantile sorts s, and returns the lowest value that numerator/denominator of the total
// weight does not exceed. It returns the zero value if s is empty.
func (s Samples[T]) FindQuantile(numerator, denominator float64) (value T) {
	slices.SortFunc(s, func(left, right sample[T]) int { return cmp.Compare(left.value, right.value) })
	var totalWeight, weight uint64
	for _, next := range s {
		totalWeight += next.weight
	}
	for _, next := range s {
		if weight += next.weight; float64(weight)*denominator >= float64(totalWeight)*numerator {
			return next.value
		}
	}
	return value
}

// FindMedian is FindQuantile(1, 2), so it returns the lower of two middle values.
func (s Samples[T]) FindMedian() T { return s.FindQuantile(1, 2) }
