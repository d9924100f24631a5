package batchpool

import (
	"slices"
	"sync/atomic"
	"time"

	"marlowe.example/marrow/internal/replica/peers"
	"marlowe.example/marrow/internal/replica/schedule"
)

// The budget bounds the transactions of one block, so that the slowest validators stay within about two slots
// of the tip. Its state is the sizes of the last blocks, which every leader knows. See journal/bound-on-lag.md.
const (
	// A block may be fastGrowth times the recent ones, but only slowGrowth times for slowGrowthBlocks after the budget was reached.
	// Then it may grow by slackGrowth if the slowest validators have finalized its parent early.
	fastGrowth, slackGrowth, slowGrowth = 3, 3.0 / 2, 9.0 / 8
	slowGrowthBlocks                    = 8
	// Validators replace a leader that orders less than a quarter of the largest recent block.
	minPeakRatio = 0.3
)

// GetBudgetBytes returns the budget of the next block while the slowest validators have lag.
// hasSlack says that they have finalized its parent early.
func (p *Pool) GetBudgetBytes(lag peers.Lag, hasSlack bool) int {
	return p.history.computeBudgetBytes(p.tip.Height, lag, hasSlack, p.tuning.FloorBytesPerSlot)
}

// FitsBudget reports whether the open block can take a further batch of sender, which has senderBytes in it. Each
// sender keeps its equal share of the floor, so that those with a backlog cannot take the whole budget early in the slot.
func (p *Pool) FitsBudget(budgetBytes, blockBytes, senderBytes int) bool {
	return blockBytes < budgetBytes || senderBytes <= p.tuning.FloorBytesPerSlot/schedule.MaxDisseminators
}

// standingQueue describes waiting batches that exceed half of the open block, although that has reached the floor.
type standingQueue struct {
	// since is an elapsed time, or zero without such a queue. blockBytes is the size of that block.
	since, blockBytes atomic.Int64
	// finalizedBytes is the usual size of a block while history.wasBudgetReached, and otherwise 0.
	finalizedBytes atomic.Int64
}

// GetReachedBudgetBytes returns the size at which leaders stop while over half of another such block waits or
// WasBudgetReached, and otherwise 0. It is safe on any goroutine.
func (p *Pool) GetReachedBudgetBytes() int {
	if since := p.queue.since.Load(); since == 0 || p.ctx.Elapsed()-time.Duration(since) < p.tuning.HeartbeatInterval {
		return int(p.queue.finalizedBytes.Load())
	}
	return int(p.queue.blockBytes.Load())
}

func (p *Pool) updateStandingQueue() {
	if p.GetUnorderedBytes() <= max(p.history.orderedBytes/2, p.tuning.FloorBytesPerSlot) {
		p.queue.since.Store(0)
	} else if p.history.orderedBytes >= p.tuning.FloorBytesPerSlot {
		p.queue.blockBytes.Store(int64(p.history.orderedBytes))
		p.queue.since.CompareAndSwap(0, int64(p.ctx.Elapsed()))
	}
}

// recordFinalizedBacklog runs after the tip has released its batches. Those that have arrived while it became
// final count only beside as many older ones, so that slow finality alone is no backlog.
func (p *Pool) recordFinalizedBacklog() {
	olderBytes, slotEnd := 0, p.ctx.Elapsed()-p.ctx.Now().Sub(p.ctx.Genesis.SlotEnd(p.tip.Slot))
	for _, batch := range p.batches {
		if batch.state.usesWindow() && batch.arrivedAt <= slotEnd {
			olderBytes += batch.GetChargedBytes()
		}
	}
	p.history.recordBacklog(p.tip.Height, min(p.GetUnorderedBytes(), 2*olderBytes), p.tuning.FloorBytesPerSlot)
	var reachedBytes int64
	if p.history.wasBudgetReached {
		reachedBytes = int64(p.history.getUsualBytes(p.tip.Height, p.tuning.FloorBytesPerSlot))
	}
	p.queue.finalizedBytes.Store(reachedBytes)
	p.updateStandingQueue()
}

// WasBudgetReached reports whether the finalized block has left batches waiting, although it had at least the floor.
func (p *Pool) WasBudgetReached() bool { return p.history.wasBudgetReached }

// IsAtBudget reports whether a new batch is likely to miss the open block, because leaders stop at their budget.
func (p *Pool) IsAtBudget() bool { return p.GetReachedBudgetBytes() > 0 }

func (h *history) getBlockBytes(height, age uint64) int {
	count := uint64(len(h.blockBytes))
	return h.blockBytes[(height+count-age)%count]
}

// recordBacklog runs after the block at height has released its batches. It ends the fast growth if that block
// has not grown although batches waited.
func (h *history) recordBacklog(height uint64, unorderedBytes, floorBytes int) {
	sizeBytes := h.getBlockBytes(height, 0)
	h.wasBudgetReached = 8*sizeBytes >= 7*floorBytes && 4*unorderedBytes > sizeBytes
	if h.wasBudgetReached && 4*sizeBytes <= 5*h.getBlockBytes(height, 1) {
		h.fastGrowthHeight = height + slowGrowthBlocks
	}
}

func (h *history) listRecentBytes(height uint64) []int {
	return []int{h.getBlockBytes(height, 0), h.getBlockBytes(height, 1), h.getBlockBytes(height, 2)}
}

// getUsualBytes ignores one small block of a late leader.
func (h *history) getUsualBytes(height uint64, floorBytes int) float64 {
	recent := h.listRecentBytes(height)
	return float64(max(recent[0], slices.Sorted(slices.Values(recent))[1], floorBytes))
}

func (h *history) computeBudgetBytes(height uint64, lag peers.Lag, hasSlack bool, floorBytes int) int {
	recent, usualBytes := h.listRecentBytes(height), h.getUsualBytes(height, floorBytes)
	var budgetBytes float64
	switch wasRecentlyReached := height < h.fastGrowthHeight; {
	case lag == peers.LagSeveralBlocks:
		budgetBytes = float64(slices.Min(recent)) * 5 / 8
	case lag == peers.LagOneBlock:
		budgetBytes = float64(slices.Min(recent[:2])) * 7 / 8
	case lag == peers.LagManyBlocks && wasRecentlyReached:
		budgetBytes = usualBytes * 3 / 4
	case lag == peers.LagUnknown:
		budgetBytes = usualBytes
	case lag == peers.LagManyBlocks || (wasRecentlyReached && !hasSlack):
		budgetBytes = usualBytes * slowGrowth
	case wasRecentlyReached:
		budgetBytes = usualBytes * slackGrowth
	default:
		budgetBytes = usualBytes * fastGrowth
	}
	return max(int(budgetBytes), int(minPeakRatio*float64(slices.Max(h.blockBytes[:]))), floorBytes)
}
