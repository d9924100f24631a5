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

// addBatch stays within maxBytes at the expense of the sender that holds the most.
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
		e.removeOldest(slices.MaxFunc(e.senders, func(left, right *senderBatches) int {
			return cmp.Compare(left.sizeBytes, right.sizeBytes)
		}))
	}
}

func (e *earlyBatches) removeOldest(held *senderBatches) {
	oldest := held.batches[0]
	delete(e.byHash, oldest.hash)
	clear(held.batches[:1])
	held.batches, held.sizeBytes = held.batches[1:], held.sizeBytes-oldest.countBytes()
	e.sizeBytes -= oldest.countBytes()
}

func (e *earlyBatches) removeExpired(now time.Duration) {
	for _, held := range e.senders {
		for len(held.batches) > 0 && held.batches[0].expiresAt <= now {
			e.removeOldest(held)
		}
	}
	if e.sizeBytes == 0 {
		*e = earlyBatches{}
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
	}, limits.MaxEarlyBatchBytes)
}

// ExpireBatches drops the batches of KeepBatch that have exceeded their lifetime.
func (e *Exchange) ExpireBatches() { e.early.removeExpired(e.ctx.Elapsed()) }

// findBatches returns the batch with each of hashes, or nil for it.
func (e *Exchange) findBatches(hashes []types.Hash) [][]byte {
	batches := e.FindHeld(hashes)
	for index, hash := range hashes {
		if batches[index] == nil {
			batches[index] = e.early.byHash[hash]
		}
	}
	return batches
}
