package history

import (
	"errors"
	"fmt"
	"slices"

	"marlowe.example/marrow/types"
)

// idsPerLookupStep bounds the reads during which a lookup holds Index.mutex.
const idsPerLookupStep = 128

// candidate is a position whose ID has the same 64-bit hash as a requested one.
type candidate struct {
	idIndex  int
	position Position
}

// FindOutcomes returns the item position of each ID's first outcome among the
// indexed blocks. A zero position means that the ID has no outcome at the heights
// from coverage.FirstHeight through coverage.Height.
func (x *Index) FindOutcomes(ids []types.IDDigest) (positions []Position, coverage Coverage, err error) {
	coverage = x.Coverage()
	var candidates []candidate
	for first := 0; first < len(ids); first += idsPerLookupStep {
		firstHeight, fileID, err := x.findCandidates(ids[first:min(first+idsPerLookupStep, len(ids))], func(index int, position Position) {
			candidates = append(candidates, candidate{first + index, position})
		})
		if err != nil {
			return nil, Coverage{}, fmt.Errorf("look up IDs: %w: %w", ErrUnavailable, x.checkDamage(fileID, err))
		}
		// Files can be dropped between steps.
		coverage.FirstHeight = max(coverage.FirstHeight, min(firstHeight, coverage.Height+1))
	}
	positions, err = x.verifyCandidates(ids, candidates)
	// The index learns of pruning only at the next block.
	coverage.PrunedHeight = x.source.PrunedHeight()
	return positions, coverage, err
}

// findCandidates returns the FirstHeight at the time of the search, or the ID of
// a file that it cannot read.
func (x *Index) findCandidates(ids []types.IDDigest, visit func(idIndex int, position Position)) (firstHeight, failedFileID uint64, err error) {
	keys := make([]uint64, len(ids), idsPerLookupStep)
	for index := range ids {
		keys[index] = x.manifest.hasher.hashID(&ids[index])
	}
	x.mutex.RLock()
	defer x.mutex.RUnlock()
	visitRecord := func(keyIndex int, value uint64) {
		if position := unpackPosition(value); x.indexed.contains(position.Height) {
			visit(keyIndex, position)
		}
	}
	for _, memtable := range x.memtables {
		memtable.ids.Find(keys, visitRecord)
	}
	for index := range x.manifest.runs {
		run := &x.manifest.runs[index]
		if err := run.file.FindHashed(run.records, run.filter, keys, visitRecord); err != nil {
			return 0, run.fileID, err
		}
	}
	return x.coverage.FirstHeight, 0, nil
}

// verifyCandidates compares the candidates with the items in the blocks, so that
// neither a hash collision nor a stale record gives a wrong answer.
func (x *Index) verifyCandidates(ids []types.IDDigest, candidates []candidate) ([]Position, error) {
	slices.SortFunc(candidates, func(a, b candidate) int { return a.position.Compare(b.position) })
	positions, reader := make([]Position, len(ids)), blockReader{index: x}
	for _, next := range candidates {
		if positions[next.idIndex].Height != 0 {
			continue
		}
		item, err := reader.readItem(next.position)
		switch {
		case errors.Is(err, ErrPruned) || errors.Is(err, ErrNotFound):
		case err != nil:
			return nil, err
		case item.Outcome != types.OutcomeDuplicate && item.Digest() == ids[next.idIndex]:
			positions[next.idIndex] = next.position
		}
	}
	return positions, nil
}
