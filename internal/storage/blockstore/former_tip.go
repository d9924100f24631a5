package blockstore

import (
	"errors"
	"maps"
	"slices"

	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/internal/storage/recordlog"
)

// A start lowers the tip below what it cannot read. The cause may be temporary, and may affect
// every node, so the checkpoint from before stays until the tip has reached its height again.

// saveFormerCheckpoint copies the stored checkpoint, unless an earlier copy has at least its height.
func (s *Store) saveFormerCheckpoint() error {
	current, currentErr := s.readCheckpointFile(checkpointName)
	former, formerErr := s.readCheckpointFile(formerCheckpointName)
	if err := errors.Join(currentErr, formerErr); err != nil || current == nil {
		return err
	}
	if former != nil && former.tip.Header.Height >= current.tip.Header.Height {
		return nil
	}
	return recordlog.WriteFile(s.fs, s.joinPath(blocksDirectory, formerCheckpointName), current.selectFormat(), codec.Encode(current))
}

// loadFormerState returns the store that the former checkpoint and the journal after it describe, or nil.
func (s *Store) loadFormerState() (*Store, error) {
	stored, err := s.readCheckpointFile(formerCheckpointName)
	if stored == nil || err != nil {
		return nil, err
	}
	r := newRecovery(s.layout, &s.genesisHeader)
	r.state, r.isFormer = *stored, true
	return r.Store, r.replayJournals()
}

// RestoreFormerTip undoes RewindTo, and recovers the blocks in journal sectors that an earlier Open
// could not read, unless the store has caught up since. Call it before any other write.
func (s *Store) RestoreFormerTip() error {
	if errors.Is(s.Err(), errReadOnly) {
		return nil
	}
	s.journalMutex.Lock()
	defer s.journalMutex.Unlock()
	former, err := s.loadFormerState()
	if former == nil || err != nil {
		return err
	}
	tip, formerHeight := s.Tip().Header, former.state.tip.Header.Height
	if formerHeight > tip.Height {
		// The node may have followed another branch since.
		if child, _ := former.ReadHeader(tip.Height + 1); tip.Height > 0 && (child == nil || child.ParentHash != tip.Hash()) {
			return nil
		}
		if err := s.moveTip(func(state *checkpoint) { s.adoptFormerState(state, former) }); err != nil {
			return err
		}
	}
	if former.hadUnreadableJournal && tip.Height < formerHeight+maxPendingGroups*s.groupSize {
		return nil
	}
	if height := s.Tip().Header.Height; former.recordedHeight > height || former.hasDamageAfter(height) {
		return nil // CheckTip reports the lost blocks.
	}
	return s.removeIfExists(s.joinPath(blocksDirectory, formerCheckpointName))
}

// adoptFormerState requires mutex.
func (s *Store) adoptFormerState(state *checkpoint, former *Store) {
	maps.Copy(s.pendingEntries, former.pendingEntries)
	state.missingHeights = state.missingHeights.addFrom(former.state.missingHeights, state.tip.Header.Height+1)
	state.missingEras = state.missingEras.addFrom(former.state.missingEras, countEndedEras(&state.tip.Header))
	state.prunedHeight = max(state.prunedHeight, former.state.prunedHeight)
	state.advanceTip(&former.state.tip, state.tip.Header.Height+1)
	if base := former.state.historyBase; base.BlockCount > state.historyBase.BlockCount {
		state.setHistoryBase(base)
	}
	for _, stored := range former.state.candidates {
		if state.isNewCandidate(stored.height, stored.hash) {
			state.candidates = slices.Insert(state.candidates, state.countCandidatesUpTo(stored.height), stored)
		}
	}
}
