package blockstore

import (
	"errors"
	"fmt"
	"slices"

	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/types"
)

// ListMissing returns the ascending ranges of finalized heights and of ended eras
// that may be absent or damaged. The slices are read-only.
func (s *Store) ListMissing() (heights, eras []Range) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.state.missingHeights, s.state.missingEras
}

// GetEndedEras returns the eras that end at or before the tip.
func (s *Store) GetEndedEras() Range {
	if count := countEndedEras(new(s.Tip().Header)); count > 0 {
		return Range{First: 0, Last: count - 1}
	}
	return Range{First: 1, Last: 0}
}

func (p *checkpoint) getMissingSet(key indexKey) *rangeSet {
	if key.kind == fileEraIndex {
		return &p.missingEras
	}
	return &p.missingHeights
}

// markMissing returns false for a pruned header, which is never missing.
func (s *Store) markMissing(key indexKey) (isRequired bool) {
	s.runLocked(func() {
		if isRequired = !s.state.isHeaderPruned(key); isRequired && s.state.isFinalized(key) {
			missing := s.state.getMissingSet(key)
			*missing = missing.addRange(key.number, key.number)
		}
	})
	return isRequired
}

func (s *Store) markPresent(key indexKey) {
	s.runLocked(func() {
		missing := s.state.getMissingSet(key)
		*missing = missing.removeRange(key.number, key.number)
	})
}

// CheckBlock reads all records of the block at height, updates the missing
// ranges, and returns the size of its batches. A pruned body or header is no error.
func (s *Store) CheckBlock(height uint64) (sizeBytes int, err error) {
	if height > 0 && height < s.FirstHeaderHeight() {
		return 0, nil
	}
	block, err := s.ReadBlock(height)
	if errors.Is(err, ErrPruned) {
		block, err = s.ReadBlockWithoutBody(height)
	}
	if err == nil {
		_, err = s.ReadFinalityProof(height)
	}
	if err != nil {
		return 0, err
	}
	s.markPresent(newHeightKey(height))
	if block.Header.EndsEra {
		_, _ = s.ReadEraProof(block.Header.Era()) // A failure marks the era as missing.
	}
	return block.CountBatchBytes(), nil
}

// HistoryBlock is a verified block at or below the tip.
type HistoryBlock struct {
	*types.Block
	// IsPruned is set if Block has only a header and votes. Above PrunedHeight
	// such a block stays missing.
	IsPruned bool
	// Certificates finalize the block. They are optional.
	Certificates []types.Aggregate
}

// AppendHistory stores blocks and era proofs that the caller has verified, and
// replaces damaged copies. They are durable after the next checkpoint.
func (s *Store) AppendHistory(blocks []HistoryBlock, eras []types.EraProof) error {
	for _, block := range blocks {
		if height, tipHeight := block.Header.Height, s.Tip().Header.Height; height == 0 || height > tipHeight {
			return fmt.Errorf("height %d is not between 1 and the tip height %d", height, tipHeight)
		}
	}
	s.historyMutex.Lock()
	defer s.historyMutex.Unlock()
	return s.runWrite(func() error { return s.appendHistory(blocks, eras) })
}

// RestoreBody is AppendHistory for one block whose header is stored. It keeps the stored finality proof.
func (s *Store) RestoreBody(block *types.Block) error {
	restored := HistoryBlock{Block: block}
	proof, err := readIndexed(s, newHeightKey(block.Header.Height), (*fileReader).readFinality)
	if proof != nil {
		restored.Certificates = proof.Finality.Certificates
	} else if err != nil && !errors.Is(err, ErrNotFound) {
		return err
	}
	return s.AppendHistory([]HistoryBlock{restored}, nil)
}

func (s *Store) appendHistory(blocks []HistoryBlock, eras []types.EraProof) error {
	prunedHeight, firstHeight := s.PrunedHeight(), s.FirstHeaderHeight()
	blocks = slices.DeleteFunc(slices.Clone(blocks), func(b HistoryBlock) bool { return b.Header.Height < firstHeight })
	writer := historyWriter{layout: &s.layout}
	for _, block := range blocks {
		block.IsPruned = block.IsPruned || block.Header.Height <= prunedHeight
		writer.appendBlock(block)
	}
	for index := range eras {
		writer.appendEraProof(&eras[index])
	}
	if writer.closeLog(); writer.err != nil {
		return writer.err
	}
	for index, entry := range writer.entries {
		s.runLocked(func() {
			s.addPendingEntry(entry)
			s.hasPendingRepairs = true
		})
		if index >= len(blocks) || !blocks[index].IsPruned || entry.key.number <= prunedHeight {
			s.markPresent(entry.key)
		}
	}
	return nil
}

// historyWriter appends to one file at a time, and syncs each before it closes it.
type historyWriter struct {
	*layout
	log     *recordWriter
	entries []indexEntry
	err     error
}

// selectLog reports whether file is open for appending.
func (w *historyWriter) selectLog(file fileID) bool {
	if w.log != nil && w.log.file != file {
		w.closeLog()
	}
	if w.log == nil && w.err == nil {
		w.log, w.err = w.openLog(file)
	}
	return w.err == nil
}

func (w *historyWriter) closeLog() {
	if w.log != nil {
		w.err = errors.Join(w.log.err, w.log.Sync(), w.log.Close())
		w.log = nil
	}
}

func (w *historyWriter) appendBlock(block HistoryBlock) {
	height, kind := block.Header.Height, fileHistory
	if block.IsPruned {
		kind = fileHeaders
	}
	if !w.selectLog(w.getFile(kind, height)) {
		return
	}
	entry := indexEntry{key: newHeightKey(height)}
	if block.IsPruned {
		entry.block = w.log.appendPrunedBlock(&block.Header, &block.Votes)
	} else {
		entry.block = w.log.appendBlock(block.Block, new(PendingBody))
	}
	if len(block.Certificates) > 0 {
		proof := types.EraProof{Finality: types.Justification{Header: block.Header, Certificates: block.Certificates}}
		entry.finality = w.log.appendRecord(recordFinality, codec.Encode(&proof))
	}
	w.entries = append(w.entries, entry)
}

func (w *historyWriter) appendEraProof(proof *types.EraProof) {
	if era := proof.Finality.Header.Era(); w.selectLog(w.getFile(fileEras, era)) {
		w.entries = append(w.entries, indexEntry{key: newEraKey(era), finality: w.log.appendRecord(recordFinality, codec.Encode(proof))})
	}
}
