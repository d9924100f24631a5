package blockstore

import (
	"cmp"
	"errors"
	"fmt"
	"math"

	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/internal/storage/recordlog"
	"marlowe.example/marrow/types"
)

// AppendBatch writes the next batch of body, and starts its writeback.
func (s *Store) AppendBatch(body *PendingBody, batch []byte) error {
	packed := body.encoder.Pack(batch)
	s.journalMutex.Lock()
	defer s.journalMutex.Unlock()
	return s.runWrite(func() error {
		s.journal.appendBatch(body, batch, packed)
		return cmp.Or(s.journal.err, s.journal.StartWriteback(recordlog.WritebackAsync))
	})
}

// AppendBlock stores a candidate. body, unless nil, has its first batches, and the others
// are written now. It ignores a block that is stored or not above the tip.
func (s *Store) AppendBlock(block *types.Block, body *PendingBody) error {
	if body = cmp.Or(body, new(PendingBody)); !body.isPrefixOf(block) {
		return fmt.Errorf("the %d written batches are not the first of block %d", len(body.batches), block.Header.Height)
	}
	s.journalMutex.Lock()
	defer s.journalMutex.Unlock()
	hash := block.Header.Hash()
	var isNew bool
	s.runLocked(func() { isNew = s.state.isNewCandidate(block.Header.Height, hash) })
	if !isNew {
		return s.Err()
	}
	return s.runWrite(func() error {
		if ref := s.journal.appendBlock(block, body); s.journal.err == nil {
			s.runLocked(func() {
				s.state.addCandidate(&block.Header, hash, ref)
				s.state.journalOffset = s.journal.Size()
			})
		}
		return s.journal.err
	})
}

// Finalize makes a candidate the tip, and finalizes its candidate ancestors with
// it. changes are stored in the EraProof if the block ends its era.
func (s *Store) Finalize(finality *types.Justification, changes []types.Validator) error {
	s.journalMutex.Lock()
	defer s.journalMutex.Unlock()
	s.mutex.Lock()
	branch, extendsTip := s.state.findBranch(finality.Header.Hash())
	isTip := finality.Header == s.state.tip.Header
	s.mutex.Unlock()
	if err := s.Err(); err != nil || isTip {
		return err
	}
	if !extendsTip {
		return fmt.Errorf("block %d is not a stored descendant of the tip", finality.Header.Height)
	}
	return s.runWrite(func() error {
		ref := s.journal.appendRecord(recordFinality, codec.Encode(&types.EraProof{Finality: *finality, Changes: changes}))
		if s.journal.err != nil {
			return s.journal.err
		}
		s.mutex.Lock()
		previousVersion := s.state.selectFormat().Version
		s.applyFinality(finality, ref, branch)
		hasNewFormat := s.state.selectFormat().Version > previousVersion
		s.state.journalOffset = s.journal.Size()
		pendingCount := uint64(len(s.pendingEntries))
		s.mutex.Unlock()
		if hasNewFormat || pendingCount >= maxPendingGroups*s.groupSize {
			return s.selectJournalAndCheckpoint()
		}
		return s.selectJournal()
	})
}

// Sync makes all earlier calls of AppendBatch, AppendBlock and Finalize durable,
// with at most one fdatasync.
func (s *Store) Sync() error {
	s.journalMutex.Lock()
	defer s.journalMutex.Unlock()
	return s.runWrite(func() error { return s.journal.Sync() })
}

// RewindTo durably lowers the tip to the highest block, at or below height, with
// its own finalizing certificate or a snapshot, or else to genesis. RestoreFormerTip undoes it.
func (s *Store) RewindTo(height uint64) error {
	s.journalMutex.Lock()
	defer s.journalMutex.Unlock()
	if height >= s.Tip().Header.Height {
		return s.Err()
	}
	finality, err := s.findRewindTarget(height)
	if err == nil {
		err = s.WriteCheckpoint()
	}
	if err == nil {
		err = s.runWrite(s.saveFormerCheckpoint)
	}
	if err != nil {
		return err
	}
	return s.moveTip(func(state *checkpoint) {
		state.tip = *finality
		state.missingHeights = state.missingHeights.removeRange(finality.Header.Height+1, math.MaxUint64)
		state.missingEras = state.missingEras.removeRange(countEndedEras(&finality.Header), math.MaxUint64)
		state.prunedHeight = min(state.prunedHeight, finality.Header.Height)
		state.firstUnprunedGroup = min(state.firstUnprunedGroup, finality.Header.Height/s.groupSize)
		state.limitHistoryBase()
	})
}

func (s *Store) findRewindTarget(height uint64) (*types.Justification, error) {
	for ; height >= s.FirstHeaderHeight(); height-- {
		finality, err := s.readDirectFinality(height)
		if !errors.Is(err, ErrNotFound) && !errors.Is(err, ErrIndirectFinality) {
			return finality, err
		}
		if manifest, err := s.ReadSnapshotManifest(height); err == nil {
			return &manifest.Finality, nil
		} else if !errors.Is(err, ErrNotFound) {
			return nil, err
		}
	}
	return &types.Justification{Header: s.genesisHeader}, nil
}

// moveTip durably applies a change of the tip that has no journal record. The
// caller holds journalMutex.
func (s *Store) moveTip(update func(*checkpoint)) error {
	s.historyMutex.Lock()
	defer s.historyMutex.Unlock()
	return s.runWrite(func() error {
		s.runLocked(func() { update(&s.state) })
		if err := s.selectJournal(); err != nil {
			return err
		}
		return s.writeCheckpoint()
	})
}

func (s *Store) selectJournalAndCheckpoint() error { return s.moveTip(func(*checkpoint) {}) }

// selectJournal switches to the journal of the height after the tip.
func (s *Store) selectJournal() error {
	file := s.getFile(fileJournal, s.Tip().Header.Height+1)
	if previous := s.journal; previous != nil {
		if previous.file == file {
			return nil
		}
		s.journal = nil
		if err := errors.Join(previous.Sync(), previous.Close()); err != nil {
			return err
		}
	}
	var err error
	if s.journal, err = s.openLog(file); err == nil {
		s.runLocked(func() {
			s.state.journalGroup, s.state.journalOffset, s.checkpointOffset = file.group, s.journal.Size(), 0
		})
	}
	return err
}
