package blocksync

import (
	"errors"
	"time"

	"marlowe.example/marrow/internal/ledger"
	"marlowe.example/marrow/internal/replica/loop"
	"marlowe.example/marrow/internal/storage/blockstore"
)

const (
	defaultSnapshotIntervalBlocks = 32
	// maxSnapshotIntervals is the longest distance between snapshots, a power of two.
	maxSnapshotIntervals = 8
	// The replay of one item per accountsPerItem accounts justifies a snapshot, from minSnapshotItemCount on.
	accountsPerItem      = 4
	minSnapshotItemCount = 16_000
	// An increment is due after defaultIncrementItemCount items, in at least minIncrementBlocks blocks.
	defaultIncrementItemCount, minIncrementBlocks = 80_000, 2
	// Above largeSnapshotItemCount, increments bound the replay of a restart instead. A snapshot then has to
	// save only an erased node's download, for which one item per accountsPerLargeStateItem accounts suffices.
	largeSnapshotItemCount    = 5 * defaultIncrementItemCount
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
	// hasChosenHeight is set by the first snapshot height of this process.
	hasChosenHeight bool
	// delayed, unless nil, is the snapshot that waits for drawWriteDelay.
	delayed *ledger.Snapshot
	// onWritten, unless nil, answers the probe that waits for the current write. stallHeight is the tip of the last stall snapshot.
	onWritten   func()
	stallHeight uint64
	// base is the state of the last snapshot or increment that this process has restored or started to write, or nil.
	// unsavedItemCount is the number of items since then.
	base             *ledger.Snapshot
	unsavedItemCount uint64
	// hasIncrement is set if an increment has followed the last snapshot. pendingIncrementCount are not yet written.
	hasIncrement          bool
	pendingIncrementCount int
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
		s.hasChosenHeight = true
		return true
	}
	var totalItemCount uint64
	// Clearing the lowest set bit gives the start of the aligned window.
	for _, count := range s.itemCounts[intervalCount&(intervalCount-1) : intervalCount] {
		totalItemCount += count
	}
	// Increments need a snapshot, and the item counts lack the blocks before the start.
	needsIncrements := s.startHeight > 0 || totalItemCount >= largeSnapshotItemCount
	maxItemCount := max(largeSnapshotItemCount, accountCount/accountsPerLargeStateItem)
	requiredItemCount := min(max(accountCount/accountsPerItem, minSnapshotItemCount), maxItemCount)
	isChosen := totalItemCount >= requiredItemCount || (needsIncrements && !s.hasChosenHeight)
	s.hasChosenHeight = s.hasChosenHeight || isChosen
	return isChosen
}

func (s *snapshotSchedule) observeFinalized(event *ledger.Finalized) {
	accountCount := countAccounts(event.Result.Registry)
	if header := &event.Block.Header; s.isSnapshotHeight(header.Height, header.OutcomeCount, accountCount) {
		s.isDue = true
	}
	s.unsavedItemCount += uint64(event.Block.Header.OutcomeCount)
	needsIncrement := s.base != nil && s.unsavedItemCount >= s.IncrementItemCount &&
		event.Block.Header.Height >= s.base.Height+minIncrementBlocks
	switch {
	case len(event.Proof.Ancestors) > 0:
	case s.isDue && !s.isWriting:
		s.isDue, s.isWriting = false, true
		// A snapshot takes many slots. Until it is complete, a start needs increments that lead from the previous one.
		s.captureState(needsIncrement || s.hasIncrement, func(snapshot *ledger.Snapshot) {
			s.delayed = snapshot
			s.ctx.After(s.drawWriteDelay(), s.writeDelayedSnapshot)
		})
		s.hasIncrement = false
	case needsIncrement && s.pendingIncrementCount == 0:
		s.captureState(true, func(*ledger.Snapshot) {})
		s.hasIncrement = true
	}
}

// captureState makes the committed state the base, and passes it to done.
func (s *snapshotSchedule) captureState(writesIncrement bool, done func(*ledger.Snapshot)) {
	s.unsavedItemCount = 0
	var snapshot *ledger.Snapshot
	s.ctx.Run(loop.LaneExecute, func() { snapshot = s.ledger.Snapshot() }, func() {
		if writesIncrement && s.base != nil {
			s.writeIncrement(s.base, snapshot)
		}
		s.base = snapshot
		done(snapshot)
	})
}

func (s *snapshotSchedule) writeDelayedSnapshot() {
	if snapshot := s.delayed; snapshot != nil {
		s.delayed = nil
		s.writeSnapshot(snapshot)
	}
}

// writeSnapshot requires isWriting. It clears that afterwards.
func (s *snapshotSchedule) writeSnapshot(snapshot *ledger.Snapshot) {
	// A snapshot of any size is complete within the shortest interval.
	const maxStepCount = defaultSnapshotIntervalBlocks * SnapshotStepsPerSlot / 3
	paced := s.newPacedState(snapshot, snapshot.EstimateBytes()/maxStepCount)
	write := func() error { return s.store.WriteSnapshot(snapshot.Height, snapshot.Root, paced) }
	s.ctx.RunChecked(loop.LaneSnapshot, write, func(err error) {
		defer s.finishWrite()
		if errors.Is(err, blockstore.ErrIndirectFinality) {
			s.isDue = true
		} else {
			s.handleStoreError(err)
		}
	})
}

func (s *snapshotSchedule) finishWrite() {
	done := s.onWritten
	s.isWriting, s.onWritten = false, nil
	if s.isSnapshotAwaited.Store(false); done != nil {
		done()
	}
}

// writeIncrement leaves a gap after an error. A start then executes the blocks from there on.
func (s *snapshotSchedule) writeIncrement(base, snapshot *ledger.Snapshot) {
	const maxStepCount = SnapshotStepsPerSlot / 4
	increment := snapshot.BuildIncrement(base)
	if increment == nil {
		return
	}
	s.pendingIncrementCount++
	s.ctx.RunChecked(loop.LaneIncrement, func() error {
		paced := s.newPacedState(increment, increment.CountBytes()/maxStepCount)
		return s.store.WriteIncrement(base.Height, snapshot.Height, paced)
	}, func(err error) {
		s.pendingIncrementCount--
		s.handleStoreError(err)
	})
}

// drawWriteDelay keeps the validators of an overloaded host from writing to its disk at the same time.
func (s *snapshotSchedule) drawWriteDelay() time.Duration {
	const intervalDivisor = 4
	if !s.ctx.IsLagging() || s.onWritten != nil {
		return 0
	}
	return time.Duration(s.ctx.Random().Int64N(int64(s.SnapshotIntervalBlocks) * int64(s.ctx.Slot) / intervalDivisor))
}

func countAccounts(registry *ledger.Registry) (accountCount uint64) {
	for index := range registry.Members {
		accountCount += uint64(registry.Members[index].AccountCount)
	}
	return accountCount
}
