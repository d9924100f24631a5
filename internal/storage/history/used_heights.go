package history

import (
	"math"
	"slices"

	"marlowe.example/marrow/types"
)

// HasIDsBelow implements ledger.IDHistory.
func (x *idSearcher) HasIDsBelow(height uint64) bool {
	x.mutex.RLock()
	defer x.mutex.RUnlock()
	return x.findCoveredHeight("")+1 >= height
}

// FindUsedHeights implements ledger.IDHistory. Like FindKeptIDs, it reads no block.
func (x *idSearcher) FindUsedHeights(ids []types.IDDigest) ([]uint64, error) {
	heights, coveredHeight, err := x.findUsedHeights(idQuery{ids: ids, usesStoredFilters: true})
	for index := range heights {
		heights[index] = min(heights[index], coveredHeight+1)
	}
	return heights, err
}

// FindKeptIDs returns the lowest height of each ID's use: 0 for one of a predecessor network, and
// math.MaxUint64 for none. It misses no use through coveredHeight. The IDs must be those of member,
// unless that is empty.
//
// It reads no block and no archive, so that old IDs cost no more than new ones. A collision of 64-bit
// keys therefore counts as a use, on this node only: the keys are private.
func (x *idSearcher) FindKeptIDs(
	member string, ids []types.IDDigest,
) (usedHeights []uint64, coveredHeight uint64, _ error) {
	return x.findUsedHeights(idQuery{ids: ids, member: member})
}

func (x *idSearcher) findUsedHeights(query idQuery) (usedHeights []uint64, coveredHeight uint64, _ error) {
	matches, err := x.searchDisk(query)
	if err != nil {
		return nil, 0, err
	}
	usedHeights = slices.Repeat([]uint64{math.MaxUint64}, len(query.ids))
	for _, found := range matches.candidates {
		usedHeights[found.idIndex] = min(usedHeights[found.idIndex], found.position.Height)
	}
	if inherited := x.options.InheritedIDs; inherited != nil {
		indexes, err := inherited.FindUsed(query.ids)
		if err != nil {
			return nil, 0, wrapLookupError(err)
		}
		for _, index := range indexes {
			usedHeights[index] = 0
		}
	}
	return usedHeights, matches.coveredHeight, nil
}
