package blocksync

import (
	"slices"

	"marlowe.example/marrow/internal/ledger"
	"marlowe.example/marrow/internal/replica/loop"
)

// A stall snapshot must save the replay of 1/stallIncrementDivisor of an increment's plain items for each stallSnapshotUnitBytes
// of its size. Those take about the same time. journal/stall-snapshot.md has the runs.
const stallIncrementDivisor, stallSnapshotUnitBytes = 8, 5 << 20

// prepareOffer calls done once the newest snapshot is worth offering. Calls must not overlap.
//
// While no quorum votes, payments may wait for the probing peer, and the sources have the same tip. So each
// first writes the state before that tip, which saves the peer the blocks since the scheduled snapshot.
func (s *snapshotSchedule) prepareOffer(done func()) {
	tipHeight := s.getTipHeight()
	isBehind := s.provenHeader != nil && s.provenHeader.Height > tipHeight
	switch {
	case s.peers.IsQuorumVoting() || isBehind || s.isHalted:
		done()
	case s.isWriting:
		s.awaitWrite(func() { s.prepareOffer(done) })
	case tipHeight == s.stallHeight:
		done()
	default:
		s.stallHeight, s.isWriting = tipHeight, true
		s.awaitWrite(done)
		s.writeStallSnapshot()
	}
}

// awaitWrite ends the delay and the pacing of the current write, and calls done after it.
func (s *snapshotSchedule) awaitWrite(done func()) {
	s.onWritten = done
	s.isSnapshotAwaited.Store(true)
	s.writeDelayedSnapshot()
}

func (s *snapshotSchedule) writeStallSnapshot() {
	var state *ledger.Snapshot
	var isUseful bool
	itemsPerUnit := max(uint64(float64(s.IncrementItemCount/stallIncrementDivisor)/s.stateSync.estimateItemWeight()), 1)
	s.ctx.Run(loop.LaneExecute, func() {
		if state = s.ledger.SnapshotParent(); state != nil {
			isUseful = s.countItemsSinceSnapshot(state.Height) >= itemsPerUnit*uint64(1+state.EstimateBytes()/stallSnapshotUnitBytes)
		}
	}, func() {
		if !isUseful {
			s.finishWrite()
			return
		}
		s.ctx.Logger.Info("writing a state snapshot for a peer, because no quorum votes", "height", state.Height)
		// The new snapshot deletes the increments below it, so later ones must be based on it.
		if !slices.Contains(s.store.ListSnapshots(), state.Height+1) {
			s.base, s.hasIncrement = state, false
		}
		s.writeSnapshot(state)
	})
}

// countItemsSinceSnapshot counts the items through lastHeight that the snapshots up to that height lack, for at most the
// longest distance between snapshots.
func (s *Syncer) countItemsSinceSnapshot(lastHeight uint64) uint64 {
	firstHeight := lastHeight - min(lastHeight, maxSnapshotIntervals*s.SnapshotIntervalBlocks) + 1
	for _, height := range s.store.ListSnapshots() {
		if height <= lastHeight {
			firstHeight = max(firstHeight, height+1)
		}
	}
	return s.countItems(firstHeight, lastHeight)
}
