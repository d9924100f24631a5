package blockstore

import "marlowe.example/marrow/internal/base/interval"

// maxRanges bounds a rangeSet.
const maxRanges = 1024

// Range is consecutive heights or eras.
type Range = interval.Range

// rangeSet is a bounded interval.Set. To stay within maxRanges it can gain numbers
// that were never added, but it never loses one.
type rangeSet interval.Set

func (s rangeSet) addRange(first, last uint64) rangeSet {
	return limitRanges(interval.Set(s).Add(interval.New(first, last)))
}

func (s rangeSet) removeRange(first, last uint64) rangeSet {
	return limitRanges(interval.Set(s).Remove(interval.New(first, last)))
}

// addFrom adds the numbers of other from first on.
func (s rangeSet) addFrom(other rangeSet, first uint64) rangeSet {
	for _, added := range other {
		s = s.addRange(max(added.First, first), added.Last)
	}
	return s
}

// limitRanges joins the two lowest ranges of a set that exceeds maxRanges.
func limitRanges(set interval.Set) rangeSet {
	if len(set) > maxRanges {
		set = set.Add(set[0].Extend(set[1]))
	}
	return rangeSet(set)
}
