package history

import "marlowe.example/marrow/types"

// ReadExcerpt returns the parts of the block at height that have the entries at the ascending entryIndexes:
// an item's batch, or else the results. It adds no batch once those have maxBatchBytes.
func (x *Index) ReadExcerpt(height uint64, entryIndexes []uint32, maxBatchBytes int) (*types.BlockExcerpt, error) {
	reader, excerpt := blockReader{index: x}, new(types.BlockExcerpt)
	err := reader.seekBlock(height)
	previousChunk, batchBytes := 0, 0
	for position := 0; position < len(entryIndexes) && err == nil; position++ {
		chunk := reader.layout.findChunk(entryIndexes[position])
		switch isItem := chunk > 0 && chunk < reader.layout.countChunks()-1; {
		case !isItem && excerpt.Results == nil:
			excerpt.Results, err = reader.readResults()
		case isItem && chunk > previousChunk && batchBytes < maxBatchBytes:
			var batch []byte
			batch, err = reader.readBatch(chunk - 1)
			excerpt.Batches, previousChunk, batchBytes = append(excerpt.Batches, batch), chunk, batchBytes+len(batch)
		}
	}
	if err == nil && len(excerpt.Batches) > 0 {
		excerpt.BatchHashes, err = reader.readBatchHashes()
	}
	return excerpt, err
}

func (r *blockReader) readResults() (*types.Results, error) {
	results := r.layout.results
	results.Outcomes = make([]types.Outcome, 0, r.layout.countItems())
	for groupIndex := range r.layout.groupRoots {
		if err := r.loadGroup(groupIndex); err != nil {
			return nil, err
		}
		for _, outcome := range r.group.outcomes {
			results.Outcomes = append(results.Outcomes, types.Outcome(outcome))
		}
	}
	return &results, nil
}

func (r *blockReader) readBatchHashes() ([]types.Hash, error) {
	header := &r.layout.header
	hashes, err := r.index.source.ReadBatchHashes(header.Height)
	if remote := r.index.options.Archive; err != nil && remote != nil {
		hashes, err = remote.ReadBatchHashes(r.index.lifetime, header, len(r.layout.batchEnds))
		r.index.checkBlockDamage(header.Height, err)
	}
	if err != nil {
		return nil, r.index.explainFailure(header.Height, err)
	}
	return hashes, nil
}
