package history

import (
	"slices"

	"marlowe.example/marrow/internal/history/table"
	"marlowe.example/marrow/types"
)

const (
	// maxOpenMemtables bounds the separate ranges of heights that grow at once.
	maxOpenMemtables = 4
	// maxMemtables and maxMemtableItems bound memory while flushes fail or lag.
	// Further blocks stay unindexed until there is room.
	maxMemtables     = 32
	maxMemtableItems = 3 << 19

	idsPerInsert = 64
	// maxReservedBlocks bounds a new ID table, in multiples of its first block.
	maxReservedBlocks = 128
)

// memtable indexes consecutive blocks in memory. It grows at both ends, because
// backfill proceeds downwards. Index.mutex guards it until it is sealed.
type memtable struct {
	heights heightRange
	// The elements of blocks are never overwritten, so readers may keep the slice.
	blocks    []*blockIndex
	ids       table.Memory
	itemCount int
	// chunksPerBlock is the highest chunk count among blocks.
	chunksPerBlock int
	isSealed       bool
}

func (m *memtable) canInsert(block *blockIndex) bool {
	height := block.header.Height
	return !m.isSealed && (height == m.heights.last+1 || height+1 == m.heights.first) &&
		(len(m.blocks)+1)*max(m.chunksPerBlock, block.countChunks()) <= 1<<chunkBits
}

func (m *memtable) insert(block *blockIndex, ids []types.IDDigest, hasher idHasher, limits *limits) {
	height := block.header.Height
	if height < m.heights.first {
		m.blocks = slices.Concat([]*blockIndex{block}, m.blocks)
	} else {
		m.blocks = append(m.blocks, block)
	}
	m.heights = m.heights.extend(heightRange{height, height})
	m.itemCount, m.chunksPerBlock = m.itemCount+len(ids), max(m.chunksPerBlock, block.countChunks())
	// Protocol entries take memory too.
	m.itemCount += len(block.results.Penalties) + len(block.results.Payouts) + len(block.results.Rewards)
	m.isSealed = m.itemCount >= limits.segmentItems || len(m.blocks) >= limits.segmentBlocks || m.itemCount*len(m.blocks) >= limits.segmentItemBlocks
	records := make([]table.Record, 0, idsPerInsert)
	for index := range block.countItems() {
		if block.getOutcome(index) != types.OutcomeDuplicate {
			records = append(records, table.Record{Key: hasher.hashID(&ids[index]), Value: Position{height, uint32(index)}.pack()})
		}
		if len(records) == idsPerInsert {
			m.ids.Insert(records)
			records = records[:0]
		}
	}
	m.ids.Insert(records)
}

// insertBlock advances the finalized height to block, and adds block to a
// memtable if it is missing and there is room.
func (x *Index) insertBlock(block *blockIndex, ids []types.IDDigest) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	height, ranges := block.header.Height, x.indexed
	if height > x.coverage.Height {
		x.coverage.Height, x.coverage.Slot = height, block.header.Slot
	}
	if !x.indexed.contains(height) && x.hasMemtableRoom() {
		m := x.selectMemtable(block)
		if m.insert(block, ids, x.manifest.hasher, &x.options.limits); m.isSealed {
			x.expectedIDCount = m.ids.Len()
		}
		ranges = append(ranges, heightRange{height, height})
	}
	x.setIndexed(ranges)
}

// selectMemtable returns a memtable that can take block. It requires mutex.
func (x *Index) selectMemtable(block *blockIndex) *memtable {
	if index := slices.IndexFunc(x.memtables, func(m *memtable) bool { return m.canInsert(block) }); index >= 0 {
		return x.memtables[index]
	}
	m := &memtable{heights: heightRange{block.header.Height, block.header.Height}}
	// Under steady traffic the table then never grows. After a burst it starts small.
	m.ids.Reserve(min(x.expectedIDCount, maxReservedBlocks*uint64(len(block.results.Outcomes))))
	x.memtables, x.expectedIDCount = append(x.memtables, m), 0
	return m
}

// hasMemtableRoom requires mutex. A closed index has no room.
func (x *Index) hasMemtableRoom() bool {
	itemCount := 0
	for _, memtable := range x.memtables {
		itemCount += memtable.itemCount
	}
	return itemCount < maxMemtableItems && len(x.memtables) < maxMemtables && x.lifetime.Err() == nil
}

// sealNextMemtable returns a memtable that is due for a flush, or nil.
func (x *Index) sealNextMemtable() *memtable {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	for _, m := range x.memtables {
		below := m.heights.first - 1
		canGrow := !x.indexed.contains(m.heights.last+1) || below > x.coverage.PrunedHeight && !x.indexed.contains(below)
		if m.isSealed || !canGrow || len(x.memtables) > maxOpenMemtables {
			m.isSealed = true
			return m
		}
	}
	return nil
}

// memoryPartition is the partition of a memtable's blocks.
type memoryPartition []*blockIndex

func (p memoryPartition) getBlock(height uint64) *blockIndex { return p[height-p[0].header.Height] }

func (p memoryPartition) readLayout(height uint64) (*blockLayout, error) {
	// The copy does not keep the block's postings alive.
	layout := p.getBlock(height).blockLayout
	return &layout, nil
}

func (p memoryPartition) readGroup(height uint64, groupIndex int) (itemGroup, error) {
	return p.getBlock(height).groups[groupIndex], nil
}

func (p memoryPartition) readPostings(accountKey uint64, heights heightRange) (postings []posting, _ error) {
	for height := heights.first; height <= heights.last; height++ {
		for _, record := range p.getBlock(height).postings {
			if record.Key&^chunkMask != accountKey {
				continue
			}
			next := posting{height, int(record.Key & chunkMask), record.Value}
			if last := len(postings) - 1; last >= 0 && postings[last].height == height && postings[last].chunk == next.chunk {
				postings[last].balanceChange += next.balanceChange
			} else {
				postings = append(postings, next)
			}
		}
	}
	return postings, nil
}
