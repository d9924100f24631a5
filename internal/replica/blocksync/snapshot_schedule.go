package blocksync

import (
	"errors"
	"io"
	"slices"
	"time"

	"marlowe.example/marrow/internal/base/assert"
	"marlowe.example/marrow/internal/ledger"
	"marlowe.example/marrow/internal/replica/loop"
	"marlowe.example/marrow/internal/storage/blockstore"
	"marlowe.example/marrow/types"
)

const (
	defaultSnapshotIntervalBlocks = 32
	// maxSnapshotIntervals is the longest distance between snapshots, a power of two.
	maxSnapshotIntervals = 8
	// The replay of one item per accountsPerItem accounts justifies a snapshot, from minSnapshotItemCount on.
	accountsPerItem      = 4
	minSnapshotItemCount = 16_000
	// Above defaultIncrementItemCount, increments bound the replay of a restart instead. A snapshot then has to
	// save only an erased node's download, for which one item per accountsPerLargeStateItem accounts suffices.
	defaultIncrementItemCount = 400_000
	accountsPerLargeStateItem = 8
)

// snapshotSchedule takes snapshots more often the busier the chain is. It depends
// only on finalized blocks, so running nodes choose the same heights.
type snapshotSchedule struct {
	*Syncer
	// startHeight is the tip at process start, before which item counts are unknown.
	startHeight uint64
	// itemCounts has one sum per interval since the last multiple of the longest distance.
	itemCounts       [maxSnapshotIntervals]uint64
	isDue, isWriting bool
	// base is the state of the last snapshot or increment, or nil if this process has not written that.
	// unsavedItemCount is the number of items since then.
	base             *ledger.Snapshot
	unsavedItemCount uint64
}

// isSnapshotHeight counts a block. At a multiple of 2^k intervals, a snapshot is due
// if those intervals hold enough items for a state of accountCount accounts.
func (s *snapshotSchedule) isSnapshotHeight(height uint64, itemCount uint32, accountCount uint64) bool {
	intervalCount := (height-1)/s.SnapshotIntervalBlocks%maxSnapshotIntervals + 1
	s.itemCounts[intervalCount-1] += uint64(itemCount)
	if height%s.SnapshotIntervalBlocks != 0 {
		return false
	}
	if intervalCount == maxSnapshotIntervals {
		clear(s.itemCounts[:])
		return true
	}
	var totalItemCount uint64
	// Clearing the lowest set bit gives the start of the aligned window.
	for _, count := range s.itemCounts[intervalCount&(intervalCount-1) : intervalCount] {
		totalItemCount += count
	}
	isFirstAfterRestart := s.startHeight > 0 && height <= s.startHeight+s.SnapshotIntervalBlocks
	maxItemCount := max(defaultIncrementItemCount, accountCount/accountsPerLargeStateItem)
	requiredItemCount := min(max(accountCount/accountsPerItem, minSnapshotItemCount), maxItemCount)
	return totalItemCount >= requiredItemCount || isFirstAfterRestart
}

func (s *snapshotSchedule) observeFinalized(event *ledger.Finalized) {
	accountCount := countAccounts(event.Result.Registry)
	if header := &event.Block.Header; s.isSnapshotHeight(header.Height, header.OutcomeCount, accountCount) {
		s.isDue = true
	}
	s.unsavedItemCount += uint64(event.Block.Header.OutcomeCount)
	switch base := s.base; {
	case s.isWriting || len(event.Proof.Ancestors) > 0:
	case s.isDue:
		s.isDue = false
		s.saveState(s.drawWriteDelay, s.writeSnapshot)
	case base != nil && s.unsavedItemCount >= s.IncrementItemCount:
		s.saveState(func() time.Duration { return 0 }, func(snapshot *ledger.Snapshot) error {
			return s.writeIncrement(base, snapshot)
		})
	}
}

// saveState calls write, off the loop, with the committed state.
func (s *snapshotSchedule) saveState(drawDelay func() time.Duration, write func(*ledger.Snapshot) error) {
	s.isWriting, s.base, s.unsavedItemCount = true, nil, 0
	var snapshot *ledger.Snapshot
	s.ctx.Run(loop.LaneExecute, func() { snapshot = s.ledger.Snapshot() }, func() {
		s.ctx.After(drawDelay(), func() { s.writeState(snapshot, write) })
	})
}

// writeState requires isWriting, and clears it afterwards.
func (s *snapshotSchedule) writeState(snapshot *ledger.Snapshot, write func(*ledger.Snapshot) error) {
	s.ctx.RunChecked(loop.LaneSnapshot, func() error { return write(snapshot) }, func(err error) {
		s.isWriting = false
		switch {
		case err == nil:
			s.base = snapshot
		case errors.Is(err, blockstore.ErrIndirectFinality):
			s.isDue = true
		case !errors.Is(err, errNoIncrement):
			s.handleStoreError(err)
		}
	})
}

func (s *snapshotSchedule) writeSnapshot(snapshot *ledger.Snapshot) error {
	return s.store.WriteSnapshot(snapshot.Height, snapshot.Root, &yieldingSnapshot{state: snapshot, yield: s.yield})
}

var errNoIncrement = errors.New("the state does not descend from the base of the increment")

func (s *snapshotSchedule) writeIncrement(base, snapshot *ledger.Snapshot) error {
	increment := snapshot.BuildIncrement(base)
	if increment == nil {
		return errNoIncrement
	}
	return s.store.WriteIncrement(base.Height, snapshot.Height, &yieldingSnapshot{state: increment, yield: s.yield})
}

// drawWriteDelay keeps the validators of a crowded host from writing to its disk at the same time.
func (s *snapshotSchedule) drawWriteDelay() time.Duration {
	const intervalDivisor = 4
	if !s.ctx.IsLagging() {
		return 0
	}
	return time.Duration(s.ctx.Random().Int64N(int64(s.SnapshotIntervalBlocks) * int64(s.ctx.Slot) / intervalDivisor))
}

// SnapshotStepBytes is the most that is written between two calls of Dependencies.Yield.
const SnapshotStepBytes = 256 << 10

// yieldingSnapshot calls yield before each write of state.
type yieldingSnapshot struct {
	state  io.WriterTo
	yield  func()
	output io.Writer
}

func (s *yieldingSnapshot) WriteTo(output io.Writer) (int64, error) {
	s.output = output
	return s.state.WriteTo(s)
}

// BeginSection implements ledger.SectionWriter.
func (s *yieldingSnapshot) BeginSection(hash types.Hash, sizeBytes int) (isStored bool, _ error) {
	sections, hasSections := s.output.(ledger.SectionWriter)
	assert.That(hasSections, "output of type %T is no ledger.SectionWriter", s.output)
	return sections.BeginSection(hash, sizeBytes)
}

func (s *yieldingSnapshot) Write(data []byte) (writtenBytes int, err error) {
	for step := range slices.Chunk(data, SnapshotStepBytes) {
		s.yield()
		count, err := s.output.Write(step)
		if writtenBytes += count; err != nil {
			return writtenBytes, err
		}
	}
	return writtenBytes, nil
}
