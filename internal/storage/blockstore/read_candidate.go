package blockstore

import (
	"errors"
	"fmt"
	"os"
	"slices"

	"marlowe.example/marrow/types"
)

// ReadHeldHeader returns the header with hash, if it is the tip's or a candidate's.
func (s *Store) ReadHeldHeader(hash types.Hash) (*types.Header, error) {
	// A candidate can become the tip meanwhile, and so is read first.
	header, err := readCandidate(s, hash, func(files *fileReader, ref recordRef) (*types.Header, error) {
		var record blockRecord
		return &record.header, files.readBlockRecord(ref, &record)
	})
	if err != nil {
		if tip := s.Tip().Header; tip.Hash() == hash {
			return &tip, nil
		}
		if s.HasCandidate(hash) {
			s.checkJournalExists()
		}
	}
	return header, err
}

// checkJournalExists makes every later write fail if the open journal was removed. Writes to it would
// otherwise keep succeeding, while no block can be read back, and so none gets the node's finalizing vote.
func (s *Store) checkJournalExists() {
	s.journalMutex.Lock()
	defer s.journalMutex.Unlock()
	_ = s.runWrite(func() error { // The next write returns the error.
		if _, err := s.fs.Stat(s.getPath(s.journal.file)); errors.Is(err, os.ErrNotExist) {
			return fmt.Errorf("the open journal was removed: %w", err)
		}
		return nil
	})
}

// HasCandidate reports whether the block with hash is stored above the tip. It reads no file.
func (s *Store) HasCandidate(hash types.Hash) bool {
	_, isFound := s.findCandidate(hash)
	return isFound
}

// ReadCandidate returns the block above the tip with hash.
func (s *Store) ReadCandidate(hash types.Hash) (*types.Block, error) {
	return readCandidate(s, hash, (*fileReader).readBlock)
}

// ReadCandidateBatch returns one batch of the block above the tip with hash.
func (s *Store) ReadCandidateBatch(hash types.Hash, index int) ([]byte, error) {
	return readCandidate(s, hash, func(files *fileReader, ref recordRef) ([]byte, error) {
		body := AcquireBodyCache()
		defer body.Release()
		if err := body.load(files, ref); err != nil {
			return nil, err
		}
		return body.readBatchAt(files, index)
	})
}

func (s *Store) findCandidate(hash types.Hash) (ref recordRef, isFound bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	index := slices.IndexFunc(s.state.candidates, func(stored candidate) bool { return stored.hash == hash })
	if index < 0 {
		return ref, false
	}
	return s.state.candidates[index].block, true
}

// readCandidate calls read with the block record of the candidate with hash.
func readCandidate[T any](s *Store, hash types.Hash, read func(*fileReader, recordRef) (T, error)) (value T, _ error) {
	ref, isFound := s.findCandidate(hash)
	if !isFound {
		return value, fmt.Errorf("block %v: %w", hash, ErrNotFound)
	}
	files := fileReader{layout: &s.layout}
	defer files.closeFile()
	return read(&files, ref)
}
