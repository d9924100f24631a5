package history

import (
	"context"
	"math"
	"slices"
	"sync"

	"marlowe.example/marrow/internal/ledger"
)

const (
	maxRecentBlocks  = 8
	maxPendingBlocks = 4096
	// One full block exceeds limits.pendingBytes. The next must not evict it while it is being indexed.
	minPendingBlocks = 2
	// resultBytesPerItem covers the outcome, the ID digest and the Merkle nodes.
	resultBytesPerItem = 1 + 16 + 64
	// laterOutcomeBytes is about the size of a types.LaterOutcome.
	laterOutcomeBytes = 136
)

// blockQueue is a bounded FIFO queue that evicts its oldest blocks, but always keeps the newest minBlocks.
type blockQueue struct {
	blocks    []*ledger.Finalized
	sizeBytes int
}

func estimateBytes(finalized *ledger.Finalized) int {
	results := &finalized.Block.Results
	return results.CountLeaves()*resultBytesPerItem + len(results.Later)*laterOutcomeBytes + finalized.Block.CountBatchBytes()
}

func (q *blockQueue) push(finalized *ledger.Finalized, minBlocks, maxBlocks, maxBytes int) {
	q.blocks, q.sizeBytes = append(q.blocks, finalized), q.sizeBytes+estimateBytes(finalized)
	for len(q.blocks) > minBlocks && (len(q.blocks) > maxBlocks || q.sizeBytes > maxBytes) {
		q.pop()
	}
}

func (q *blockQueue) pop() {
	q.sizeBytes -= estimateBytes(q.blocks[0])
	q.blocks[0], q.blocks = nil, q.blocks[1:]
}

// publishedBlocks has its own mutex, which is never held during I/O or indexing.
type publishedBlocks struct {
	limits limits
	mutex  sync.Mutex
	// A block that pending evicts is indexed later from the store.
	pending, recent blockQueue
	height          uint64
	// heightChanged, if not nil, is closed by the next Publish.
	heightChanged chan struct{}
	laterCounts   OutcomeCounts
}

// advance moves indexed, unless it is nil, to the recent blocks, and returns the
// next pending block or nil.
func (p *publishedBlocks) advance(indexed *ledger.Finalized) *ledger.Finalized {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if len(p.pending.blocks) > 0 && p.pending.blocks[0] == indexed {
		p.pending.pop()
		p.recent.push(indexed, 1, maxRecentBlocks, p.limits.recentBytes)
	}
	if len(p.pending.blocks) == 0 {
		return nil
	}
	return p.pending.blocks[0]
}

func (p *publishedBlocks) findRecent(height uint64) *ledger.Finalized {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, finalized := range slices.Backward(p.recent.blocks) {
		if finalized.Block.Header.Height == height {
			return finalized
		}
	}
	return nil
}

// Publish adds a stored, finalized block. It never waits for I/O or indexing, and
// every read that starts afterwards includes the block.
func (x *indexer) Publish(finalized *ledger.Finalized) {
	p := &x.published
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.pending.push(finalized, minPendingBlocks, maxPendingBlocks, p.limits.pendingBytes)
	p.height = max(p.height, finalized.Block.Header.Height)
	for offset := range finalized.Block.Results.Later {
		p.laterCounts[finalized.Block.Results.Later[offset].Outcome]++
	}
	if p.heightChanged != nil {
		close(p.heightChanged)
		p.heightChanged = nil
	}
	x.wakeTasks()
}

// OutcomeCounts is indexed by types.Outcome.
type OutcomeCounts [math.MaxUint8 + 1]uint64

// CountLaterOutcomes returns the counts for the blocks that were published since Open.
func (x *indexer) CountLaterOutcomes() OutcomeCounts {
	x.published.mutex.Lock()
	defer x.published.mutex.Unlock()
	return x.published.laterCounts
}

// WaitForHeight returns nil once a block at height or above is finalized.
func (x *indexer) WaitForHeight(ctx context.Context, height uint64) error {
	for p := &x.published; ; {
		p.mutex.Lock()
		if p.height >= height {
			p.mutex.Unlock()
			return nil
		}
		if p.heightChanged == nil {
			p.heightChanged = make(chan struct{})
		}
		heightChanged := p.heightChanged
		p.mutex.Unlock()
		select {
		case <-heightChanged:
		case <-ctx.Done():
			return ctx.Err()
		case <-x.lifetime.Done():
			return errClosed
		}
	}
}

// indexPublished indexes the pending blocks. Readers call it too, so that they
// never wait for a flush or for Options.Yield.
func (x *indexer) indexPublished() {
	x.indexingMutex.Lock()
	defer x.indexingMutex.Unlock()
	for finalized := x.published.advance(nil); finalized != nil; finalized = x.published.advance(finalized) {
		// The only source of errors is the yield function.
		block, _ := buildBlockIndex(finalized.Block, finalized.Result.Outcomes, x.getMembers(), skipYield)
		x.insertBlock(block, finalized.Result.IDs)
	}
}

// includeHeight returns a coverage that includes height if that is published.
func (x *indexer) includeHeight(height uint64) Coverage {
	if coverage := x.PeekCoverage(); height <= coverage.Height {
		return coverage
	}
	return x.Coverage()
}
