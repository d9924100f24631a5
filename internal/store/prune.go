package store

import (
	"errors"
	"os"
	"time"

	"marlowe.example/marrow/internal/recordlog"
	"marlowe.example/marrow/types"
)

// MinRetention is the shortest time for which pruning retains block bodies.
const MinRetention = 24 * time.Hour

// computeRetainedHeight returns the height below which bodies are not needed. It is zero
// if retention is zero; otherwise retention is at least MinRetention. The blocks
// after the oldest snapshot are always needed, for replay.
func (s *Store) computeRetainedHeight(retention time.Duration) uint64 {
	// A slot has at most one block, so this many blocks span at least retention.
	retainedBlocks := uint64(max(retention, MinRetention)/s.slotDuration) + 1
	tipHeight, snapshots := s.Tip().Header.Height, s.ListSnapshots()
	if retention == 0 || tipHeight < retainedBlocks || len(snapshots) == 0 {
		return 0
	}
	return min(tipHeight-retainedBlocks, snapshots[0]) / s.groupSize * s.groupSize
}

// PrunedHeight returns the highest height whose body is pruned, or zero.
func (s *Store) PrunedHeight() uint64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.state.prunedHeight
}

// Prune removes the bodies of at most one group of blocks that are older than
// retention, and reports whether it did. It retains their
// headers, votes, finality proofs and era proofs.
func (s *Store) Prune(retention time.Duration) (hasPruned bool, err error) {
	s.historyMutex.Lock()
	defer s.historyMutex.Unlock()
	retainedHeight := s.computeRetainedHeight(retention)
	if retainedHeight > s.PrunedHeight()+1 {
		// The height is durable first, so a removed body never reads as missing.
		s.runLocked(func() { s.state.prunedHeight = retainedHeight - 1 })
		if err := s.runWrite(s.writeCheckpoint); err != nil {
			return false, err
		}
	}
	var group uint64
	s.runLocked(func() { group = s.state.firstUnprunedGroup })
	for ; group < retainedHeight/s.groupSize && !hasPruned; group++ {
		// A group's first blocks can be in the previous group's journal, so each
		// journal is removed one step after its own group.
		obsoleteFiles := []fileID{{kind: fileHistory, group: group}}
		if group > 0 {
			obsoleteFiles = append(obsoleteFiles, fileID{kind: fileJournal, group: group - 1})
		}
		if hasPruned = s.hasAnyFile(append(obsoleteFiles, fileID{kind: fileJournal, group: group})); hasPruned {
			if err := s.runWrite(func() error { return s.pruneGroup(group, obsoleteFiles) }); err != nil {
				return false, err
			}
		}
		s.runLocked(func() { s.state.firstUnprunedGroup = group + 1 })
	}
	return hasPruned, nil
}

func (l *layout) hasAnyFile(files []fileID) bool {
	for _, file := range files {
		if _, err := l.fs.Stat(l.getPath(file)); !errors.Is(err, os.ErrNotExist) {
			return true
		}
	}
	return false
}

func (s *Store) pruneGroup(group uint64, obsoleteFiles []fileID) error {
	var retained retainedRecords
	for height := group * s.groupSize; height < (group+1)*s.groupSize; height++ {
		// Backfill refetches a record that is not found.
		if err := retained.readHeight(s, height); err != nil && !errors.Is(err, ErrNotFound) {
			return err
		}
	}
	if err := s.appendHistory(retained.blocks, retained.eras); err != nil {
		return err
	}
	if err := s.writeCheckpoint(); err != nil {
		return err
	}
	for _, file := range obsoleteFiles {
		if err := s.removeIfExists(s.getPath(file)); err != nil {
			return err
		}
	}
	return recordlog.SyncDirectory(s.fs, s.joinPath(blocksDirectory))
}

// retainedRecords is what pruning copies out of a group's files.
type retainedRecords struct {
	blocks []HistoryBlock
	eras   []types.EraProof
}

func (r *retainedRecords) readHeight(s *Store, height uint64) error {
	block, err := s.ReadBlockWithoutBody(height)
	if err != nil {
		return err
	}
	proof, err := readIndexed(s, newHeightKey(height), (*fileReader).readFinality)
	if err != nil {
		return err
	}
	retained := HistoryBlock{Block: block, IsPruned: true}
	if proof != nil {
		retained.Certificates = proof.Finality.Certificates
	}
	r.blocks = append(r.blocks, retained)
	if block.Header.EndsEra {
		if proof, err = s.ReadEraProof(block.Header.Era()); err == nil {
			r.eras = append(r.eras, *proof)
		}
	}
	return err
}
