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
	// isIntact has the body records that the scan has verified.
	isIntact map[recordRef]bool
}

func loadStore(files layout, genesis *types.Genesis) (*Store, error) {
	s := &Store{
		layout: files, genesisHeader: genesis.Header(), snapshotLeases: map[uint64]uint64{},
		pendingEntries: map[indexKey]indexEntry{},
		slotDuration:   genesis.SlotDuration(),
	}
	r := recovery{Store: s, isIntact: map[recordRef]bool{}}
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
	}
	return nil
}

func (r *recovery) loadCheckpoint() error {
	payload, err := recordlog.ReadFile(r.fs, r.joinPath(blocksDirectory, checkpointName), checkpointFormat)
	if err == nil {
		err = decodeStored(payload, &r.state)
	}
	if err == nil && r.state.genesisHash != r.genesisHash {
		return fmt.Errorf("data belongs to another network: its genesis hash is %v, expected %v", r.state.genesisHash, r.genesisHash)
	}
	if !errors.Is(err, os.ErrNotExist) && !errors.Is(err, ErrDamaged) {
		return err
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
			continue
		} else if err != nil {
			return err
		}
		r.replayedJournals = append(r.replayedJournals, file)
		var offset uint64
		if step == 0 {
			offset = r.state.journalOffset
		}
		err = log.Scan(offset, func(location recordlog.Location, payload []byte) error {
			r.applyRecord(recordRef{file: file, location: location}, payload)
			return nil
		})
		if err := errors.Join(err, log.Close()); err != nil {
			return err
		}
	}
	return nil
}

func (r *recovery) applyRecord(ref recordRef, payload []byte) {
	var block blockRecord
	var proof types.EraProof
	switch {
	case decodeRecord(payload, recordBlock, &block) == nil:
		if hash := block.header.Hash(); r.state.isNewCandidate(block.header.Height, hash) && r.hasBody(&block) {
			r.state.addCandidate(&block.header, hash, ref)
		}
	case decodeRecord(payload, recordFinality, &proof) == nil:
		if branch, extendsTip := r.state.findBranch(proof.Finality.Header.Hash()); extendsTip || (r.hasNoCheckpoint && len(branch) > 0) {
			r.applyFinality(&proof.Finality, ref, branch)
		}
	default:
		r.isIntact[ref] = true
	}
}

// hasBody reports whether no body record of block was lost. A power loss can
// keep a later page of the journal and drop an earlier one.
func (r *recovery) hasBody(block *blockRecord) bool {
	for _, ref := range append(block.batches, BatchRef{block.results}) {
		precedesScan := ref.file.group < r.state.journalGroup ||
			(ref.file.group == r.state.journalGroup && ref.location.Offset < r.state.journalOffset)
		if !precedesScan && !r.isIntact[ref.recordRef] {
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
