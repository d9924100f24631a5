package batchpool

import (
	"marlowe.example/marrow/internal/ledger"
	"marlowe.example/marrow/internal/replica/loop"
)

// Only Rules.ChecksForgottenIDs uses this file. See ledger/version4_ids.go for when to delete it.

// IDCheckLeadBlocks is how far ahead a disseminator judges IDs. It exceeds a batch's lifetime, and is
// so short that a transaction expires before an ID that it shares with a settled one is that old.
const IDCheckLeadBlocks = 2 * lifetimeBlocks

// idLookup searches history for the IDs of arriving batches, so that the approval of a block does not wait
// for it. A batch with an ID that execution has forgotten is neither ordered nor demanded of a leader.
type idLookup struct {
	// openHeight is the ledger.Result.IDCheckHeight of the open block, and leadHeight that of a block IDCheckLeadBlocks later.
	openHeight, leadHeight uint64
	queue                  []*PooledBatch
	isRunning              bool
}

// SetIDCheckHeights precedes OpenBlock.
func (p *Pool) SetIDCheckHeights(openHeight, leadHeight uint64) {
	p.ids.openHeight, p.ids.leadHeight, p.ids.queue = openHeight, leadHeight, nil
	p.queueIDLookups(p.batches...)
}

// GetLeadIDCheckHeight returns the height below which the IDs of a new batch must be unused, or 0.
func (p *Pool) GetLeadIDCheckHeight() uint64 { return p.ids.leadHeight }

func (p *Pool) hasNewIDs(batch *PooledBatch) bool { return batch.IsUnusedBelow(p.ids.openHeight) }

func (p *Pool) queueIDLookups(batches ...*PooledBatch) {
	if p.ids.leadHeight == 0 || !p.ctx.IDs.HasIDsBelow(p.ids.leadHeight) {
		return
	}
	for _, batch := range batches {
		if batch.IsPending() && !batch.isLookedUp {
			p.ids.queue = append(p.ids.queue, batch)
		}
	}
	p.lookUpQueuedIDs()
}

func (p *Pool) lookUpQueuedIDs() {
	if p.ids.isRunning || len(p.ids.queue) == 0 {
		return
	}
	batches, history, height := p.ids.queue, p.ctx.IDs, p.ids.leadHeight
	contents := ListContents(batches)
	p.ids.queue, p.ids.isRunning = nil, true
	var err error
	p.ctx.Run(loop.LaneIDs, func() { err = ledger.LookUpIDs(history, contents, height) }, func() {
		// After a failure, the next block queues them again.
		for _, batch := range batches {
			batch.isLookedUp = err == nil
		}
		p.ids.isRunning = false
		p.notifySubscribers()
		p.lookUpQueuedIDs()
	})
}
