package history

import (
	"sync"

	"marlowe.example/marrow/types"
)

// maxCachedDetailsTrees covers the latest block, and the first blocks of the holds that it ends.
const maxCachedDetailsTrees = 4

// ReadExcerpt returns the results of the block at height, and the proof of the details of the items at the ascending entryIndexes.
// That is their batches if the block has no DetailsTree or is archived. It adds no batch once those have maxBatchBytes.
func (x *blockQueries) ReadExcerpt(height uint64, entryIndexes []uint32, maxBatchBytes int) (*types.BlockExcerpt, error) {
	if x.getRemoteHeights().Contains(height) {
		if excerpt, err := x.fetchRemoteExcerpt(height, entryIndexes); excerpt != nil || err != nil {
			return excerpt, err
		}
	}
	reader, excerpt := blockReader{index: x}, new(types.BlockExcerpt)
	err := reader.seekBlock(height)
	if err == nil {
		excerpt.LaterHash = reader.layout.laterHash
		excerpt.Results, err = reader.readResults()
	}
	if err != nil || (reader.layout.header.Rules().HasDetailsRoot && reader.addDetailsProof(excerpt, entryIndexes)) {
		return excerpt, err
	}
	previousChunk, batchBytes := 0, 0
	for position := 0; position < len(entryIndexes) && err == nil; position++ {
		if chunk := reader.layout.findChunk(entryIndexes[position]); chunk > previousChunk && chunk <= len(reader.layout.batchEnds) && batchBytes < maxBatchBytes {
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

// addDetailsProof returns false if it needs the block, and the store cannot read it.
func (r *blockReader) addDetailsProof(excerpt *types.BlockExcerpt, entryIndexes []uint32) bool {
	var itemIndexes []uint32
	for _, entryIndex := range entryIndexes {
		if itemIndex := entryIndex - excerpt.Results.GetEntryIndex(0); itemIndex < uint32(r.layout.countItems()) {
			itemIndexes = append(itemIndexes, itemIndex)
		}
	}
	if len(itemIndexes) == 0 || excerpt.Results.DetailsRoot == (types.Hash{}) {
		return true
	}
	tree, err := r.index.readDetailsTree(r.layout.header.Height)
	if err == nil {
		excerpt.DetailsProof = tree.BuildProof(itemIndexes)
	}
	return err == nil
}

// readDetailsTree hashes the details of a stored block once for all members that ask for their proofs.
func (x *blockQueries) readDetailsTree(height uint64) (*types.DetailsTree, error) {
	build := sync.OnceValues(func() (*types.DetailsTree, error) {
		block, err := x.readStoredBlock(height)
		if err != nil {
			return nil, err
		}
		return block.BuildDetailsTree(), nil
	})
	if shared, exists, _ := x.detailsTrees.PeekOrAdd(height, build); exists {
		build = shared
	}
	tree, err := build()
	if err != nil {
		x.detailsTrees.Remove(height)
	}
	return tree, err
}

func (r *blockReader) readResults() (*types.Results, error) {
	results := r.layout.results
	results.Outcomes = make([]types.Outcome, 0, r.layout.countLeaves())
	for groupIndex := range r.layout.groupRoots {
		if err := r.loadGroup(groupIndex); err != nil {
			return nil, err
		}
		for _, outcome := range r.group.outcomes {
			results.Outcomes = append(results.Outcomes, types.Outcome(outcome))
		}
	}
	results.Outcomes = results.Outcomes[:r.layout.countItems()]
	return &results, nil
}

func (r *blockReader) readBatchHashes() ([]types.Hash, error) {
	header := &r.layout.header
	if r.index.getRemoteHeights().Contains(header.Height) {
		return r.index.fetchRemoteBatchHashes(header.Height)
	}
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
