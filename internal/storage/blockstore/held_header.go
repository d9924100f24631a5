package blockstore

import (
	"fmt"
	"slices"

	"marlowe.example/marrow/types"
)

// ReadHeldHeader returns the header with hash, if it is the tip's or a candidate's.
func (s *Store) ReadHeldHeader(hash types.Hash) (*types.Header, error) {
	s.mutex.Lock()
	tip, candidates := s.state.tip.Header, slices.Clone(s.state.candidates)
	s.mutex.Unlock()
	if tip.Hash() == hash {
		return &tip, nil
	}
	index := slices.IndexFunc(candidates, func(stored candidate) bool { return stored.hash == hash })
	if index < 0 {
		return nil, fmt.Errorf("block %v: %w", hash, ErrNotFound)
	}
	files := fileReader{layout: &s.layout}
	defer files.closeFile()
	var record blockRecord
	return &record.header, files.readBlockRecord(candidates[index].block, &record)
}
