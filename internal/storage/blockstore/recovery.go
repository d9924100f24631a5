package blockstore

import (
	"errors"
	"fmt"
	"os"

	"marlowe.example/marrow/internal/storage/recordlog"
	"marlowe.example/marrow/types"
)

// recovery rebuilds a Store's state from the checkpoint and the journal records
// that follow it. It writes nothing.
type recovery struct {
	*Store
	// hasNoCheckpoint lets the tip skip heights, because the scan then does not
	// start at a known tip.
	hasNoCheckpoint bool
	// isFormer is set for the recovery from the former checkpoint.
	isFormer bool
	// isIntact has the body records that the scan has verified.
	isIntact map[recordRef]bool
}

func newRecovery(files layout, genesisHeader *types.Header) *recovery {
	s := &Store{
		layout: files, genesisHeader: *genesisHeader, snapshotLeases: map[uint64]uint64{},
		pendingEntries: map[indexKey]indexEntry{}, unreadableSnapshots: map[uint64]bool{},
	}
	return &recovery{Store: s, isIntact: map[recordRef]bool{}}
}

func loadStore(files layout, genesis *types.Genesis) (*Store, error) {
	r := newRecovery(files, new(genesis.Header()))
	s := r.Store
	s.slotDuration = genesis.SlotDuration()
	// Beside a running node, this order lists no snapshot above the tip.
	var err error
	if s.snapshotHeights, err = s.listFileNumbers(snapshotsDirectory, snapshotExtension); err == nil {
		err = r.loadCheckpoint()
	}
	if err == nil {
		err = r.replayJournals()
	}
	s.hadNoCheckpoint = r.hasNoCheckpoint
	if err != nil {
		return nil, fmt.Errorf("open the block store in %s: %w", files.directory, err)
	}
	return s, nil
}

// CheckTip fails if the files of a read-only store show that it may have lost its latest blocks.
func (s *Store) CheckTip() error {
	tipHeight, snapshots := s.Tip().Header.Height, s.snapshotHeights
	if s.hadNoCheckpoint {
		return fmt.Errorf("the block store's checkpoint is missing or damaged, so blocks after height %d may be lost", tipHeight)
	} else if len(snapshots) > 0 && snapshots[len(snapshots)-1] > tipHeight {
		return fmt.Errorf("the block store has a snapshot of height %d, but lacks the blocks after height %d", snapshots[len(snapshots)-1], tipHeight)
	} else if s.hadUnreadableJournal {
		return fmt.Errorf("the block store's journal has unreadable sectors, so blocks after height %d may be lost", tipHeight)
	}
	height, err := s.readMinHeight()
	if err == nil && height == 0 {
		err = s.checkFormerCheckpoint() // A start records its damage in min-height.
	}
	if errors.Is(err, ErrDamaged) {
		return fmt.Errorf("the block store's %s or %s is damaged, so blocks after height %d may be lost", minHeightName, formerCheckpointName, tipHeight)
	} else if err != nil {
		return err
	} else if tipHeight < height {
		return fmt.Errorf("the block store's checkpoint was missing or damaged at an earlier start, so blocks after height %d may be lost", tipHeight)
	}
	former, err := s.loadFormerState()
	formerHeight := s.recordedHeight
	if former != nil {
		formerHeight = max(formerHeight, former.recordedHeight, former.state.tip.Header.Height)
	}
	if formerHeight > tipHeight {
		return fmt.Errorf("the block store once had height %d, but lacks the blocks after height %d", formerHeight, tipHeight)
	} else if s.hadDamageAfterTip || (former != nil && former.hasDamageAfter(tipHeight)) {
		return fmt.Errorf("the end of the block store's journal is missing or damaged, so blocks after height %d may be lost", tipHeight)
	}
	return err
}

func (s *Store) hasDamageAfter(height uint64) bool {
	return s.hadDamageAfterTip && s.Tip().Header.Height >= height
}

// readCheckpointFile returns nil for a file that is absent or damaged.
func (s *Store) readCheckpointFile(name string) (*checkpoint, error) {
	stored := new(checkpoint)
	err := s.readRecordFile(name, checkpointFormat, stored)
	if err == nil && stored.genesisHash != s.genesisHash {
		return nil, fmt.Errorf("data belongs to another network: its genesis hash is %v, expected %v", stored.genesisHash, s.genesisHash)
	}
	if errors.Is(err, os.ErrNotExist) || errors.Is(err, ErrDamaged) {
		return nil, nil
	}
	return stored, err
}

func (r *recovery) loadCheckpoint() error {
	if stored, err := r.readCheckpointFile(checkpointName); err != nil {
		return err
	} else if stored != nil {
		r.state = *stored
		return nil
	}
	r.hasNoCheckpoint = true
	r.state = checkpoint{genesisHash: r.genesisHash, tip: types.Justification{Header: r.genesisHeader}}
	groups, err := r.listFileNumbers(blocksDirectory, fileExtensions[fileJournal])
	if len(groups) > 0 {
		// The last journal need not hold a finality record yet.
		r.state.journalGroup = max(groups[len(groups)-1], 1) - 1
	}
	return err
}

