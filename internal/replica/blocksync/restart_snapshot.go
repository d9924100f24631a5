package blocksync

import "marlowe.example/marrow/internal/ledger"

// WriteRestartSnapshot takes the result of chain.TakeStateBeforeTip, once, before any block is finalized. It writes
// that state if the newest snapshot is far behind it. The next scheduled one needs further blocks, and after a common
// outage those can need restored validators, which would first have to replay the difference.
func (s *Syncer) WriteRestartSnapshot(state *ledger.Snapshot) {
	maxItemCount := max(s.IncrementItemCount, countAccounts(s.chain.Registry())/accountsPerLargeStateItem)
	if state == nil || s.countItemsSinceSnapshot(state.Height) < maxItemCount {
		return
	}
	s.snapshots.isWriting, s.snapshots.base = true, state
	s.isWritingRestartSnapshot.Store(true)
	s.snapshots.writeSnapshot(state, func() { s.isWritingRestartSnapshot.Store(false) })
}

// countItemsSinceSnapshot counts the items after the newest snapshot through lastHeight, for at most the
// longest distance between snapshots.
func (s *Syncer) countItemsSinceSnapshot(lastHeight uint64) (itemCount uint64) {
	firstHeight := lastHeight - min(lastHeight, maxSnapshotIntervals*s.SnapshotIntervalBlocks) + 1
	for _, height := range s.store.ListSnapshots() {
		firstHeight = max(firstHeight, height+1)
	}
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
