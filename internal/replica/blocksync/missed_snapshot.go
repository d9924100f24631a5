package blocksync

import "marlowe.example/marrow/internal/ledger"

// replaceMissedSnapshot writes state, which is nil or that before the tip, if the previous process ended before it
// had written its last due snapshot. The next one is due only after further blocks, and those can need the votes
// of restored validators, which would first have to replay everything.
func (s *snapshotSchedule) replaceMissedSnapshot(state *ledger.Snapshot) {
	if state == nil || !s.hasMissedSnapshot(state.Height) {
		return
	}
	s.isWriting = true
	s.writeState(state, s.writeSnapshot)
}

// hasMissedSnapshot applies the schedule to the blocks from the newest snapshot through lastHeight.
func (s *snapshotSchedule) hasMissedSnapshot(lastHeight uint64) (isMissed bool) {
	firstHeight := lastHeight - min(lastHeight, maxSnapshotIntervals*s.SnapshotIntervalBlocks) + 1
	for _, height := range s.store.ListSnapshots() {
		firstHeight = max(firstHeight, height+1)
	}
	replayed, accountCount := snapshotSchedule{Syncer: s.Syncer}, countAccounts(s.chain.Registry())
	var itemCount uint64
	for height := firstHeight; height <= lastHeight; height++ {
		if header, err := s.store.ReadHeader(height); err == nil {
			isMissed = replayed.isSnapshotHeight(height, header.OutcomeCount, accountCount) || isMissed
			itemCount += uint64(header.OutcomeCount)
		}
	}
	return isMissed && itemCount >= minSnapshotItemCount
}

func countAccounts(registry *ledger.Registry) (accountCount uint64) {
	for index := range registry.Members {
		accountCount += uint64(registry.Members[index].AccountCount)
	}
	return accountCount
}
