package history

import (
	"slices"

	"marlowe.example/marrow/internal/base/interval"
	"marlowe.example/marrow/internal/storage/history/table"
	"marlowe.example/marrow/types"
)

const (
	// maxOpenMemtables bounds the separate ranges of heights that grow at once.
	maxOpenMemtables = 4
	// maxMemtables and maxMemtableItems bound memory while flushes fail or lag.
	// Further blocks stay unindexed until there is capacity.
	maxMemtables     = 32
	maxMemtableItems = 3 << 19

	idsPerInsert = 64
	// maxReservedBlocks bounds a new ID table, in multiples of its first block.
	maxReservedBlocks = 128
)

// memtable indexes consecutive blocks in memory. It grows at both ends, because
// backfill proceeds downwards. catalog.mutex guards it until it is sealed.
type memtable struct {
	heights interval.Range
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
	return !m.isSealed && (height == m.heights.Last+1 || height+1 == m.heights.First) &&
		(len(m.blocks)+1)*max(m.chunksPerBlock, block.countChunks()) <= 1<<chunkBits
}

func (m *memtable) insertBlock(block *blockIndex, limits *limits) {
	height := block.header.Height
	if height < m.heights.First {
		m.blocks = slices.Concat([]*blockIndex{block}, m.blocks)
	} else {
		m.blocks = append(m.blocks, block)
	}
	m.heights = m.heights.Extend(interval.New(height, height))
	m.itemCount, m.chunksPerBlock = m.itemCount+block.countItems(), max(m.chunksPerBlock, block.countChunks())
	// Protocol entries take memory too.
	m.itemCount += len(block.results.Penalties) + len(block.results.Payouts) + len(block.results.Rewards)
	m.itemCount += laterOutcomeWeight * len(block.later)
	m.isSealed = m.itemCount >= limits.segmentItems || len(m.blocks) >= limits.segmentBlocks || m.itemCount*len(m.blocks) >= limits.segmentItemBlocks
}

func (m *memtable) insertIDs(block *blockIndex, ids []types.IDDigest, hasher idHasher) {
	records := make([]table.Record, 0, idsPerInsert)
	for index := range block.countLeaves() {
		if block.getOutcome(index).IsFirstUse() {
			records = append(records, table.Record{Key: hasher.hashID(&ids[index]), Value: Position{block.header.Height, uint32(index)}.pack()})
		}
		if len(records) == idsPerInsert {
			m.ids.Insert(records)
			records = records[:0]
		}
	}
	m.ids.Insert(records)
}

// insertBlock advances the finalized height to block, and adds block to a
// memtable if it is missing and there is capacity.
func (x *indexer) insertBlock(block *blockIndex, ids []types.IDDigest) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	height := block.header.Height
	if height > x.coverage.Height {
		x.coverage.Height, x.coverage.Slot = height, block.header.Slot
	}
	if !x.indexed.Contains(height) && x.hasMemtableCapacity() {
		m := x.selectMemtable(block)
		m.insertBlock(block, &x.options.limits)
		if m.insertIDs(block, ids, x.manifest.hasher); m.isSealed {
			x.expectedIDCount = m.ids.Len()
		}
	}
	x.recomputeCoverage()
}

// selectMemtable returns a memtable that can take block. It requires mutex.
func (x *indexer) selectMemtable(block *blockIndex) *memtable {
	if index := slices.IndexFunc(x.memtables, func(m *memtable) bool { return m.canInsert(block) }); index >= 0 {
		return x.memtables[index]
	}
	m := &memtable{heights: interval.New(block.header.Height, block.header.Height)}
	// Under steady traffic the table then never grows. After a burst it starts small.
	m.ids.Reserve(min(x.expectedIDCount, maxReservedBlocks*uint64(len(block.results.Outcomes))))
	x.memtables, x.expectedIDCount = append(x.memtables, m), 0
	return m
}

// hasMemtableCapacity requires mutex. A closed index has no capacity.
func (x *indexer) hasMemtableCapacity() bool {
	itemCount := 0
	for _, memtable := range x.memtables {
		itemCount += memtable.itemCount
	}
	return itemCount < maxMemtableItems && len(x.memtables) < maxMemtables && x.lifetime.Err() == nil
}

// sealNextMemtable returns a memtable that is due for a flush, or nil.
func (x *indexer) sealNextMemtable() *memtable {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	for _, m := range x.memtables {
		below := m.heights.First - 1
		canGrow := !x.indexed.Contains(m.heights.Last+1) || (below > x.coverage.PrunedHeight && !x.indexed.Contains(below))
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

func (p memoryPartition) readLaterPage(height uint64, pageIndex int) (laterPage, error) {
	return p.getBlock(height).getLaterPage(pageIndex), nil
}

// visitPostings passes to visit the postings of one block that have one of keys and chunks.
func (p memoryPartition) visitPostings(height uint64, keys, chunks interval.Range, visit func(table.Row)) {
	for _, record := range p.getBlock(height).postings {
		if key := record.Key >> chunkBits; key-keys.First <= keys.Last-keys.First {
			if position := packChunk(height, int(record.Key&chunkMask)); chunks.Contains(position) {
				visit(table.Row{Key: key, Position: position, Value: record.Value})
			}
		}
	}
}

func (p memoryPartition) readPostings(key uint64, heights interval.Range, direction table.Direction) (postings []table.Row, _ interval.Range, _ error) {
	for height := heights.First; height <= heights.Last; height++ {
		p.visitPostings(height, interval.New(key, key), listChunks(heights), func(row table.Row) {
			if len(postings) == 0 || postings[len(postings)-1].Position != row.Position {
				postings = append(postings, row)
			}
		})
	}
	if direction == table.Backward {
		slices.Reverse(postings)
	}
	return postings, heights, nil
}

func (p memoryPartition) addChanges(firstKey uint64, chunks interval.Range, changes []uint64) error {
	keys := interval.New(firstKey, firstKey+uint64(len(changes))-1)
	for height := chunks.First >> positionChunkBits; height <= chunks.Last>>positionChunkBits; height++ {
		p.visitPostings(height, keys, chunks, func(row table.Row) { changes[row.Key-firstKey] += row.Value })
	}
	return nil
}
