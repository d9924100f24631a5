package history

import (
	"fmt"
	"slices"

	"marlowe.example/marrow/internal/ledger"
	"marlowe.example/marrow/types"
)

// blockReader reads parts of blocks for one query. It caches one block's layout
// and one batch's items, so ascending reads cost each of them once.
type blockReader struct {
	index  *Index
	layout *blockLayout
	// recent is the current block if that is still in memory.
	recent *ledger.Finalized
	// items are those of the batch at batchIndex, and start at index firstItem.
	items                 []types.RawItem
	batchIndex, firstItem int
}

// seekBlock makes the block at height the current one.
func (r *blockReader) seekBlock(height uint64) (err error) {
	if r.layout == nil || r.layout.header.Height != height {
		r.layout, err = r.index.readLayout(height)
		r.recent, r.items = r.index.published.findRecent(height), r.items[:0]
	}
	return err
}

func (r *blockReader) readBatch(batchIndex int) ([]byte, error) {
	if r.recent != nil {
		return r.recent.Block.Batches[batchIndex], nil
	}
	batch, err := r.index.source.ReadBatch(r.layout.header.Height, batchIndex)
	if err != nil {
		return nil, r.index.explainFailure(r.layout.header.Height, err)
	}
	return batch, nil
}

func (r *blockReader) readItem(position Position) (types.BlockItem, error) {
	if err := r.seekBlock(position.Height); err != nil {
		return types.BlockItem{}, err
	}
	index, outcomes := int(position.Index), r.layout.results.Outcomes
	if index >= len(outcomes) {
		return types.BlockItem{}, fmt.Errorf("block %d has %d items, none at index %d: %w", position.Height, len(outcomes), index, ErrNotFound)
	}
	if index < r.firstItem || index >= r.firstItem+len(r.items) {
		if err := r.loadItems(r.layout.findBatch(index)); err != nil {
			return types.BlockItem{}, err
		}
	}
	return types.BlockItem{RawItem: r.items[index-r.firstItem], Index: index, BatchIndex: r.batchIndex, Outcome: outcomes[index]}, nil
}

func (r *blockReader) loadItems(batchIndex int) error {
	batch, err := r.readBatch(batchIndex)
	if err != nil {
		return err
	}
	r.batchIndex, r.firstItem = batchIndex, r.layout.getFirstItem(batchIndex)
	expectedCount := r.layout.getFirstItem(batchIndex+1) - r.firstItem
	r.items = slices.Grow(r.items[:0], expectedCount)
	for _, item := range types.BatchItems(batch) {
		r.items = append(r.items, item)
	}
	if count := len(r.items); count != expectedCount {
		r.items = r.items[:0]
		return r.index.explainFailure(r.layout.header.Height, fmt.Errorf("batch %d has %d items, expected %d", batchIndex, count, expectedCount))
	}
	return nil
}
