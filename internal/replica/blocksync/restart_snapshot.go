package blocksync

import (
	"slices"

	"marlowe.example/marrow/internal/ledger"
	"marlowe.example/marrow/internal/replica/loop"
)

// ContinueIncrements takes the result of chain.TakeRestoredState, once, before any block is finalized.
// The next increment is based on that state, and replaces the later ones that the start could not use.
func (s *Syncer) ContinueIncrements(state *ledger.Snapshot) {
	if state == nil {
		return
	}
	s.snapshots.base, s.snapshots.hasIncrement = state, !slices.Contains(s.store.ListSnapshots(), state.Height)
	s.snapshots.unsavedItemCount = s.countItems(state.Height+1, s.chain.Registry().Height)
	s.ctx.RunChecked(loop.LaneIncrement, func() error { return s.store.DeleteIncrementsAbove(state.Height) }, s.handleStoreError)
}

// WriteRestartSnapshot takes the result of chain.TakeStateBeforeTip, once, before any block is finalized. It writes
// that state if the newest snapshot is far behind it. The next scheduled one needs further blocks, and after a common
// outage those can need restored validators, which would first have to replay the difference.
func (s *Syncer) WriteRestartSnapshot(state *ledger.Snapshot) {
	maxItemCount := max(incrementsPerSnapshot*s.IncrementItemCount, countAccounts(s.chain.Registry())/accountsPerLargeStateItem)
	if state == nil || s.countItemsSinceSnapshot(state.Height) < maxItemCount {
		return
	}
	s.snapshots.isWriting, s.snapshots.base = true, state
	s.isWritingRestartSnapshot.Store(true)
	s.snapshots.writeSnapshot(state, func() { s.isWritingRestartSnapshot.Store(false) })
}

// countItemsSinceSnapshot counts the items after the newest snapshot through lastHeight, for at most the
// longest distance between snapshots.
func (s *Syncer) countItemsSinceSnapshot(lastHeight uint64) uint64 {
	firstHeight := lastHeight - min(lastHeight, maxSnapshotIntervals*s.SnapshotIntervalBlocks) + 1
	for _, height := range s.store.ListSnapshots() {
		firstHeight = max(firstHeight, height+1)
	}
	return s.countItems(firstHeight, lastHeight)
}

func (s *Syncer) countItems(firstHeight, lastHeight uint64) (itemCount uint64) {
	for height := firstHeight; height <= lastHeight; height++ {
		if header, err := s.store.ReadHeader(height); err == nil {
			itemCount += uint64(header.OutcomeCount)
		}
	}
	return itemCount
}

func countAccounts(registry *ledger.Registry) (accountCount uint64) {
	for index := range registry.Members {
		accountCount += uint64(registry.Members[index].AccountCount)
	}
	return accountCount
}
