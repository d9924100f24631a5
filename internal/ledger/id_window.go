package ledger

import (
	"math/bits"
	"slices"
	"time"
	"unsafe"

	"marlowe.example/marrow/types"
)

const idBytes = len(types.IDDigest{})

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

// locateID returns the digest with sequence, which the window must have, and its block.
func (w *idWindow) locateID(sequence uint32) (*types.IDDigest, *idBlock) {
	first, offset := 0, sequence-w.firstSequence
	for count := len(w.blocks); count > 1; count -= count / 2 {
		// A borrow replaces a branch, which would be unpredictable.
		_, isBefore := bits.Sub32(offset, w.blocks[first+count/2].firstSequence-w.firstSequence, 0)
		first += count / 2 & (int(isBefore) - 1)
	}
	block := w.blocks[first]
	return &block.viewIDs()[sequence-block.firstSequence], block
}

// countRetainedBlocks returns for how many blocks an ID is remembered while each slot has a block.
func countRetainedBlocks(rules *types.Rules, slotDuration time.Duration) int {
	return max(int(rules.IDRetention/slotDuration), int(rules.MinIDRetentionBlocks)) + 1
}

// forecastCount returns the number of IDs after retainedBlocks more blocks like those up to height.
func (w *idWindow) forecastCount(height uint64, retainedBlocks int) int {
	const sampleBlocks = 8
	idCount := 0
	for _, block := range slices.Backward(w.blocks) {
		if block.height+sampleBlocks <= height {
			break
		}
		idCount += len(block.viewIDs())
	}
	return idCount * retainedBlocks / sampleBlocks
}

// selectNewer returns the later of two sequence numbers. The window must have sequence, and may lack other.
func (w *idWindow) selectNewer(other, sequence uint32) uint32 {
	if w.hasSequence(other) && other-w.firstSequence > sequence-w.firstSequence {
		return other
	}
	return sequence
}
