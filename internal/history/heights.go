package history

import (
	"cmp"
	"slices"

	"marlowe.example/marrow/internal/codec"
)

// heightRange is the heights from first through last.
type heightRange struct{ first, last uint64 }

// Code defines the binary layout.
func (r *heightRange) Code(c *codec.Coder) {
	c.Uint64(&r.first)
	c.Uint64(&r.last)
}

func (r heightRange) contains(height uint64) bool { return r.first <= height && height <= r.last }

func (r heightRange) overlaps(other heightRange) bool {
	return r.first <= other.last && other.first <= r.last
}

// extend returns the smallest range that contains r and other.
func (r heightRange) extend(other heightRange) heightRange {
	return heightRange{min(r.first, other.first), max(r.last, other.last)}
}

// heightSet is a list of ascending ranges that neither overlap nor touch.
type heightSet []heightRange

// newHeightSet returns the union of ranges, and overwrites them.
func newHeightSet(ranges []heightRange) heightSet {
	slices.SortFunc(ranges, func(a, b heightRange) int { return cmp.Compare(a.first, b.first) })
	set := ranges[:0]
	for _, heights := range ranges {
		if last := len(set) - 1; last >= 0 && heights.first <= set[last].last+1 {
			set[last] = set[last].extend(heights)
		} else {
			set = append(set, heights)
		}
	}
	return set
}

func (s heightSet) contains(height uint64) bool {
	return slices.ContainsFunc(s, func(heights heightRange) bool { return heights.contains(height) })
}

// listGaps returns the ascending parts of bounds that are not in the set.
func (s heightSet) listGaps(bounds heightRange) (gaps []heightRange) {
	for _, heights := range s {
		if bounds.first > bounds.last || !heights.overlaps(bounds) {
			continue
		}
		if heights.first > bounds.first {
			gaps = append(gaps, heightRange{bounds.first, heights.first - 1})
		}
		bounds.first = heights.last + 1
	}
	if bounds.first <= bounds.last {
		gaps = append(gaps, bounds)
	}
	return gaps
}
