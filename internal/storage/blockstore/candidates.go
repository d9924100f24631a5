package blockstore

import (
	"errors"
	"slices"
	"sort"

	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/types"
)

// candidate is a stored block that is not finalized.
type candidate struct {
	height           uint64
	hash, parentHash types.Hash
	block            recordRef
}

func (d *candidate) Code(c *codec.Coder) {
	c.Uint64(&d.height)
	d.hash.Code(c)
	d.parentHash.Code(c)
	d.block.Code(c)
}

func (p *checkpoint) isNewCandidate(height uint64, hash types.Hash) bool {
	return height > p.tip.Header.Height && !slices.ContainsFunc(p.candidates, func(stored candidate) bool { return stored.hash == hash })
}

func (p *checkpoint) addCandidate(header *types.Header, hash types.Hash, block recordRef) {
	index := p.countCandidatesUpTo(header.Height)
	p.candidates = slices.Insert(p.candidates, index, candidate{height: header.Height, hash: hash, parentHash: header.ParentHash, block: block})
}

func (p *checkpoint) countCandidatesUpTo(height uint64) int {
	return sort.Search(len(p.candidates), func(index int) bool { return p.candidates[index].height > height })
}

// findBranch returns the candidate with hash and its candidate ancestors, by
// descending height, and whether they reach the tip.
func (p *checkpoint) findBranch(hash types.Hash) (branch []candidate, extendsTip bool) {
	for _, stored := range slices.Backward(p.candidates) {
		if stored.hash == hash {
			branch, hash = append(branch, stored), stored.parentHash
		}
	}
	return branch, len(branch) > 0 && hash == p.tip.Header.Hash()
}

// advanceTip makes finality the tip. The heights between the previous tip and
// firstStoredHeight become missing.
func (p *checkpoint) advanceTip(finality *types.Justification, firstStoredHeight uint64) {
	p.missingHeights = p.missingHeights.addRange(p.tip.Header.Height+1, firstStoredHeight-1)
	p.tip = types.Justification{Header: finality.Header, Certificates: slices.Clone(finality.Certificates)}
	p.candidates = slices.Delete(p.candidates, 0, p.countCandidatesUpTo(finality.Header.Height))
}

// applyFinality indexes a non-empty branch, which the record at ref finalizes.
// The caller holds mutex.
func (s *Store) applyFinality(finality *types.Justification, ref recordRef, branch []candidate) {
	s.addPendingEntry(indexEntry{key: newHeightKey(branch[0].height), block: branch[0].block, finality: ref})
	for _, ancestor := range branch[1:] {
		s.addPendingEntry(indexEntry{key: newHeightKey(ancestor.height), block: ancestor.block})
	}
	if finality.Header.EndsEra {
		s.addPendingEntry(indexEntry{key: newEraKey(finality.Header.Era()), finality: ref})
	}
	s.state.advanceTip(finality, branch[len(branch)-1].height)
}

func (s *Store) addPendingEntry(entry indexEntry) { s.pendingEntries[entry.key] = entry }

// StoredCandidate is a block above the tip. Block is nil if one of its records is damaged.
type StoredCandidate struct {
	Height           uint64
	Hash, ParentHash types.Hash
	Block            *types.Block
	entry            candidate
}

// ReadAllCandidates returns the blocks above the tip by ascending height, including damaged and unconnected ones.
func (s *Store) ReadAllCandidates() ([]StoredCandidate, error) {
	var entries []candidate
	s.runLocked(func() { entries = slices.Clone(s.state.candidates) })
	files := fileReader{layout: &s.layout}
	defer files.closeFile()
	var candidates []StoredCandidate
	for _, entry := range entries {
		block, err := files.readBlock(entry.block)
		if errors.Is(err, ErrNotFound) {
			block = nil
		} else if err != nil {
			return nil, err
		}
		candidates = append(candidates, StoredCandidate{Height: entry.height, Hash: entry.hash, ParentHash: entry.parentHash, Block: block, entry: entry})
	}
	return candidates, nil
}

// ReadCandidates returns the stored descendants of the tip, parents first. It
// discards damaged candidates, so that AppendBlock stores them again.
func (s *Store) ReadCandidates() ([]*types.Block, error) {
	tip := s.Tip().Header
	isConnected := map[types.Hash]bool{tip.Hash(): true}
	candidates, err := s.ReadAllCandidates()
	var blocks []*types.Block
	for _, stored := range candidates {
		if stored.Block == nil {
			s.runLocked(func() {
				s.state.candidates = slices.DeleteFunc(s.state.candidates, func(other candidate) bool { return other == stored.entry })
			})
		} else if isConnected[stored.ParentHash] {
			isConnected[stored.Hash] = true
			blocks = append(blocks, stored.Block)
		}
	}
	return blocks, err
}
