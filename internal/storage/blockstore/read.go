package blockstore

import (
	"crypto/sha256"
	"errors"
	"fmt"

	"marlowe.example/marrow/types"
)

// ErrIndirectFinality reports a block that is final only as an ancestor of
// another. It cannot be the tip, and so cannot be the base of a snapshot.
var ErrIndirectFinality = errors.New("block has no finalizing certificate of its own")

// countEndedEras returns the number of eras that end at or before header.
func countEndedEras(header *types.Header) uint64 {
	if header.EndsEra {
		return header.Era() + 1
	}
	return header.Era()
}

// isFinalized reports whether key is a finalized height or an ended era.
func (p *checkpoint) isFinalized(key indexKey) bool {
	if key.kind == fileEraIndex {
		return key.number < countEndedEras(&p.tip.Header)
	}
	return key.number > 0 && key.number <= p.tip.Header.Height
}

// findIndexEntry returns the entry of key from memory, or else from files. isFinalized is also valid with an error.
func (s *Store) findIndexEntry(files *fileReader, key indexKey) (entry indexEntry, isFinalized bool, err error) {
	s.mutex.Lock()
	entry, isPending := s.pendingEntries[key]
	isFinalized, isPruned := s.state.isFinalized(key), s.state.isHeaderPruned(key)
	s.mutex.Unlock()
	if isPruned {
		err = ErrHeaderPruned
	} else if !isFinalized && key.kind == fileBlockIndex {
		err = ErrNotFound
	} else if !isPending {
		entry, err = files.readIndexEntry(key)
	}
	return entry, isFinalized, err
}

// readIndexed calls read with the index entry of key. If the entry or a record is
// absent or damaged, it marks key as missing.
func readIndexed[T any](s *Store, key indexKey, read func(*fileReader, indexEntry) (T, error)) (value T, err error) {
	files := fileReader{layout: &s.layout}
	defer files.closeFile()
	entry, isFinalized, err := s.findIndexEntry(&files, key)
	if err == nil {
		if value, err = read(&files, entry); err == nil {
			return value, nil
		}
	}
	if isFinalized && errors.Is(err, ErrNotFound) && !s.markMissing(key) {
		err = ErrHeaderPruned
	}
	var zero T
	return zero, fmt.Errorf("%v: %w", key, err)
}

// readBody calls read after it has loaded body with the block at height, unless that is pruned.
func readBody[T any](s *Store, height uint64, body *BodyCache, read func(*fileReader) (T, error)) (value T, err error) {
	if height > 0 && height <= s.PrunedHeight() {
		return value, fmt.Errorf("block %d: %w", height, ErrPruned)
	}
	return readIndexed(s, newHeightKey(height), func(files *fileReader, entry indexEntry) (T, error) {
		if err := body.load(files, entry.block); err != nil {
			return value, err
		}
		return read(files)
	})
}

// ReadBlock returns the finalized block at height. Height 0 has only a header.
func (s *Store) ReadBlock(height uint64) (*types.Block, error) {
	body := AcquireBodyCache()
	defer body.Release()
	return readBody(s, height, body, body.readBlock)
}

// ReadBatch returns one batch of the finalized block at height.
func (s *Store) ReadBatch(height uint64, index int) ([]byte, error) {
	body := AcquireBodyCache()
	defer body.Release()
	return readBody(s, height, body, func(files *fileReader) ([]byte, error) { return body.readBatchAt(files, index) })
}

// ReadBatchHashes returns the SHA-256 of each batch of the finalized block at height. It reads them one at a time.
func (s *Store) ReadBatchHashes(height uint64) ([]types.Hash, error) {
	body := AcquireBodyCache()
	defer body.Release()
	return readBody(s, height, body, func(files *fileReader) (hashes []types.Hash, _ error) {
		for index := range body.record.batches {
			batch, err := body.readBatch(files, &body.record.batches[index])
			if err != nil {
				return nil, err
			}
			hashes = append(hashes, sha256.Sum256(batch))
		}
		return hashes, nil
	})
}

// ReadBlockWithoutBody returns the header and the votes at height, which Prune retains.
func (s *Store) ReadBlockWithoutBody(height uint64) (*types.Block, error) {
	block, err := readIndexed(s, newHeightKey(height), func(files *fileReader, entry indexEntry) (*types.Block, error) {
		var record blockRecord
		err := files.readBlockRecord(entry.block, &record)
		return &types.Block{Header: record.header, Votes: record.votes}, err
	})
	return replacePruned(block, err, height, s.ReadProvenHeader, (*ProvenHeader).buildBlock)
}

// ReadHeader returns the finalized header at height. The headers of genesis and
// of the tip are always available.
func (s *Store) ReadHeader(height uint64) (*types.Header, error) {
	for _, header := range []types.Header{s.genesisHeader, s.Tip().Header} {
		if header.Height == height {
			return &header, nil
		}
	}
	block, err := s.ReadBlockWithoutBody(height)
	if err != nil {
		return nil, err
	}
	return &block.Header, nil
}

// ReadVotes returns the votes of the finalized block at height.
func (s *Store) ReadVotes(height uint64) (*types.Votes, error) {
	block, err := s.ReadBlockWithoutBody(height)
	if err != nil {
		return nil, err
	}
	return &block.Votes, nil
}

// ReadEraProof returns the proof that ends era. Snapshot sync stores proofs before
// the tip reaches them.
func (s *Store) ReadEraProof(era uint64) (*types.EraProof, error) {
	return readIndexed(s, newEraKey(era), (*fileReader).readFinality)
}

// ReadFinalityProof returns the shortest stored proof for the block at height.
func (s *Store) ReadFinalityProof(height uint64) (*types.FinalityProof, error) {
	var ancestors []types.Header
	for distance := range uint64(types.MaxProofAncestors + 1) {
		justification, err := s.readDirectFinality(height + distance)
		if err == nil {
			return &types.FinalityProof{Ancestors: ancestors, Justification: *justification}, nil
		} else if !errors.Is(err, ErrIndirectFinality) {
			return replacePruned(nil, err, height, s.ReadProvenHeader, copyFinality)
		}
		ancestors = append(ancestors, justification.Header)
	}
	s.markMissing(newHeightKey(height))
	return nil, fmt.Errorf("finalizing certificate within %d blocks of block %d: %w", types.MaxProofAncestors, height, ErrNotFound)
}

// readDirectFinality returns the certificates that finalize the block at height:
// from its finality record, its era's proof or its child's votes. With
// ErrIndirectFinality it returns those that only justify it.
func (s *Store) readDirectFinality(height uint64) (*types.Justification, error) {
	if tip := s.Tip(); height == tip.Header.Height && height > 0 {
		return &tip, nil
	}
	proof, err := readIndexed(s, newHeightKey(height), (*fileReader).readFinality)
	if err != nil {
		return nil, err
	} else if proof != nil {
		return &proof.Finality, nil
	}
	header, err := s.ReadHeader(height)
	if err != nil {
		return nil, err
	}
	if header.EndsEra {
		if proof, err = s.ReadEraProof(header.Era()); err != nil {
			return nil, err
		}
		return &proof.Finality, nil
	}
	childVotes, err := s.ReadVotes(height + 1)
	if err != nil {
		return nil, err
	}
	justification := &types.Justification{Header: *header, Certificates: childVotes.Certificates}
	if !justification.IsFinal() {
		err = ErrIndirectFinality
	}
	return justification, err
}
