package voteindex

import "marlowe.example/marrow/types"

// MaxSearchHeights is the fan-out of a ForkSearch: a year of blocks takes 6 steps.
const MaxSearchHeights = 16

// ForkSearch finds the first height at which two histories differ. The two
// blocks at that height have one parent, and so one validator set (rule 10).
type ForkSearch struct {
	// High starts as the lower of the two tips, and ends as the result.
	High uint64
	low  uint64
}

// ListHeights returns the ascending heights to compare next. The last is High.
func (s *ForkSearch) ListHeights() (heights []uint64) {
	width := s.High - s.low
	count := min(width, MaxSearchHeights)
	for step := range count {
		heights = append(heights, s.low+width*(step+1)/count)
	}
	return heights
}

// NarrowRange takes both histories' results of ReadHashes for ListHeights, and
// reports whether any pair differs.
func (s *ForkSearch) NarrowRange(first, second []types.Hash) bool {
	for index, height := range s.ListHeights() {
		if first[index] != second[index] && first[index] != (types.Hash{}) && second[index] != (types.Hash{}) {
			s.High = height
			return true
		}
		s.low = height
	}
	return false
}

// IsDone reports, after NarrowRange returned true, whether High is the result.
func (s *ForkSearch) IsDone() bool { return s.High == s.low+1 }

// ReadHashes returns the hashes of the finalized blocks at heights, and zero for
// a block that history cannot read.
func ReadHashes(history History, heights []uint64) []types.Hash {
	hashes := make([]types.Hash, len(heights))
	for index, height := range heights {
		if header, err := history.ReadHeader(height); err == nil {
			hashes[index] = header.Hash()
		}
	}
	return hashes
}
