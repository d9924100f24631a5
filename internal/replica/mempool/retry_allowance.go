package mempool

import (
	"marlowe.example/marrow/internal/base/fairshare"
)

const (
	// minOverloadedBlocks exceeds what the backlog of a failed leader causes.
	minOverloadedBlocks = 3
	// The allowance ends after minIdleBlocks in which it has refused nothing. Until then, a backlog can still come from another node.
	minIdleBlocks = 32
	// Retries first fill blocks to initialLoadRatio of the capacity, and always get minRetryRatio of it.
	initialLoadRatio, minRetryRatio = 2.0 / 3, 1.0 / 8
	// The nth timely block that has used the allowance adds n times growthStep to that target, and a late one cuts it.
	growthStep, reductionFactor = 1.0 / 256, 3.0 / 4
	// The target grows only by growthStep while all nodes together fill blocks to nearCapacityRatio of those in the overload.
	nearCapacityRatio = 2.0 / 3
	// One block lowers the capacity to at least capacityDecay of itself.
	capacityDecay = 15.0 / 16
	// Any network carries blocks of idleBlockBytes. The retries double with each timely block, until it has smallBlockBytes or more.
	idleBlockBytes, smallBlockBytes = 256 << 10, 3 << 19
	// A block is timely if it leaves at most maxLateRatio of a slot's transactions late.
	maxLateRatio = 1.0 / 64
	// The limit is released over pacingSlots. At once, it would fill the links, and delay the new requests of that moment.
	pacingSlots = 3.0 / 4
	// A request that exceeds the limit delays the next one by at most maxDebtSlots.
	maxDebtSlots = 4
)

// retryAllowance gives the retries of refused requests only the capacity that new requests leave. The backlog of a
// burst then delays none of the transfers after it. Outside an overload it admits all. See journal/overload-backlog.md.
type retryAllowance struct {
	// capacityBytes is what the node delivered per slot when it was last overloaded, or 0 outside an overload.
	// targetBytes is for the new requests and the retries of one slot.
	capacityBytes, targetBytes float64
	// fullBlockBytes is what all nodes together delivered per slot in that overload.
	fullBlockBytes int
	// limitBytes bounds usedBytes, which has the retries since the last block.
	limitBytes int
	usedBytes  fairshare.Counter
	// debtBytes is what earlier slots' last retries have taken beyond the limit, which can be less than one request.
	debtBytes int
	// followsBudget says that blocks were at their budget in the overload.
	followsBudget bool
	// The counts are of consecutive blocks.
	overloadedBlockCount, timelyBlockCount, idleBlockCount int
}

// slotSummary describes the time between two blocks at one node.
type slotSummary struct {
	// lateBytes should have been in the second block.
	admittedBytes, deliveredBytes, lateBytes int
	// blockBytes is the size of the second block, and networkBytes what the recent ones had per slot.
	blockBytes, networkBytes         int
	wasFull, wasCongested, endsStall bool
	// isLate says that the second block was final later than usual.
	isLate bool
	// isAtBudget says that it has left batches waiting, which every validator sees.
	isAtBudget bool
}

// admitRetry charges a retry of member, if it fits. A small member's fits even after a large one has used the limit.
// The last block is tipAgeSlots old.
func (a *retryAllowance) admitRetry(member string, sizeBytes int, isBehind bool, tipAgeSlots float64) bool {
	if a.capacityBytes == 0 {
		return true
	}
	shareBytes := int(minRetryRatio * float64(a.limitBytes) / float64(a.usedBytes.CountMembers()+1))
	limitBytes := int(float64(a.limitBytes)*min(tipAgeSlots/pacingSlots, 1)) + 1
	if isBehind {
		limitBytes = a.getMinLimitBytes()
	}
	if a.debtBytes+a.usedBytes.GetTotal() >= limitBytes && a.usedBytes.GetAmount(member)+sizeBytes > shareBytes {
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
	retriedBytes := a.usedBytes.GetTotal()
	isUsed := 4*(a.debtBytes+retriedBytes) >= 3*a.limitBytes
	a.debtBytes = min(max(a.debtBytes+retriedBytes-a.limitBytes, 0), maxDebtSlots*a.limitBytes)
	a.usedBytes = fairshare.Counter{}
	if slot.isAtBudget {
		slot.wasFull, slot.wasCongested = true, true
	}
	if a.idleBlockCount++; !slot.wasFull {
		a.overloadedBlockCount = 0
	} else if a.idleBlockCount = 0; slot.wasCongested {
		a.overloadedBlockCount++
	}
	// If all nodes apply growth to their retries, the next block has at most safeBlockBytes. Unlike full links
	// or cores, a budget delays nothing before it is reached.
	safeBlockBytes := max(smallBlockBytes, a.fullBlockBytes/2)
	if a.followsBudget {
		safeBlockBytes = max(safeBlockBytes, a.fullBlockBytes*7/8)
	}
	growth := min(float64(safeBlockBytes)/float64(max(slot.blockBytes, 1)), 2)
	grownBytes := float64(newBytes) + growth*float64(retriedBytes)
	switch {
	case slot.endsStall || a.idleBlockCount >= minIdleBlocks:
		*a = retryAllowance{}
	case slot.wasFull && slot.wasCongested && a.overloadedBlockCount >= minOverloadedBlocks:
		// The allowance itself can have kept the last blocks small.
		a.capacityBytes, a.timelyBlockCount = max(float64(slot.deliveredBytes), capacityDecay*a.capacityBytes, 1), 0
		a.fullBlockBytes, a.followsBudget = slot.networkBytes, a.followsBudget || slot.isAtBudget
		a.targetBytes = initialLoadRatio * a.capacityBytes
	case float64(slot.lateBytes) > maxLateRatio*float64(slot.admittedBytes):
		a.targetBytes, a.timelyBlockCount = max(reductionFactor*a.targetBytes, float64(newBytes)), 0
	case !slot.wasFull && growth > 1 && grownBytes > a.targetBytes:
		// The estimate of the capacity dates from a fault, and the allowance itself keeps the blocks small.
		a.targetBytes = grownBytes
	case slot.isLate:
		a.timelyBlockCount = 0
	case isUsed:
		if a.timelyBlockCount++; float64(slot.blockBytes) > nearCapacityRatio*float64(a.fullBlockBytes) {
			a.timelyBlockCount = 1
		}
		a.targetBytes *= 1 + growthStep*float64(a.timelyBlockCount)
	}
	if !slot.wasFull && slot.blockBytes < idleBlockBytes && a.capacityBytes > 0 {
		a.targetBytes = max(a.targetBytes, float64(newBytes+idleBlockBytes))
	}
	a.limitBytes = max(int(a.targetBytes)-newBytes-slot.lateBytes, a.getMinLimitBytes())
}
