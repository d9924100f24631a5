package history

import (
	"fmt"

	"marlowe.example/marrow/internal/ledger"
	"marlowe.example/marrow/internal/storage/blockstore"
	"marlowe.example/marrow/internal/storage/packedbatch"
	"marlowe.example/marrow/types"
)

const (
	// windowGrowth is the factor by which reads in one batch grow while fewer than maxWindowGap items are between them.
	windowGrowth = 2
	maxWindowGap = 8
)

// blockReader reads parts of blocks for one query. It caches one block's layout,
// one group and some items, so ascending reads cost each of them once.
type blockReader struct {
	index  *blockQueries
	layout *blockLayout
	// remote, unless nil, has the items that the archive nodes supply one by one.
	remote *outcomeFetcher
	// recent is the current block if that is still in memory.
	recent *ledger.Finalized
	// body is nil until the first read of the store.
	body *blockstore.BodyCache
	// keepsFilesOpen is for a reader that calls releaseBuffers, and closes the files before it waits for a client.
	keepsFilesOpen bool
	// items are consecutive items of the current block.
	items []types.BlockItem
	// wholeBatch, unless nil, is the current block's batch at wholeBatchIndex, from memory or an archive.
	wholeBatch      []byte
	wholeBatchIndex int
	// group is the one at groupIndex, unless it is empty.
	group      itemGroup
	groupIndex int
	// laterPage is the one at laterPageIndex, unless it is nil.
	laterPage      laterPage
	laterPageIndex int
}

// releaseBuffers lets other readers reuse the buffers. The call is optional without keepsFilesOpen.
func (r *blockReader) releaseBuffers() {
	r.body.Release()
	r.body = nil
}

