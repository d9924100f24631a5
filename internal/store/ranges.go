package store

import (
	"cmp"
	"fmt"
	"slices"

	"marlowe.example/marrow/internal/codec"
)

// maxRanges bounds a rangeSet.
const maxRanges = 1024

// Range is the heights, or eras, from First to Last inclusive.
type Range struct{ First, Last uint64 }

// Code defines the binary layout.
func (r *Range) Code(c *codec.Coder) {
	c.Uint64(&r.First)
	c.Uint64(&r.Last)
	if r.First > r.Last {
		c.Fail(fmt.Errorf("range starts at %d, after its end %d", r.First, r.Last))
	}
}

// rangeSet is an immutable list of ascending, disjoint ranges. To stay within
// maxRanges it can gain numbers that were never added, but it never loses one.
type rangeSet []Range

func (s rangeSet) addRange(first, last uint64) rangeSet {
	if first > last {
		return s
	}
	sorted := append(slices.Clone(s), Range{First: first, Last: last})
	slices.SortFunc(sorted, func(left, right Range) int { return cmp.Compare(left.First, right.First) })
	merged := sorted[:1]
	for _, next := range sorted[1:] {
		if previous := &merged[len(merged)-1]; next.First <= previous.Last+1 {
			previous.Last = max(previous.Last, next.Last)
		} else {
			merged = append(merged, next)
		}
	}
	return merged.enforceLimit()
}

func (s rangeSet) removeRange(first, last uint64) rangeSet {
	var remaining rangeSet
	for _, current := range s {
		if current.First < first {
			remaining = append(remaining, Range{First: current.First, Last: min(current.Last, first-1)})
		}
		if current.Last > last {
			remaining = append(remaining, Range{First: max(current.First, last+1), Last: current.Last})
		}
	}
	return remaining.enforceLimit()
}

// enforceLimit merges the two lowest ranges of a set that is not yet shared.
func (s rangeSet) enforceLimit() rangeSet {
	if len(s) <= maxRanges {
		return s
	}
	s[1].First = s[0].First
	return s[1:]
}