// replayJournals follows the tip from one journal to the next. Journals further
// ahead can only be from before a RewindTo.
func (r *recovery) replayJournals() error {
	for step := range uint64(maxPendingGroups + 2) {
		file := fileID{kind: fileJournal, group: r.state.journalGroup + step}
		if !r.hasNoCheckpoint && file.group > (r.state.tip.Header.Height+1)/r.groupSize {
			break
		}
		log, err := recordlog.OpenReadOnly(r.fs, r.getPath(file), r.getLogFormat())
		if errors.Is(err, os.ErrNotExist) {
			r.hadDamageAfterTip = r.hadDamageAfterTip || step == 0
			continue
		} else if err != nil {
			return err
		}
		r.replayedJournals = append(r.replayedJournals, file)
		var offset uint64
		if step == 0 {
			offset = r.state.journalOffset
		}
		if r.isFormer {
			log.AdoptMarker(offset)
		}
		if err := errors.Join(r.replayJournal(file, log, offset), log.Close()); err != nil {
			return err
		}
		// The whole disk may be failing, and nothing would lead back to the real tip.
		if r.hadUnreadableJournal = r.hadUnreadableJournal || log.HasMediaError(); r.hadUnreadableJournal && r.hasNoCheckpoint {
			return fmt.Errorf("%s has unreadable sectors, and there is no intact checkpoint: repair the disk, or delete that file to fetch its blocks from peers", r.getPath(file))
		}
	}
	return nil
}

func (r *recovery) replayJournal(file fileID, log *recordlog.Log, offset uint64) error {
	offset = max(offset, recordlog.FirstOffset)
	if err := log.Scan(offset, func(location recordlog.Location, payload []byte) error {
		r.hadDamageAfterTip, offset = r.hadDamageAfterTip || location.Offset != offset, location.End()
		r.applyRecord(recordRef{file: file, location: location}, payload)
		return nil
	}); err != nil {
		return err
	}
	hasDamagedTail, err := log.HasDamagedTail(offset)
	r.hadDamageAfterTip = r.hadDamageAfterTip || hasDamagedTail
	return err
}

func (r *recovery) applyRecord(ref recordRef, payload []byte) {
	var block blockRecord
	var proof types.EraProof
	switch {
	case block.decode(payload) == nil:
		if hash := block.header.Hash(); r.state.isNewCandidate(block.header.Height, hash) && r.hasBody(&block) {
			r.state.addCandidate(&block.header, hash, ref)
		}
	case decodeRecord(payload, recordFinality, &proof) == nil:
		r.recordedHeight = max(r.recordedHeight, proof.Finality.Header.Height)
		if branch, extendsTip := r.state.findBranch(proof.Finality.Header.Hash()); extendsTip || (r.hasNoCheckpoint && len(branch) > 0) {
			r.applyFinality(&proof.Finality, ref, branch)
			r.hadDamageAfterTip = false
		}
	default:
		r.isIntact[ref] = true
	}
}

// hasBody reports whether no body record of block was lost. A power loss can
// keep a later page of the journal and drop an earlier one.
func (r *recovery) hasBody(block *blockRecord) bool {
	for _, ref := range block.listBodyRefs() {
		precedesScan := ref.file.group < r.state.journalGroup ||
			(ref.file.group == r.state.journalGroup && ref.location.Offset < r.state.journalOffset)
		if !precedesScan && !r.isIntact[ref] {
			return false
		}
	}
	return true
}

// repairTipFinality rewrites a damaged finality record of the tip from the
// checkpoint's copy. That copy hides the damage from reads, and is lost when the
// tip advances; the next replay would then stop below this height.
func (s *Store) repairTipFinality() error {
	tip := s.Tip()
	if _, err := readIndexed(s, newHeightKey(tip.Header.Height), (*fileReader).readFinality); !errors.Is(err, ErrNotFound) {
		return err
	}
	block, err := s.ReadBlock(tip.Header.Height)
	if errors.Is(err, ErrNotFound) || errors.Is(err, ErrPruned) {
		return nil // Replay either starts after this block or lowers the tip.
	} else if err != nil {
		return err
	}
	return s.AppendHistory([]HistoryBlock{{Block: block, Certificates: tip.Certificates}}, nil)
}

// FinalizeInMemory makes the block of finality the tip of a read-only store, if it is a
// candidate that extends the tip. It checks no certificate.
func (s *Store) FinalizeInMemory(finality *types.Justification) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if branch, extendsTip := s.state.findBranch(finality.Header.Hash()); extendsTip && errors.Is(s.err, errReadOnly) {
		s.applyFinality(finality, recordRef{}, branch)
	}
}
