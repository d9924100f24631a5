package history

import (
	"fmt"
	"slices"

	"marlowe.example/marrow/internal/ledger"
	"marlowe.example/marrow/types"
)

// blockReader reads parts of blocks for one query. It caches one block's layout,
// one group and one batch's items, so ascending reads cost each of them once.
type blockReader struct {
	index  *Index
	layout *blockLayout
	// remote, unless nil, has the items that the archive nodes supply one by one.
	remote *outcomeFetcher
	// recent is the current block if that is still in memory.
	recent *ledger.Finalized
	// items are consecutive items of batch, which is at batchIndex unless items is
	// empty. They start at index firstItem.
	batch                 []byte
	items                 []types.RawItem
	batchIndex, firstItem int
	// group is the one at groupIndex, unless it is empty.
	group      itemGroup
	groupIndex int
}

// seekBlock makes the block at height the current one.
func (r *blockReader) seekBlock(height uint64) (err error) {
	if r.layout == nil || r.layout.header.Height != height {
		r.layout, err = r.index.readLayout(height)
		r.recent, r.items, r.group = r.index.published.findRecent(height), r.items[:0], itemGroup{}
	}
	return err
}

func (r *blockReader) readBatch(batchIndex int) ([]byte, error) {
	if r.recent != nil {
		return r.recent.Block.Batches[batchIndex], nil
	}
	batch, err := r.index.source.ReadBatch(r.layout.header.Height, batchIndex)
	if err != nil && r.index.getRemoteHeights().Contains(r.layout.header.Height) {
		return r.index.fetchRemoteBatch(r.layout.header.Height, batchIndex)
	}
	if remote := r.index.options.Archive; err != nil && remote != nil {
		batch, err = remote.ReadBatch(r.index.lifetime, &r.layout.header, len(r.layout.batchEnds), batchIndex)
		r.index.checkBlockDamage(r.layout.header.Height, err)
	}
	if err != nil {
		return nil, r.index.explainFailure(r.layout.header.Height, err)
	}
	return batch, nil
}

func (r *blockReader) readItem(position Position) (types.BlockItem, error) {
	if r.remote.hasPosition(position) {
		return r.remote.fetchItem(position)
	}
	if err := r.seekBlock(position.Height); err != nil {
		return types.BlockItem{}, err
	}
	index := int(position.Index)
	if err := r.layout.checkItemIndex(index); err != nil {
		return types.BlockItem{}, err
	}
	if index < r.firstItem || index >= r.firstItem+len(r.items) {
		if err := r.seekItem(index); err != nil {
			return types.BlockItem{}, err
		}
	}
	if err := r.loadGroup(index / groupItems); err != nil {
		return types.BlockItem{}, err
	}
	outcome := types.Outcome(r.group.outcomes[index%groupItems])
	return types.BlockItem{RawItem: r.items[index-r.firstItem], Index: index, BatchIndex: r.batchIndex, Outcome: outcome}, nil
}

func (r *blockReader) loadGroup(groupIndex int) error {
	if len(r.group.outcomes) > 0 && r.groupIndex == groupIndex {
		return nil
	}
	height := r.layout.header.Height
	return r.index.readBlockPartition(height, func(p partition) error {
		group, err := p.readGroup(height, groupIndex)
		if expectedCount := min(groupItems, r.layout.countItems()-groupIndex*groupItems); err == nil && len(group.outcomes) != expectedCount {
			err = fmt.Errorf("group %d has %d outcomes, expected %d", groupIndex, len(group.outcomes), expectedCount)
		}
		if err == nil {
			r.group, r.groupIndex = group, groupIndex
		}
		return err
	})
}

// seekItem loads the items from index to the end of its subtree, which is all that
// one receipt needs. A query that continues in the batch gets the whole batch.
func (r *blockReader) seekItem(index int) error {
	batchIndex := r.layout.findBatch(index)
	if r.hasBatch(batchIndex) {
		return r.loadBatch(batchIndex)
	}
	return r.loadItems(batchIndex, index, min(index-index%subtreeLeaves+subtreeLeaves, r.layout.getFirstItem(batchIndex+1)))
}

func (r *blockReader) hasBatch(batchIndex int) bool {
	return len(r.items) > 0 && r.batchIndex == batchIndex
}

func (r *blockReader) loadBatch(batchIndex int) error {
	return r.loadItems(batchIndex, r.layout.getFirstItem(batchIndex), r.layout.getFirstItem(batchIndex+1))
}

// loadItems loads the block's items from firstItem to endItem, which is exclusive.
func (r *blockReader) loadItems(batchIndex, firstItem, endItem int) (err error) {
	if !r.hasBatch(batchIndex) {
		r.batch, err = r.readBatch(batchIndex)
	}
	r.batchIndex, r.firstItem, r.items = batchIndex, firstItem, slices.Grow(r.items[:0], endItem-firstItem)
	if err != nil {
		return err
	}
	batchStart := r.layout.getFirstItem(batchIndex)
	for index, item := range types.BatchItems(r.batch) {
		if batchStart+index == endItem {
			break
		} else if batchStart+index >= firstItem {
			r.items = append(r.items, item)
		}
	}
	if len(r.items) != endItem-firstItem {
		r.items = r.items[:0]
		return r.index.explainFailure(r.layout.header.Height, fmt.Errorf("batch %d has fewer than %d items", batchIndex, endItem-batchStart))
	}
	return nil
}

// ReadOwnBlock returns the finalized block at height, from the store or else the own archive.
func (x *Index) ReadOwnBlock(height uint64) (*types.Block, error) {
	block, err := x.source.ReadBlock(height)
	if err != nil && x.options.Archive != nil {
		block, err = x.readArchivedBlock(height)
	}
	if err != nil {
		return nil, x.explainFailure(height, err)
	}
	return block, nil
}

func (x *Index) readArchivedBlock(height uint64) (*types.Block, error) {
	header, err := x.source.ReadHeader(height)
	if err != nil {
		return nil, err
	}
	block, err := x.options.Archive.ReadBlock(x.lifetime, header)
	x.checkBlockDamage(height, err)
	return block, err
}
