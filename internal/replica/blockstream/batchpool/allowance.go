package batchpool

import (
	"slices"

	"marlowe.example/marrow/internal/replica/schedule"
	"marlowe.example/marrow/types"
)

// history is what the recent views show about the network's capacity.
type history struct {
	// blockBytes has the sizes of the last blocks, indexed by height.
	blockBytes [8]int
	// senderBytes has each disseminator's part of the last blocks, indexed by height.
	senderBytes [2]map[types.NodeID]int
	// abandonedCount counts the blocks with batches that were abandoned since the finalized tip.
	abandonedCount int
	// hasOpenOrder says that the open block has a batch, which this node may lack.
	hasOpenOrder bool
	// fastGrowthHeight is the lowest tip whose child may grow by fastGrowth.
	fastGrowthHeight uint64
	wasBudgetReached bool
	// orderedBytes is the size of the open block's transactions.
	orderedBytes int
}

func (h *history) recordBlock(height uint64, sizeBytes int) {
	h.blockBytes[height%uint64(len(h.blockBytes))] = sizeBytes
}

// GetMaxOrderedBytes bounds the batches of one block, the transactions that it skips included.
func (p *Pool) GetMaxOrderedBytes() int { return int(p.turn.GetNextRules().MaxBlockBytes) / 4 * 5 }

// GetPeakBlockBytes returns the size of the largest recent block's transactions.
func (p *Pool) GetPeakBlockBytes() int { return slices.Max(p.history.blockBytes[:]) }

// GetAllowanceBytes returns how much of sender's batches a leader may have ordered that no
// quorum has reported. It covers what a steady sender publishes at the end of a slot, and it
// bounds what validators may have to fetch before they can approve.
func (p *Pool) GetAllowanceBytes(sender types.NodeID) int {
	return p.getFullAllowanceBytes(sender) >> (2 * p.history.abandonedCount)
}

func (p *Pool) getFullAllowanceBytes(sender types.NodeID) int {
	return max(p.getRecentBytes(sender)/2, p.tuning.MinAllowanceBytes)
}

func (p *Pool) getRecentBytes(sender types.NodeID) int {
	return max(p.history.senderBytes[0][sender], p.history.senderBytes[1][sender])
}

// GetMaxWindowBytes returns how much of a correct sender's batches may be unordered. It covers what a
// steady sender publishes between a seal and the next leader's first part.
func (p *Pool) GetMaxWindowBytes(sender types.NodeID) int {
	if !p.turn.GetNextRules().HasGrowingWindows {
		return WindowBytes
	}
	return max(p.getRecentBytes(sender)/4, WindowBytes)
}

// GetBlockLimitBytes returns how much a leader may order. A third of the stake can report
// batches that it lacks, so in a stall each abandoned block halves the next.
func (p *Pool) GetBlockLimitBytes() int {
	const minAbandonedCount = 2
	if p.history.abandonedCount < minAbandonedCount {
		return p.GetMaxOrderedBytes()
	}
	return max(p.GetPeakBlockBytes(), WindowBytes) >> (p.history.abandonedCount - minAbandonedCount)
}

// EstimateFullBlockBytes returns about what the limits allow in a block. Queues after
// ingress stay below it, because only ingress is fair between members.
func (p *Pool) EstimateFullBlockBytes() int {
	const transferBytes = 100
	return min(int(p.tip.Parameters.MaxBlockBytes), transferBytes*int(p.tip.Parameters.MaxBlockTransfers))
}

// AreBlocksFull reports whether a recent block was near the limits of the rules.
func (p *Pool) AreBlocksFull() bool { return p.GetPeakBlockBytes() >= p.EstimateFullBlockBytes()*3/4 }

// GetWindowBytes returns how much of the batches of sender, which is this node, may be unordered.
// All disseminators together stay near half a block, and none can take another's equal share of that. Every validator
// receives and verifies what waits, so they also stay near twice a usual block, and three quarters of one at the budget.
func (p *Pool) GetWindowBytes(sender types.NodeID) int {
	waitingRatio := 2.0
	if p.IsAtBudget() {
		waitingRatio = 3.0 / 4
	}
	totalBytes := min(p.EstimateFullBlockBytes()/2, int(waitingRatio*p.history.getUsualBytes(p.tip.Height, p.tuning.FloorBytesPerSlot)))
	freeBytes := totalBytes + p.unorderedBytes[sender]
	for _, sizeBytes := range p.unorderedBytes {
		freeBytes -= sizeBytes
	}
	return min(p.GetMaxWindowBytes(sender), max(freeBytes, totalBytes/schedule.MaxDisseminators))
}