// seekBlock makes the block at height the current one.
func (r *blockReader) seekBlock(height uint64) (err error) {
	if r.layout == nil || r.layout.header.Height != height {
		r.layout, err = r.index.readLayout(height)
		r.recent, r.items, r.group = r.index.published.findRecent(height), r.items[:0], itemGroup{}
		r.wholeBatch, r.laterPage = nil, nil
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

// readDigest returns the digest under which the leaf at position is indexed, or zero if it has used no ID.
func (r *blockReader) readDigest(position Position) (types.IDDigest, error) {
	if r.remote.hasPosition(position) {
		return r.remote.fetchDigest(position)
	}
	if err := r.seekBlock(position.Height); err != nil {
		return types.IDDigest{}, err
	}
	if index := int(position.Index); index >= r.layout.countItems() && index < r.layout.countLeaves() {
		later, err := r.readLater(index)
		if err != nil {
			return types.IDDigest{}, err
		}
		return later.Digest.DeriveLaterDigest(), nil
	}
	item, err := r.readItem(position)
	if err != nil || !item.Outcome.IsFirstUse() {
		return types.IDDigest{}, err
	}
	return item.Digest(), nil
}

func (r *blockReader) readItem(position Position) (types.BlockItem, error) {
	item, err := r.readItemWithoutOutcome(position)
	if err == nil {
		err = r.loadOutcome(&item)
	}
	return item, err
}

func (r *blockReader) readItemWithoutOutcome(position Position) (types.BlockItem, error) {
	if err := r.seekBlock(position.Height); err != nil {
		return types.BlockItem{}, err
	}
	index := int(position.Index)
	if err := r.layout.checkIndex(index, r.layout.countItems()); err != nil {
		return types.BlockItem{}, err
	}
	if err := r.loadItems(index, index+1); err != nil {
		return types.BlockItem{}, err
	}
	return r.items[index-r.items[0].Index], nil
}

// loadOutcome sets the outcome of an item of the current block.
func (r *blockReader) loadOutcome(item *types.BlockItem) error {
	if item.Outcome = types.OutcomeSettled; int(r.layout.settledCount) == r.layout.countItems() {
		return nil
	}
	err := r.loadGroup(item.Index / groupItems)
	if err == nil {
		item.Outcome = types.Outcome(r.group.outcomes[item.Index%groupItems])
	}
	return err
}

func (r *blockReader) loadGroup(groupIndex int) error {
	if len(r.group.outcomes) > 0 && r.groupIndex == groupIndex {
		return nil
	}
	height := r.layout.header.Height
	return r.index.readBlockPartition(height, func(p partition) error {
		group, err := p.readGroup(height, groupIndex)
		if expectedCount := min(groupItems, r.layout.countLeaves()-groupIndex*groupItems); err == nil && len(group.outcomes) != expectedCount {
			err = fmt.Errorf("group %d has %d outcomes, expected %d", groupIndex, len(group.outcomes), expectedCount)
		}
		if err == nil {
			r.group, r.groupIndex = group, groupIndex
		}
		return err
	})
}

// loadItems makes items include the one at index. If they do not yet, it loads those up to endIndex or
// the end of the batch. A read that closely follows the previous one loads more, so dense queries need few.
func (r *blockReader) loadItems(index, endIndex int) (err error) {
	if len(r.items) > 0 && index >= r.items[0].Index && index-r.items[0].Index < len(r.items) {
		return nil
	}
	batchIndex := r.layout.findBatch(index)
	if count := len(r.items); count > 0 && r.items[0].BatchIndex == batchIndex {
		// Each read of a whole batch parses it from its start.
		if gap := uint(index - r.items[0].Index - count); gap < maxWindowGap || r.wholeBatch != nil {
			endIndex = max(endIndex, index+windowGrowth*count)
		}
	}
	batchStart := r.layout.getFirstItem(batchIndex)
	endIndex = min(endIndex, r.layout.getFirstItem(batchIndex+1))
	filter := packedbatch.Filter{FirstIndex: index - batchStart, EndIndex: endIndex - batchStart}
	if r.items, err = r.readItems(r.items, batchIndex, &filter); err == nil && len(r.items) != endIndex-index {
		r.items = r.items[:0]
		err = fmt.Errorf("batch %d has fewer than %d items", batchIndex, filter.EndIndex)
		return r.index.explainFailure(r.layout.header.Height, err)
	}
	return err
}

// readItems overwrites buffer with the items that filter selects in a batch of the current block.
// They have no outcomes.
func (r *blockReader) readItems(
	buffer []types.BlockItem, batchIndex int, filter *packedbatch.Filter,
) (items []types.BlockItem, err error) {
	height, hasWholeBatch := r.layout.header.Height, r.wholeBatch != nil && r.wholeBatchIndex == batchIndex
	if r.recent == nil && !hasWholeBatch {
		if r.body == nil {
			r.body = blockstore.AcquireBodyCache()
			r.body.KeepsFilesOpen = r.keepsFilesOpen
		}
		items, err = r.index.source.ReadItems(buffer[:0], height, batchIndex, filter, r.body)
	}
	if r.recent != nil || hasWholeBatch || err != nil {
		if !hasWholeBatch {
			if r.wholeBatch, err = r.readBatch(batchIndex); err != nil {
				return buffer[:0], err
			}
		}
		items, r.wholeBatchIndex = filter.SelectItems(buffer[:0], r.wholeBatch), batchIndex
	}
	batchStart := r.layout.getFirstItem(batchIndex)
	for index := range items {
		items[index].Index, items[index].BatchIndex = batchStart+items[index].Index, batchIndex
	}
	if len(items) > 0 && items[len(items)-1].Index >= r.layout.getFirstItem(batchIndex+1) {
		err = fmt.Errorf("batch %d has more items than its layout", batchIndex)
		return buffer[:0], r.index.explainFailure(height, err)
	}
	return items, nil
}

// ReadOwnBlock returns the finalized block at height, from the store or else the own archive.
func (x *ownArchive) ReadOwnBlock(height uint64) (*types.Block, error) {
	block, err := x.source.ReadBlock(height)
	if err != nil && x.options.Archive != nil {
		block, err = x.readArchivedBlock(height)
	}
	if err != nil {
		return nil, x.explainFailure(height, err)
	}
	return block, nil
}

func (x *ownArchive) readArchivedBlock(height uint64) (*types.Block, error) {
	header, err := x.source.ReadHeader(height)
	if err != nil {
		return nil, err
	}
	block, err := x.options.Archive.ReadBlock(x.lifetime, header)
	x.checkBlockDamage(height, err)
	return block, err
}
