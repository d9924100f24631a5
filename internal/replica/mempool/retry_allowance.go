package mempool

import (
	"marlowe.example/marrow/internal/base/fairshare"
)

const (
	// minOverloadedBlocks exceeds what the backlog of a failed leader causes.
	minOverloadedBlocks = 3
	// The allowance ends after minIdleBlocks in which it has refused nothing. A delayed refusal takes five.
	minIdleBlocks = 8
	// Retries first fill blocks to initialLoadRatio of the capacity, and always get minRetryRatio of it.
	initialLoadRatio, minRetryRatio = 2.0 / 3, 1.0 / 8
	// The nth consecutive timely block adds n times growthStep to that target, and any other block cuts it.
	growthStep, reductionFactor = 1.0 / 256, 3.0 / 4
	// A block is timely if it leaves at most maxLateRatio of a slot's transactions late.
	maxLateRatio = 1.0 / 64
)

// retryAllowance gives the retries of refused requests only the capacity that new requests leave. The backlog of a
// burst then delays none of the transfers after it. Outside an overload it admits all. See journal/overload-backlog.md.
type retryAllowance struct {
	// capacityBytes is what the node delivered per slot when it was last overloaded, or 0 outside an overload.
	// targetBytes is for the new requests and the retries of one slot.
	capacityBytes, targetBytes float64
	// limitBytes bounds usedBytes, which has the retries since the last block.
	limitBytes int
	usedBytes  fairshare.Counter
	// The counts are of consecutive blocks.
	overloadedBlockCount, timelyBlockCount, idleBlockCount int
}

// slotSummary describes the time between two blocks at one node.
type slotSummary struct {
	// lateBytes should have been in the second block.
	admittedBytes, deliveredBytes, lateBytes int
	wasFull, wasCongested, endsStall         bool
}

// admitRetry charges a retry of member, if it fits. A small member's fits even after a large one has used the limit.
func (a *retryAllowance) admitRetry(member string, sizeBytes int, isBehind bool) bool {
	if a.capacityBytes == 0 {
		return true
	}
	shareBytes := int(minRetryRatio * float64(a.limitBytes) / float64(a.usedBytes.CountMembers()+1))
	limitBytes := a.limitBytes
	if isBehind {
		limitBytes = a.getMinLimitBytes()
	}
	if a.usedBytes.GetTotal() >= limitBytes && a.usedBytes.GetAmount(member)+sizeBytes > shareBytes {
		a.idleBlockCount = -1
		return false
	}
	a.usedBytes.AddAmount(member, sizeBytes)
	return true
}

func (a *retryAllowance) getMinLimitBytes() int { return int(minRetryRatio*a.capacityBytes) + 1 }

// renewLimit runs after each block.
func (a *retryAllowance) renewLimit(slot slotSummary) {
	newBytes := max(slot.admittedBytes-a.usedBytes.GetTotal(), 0)
	a.usedBytes = fairshare.Counter{}
	if a.idleBlockCount++; !slot.wasFull {
		a.overloadedBlockCount = 0
	} else if a.idleBlockCount = 0; slot.wasCongested {
		a.overloadedBlockCount++
	}
	switch {
	case slot.endsStall || a.idleBlockCount >= minIdleBlocks:
		*a = retryAllowance{}
	case slot.wasFull && slot.wasCongested && a.overloadedBlockCount >= minOverloadedBlocks:
		a.capacityBytes, a.timelyBlockCount = float64(max(slot.deliveredBytes, 1)), 0
		a.targetBytes, a.limitBytes = initialLoadRatio*a.capacityBytes, a.getMinLimitBytes()
		return
	case float64(slot.lateBytes) > maxLateRatio*float64(slot.admittedBytes):
		a.targetBytes, a.timelyBlockCount = max(reductionFactor*a.targetBytes, float64(newBytes)), 0
	default:
		a.timelyBlockCount++
		a.targetBytes *= 1 + growthStep*float64(a.timelyBlockCount)
	}
	a.limitBytes = max(int(a.targetBytes)-newBytes-slot.lateBytes, a.getMinLimitBytes())
}
