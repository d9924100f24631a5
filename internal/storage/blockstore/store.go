// Package blockstore keeps blocks, finality proofs, era proofs, state snapshots and
// the signer's state on disk. docs/storage.md describes the files.
package blockstore

import (
	"cmp"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"marlowe.example/marrow/internal/storage/recordlog"
	"marlowe.example/marrow/types"
)

var (
	// ErrNotFound reports data that is above the tip, not yet backfilled, or damaged.
	ErrNotFound = errors.New("not found in the block store")
	// ErrPruned reports a block of which only the header and the votes are stored.
	ErrPruned = errors.New("block body is pruned")
	// ErrDamaged reports stored data that is truncated or fails its checksum.
	ErrDamaged = recordlog.ErrDamaged

	errReadOnly = errors.New("block store is read-only or closed")
)

// Store is a node's block store. It is safe for concurrent use. After a failed
// write of anything but a snapshot, every later write and Sync returns that error.
type Store struct {
	layout
	genesisHeader types.Header
	slotDuration  time.Duration
	// replayedJournals are the files that recovery read.
	replayedJournals   []fileID
	temporaryFileCount atomic.Uint64

	// The lock order is journalMutex, historyMutex, mutex.

	// journalMutex serializes the voting path's writes.
	journalMutex sync.Mutex
	journal      *recordWriter

	// historyMutex serializes backfill, pruning and checkpoints.
	historyMutex sync.Mutex

	// mutex guards the remaining fields, and is never held during I/O.
	mutex sync.Mutex
	state checkpoint
	// pendingEntries are the index entries that the next checkpoint writes.
	pendingEntries map[indexKey]indexEntry
	// checkpointOffset is the journal offset of the last checkpoint.
	checkpointOffset uint64
	// hasPendingRepairs is set if a missing item was stored since that checkpoint.
	hasPendingRepairs bool
	snapshotHeights   []uint64
	// snapshotLeases has the tip height at which the lease of each snapshot ends.
	snapshotLeases map[uint64]uint64
	// unreadableSnapshots have had a media error. That can be temporary, so their files stay.
	unreadableSnapshots map[uint64]bool
	err                 error

	// hadNoCheckpoint is set if the store was opened without an intact checkpoint.
	hadNoCheckpoint bool
	// hadUnreadableJournal is set if recovery has skipped sectors with a media error.
	hadUnreadableJournal bool
	// hadDamageAfterTip is set if a journal was missing or damaged after the last finality record that recovery applied.
	hadDamageAfterTip bool
	// recordedHeight is the highest height of the finality records that recovery has read.
	recordedHeight uint64
}

// Open opens or creates the store in directory. It refuses the data of another
// network, and skips torn and damaged records.
func Open(fs vfs.FS, directory string, genesis *types.Genesis) (*Store, error) {
	return OpenWithGroupSize(fs, directory, genesis, 0)
}

// OpenWithGroupSize is Open with groupSize heights per file, unless that is zero. Small
// groups let tests prune short chains. A directory must always be opened with one size.
func OpenWithGroupSize(fs vfs.FS, directory string, genesis *types.Genesis, groupSize uint64) (*Store, error) {
	files := newLayout(fs, directory, genesis)
	files.groupSize = cmp.Or(groupSize, files.groupSize)
	s, err := openStore(files, genesis)
	if err == nil {
		if err = files.saveGroupSize(); err != nil {
			return nil, errors.Join(err, s.Close())
		}
	}
	return s, err
}

// OpenReadOnly opens an existing store and never modifies its files, so a node
// may be running on them.
func OpenReadOnly(fs vfs.FS, directory string, genesis *types.Genesis) (*Store, error) {
	s, err := loadStore(newLayout(fs, directory, genesis).withSavedGroupSize(), genesis)
	if err != nil {
		return nil, err
	}
	s.err = errReadOnly
	return s, nil
}

func openStore(files layout, genesis *types.Genesis) (*Store, error) {
	for _, name := range []string{blocksDirectory, snapshotsDirectory} {
		if err := recordlog.MakeDirectory(files.fs, files.joinPath(name)); err != nil {
			return nil, err
		}
	}
	s, err := loadStore(files, genesis)
	if err != nil {
		return nil, err
	}
	if err := s.removeTemporarySnapshots(); err != nil {
		return nil, err
	}
	if err := s.recordUnknownHeight(); err != nil {
		return nil, err
	}
	if s.hadUnreadableJournal || s.hadDamageAfterTip || s.recordedHeight > s.state.tip.Header.Height {
		if err := s.saveFormerCheckpoint(); err != nil {
			return nil, err
		}
	}
	// A killed process leaves records that are not durable yet.
	for _, file := range s.replayedJournals {
		if err := s.syncFile(file); err != nil {
			return nil, err
		}
	}
	// The checkpoint can list candidates whose records are damaged. Unless they are
	// discarded, AppendBlock skips those blocks and Finalize indexes the damaged records.
	if _, err := s.ReadCandidates(); err != nil {
		return nil, err
	}
	if err := s.repairTipFinality(); err != nil {
		return nil, err
	}
	// The stored checkpoint can point past the end of a truncated journal, where
	// recovery would skip new records.
	if err := s.selectJournalAndCheckpoint(); err != nil {
		_ = s.Close() // It repeats err.
		return nil, err
	}
	return s, nil
}

// Close writes a checkpoint and closes the journal. Reads remain possible.
func (s *Store) Close() error {
	s.journalMutex.Lock()
	defer s.journalMutex.Unlock()
	if s.journal == nil {
		return nil
	}
	err := errors.Join(s.WriteCheckpoint(), s.journal.Close())
	s.journal = nil
	s.runLocked(func() { s.err = errReadOnly })
	return err
}

// Tip returns the finality of the highest finalized block, or the genesis header
// with no certificates. The certificates are read-only.
func (s *Store) Tip() types.Justification {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.state.tip
}

// Err returns the error that every write returns, or nil.
func (s *Store) Err() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.err
}

func (s *Store) runLocked(access func()) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	access()
}

// runWrite calls write unless a write has failed, and makes its error sticky.
func (s *Store) runWrite(write func() error) error {
	if err := s.Err(); err != nil {
		return err
	}
	err := write()
	if err != nil {
		s.runLocked(func() { s.err = err })
	}
	return err
}
