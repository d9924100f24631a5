package blockbody

import (
	"cmp"
	"crypto/sha256"
	"slices"
	"time"

	"marlowe.example/marrow/types"
)

// earlyBatch has arrived long before the node reaches the block that may order it.
type earlyBatch struct {
	hash         types.Hash
	transactions []byte
	expiresAt    time.Duration
}

// senderBatches has the early batches from one peer, oldest first.
type senderBatches struct {
	sender    types.NodeID
	batches   []earlyBatch
	sizeBytes int
}

// earlyBatches keeps the live batches that a lagging node's pool has no capacity for. Fetching
// them again would take the chain's rate from the link a second time. They are not verified,
// because they are used only where a verified outline has their hash.
type earlyBatches struct {
	senders   []*senderBatches
	byHash    map[types.Hash][]byte
	sizeBytes int
}

func (b *earlyBatch) countBytes() int {
	const overheadBytes = 256
	return len(b.transactions) + overheadBytes
}

// addBatch stays within maxBytes at the expense of the sender that holds the most. That loses
// its newest batches, because the node needs the oldest first.
func (e *earlyBatches) addBatch(sender types.NodeID, batch earlyBatch, maxBytes int) {
	if _, isHeld := e.byHash[batch.hash]; isHeld {
		return
	}
	index := slices.IndexFunc(e.senders, func(held *senderBatches) bool { return held.sender == sender })
	if index < 0 {
		index, e.senders = len(e.senders), append(e.senders, &senderBatches{sender: sender})
	}
	if e.byHash == nil {
		e.byHash = map[types.Hash][]byte{}
	}
	held := e.senders[index]
	held.batches, held.sizeBytes = append(held.batches, batch), held.sizeBytes+batch.countBytes()
	e.byHash[batch.hash], e.sizeBytes = batch.transactions, e.sizeBytes+batch.countBytes()
	for e.sizeBytes > maxBytes {
		largest := slices.MaxFunc(e.senders, func(left, right *senderBatches) int {
			return cmp.Compare(left.sizeBytes, right.sizeBytes)
		})
		lastIndex := len(largest.batches) - 1
		e.releaseBatch(largest, &largest.batches[lastIndex])
		largest.batches = slices.Delete(largest.batches, lastIndex, lastIndex+1)
	}
}

func (e *earlyBatches) releaseBatch(held *senderBatches, batch *earlyBatch) {
	delete(e.byHash, batch.hash)
	held.sizeBytes -= batch.countBytes()
	e.sizeBytes -= batch.countBytes()
}

func (e *earlyBatches) removeBatches(isRemoved func(*earlyBatch) bool) {
	for _, held := range e.senders {
		held.batches = slices.DeleteFunc(held.batches, func(batch earlyBatch) bool {
			if !isRemoved(&batch) {
				return false
			}
			e.releaseBatch(held, &batch)
			return true
		})
	}
	if e.sizeBytes == 0 {
		*e = earlyBatches{}
	}
}

func (e *earlyBatches) removeExpired(now time.Duration) {
	e.removeBatches(func(batch *earlyBatch) bool { return batch.expiresAt <= now })
}

// takeBatches sets each element of batches whose hash it holds, and removes that batch.
func (e *earlyBatches) takeBatches(hashes []types.Hash, batches [][]byte) {
	isTaken := map[types.Hash]bool{}
	for index, hash := range hashes {
		if early := e.byHash[hash]; early != nil {
			batches[index], isTaken[hash] = early, true
		}
	}
	if len(isTaken) > 0 {
		e.removeBatches(func(batch *earlyBatch) bool { return isTaken[batch.hash] })
	}
}

// IsCatchingUp reports whether the node is fetching blocks that it has missed.
func (e *Exchange) IsCatchingUp() bool {
	tipHeight := e.Chain.Registry().Height
	return slices.ContainsFunc(e.downloads, func(d *Download) bool { return d.block.Header.Height > tipHeight })
}

// KeepBatch holds the transactions of a batch from sender, for the blocks that catch-up has yet to fetch.
func (e *Exchange) KeepBatch(sender types.NodeID, transactions []byte) {
	limits, now := &e.ctx.Tuning().Fetch, e.ctx.Elapsed()
	e.early.addBatch(sender, earlyBatch{
		hash: sha256.Sum256(transactions), transactions: slices.Clone(transactions),
		expiresAt: now + limits.EarlyBatchLifetime,
	}, max(limits.MaxEarlyBatchBytes, limits.MaxEarlyBlocks*e.ctx.LastBlockBytes))
}

// ExpireBatches drops the batches of KeepBatch that have exceeded their lifetime.
func (e *Exchange) ExpireBatches() { e.early.removeExpired(e.ctx.Elapsed()) }

// findBatches returns the batch with each of hashes, or nil for it.
func (e *Exchange) findBatches(hashes []types.Hash) [][]byte {
	batches := e.FindHeld(hashes)
	e.early.takeBatches(hashes, batches)
	return batches
}
