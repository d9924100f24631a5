// Package interval implements ranges and sets of heights, eras and other integers.
package interval

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"sort"

	"marlowe.example/marrow/internal/base/codec"
)

// Range is the numbers from First through Last. It is empty if First exceeds Last.
type Range struct{ First, Last uint64 }

// New returns the range from first through last.
func New(first, last uint64) Range { return Range{First: first, Last: last} }

// Code defines the binary layout of a range that is not empty.
func (r *Range) Code(c *codec.Coder) {
	c.Uint64(&r.First)
	c.Uint64(&r.Last)
	if r.IsEmpty() {
		c.Fail(fmt.Errorf("range starts at %d, after its end %d", r.First, r.Last))
	}
}

// FormatText returns "3 to 5", or "3" for a single number.
func (r Range) FormatText() string {
	if r.First == r.Last {
		return fmt.Sprint(r.First)
	}
	return fmt.Sprintf("%d to %d", r.First, r.Last)
}

// IsEmpty reports whether r has no numbers.
func (r Range) IsEmpty() bool { return r.First > r.Last }

// Count returns the number of numbers in r.
func (r Range) Count() uint64 {
	if r.IsEmpty() {
		return 0
	}
	return r.Last - r.First + 1
}

// Contains reports whether number is in r.
func (r Range) Contains(number uint64) bool { return r.First <= number && number <= r.Last }

// Intersect returns the numbers that are in both r and other.
func (r Range) Intersect(other Range) Range {
	return New(max(r.First, other.First), min(r.Last, other.Last))
}

// Overlaps reports whether r and other have a common number.
func (r Range) Overlaps(other Range) bool { return !r.Intersect(other).IsEmpty() }

// Extend returns the smallest range that contains r and other.
func (r Range) Extend(other Range) Range {
	return New(min(r.First, other.First), max(r.Last, other.Last))
}

// isBelow reports whether there is a number between r and the higher range other.
func (r Range) isBelow(other Range) bool { return r.Last < other.First && other.First-r.Last > 1 }

// Set is a list of ascending ranges that neither overlap nor touch. Its methods
// never modify it, so it can be shared between goroutines.
type Set []Range

// Code defines the binary layout.
func (s *Set) Code(c *codec.Coder) {
	codec.Slice(c, (*[]Range)(s), math.MaxInt32)
	for index := 1; index < len(*s); index++ {
		if !(*s)[index-1].isBelow((*s)[index]) {
			c.Fail(errors.New("ranges overlap, touch or descend"))
		}
	}
}

// Add returns the union of s and ranges.
func (s Set) Add(ranges ...Range) Set {
	for _, added := range ranges {
		if added.IsEmpty() {
			continue
		}
		start := sort.Search(len(s), func(index int) bool { return !s[index].isBelow(added) })
		end := sort.Search(len(s), func(index int) bool { return added.isBelow(s[index]) })
		if start < end {
			added = added.Extend(s[start]).Extend(s[end-1])
		}
		s = slices.Concat(s[:start], Set{added}, s[end:])
	}
	return s
}

// Remove returns s without the numbers of removed.
func (s Set) Remove(removed Range) Set {
	if removed.IsEmpty() {
		return s
	}
	var remaining Set
	for _, current := range s {
		if current.First < removed.First {
			remaining = append(remaining, New(current.First, min(current.Last, removed.First-1)))
		}
		if current.Last > removed.Last {
			remaining = append(remaining, New(max(current.First, removed.Last+1), current.Last))
		}
	}
	return remaining
}

// Count returns the number of numbers in s.
func (s Set) Count() (count uint64) {
	for _, current := range s {
		count += current.Count()
	}
	return count
}

// Contains reports whether number is in s.
func (s Set) Contains(number uint64) bool { return s.Covers(New(number, number)) }

// Covers reports whether every number of r is in s.
func (s Set) Covers(r Range) bool {
	index := sort.Search(len(s), func(index int) bool { return s[index].Last >= r.Last })
	return r.IsEmpty() || (index < len(s) && s[index].First <= r.First)
}

// ListGaps returns the numbers of bounds that are not in s.
func (s Set) ListGaps(bounds Range) Set {
	gaps := Set{}.Add(bounds)
	for _, present := range s {
		gaps = gaps.Remove(present)
	}
	return gaps
}
