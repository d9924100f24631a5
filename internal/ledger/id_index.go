package ledger

import (
	"marlowe.example/marrow/internal/base/parallel"
	"marlowe.example/marrow/types"
)

const (
	idShardCount = 256
	// A shard is sized for idsPerBucket, and resized when its review finds a load outside the next two
	// values. Above maxIDsPerBucket it is resized at once.
	idsPerBucket                                     = 6
	minReviewedIDsPerBucket, maxReviewedIDsPerBucket = 2, 7
	maxIDsPerBucket                                  = 9
	// shardsPerReview bounds the resizing that one block does after the rate has changed.
	shardsPerReview = 8
	// maxForecastFactor bounds the memory that a short burst makes the index allocate.
	maxForecastFactor = 4
	// A shard is rebuilt long before the sequence numbers of its free entries recur, each at another age.
	minRebuildAge, rebuildAgePerShard = 1 << 30, 1 << 22
	// maxPendingIDs bounds the buffers of buildIDIndex.
	maxPendingIDs = 1 << 23
	// shardsPerTask is the number of shards that one core updates at a time.
	shardsPerTask = 8
)

// idIndex maps each digest of the committed window to its latest sequence number, in about 11 bytes.
type idIndex struct {
	window idWindow
	shards [idShardCount]idShard
	// pending has the entries that the shards lack, pendingCount in total.
	pending      [idShardCount][]idEntry
	pendingCount int
}

// findHeight returns the height of the latest block with digest, or 0. key and shard are its hashID.
func (x *idIndex) findHeight(digest *types.IDDigest, key uint32, shard uint8) uint64 {
	return x.shards[shard].findHeight(&x.window, digest, key)
}

// advance replaces the window with that of the next state, which is at height.
func (x *idIndex) advance(window idWindow, height uint64, retainedBlocks int) {
	x.window = window
	if block := window.findNewestBlock(height); block != nil {
		x.enqueueBlock(block)
	}
	x.insertPending(height, retainedBlocks)
}

func buildIDIndex(window idWindow, height uint64, retainedBlocks int) *idIndex {
	x := &idIndex{window: window}
	for index, block := range window.blocks {
		if x.enqueueBlock(block); x.pendingCount >= maxPendingIDs || index == len(window.blocks)-1 {
			x.insertPending(height, retainedBlocks)
		}
	}
	clear(x.pending[:])
	return x
}

// enqueueBlock divides the IDs by shard, which keeps consecutive insertions within one small range of addresses.
func (x *idIndex) enqueueBlock(block *idBlock) {
	digests := block.viewIDs()
	for position := range digests {
		if digest := &digests[position]; !digest.IsZero() {
			key, shard := hashID(digest)
			x.pending[shard] = append(x.pending[shard], idEntry{key, block.firstSequence + uint32(position)})
		}
	}
	x.pendingCount += len(digests)
}

// shardNumbers lists all shards.
var shardNumbers = func() (numbers [idShardCount]uint8) {
	for index := range numbers {
		numbers[index] = uint8(index)
	}
	return numbers
}()

// insertPending also resizes shards for the IDs that the recent rate predicts.
func (x *idIndex) insertPending(height uint64, retainedBlocks int) {
	idCount := int(x.window.countIDs())
	forecastCount := min(max(x.window.forecastCount(height, retainedBlocks), idCount), maxForecastFactor*idCount)
	taskSize := idShardCount
	if x.pendingCount >= minParallelItems {
		taskSize = shardsPerTask
	}
	parallel.ForChunks(shardNumbers[:], taskSize, func(task []uint8) {
		for _, number := range task {
			shard, pending := &x.shards[number], x.pending[number]
			if x.needsResize(number, height, forecastCount/idShardCount) {
				shard.resize(&x.window, forecastCount/idShardCount/idsPerBucket)
			}
			for len(pending) > 0 {
				if pending = shard.insertEntries(&x.window, pending); len(pending) > 0 {
					shard.resize(&x.window, 2*len(shard.buckets))
				}
			}
			x.pending[number] = x.pending[number][:0]
		}
	})
	x.pendingCount = 0
}

func (x *idIndex) needsResize(number uint8, height uint64, forecastCount int) bool {
	const reviewIntervalBlocks = idShardCount / shardsPerReview
	shard := &x.shards[number]
	switch bucketCount := len(shard.buckets); {
	case int(x.window.countIDs()/idShardCount) > maxIDsPerBucket*bucketCount:
		return true
	case bucketCount == 0 || (height-uint64(number))%reviewIntervalBlocks != 0:
		return false
	default:
		return forecastCount > maxReviewedIDsPerBucket*bucketCount ||
			forecastCount < minReviewedIDsPerBucket*(bucketCount-1) ||
			x.window.endSequence-shard.builtSequence > minRebuildAge+rebuildAgePerShard*uint32(number)
	}
}
