package history

import (
	"errors"
	"fmt"
	"slices"
	"sync"

	"marlowe.example/marrow/internal/base/crypto/merkle"
	"marlowe.example/marrow/internal/base/interval"
	"marlowe.example/marrow/types"
)

// itemsPerHashingStep bounds the hashing between two yields to about 1 ms.
const itemsPerHashingStep = 2048

// indexer turns published and stored blocks into memtables, and those into runs.
type indexer struct {
	*catalog
	published publishedBlocks
	// startup ends when the blocks of the last process's memtables are indexed again.
	startup sync.WaitGroup
	// indexingMutex serializes the indexing of published blocks.
	indexingMutex sync.Mutex
	// expectedIDCount is the size of the last full memtable, until a new one uses it. mutex guards it.
	expectedIDCount uint64
}

// advanceIndex indexes the published blocks and one missing block, and flushes what is due.
func (x *indexer) advanceIndex() (hasProgress bool, _ error) {
	x.indexPublished()
	x.dropPrunedRuns()
	if err := errors.Join(x.flushMemtables(), x.commitManifest()); err != nil {
		return false, err
	}
	return x.indexMissingBlock(x.yield), nil
}

func (x *indexer) flushMemtables() error {
	for m := x.sealNextMemtable(); m != nil; m = x.sealNextMemtable() {
		if err := x.flushMemtable(m); err != nil {
			return err
		}
	}
	return nil
}

// flushMemtable replaces a sealed memtable with a segment and, if it has new IDs, ID runs.
func (x *indexer) flushMemtable(m *memtable) error {
	member := x.followMember()
	x.mutex.RLock()
	hasNewIDs := !x.manifest.idHeights.Covers(m.heights)
	hasNewMemberIDs := member != "" && !x.manifest.memberIDHeights.Covers(m.heights)
	x.mutex.RUnlock()
	// In this order, a lookup for the member never needs the run of all members.
	if hasNewMemberIDs {
		ids := m.selectMemberIDs(x.getMembers().findOrdinal([]byte(member)))
		if err := x.flushMemberIDs(member, ids, m.heights); err != nil {
			return err
		}
	}
	if hasNewIDs {
		if err := x.flushIDs(&m.ids, m.heights); err != nil {
			return err
		}
	}
	segment, err := x.writeRun(m.heights, x.yield, m.writeSegment)
	if err != nil {
		return err
	}
	x.editManifest(func() {
		x.insertRun(familySegments, segment)
		x.memtables = slices.DeleteFunc(x.memtables, func(other *memtable) bool { return other == m })
		// An ID run can be discarded during the flush.
		x.dropSegmentsWithoutIDs()
	})
	return nil
}

// indexMissingBlock indexes one stored block at an end of a gap, the newest if
// possible, and reports whether it did.
func (x *indexer) indexMissingBlock(yield func() error) bool {
	missing, _ := x.source.ListMissing()
	x.mutex.RLock()
	heights, hasCapacity := interval.New(x.coverage.PrunedHeight+1, x.coverage.Height), x.hasMemtableCapacity()
	// Stored blocks can lie between two ranges that no peer has.
	gaps := slices.Concat(x.indexed.Add(missing...).ListGaps(heights), x.indexed.ListGaps(heights))
	x.mutex.RUnlock()
	if len(gaps) == 0 || !hasCapacity || yield() != nil {
		return false
	}
	for _, gap := range slices.Backward(gaps) {
		for _, height := range slices.Compact([]uint64{gap.Last, gap.First}) {
			// The store refetches a block that it cannot read.
			block, err := x.source.ReadBlock(height)
			if err != nil {
				continue
			}
			indexed, ids, err := x.indexStoredBlock(block, yield)
			if err == nil {
				x.insertBlock(indexed, ids)
				return true
			}
			if x.lifetime.Err() == nil {
				x.options.Logger.Error("cannot index a stored block", "error", err)
			}
		}
	}
	return false
}

// indexStoredBlock returns the index of block and the digests of its IDs.
func (x *indexer) indexStoredBlock(block *types.Block, yield func() error) (*blockIndex, []types.IDDigest, error) {
	ids := make([]types.IDDigest, 0, block.Results.CountLeaves())
	var outcomes merkle.Tree
	var leaves [][32]byte
	for item := range block.Items() {
		ids, leaves = append(ids, item.Digest()), append(leaves, item.HashOutcome(block.Header.Rules(), item.Outcome))
		if len(leaves) == itemsPerHashingStep {
			outcomes.Append(leaves...)
			leaves = leaves[:0]
			if err := yield(); err != nil {
				return nil, nil, err
			}
		}
	}
	for offset := range block.Results.Later {
		leaves = append(leaves, block.Results.Later[offset].HashOutcome())
	}
	outcomes.Append(leaves...)
	if ids = appendLaterDigests(ids, block); len(ids) != block.Results.CountLeaves() || outcomes.Root() != block.Header.OutcomeRoot {
		return nil, nil, fmt.Errorf("items of block %d do not match its outcome root", block.Header.Height)
	}
	indexed, err := buildBlockIndex(block, &outcomes, x.getMembers(), yield)
	return indexed, ids, err
}
