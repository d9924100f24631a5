package history

import (
	"slices"

	"marlowe.example/marrow/internal/base/interval"
	"marlowe.example/marrow/types"
)

// findFirstMissingIDHeight returns the lowest height whose IDs the local disk lacks.
func (x *Index) findFirstMissingIDHeight() uint64 {
	x.mutex.RLock()
	defer x.mutex.RUnlock()
	if x.coverage.MissingIDHeight == 0 {
		return x.coverage.Height + 1
	}
	return x.listIDHeights().ListGaps(interval.New(1, x.coverage.Height+1))[0].First
}

// HasIDsBelow implements ledger.IDHistory.
func (x *Index) HasIDsBelow(height uint64) bool { return x.findFirstMissingIDHeight() >= height }

// FindUsedHeights implements ledger.IDHistory. It reads no block, so that a peer's old IDs cost no more
// than new ones. A collision of 64-bit keys therefore counts as a use, on this node only: the keys are private.
func (x *Index) FindUsedHeights(ids []types.IDDigest) ([]uint64, error) {
	firstMissingHeight := x.findFirstMissingIDHeight()
	candidates, coverage, _, err := x.findLocalCandidates(ids)
	if err != nil {
		return nil, err
	}
	// The search can fall between the closing of one gap and the loss of a damaged run.
	if firstMissingHeight = min(firstMissingHeight, x.findFirstMissingIDHeight()); coverage.MissingIDHeight == 0 {
		firstMissingHeight = coverage.Height + 1
	} else if firstMissingHeight > coverage.MissingIDHeight {
		firstMissingHeight = 1
	}
	heights := slices.Repeat([]uint64{firstMissingHeight}, len(ids))
	for _, found := range candidates {
		heights[found.idIndex] = min(heights[found.idIndex], found.position.Height)
	}
	if inherited := x.options.InheritedIDs; inherited != nil {
		indexes, err := inherited.FindUsed(ids)
		if err != nil {
			return nil, wrapLookupError(err)
		}
		for _, index := range indexes {
			heights[index] = 0
		}
	}
	return heights, nil
}
