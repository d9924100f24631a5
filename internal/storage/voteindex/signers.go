package voteindex

import (
	"maps"
	"slices"

	"marlowe.example/marrow/types"
)

// IsSubset reports whether every index of subset is in set. It does not allocate.
func IsSubset(subset, set types.Bitmap) bool {
	if len(subset) > len(set) {
		return false
	}
	for offset, octet := range subset {
		if octet&^set[offset] != 0 {
			return false
		}
	}
	return true
}

// HasOverlap reports whether the sets share an index. It does not allocate.
func HasOverlap(left, right types.Bitmap) bool {
	for offset := min(len(left), len(right)) - 1; offset >= 0; offset-- {
		if left[offset]&right[offset] != 0 {
			return true
		}
	}
	return false
}

// FilterSigners returns the indexes of signers that pass predicate.
func FilterSigners(signers types.Bitmap, predicate func(types.NodeID) bool) (passed types.Bitmap) {
	for index := range signers.All() {
		if predicate(index) {
			passed.Add(index)
		}
	}
	return passed
}

// addSigners returns the union, which may alias an argument.
func addSigners(set, added types.Bitmap) types.Bitmap {
	switch {
	case IsSubset(added, set):
		return set
	case IsSubset(set, added):
		return added
	default:
		return set.Union(added)
	}
}

// removeSigners returns the difference, which may alias set.
func removeSigners(set, removed types.Bitmap) types.Bitmap {
	switch {
	case IsSubset(set, removed):
		return nil
	case HasOverlap(set, removed):
		return set.Subtract(removed)
	default:
		return set
	}
}

// GetFirstSigner returns the lowest signer index of votes, which stands for an
// aggregate wherever validators take turns.
func GetFirstSigner(votes *types.Aggregate) types.NodeID {
	for index := range votes.Signers.All() {
		return index
	}
	return 0
}

// TakeRoundRobin returns up to limit elements: the first of each queue, then
// the second of each, and so on. Queues go by ascending key, from the one at
// position rotation modulo their count.
func TakeRoundRobin[T any](queues map[types.NodeID][]T, rotation uint64, limit int) (taken []T) {
	keys := slices.Sorted(maps.Keys(queues))
	for depth, previousCount := 0, -1; len(taken) > previousCount; depth++ {
		previousCount = len(taken)
		for position := range keys {
			queue := queues[keys[(rotation+uint64(position))%uint64(len(keys))]]
			if depth < len(queue) && len(taken) < limit {
				taken = append(taken, queue[depth])
			}
		}
	}
	return taken
}
