package history

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"marlowe.example/marrow/internal/crypto/merkle"
	"marlowe.example/marrow/internal/history/table"
	"marlowe.example/marrow/types"
)

const (
	// pollsPerSlot is how often an incomplete index asks the store for missing blocks.
	pollsPerSlot = 8
	// flushRetrySlots is the delay after a failed write.
	flushRetrySlots = 2
	// itemsPerHashingStep bounds the hashing between two yields to about 1 ms.
	itemsPerHashingStep = 2048
)

// runIndexer does all background work except merges. With a complete index it
// wakes only for Publish.
func (x *Index) runIndexer() {
	var nextFlushTime time.Time
	for x.lifetime.Err() == nil {
		x.indexPublished()
		x.followPruning()
		canFlush := !time.Now().Before(nextFlushTime)
		if canFlush {
			if err := errors.Join(x.flushMemtables(), x.commitManifest()); err != nil && x.lifetime.Err() == nil {
				x.options.Logger.Error("cannot write the history index", "error", err)
				nextFlushTime, canFlush = time.Now().Add(flushRetrySlots*x.genesis.SlotDuration()), false
			}
		}
		if canFlush && x.indexMissingBlock(x.yield) {
			continue
		}
		var poll <-chan time.Time
		if !canFlush || !x.IsComplete() {
			poll = time.After(x.genesis.SlotDuration() / pollsPerSlot)
		}
		select {
		case <-x.indexSignal:
		case <-poll:
		case <-x.lifetime.Done():
		}
	}
}

func (x *Index) flushMemtables() error {
	for m := x.sealNextMemtable(); m != nil; m = x.sealNextMemtable() {
		if err := x.flushMemtable(m); err != nil {
			return err
		}
		sendSignal(x.mergeSignal)
	}
	return nil
}

// flushMemtable replaces a sealed memtable with a segment and, if it has IDs, a run.
func (x *Index) flushMemtable(m *memtable) error {
	written, err := x.writeSegment(m)
	if err != nil {
		return err
	}
	var runs []idRun
	if m.ids.Len() > 0 {
		run, err := x.writeRun(table.Merge{Inputs: []table.Input{m.ids.NewInput()}, RecordCount: m.ids.Len()}, m.heights, x.yield)
		if err != nil {
			x.removeFile(formatTableName(written.fileID))
			return err
		}
		runs = append(runs, run)
	}
	x.mutex.Lock()
	defer x.mutex.Unlock()
	index, _ := slices.BinarySearchFunc(x.manifest.segments, m.heights.first, func(s segment, height uint64) int { return cmp.Compare(s.heights.first, height) })
	x.manifest.segments = slices.Insert(x.manifest.segments, index, written)
	x.manifest.runs, x.isManifestDirty = append(x.manifest.runs, runs...), true
	x.memtables = slices.DeleteFunc(x.memtables, func(other *memtable) bool { return other == m })
	return nil
}

func (x *Index) followPruning() {
	prunedHeight := x.source.PrunedHeight()
	x.mutex.Lock()
	defer x.mutex.Unlock()
	if prunedHeight != x.coverage.PrunedHeight {
		x.coverage.PrunedHeight = prunedHeight
		x.dropPrunedFiles()
	}
}

// dropPrunedFiles requires mutex. Merges drop the pruned records of the other runs.
func (x *Index) dropPrunedFiles() {
	x.dropRuns(func(run *idRun) bool { return run.heights.last <= x.coverage.PrunedHeight })
	x.dropSegments(func(s *segment) bool { return s.heights.last <= x.coverage.PrunedHeight })
}

// indexMissingBlock indexes one stored block at an end of a gap, the newest if
// possible, and reports whether it did.
func (x *Index) indexMissingBlock(yield func() error) bool {
	x.mutex.RLock()
	gaps, hasRoom := x.indexed.listGaps(heightRange{x.coverage.PrunedHeight + 1, x.coverage.Height}), x.hasMemtableRoom()
	x.mutex.RUnlock()
	if len(gaps) == 0 || !hasRoom || yield() != nil {
		return false
	}
	for _, gap := range slices.Backward(gaps) {
		for _, height := range slices.Compact([]uint64{gap.last, gap.first}) {
			// The store refetches a block that it cannot read.
			block, err := x.source.ReadBlock(height)
			if err != nil {
				continue
			}
			if err = x.indexStoredBlock(block, yield); err == nil {
				return true
			}
			if x.lifetime.Err() == nil {
				x.options.Logger.Error("cannot index a stored block", "error", err)
			}
		}
	}
	return false
}

func (x *Index) indexStoredBlock(block *types.Block, yield func() error) error {
	ids := make([]types.IDDigest, 0, len(block.Results.Outcomes))
	var outcomes merkle.Tree
	var leaves [][32]byte
	for item := range block.Items() {
		ids, leaves = append(ids, item.Digest()), append(leaves, item.HashOutcome(block.Header.Rules(), item.Outcome))
		if len(leaves) == itemsPerHashingStep {
			outcomes.Append(leaves...)
			leaves = leaves[:0]
			if err := yield(); err != nil {
				return err
			}
		}
	}
	outcomes.Append(leaves...)
	if len(ids) != len(block.Results.Outcomes) || outcomes.Root() != block.Header.OutcomeRoot {
		return fmt.Errorf("items of block %d do not match its outcome root", block.Header.Height)
	}
	indexed, err := buildBlockIndex(block, &outcomes, &x.manifest.members, yield)
	if err == nil {
		x.insertBlock(indexed, ids)
	}
	return err
}
