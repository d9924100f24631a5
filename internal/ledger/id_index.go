package ledger

import (
	"slices"
	"sort"
	"time"
	"unsafe"

	"marlowe.example/marrow/internal/base/cacheline"
	"marlowe.example/marrow/types"
)

const (
	idShardCount = 256
	idBytes      = len(types.IDDigest{})
)

// idBlock holds the ID digests of one block's items.
type idBlock struct {
	height, slot uint64
	digests      section
	// firstSequence numbers the first digest, modulo 2^32. It is local to a process.
	firstSequence uint32
}

// viewIDBytes and viewIDs convert without copying a block's megabytes of digests.
func viewIDBytes(ids []types.IDDigest) []byte {
	return unsafe.Slice((*byte)(unsafe.Pointer(unsafe.SliceData(ids))), len(ids)*idBytes)
}

func (b *idBlock) viewIDs() []types.IDDigest {
	return unsafe.Slice((*types.IDDigest)(b.digests.data), len(b.digests.data)/idBytes)
}

// idWindow is the immutable list of the IDs that one state remembers.
type idWindow struct {
	// blocks ascend by height. Blocks without items are omitted.
	blocks []*idBlock
	// forgottenHeight is the highest height whose IDs were dropped.
	forgottenHeight uint64
	// The digests have the sequence numbers from firstSequence up to endSequence.
	firstSequence, endSequence uint32
}

// dropExpired forgets the IDs that the block at height and slot no longer sees.
func (w *idWindow) dropExpired(rules *types.Rules, height, slot uint64, slotDuration time.Duration) {
	retentionSlots := uint64(rules.IDRetention / slotDuration)
	expiredCount := 0
	for _, block := range w.blocks {
		if height-block.height <= rules.MinIDRetentionBlocks || slot-block.slot <= retentionSlots {
			break
		}
		w.forgottenHeight = block.height
		w.firstSequence += uint32(len(block.viewIDs()))
		expiredCount++
	}
	if expiredCount > 0 {
		// A subslice would keep the expired digests reachable.
		w.blocks = slices.Clone(w.blocks[expiredCount:])
	}
}

func (w *idWindow) appendBlock(block *idBlock) {
	w.assignSequence(block)
	w.blocks = append(slices.Clip(w.blocks), block)
}

func (w *idWindow) assignSequence(block *idBlock) {
	block.firstSequence = w.endSequence
	w.endSequence += uint32(len(block.viewIDs()))
}

// findNewestBlock returns the last block if it is at height, or nil.
func (w *idWindow) findNewestBlock(height uint64) *idBlock {
	if len(w.blocks) == 0 || w.blocks[len(w.blocks)-1].height != height {
		return nil
	}
	return w.blocks[len(w.blocks)-1]
}

func (w *idWindow) countIDs() uint32 { return w.endSequence - w.firstSequence }

func (w *idWindow) hasSequence(sequence uint32) bool { return sequence-w.firstSequence < w.countIDs() }

// findHeight returns the height of the block that has digest at sequence, or 0.
func (w *idWindow) findHeight(sequence uint32, digest *types.IDDigest) uint64 {
	if !w.hasSequence(sequence) {
		return 0
	}
	block := w.blocks[sort.Search(len(w.blocks), func(index int) bool {
		return w.blocks[index].firstSequence-w.firstSequence > sequence-w.firstSequence
	})-1]
	if block.viewIDs()[sequence-block.firstSequence] != *digest {
		return 0
	}
	return block.height
}

// idIndex maps each digest of the committed window to its latest sequence number.
// Expiry does not touch it: a shard drops its dead slots when it is rebuilt.
type idIndex struct {
	window idWindow
	shards [idShardCount]hashTable
	// insertions is the reused buffer of insertBlock.
	insertions [idShardCount][]idInsertion
}

// idInsertion is a digest's table key and its position in its block.
type idInsertion struct{ key, position uint32 }

// findHeight returns the height of the latest block with digest, or 0.
func (x *idIndex) findHeight(digest *types.IDDigest) (height uint64) {
	key, shard := hashID(digest)
	x.shards[shard].findValue(key, func(sequence uint32) bool {
		height = x.window.findHeight(sequence, digest)
		return height != 0
	})
	return height
}

// advance replaces the window with that of the next state, which is at height.
func (x *idIndex) advance(window idWindow, height uint64) {
	x.window = window
	if block := window.findNewestBlock(height); block != nil {
		x.insertBlock(block)
	}
	// One shard per block releases its memory after the load has fallen.
	const maxSlotsPerID = 8
	if shard := uint8(height); len(x.shards[shard].slots) > maxSlotsPerID*(minTableSlots+int(window.countIDs()/idShardCount)) {
		x.rebuildShard(shard)
	}
}

func buildIDIndex(window idWindow) *idIndex {
	x := &idIndex{window: window}
	if idsPerShard := int(window.countIDs() / idShardCount); idsPerShard > 0 {
		for shard := range x.shards {
			x.shards[shard] = newHashTable(computeShardSlots(uint8(shard), idsPerShard))
		}
	}
	for _, block := range window.blocks {
		x.insertBlock(block)
	}
	return x
}

// insertBlock inserts shard by shard, which keeps consecutive accesses within one
// small range of addresses.
func (x *idIndex) insertBlock(block *idBlock) {
	digests := block.viewIDs()
	for position := range digests {
		if digests[position].IsZero() {
			continue
		}
		key, shard := hashID(&digests[position])
		x.insertions[shard] = append(x.insertions[shard], idInsertion{key, uint32(position)})
	}
	for shard := range x.insertions {
		for group := range slices.Chunk(x.insertions[shard], prefetchItems) {
			x.insertGroup(uint8(shard), block, group)
		}
		x.insertions[shard] = x.insertions[shard][:0]
	}
}

func (x *idIndex) insertGroup(shard uint8, block *idBlock, group []idInsertion) {
	table, digests := &x.shards[shard], block.viewIDs()
	addresses := make(cacheline.Addresses, 0, 2*prefetchItems)
	for _, insertion := range group {
		addresses = table.appendSlotAddresses(addresses, insertion.key)
	}
	addresses.Prefetch()
	for _, insertion := range group {
		if table.isFull() {
			x.rebuildShard(shard)
		}
		slot := table.findSlot(insertion.key, func(previous uint32) bool { return x.window.findHeight(previous, &digests[insertion.position]) != 0 })
		table.setSlot(slot, insertion.key, block.firstSequence+insertion.position)
	}
}

func (x *idIndex) rebuildShard(shard uint8) {
	x.shards[shard].rebuild(x.window.firstSequence, x.window.countIDs(), func(idCount int) int { return computeShardSlots(shard, idCount) })
}

// computeShardSlots gives each shard a different headroom, from 1.75 to 2.75 slots
// per ID. Shards fill at the same rate, and would otherwise all be rebuilt in
// the same block.
func computeShardSlots(shard uint8, idCount int) int {
	return minTableSlots + idCount*(7*idShardCount/4+int(shard))/idShardCount
}
