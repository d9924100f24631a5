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

func (s *Syncer) countItems(firstHeight, lastHeight uint64) (itemCount uint64) {
	for height := firstHeight; height <= lastHeight; height++ {
		if header, err := s.store.ReadHeader(height); err == nil {
			itemCount += uint64(header.OutcomeCount)
		}
	}
	return itemCount
}
