package history

import (
	"fmt"
	"sync"
	"sync/atomic"

	"marlowe.example/marrow/internal/base/interval"
)

// catalog lists the runs and memtables, and knows which heights they cover.
type catalog struct {
	*environment
	*scheduler
	*runFiles
	// commitMutex serializes the writes of the manifest. It and every other mutex of an Index are locked before mutex.
	commitMutex sync.Mutex
	// entryBudgetPages bounds the runs of familyMemberEntries, unless it is 0.
	entryBudgetPages atomic.Uint64

	// mutex guards the remaining fields, and is never held during a read of a file.
	mutex     sync.RWMutex
	manifest  *manifest
	memtables []*memtable
	// obsoleteFileIDs are removed after the next write of the manifest.
	obsoleteFileIDs []uint64
	isManifestDirty bool
	// indexed has the heights of the segments and memtables, and archived those of
	// the archived segments.
	indexed, archived interval.Set
	coverage          Coverage
}

// PeekCoverage is Coverage without the wait for published blocks to be indexed.
func (x *catalog) PeekCoverage() Coverage {
	x.mutex.RLock()
	defer x.mutex.RUnlock()
	return x.coverage
}

// IsComplete reports whether every block that is not pruned is indexed. It does
// not wait for published blocks to be indexed.
func (x *catalog) IsComplete() bool { return x.PeekCoverage().IsComplete() }

// listIDHeights returns the heights whose IDs are in a run or a memtable. It requires mutex.
func (x *catalog) listIDHeights() interval.Set {
	heights := x.manifest.idHeights
	for _, memtable := range x.memtables {
		heights = heights.Add(memtable.heights)
	}
	return heights
}

// recomputeCoverage requires mutex.
func (x *catalog) recomputeCoverage() {
	c, m := &x.coverage, x.manifest
	x.indexed = listHeights(m.runs[familySegments])
	for _, memtable := range x.memtables {
		x.indexed = x.indexed.Add(memtable.heights)
	}
	if x.options.Archive != nil {
		x.archived = listHeights(m.runs[familyArchived])
	}
	c.FirstHeight = c.Height + 1
	if count := len(x.indexed); count > 0 && x.indexed[count-1].Contains(c.Height) {
		c.FirstHeight = max(x.indexed[count-1].First, c.PrunedHeight+1)
	}
	c.MissingIDHeight, c.Member, c.IsRestArchived = 0, m.member, true
	for _, gap := range x.listIDHeights().ListGaps(interval.New(1, c.Height)) {
		c.MissingIDHeight, c.IsRestArchived = gap.Last, c.IsRestArchived && x.archived.Covers(gap)
		if !m.memberIDHeights.Covers(gap) {
			c.Member = ""
		}
	}
}

// explainFailure turns the cause of a failed read at height into a public error.
func (x *catalog) explainFailure(height uint64, cause error) error {
	prunedHeight := x.source.PrunedHeight()
	if height <= prunedHeight && x.options.Archive == nil && !x.mayBeArchived(height) {
		return fmt.Errorf("read block %d: %w through height %d", height, ErrPruned, prunedHeight)
	}
	x.mutex.RLock()
	hasList, isArchived := listHeights(x.manifest.runs[familyIDLists]).Contains(height), x.archived.Contains(height)
	x.mutex.RUnlock()
	if hasList && (height > prunedHeight || (!isArchived && !x.mayBeArchived(height))) {
		return fmt.Errorf("read block %d: %w", height, ErrBodyMissing)
	}
	// The cause is not wrapped: the store's "not found" is temporary here.
	return fmt.Errorf("read block %d: %w: %s", height, ErrUnavailable, cause.Error())
}
