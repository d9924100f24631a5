package blockstore

import (
	"errors"
	"os"
	"time"

	"marlowe.example/marrow/internal/storage/recordlog"
	"marlowe.example/marrow/types"
)

// MinRetention is the shortest retention that a node's configuration may set.
const MinRetention = 24 * time.Hour

// GroupSize returns the number of heights that share a file, and are pruned together.
func (s *Store) GroupSize() uint64 { return s.groupSize }

// ComputePrunableHeight returns the last height of the last group whose bodies are
// older than retention, or zero. A retention of zero keeps all. The blocks after the
// oldest snapshot are always needed, for replay. Peers need the earlier ones until a block
// has finalized that snapshot's root.
func (s *Store) ComputePrunableHeight(retention time.Duration) uint64 {
	// A slot has at most one block, so this many blocks span at least retention.
	retainedBlocks := uint64(retention/s.slotDuration) + 1
	tipHeight, snapshots := s.Tip().Header.Height, s.ListSnapshots()
	if retention == 0 || tipHeight < retainedBlocks || len(snapshots) == 0 || snapshots[0] == tipHeight {
		return 0
	}
	return max(min(tipHeight-retainedBlocks, snapshots[0])/s.groupSize*s.groupSize, 1) - 1
}

// PrunedHeight returns the highest height whose body is pruned, or zero.
func (s *Store) PrunedHeight() uint64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.state.prunedHeight
}

// MayHavePruned returns false only if no block was ever stored without its body. Unlike
// PrunedHeight, the result survives RewindTo and the loss of the checkpoint.
func (s *Store) MayHavePruned() bool {
	groups, err := s.listFileNumbers(blocksDirectory, fileExtensions[fileHeaders])
	return err != nil || len(groups) > 0 || s.PrunedHeight() > 0 || s.hasPinnedDirectory()
}

// listObsoleteFiles returns the files that pruning group removes. A group's first
// blocks can be in the previous group's journal, so each journal is removed one step
// after its own group.
func listObsoleteFiles(group uint64) []fileID {
	files := []fileID{{kind: fileHistory, group: group}}
	if group > 0 {
		files = append(files, fileID{kind: fileJournal, group: group - 1})
	}
	return files
}

// MayHaveBodies returns false only if no body of height's group is stored.
func (s *Store) MayHaveBodies(height uint64) bool {
	return s.hasAnyFile(append(listObsoleteFiles(height/s.groupSize), s.getFile(fileJournal, height)))
}

// Prune removes the bodies through lastHeight, which ends a group and is at most the
// result of ComputePrunableHeight. It retains their headers, votes, finality proofs
// and era proofs. It also completes an earlier call that a crash interrupted.
func (s *Store) Prune(lastHeight uint64) error {
	s.historyMutex.Lock()
	defer s.historyMutex.Unlock()
	if lastHeight > s.PrunedHeight() {
		// The height is durable first, so a removed body never reads as missing.
		s.runLocked(func() { s.state.prunedHeight = lastHeight })
		if err := s.runWrite(s.writeCheckpoint); err != nil {
			return err
		}
	}
	var group uint64
	s.runLocked(func() { group = s.state.firstUnprunedGroup })
	for ; group < (lastHeight+1)/s.groupSize; group++ {
		if s.MayHaveBodies(group * s.groupSize) {
			if err := s.runWrite(func() error { return s.pruneGroup(group, listObsoleteFiles(group)) }); err != nil {
				return err
			}
		}
		s.runLocked(func() { s.state.firstUnprunedGroup = group + 1 })
	}
	return nil
}

// Unprune lowers PrunedHeight to lastHeight, which is zero or ends a group. Backfill then fetches the bodies above it.
func (s *Store) Unprune(lastHeight uint64) error {
	s.historyMutex.Lock()
	defer s.historyMutex.Unlock()
	s.runLocked(func() {
		if state := &s.state; lastHeight < state.prunedHeight {
			state.missingHeights = state.missingHeights.addRange(lastHeight+1, state.prunedHeight)
			state.prunedHeight, state.firstUnprunedGroup = lastHeight, min(state.firstUnprunedGroup, (lastHeight+1)/s.groupSize)
			state.limitHistoryBase()
		}
	})
	return s.runWrite(s.writeCheckpoint)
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
