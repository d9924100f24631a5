package mempool

import (
	"sync"
	"time"

	"marlowe.example/marrow/internal/replica/loop"
	"marlowe.example/marrow/internal/replica/tuning"
)

// rateSampleCount blocks make one small block harmless.
const rateSampleCount = 3

// sharedBlockDivisor lets a member with a sixteenth of all traffic move to any node.
const sharedBlockDivisor = 8

// A small member has under 1/smallMemberDivisor of ReserveBytes, and all of them that part of the maximum.
const smallMemberDivisor = 8

type rateSample struct {
	// resolvedBytes of a block's blockBytes were pending at this node.
	resolvedBytes, blockBytes int
	interval                  time.Duration
}

func (s rateSample) computeBytesPerSlot(slot time.Duration) int {
	return int(float64(s.resolvedBytes) * float64(slot) / float64(max(s.interval, slot)))
}

// blockLoad describes the load after a block has released its transactions.
type blockLoad struct {
	// overdueBytes of the remaining transactions have waited for OverdueDelay, and lateBytes for half as long.
	overdueBytes, lateBytes int
	// deferredBytes of them lack a keeper, or the ledger refuses them.
	deferredBytes int
	// fullBlockBytes is what the rules allow, and peakBlockBytes what a recent block has carried.
	fullBlockBytes, peakBlockBytes int
	validatorCount                 int
	// slotInterval is the block time since the parent, which also shows a stall before a restart.
	slotInterval time.Duration
	// finalityDelay is the time since the block's seal, and hasFailedView says that an earlier leader has added to it.
	finalityDelay time.Duration
	hasFailedView bool
}

// networkLoad is the part of batchpool.Pool that describes all nodes' batches. Its methods are safe on any goroutine.
type networkLoad interface {
	GetVerificationDelay() time.Duration
	GetUnorderedBytes() int
	IsCatchingUp() bool
	GetReachedBudgetBytes() int
}

// Quota is the load controller. It limits the bytes that are pending at this node:
//
//	limit = 2 * delivered     after a block that leaves a backlog, and while the node is behind
//	limit = 1.5 * delivered   the same in an overload, or while forwarding is behind
//	limit = 9/8 * limit       after each other block of an overload
//	limit = 2 * limit         after each other block with a refusal
//	limit = maximum           otherwise: MaxPendingBytes, or 3 * delivered
//
// delivered is what the last blocks resolved here, per slot. By Little's law, an admitted
// transaction waits for about 1.5 slots in an overload, whether cores or links are the bottleneck.
//
// Two consecutive blocks that leave a backlog start an overload. The floors of all
// validators' limits then add up to half of a recent block. See journal/overload.md. Short of that, a node
// may hold sharedBytes while the leader keeps up, so that a member can move its load to it.
//
// A delayLimit lowers the limit further while refusals and late blocks coincide. A stallAllowance raises it
// for the backlog of a stall or a restart.
//
// Operations have a limit of their own, because each block takes only a few of them.
//
// Its exported methods are safe on any goroutine, so that ingress can refuse a request
// before it reads it.
type Quota struct {
	ctx     *loop.Context
	tuning  *tuning.Admission
	network networkLoad

	mutex sync.Mutex
	usage
	limitBytes, floorBytes, maxBytes int
	validatorCount                   int
	// sharedBytes is the part of the network's capacity that any node may use, whatever it has delivered before.
	sharedBytes int
	// deferredBytes are pending, but no load. Under a low limit they would shut out all other transactions.
	deferredBytes int
	// resolvedBytes were released since finalizedAt. samples has the newest block first.
	resolvedBytes  int
	samples        [rateSampleCount]rateSample
	deliveredBytes int
	// networkBytes is the size of the sampled blocks per slot, and blockShare the part of them that came from this node.
	networkBytes   int
	blockShare     float64
	finalizedAt    time.Duration
	saturatedUntil time.Duration
	// wasFull says that the pool has been full since finalizedAt, and wasCongested that isBehind held then.
	wasFull, wasCongested bool
	// blockedSince is since when transactions have waited for the forwarding window, or zero.
	blockedSince time.Duration
	// hasFinalized is set by the first block of this process, and hasBacklog describes the last.
	hasFinalized, hasBacklog bool
	// overloadBlockCount is the number of blocks until the overload ends, or 0.
	overloadBlockCount int
	// admittedBytes were added since finalizedAt.
	admittedBytes int
	retries       retryAllowance
	delay         delayLimit
	stall         stallAllowance
}

func newQuota(ctx *loop.Context, network networkLoad) *Quota {
	values := &ctx.Tuning().Admission
	q := &Quota{
		ctx: ctx, tuning: values, network: network, finalizedAt: ctx.Elapsed(),
		limitBytes: values.MaxPendingBytes, maxBytes: values.MaxPendingBytes, floorBytes: values.ReserveBytes,
	}
	q.stall.recordBlock(false, ctx.LastBlockBytes, false)
	return q
}

// GetRemainingBytes returns how much the pool admits before it is full. A full pool admits
// only the members below their share.
func (q *Quota) GetRemainingBytes() int {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return max(q.getCurrentLimit()-q.memberBytes.GetTotal(), 0)
}

// IsSaturated reports whether the chain advances, and has recently taken less than
// this node's clients offered.
func (q *Quota) IsSaturated() bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.ctx.Elapsed() < q.saturatedUntil && q.getTipAge() <= q.tuning.StallDuration
}

// HasCapacity reports whether the pool would now take a transaction of member.
func (q *Quota) HasCapacity(member []byte) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.isBelowLimit(member, q.getCurrentLimit())
}

// RecordRefusal records that another limit of the node has refused a transaction for overload.
func (q *Quota) RecordRefusal() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.wasFull = true
}

// AdmitRetry reports whether a request that a node has refused as overload may be checked like a new one now.
// It then counts against the allowance for retries.
func (q *Quota) AdmitRetry(member string, sizeBytes int) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.retries.admitRetry(member, sizeBytes, q.isBehind(), float64(q.getTipAge())/float64(q.ctx.Slot))
}

// IsNetworkOverloaded reports whether the blocks' budget, and not this node, causes the refusals. Another node would refuse too,
// and a member's transactions cost every validator more if they enter through another node than its own.
func (q *Quota) IsNetworkOverloaded() bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	// Refusals for a limit of this node keep the allowance active after the overload, so the blocks must still be large.
	isDraining := q.retries.followsBudget && 2*q.networkBytes >= q.ctx.Tuning().Batches.FloorBytesPerSlot
	return (q.network.GetReachedBudgetBytes() > 0 || isDraining) && !q.network.IsCatchingUp()
}

// isBelowLimit requires mutex.
func (q *Quota) isBelowLimit(member []byte, limitBytes int) bool {
	if q.memberBytes.GetTotal() < limitBytes {
		return true
	}
	q.saturatedUntil = q.ctx.Elapsed() + q.tuning.SaturatedDuration
	q.wasFull, q.wasCongested = true, q.wasCongested || q.isBehind()
	// Many members together can hold far more than a limit that has fallen. That must not shut out a small one.
	hasReserve := q.memberBytes.GetTotal()-q.largestMemberBytes < q.maxBytes+q.maxBytes/smallMemberDivisor
	floorBytes := q.getFloorBytes()
	return q.isWithinLimit(member, limitBytes) ||
		(hasReserve && q.isSmallMember(member, max(limitBytes, floorBytes), floorBytes/smallMemberDivisor))
}

// getFloorBytes returns what the node may hold whatever it has delivered. Refused clients try other nodes, so in an
// overload every node holds that much, and their sum must be a part of a block.
func (q *Quota) getFloorBytes() int {
	if budgetBytes := q.network.GetReachedBudgetBytes(); budgetBytes > 0 {
		return min(q.floorBytes, budgetBytes/2/max(q.validatorCount, 1))
	}
	return q.floorBytes
}

func (q *Quota) getTipAge() time.Duration { return q.ctx.Elapsed() - q.finalizedAt }

func (q *Quota) getCongestedLimit() int {
	limitBytes := max(q.estimateCapacity()*2, q.floorBytes)
	if q.isForwardingBehind() {
		limitBytes = max(q.deliveredBytes*3/2, min(q.floorBytes, q.ctx.Tuning().Batches.BundleBytes))
	} else if q.overloadBlockCount > 0 {
		limitBytes = max(q.deliveredBytes*3/2, q.floorBytes)
	} else if q.network.GetUnorderedBytes() < q.sharedBytes*sharedBlockDivisor {
		limitBytes = max(limitBytes, q.sharedBytes)
	}
	if budgetBytes := q.network.GetReachedBudgetBytes(); budgetBytes > 0 {
		limitBytes = max(int(q.blockShare*float64(budgetBytes))*3/2, q.getFloorBytes())
	}
	return min(limitBytes, q.maxBytes)
}

func (q *Quota) isForwardingBehind() bool {
	return q.blockedSince != 0 && q.ctx.Elapsed()-q.blockedSince > q.tuning.MaxBlockedDuration
}

func (q *Quota) isBehind() bool {
	return q.getTipAge() > q.tuning.MaxTipAge || q.network.GetVerificationDelay() > q.tuning.MaxBusyDuration ||
		q.network.GetReachedBudgetBytes() > 0 || q.isForwardingBehind()
}

// setBlocked records whether transactions wait for the forwarding window.
func (q *Quota) setBlocked(isBlocked bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if !isBlocked {
		q.blockedSince = 0
	} else if q.blockedSince == 0 {
		q.blockedSince = q.ctx.Elapsed()
	}
}

func (q *Quota) getCurrentLimit() int {
	limitBytes := q.limitBytes
	if q.isBehind() {
		limitBytes = min(limitBytes, q.getCongestedLimit())
	}
	if q.network.IsCatchingUp() {
		limitBytes = min(limitBytes, q.floorBytes)
	}
	isStalled := q.getTipAge() >= q.tuning.StallDuration || !q.hasFinalized
	return min(max(limitBytes, q.stall.getLimitBytes(isStalled))+q.deferredBytes, q.maxBytes)
}

func (q *Quota) getSizeBytes() int {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.memberBytes.GetTotal()
}

func (q *Quota) getDeliveredBytes() int {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.deliveredBytes
}

func (q *Quota) getLimitBytes() int {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.getCurrentLimit()
}

// reserveBytes charges transaction, unless it exceeds limitBytes, a recent result of getLimitBytes.
func (q *Quota) reserveBytes(transaction *Transaction, limitBytes int) (hasCapacity bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if hasCapacity = q.isBelowLimit(transaction.Member, limitBytes); hasCapacity {
		q.addSize(transaction.MemberName, len(transaction.Bytes))
		q.admittedBytes += len(transaction.Bytes)
	}
	return hasCapacity
}

func (q *Quota) releaseBytes(member string, sizeBytes int) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.addSize(member, -sizeBytes)
	q.resolvedBytes += sizeBytes
}

// adjustLimit runs after each block.
func (q *Quota) adjustLimit(load blockLoad) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	endsStall := max(q.getTipAge(), load.slotInterval) >= q.tuning.StallDuration
	if endsStall {
		q.saturatedUntil, q.wasCongested = 0, false
	}
	q.addSample(rateSample{resolvedBytes: q.resolvedBytes, blockBytes: q.ctx.LastBlockBytes, interval: q.getTipAge()})
	minBacklogBytes := max((q.memberBytes.GetTotal()+q.resolvedBytes)/8, q.tuning.MinBacklogBytes)
	q.trackOverload(load.overdueBytes > minBacklogBytes && !endsStall)
	q.sharedBytes, q.deferredBytes = load.peakBlockBytes/sharedBlockDivisor, load.deferredBytes
	q.floorBytes, q.maxBytes, q.validatorCount = q.computeFloor(load), q.computeMaximum(), load.validatorCount
	switch {
	case q.wasCongested || q.hasBacklog:
		q.limitBytes = q.getCongestedLimit()
	case q.overloadBlockCount > 0:
		q.limitBytes = min(max(q.limitBytes, q.getCongestedLimit())*9/8, q.maxBytes)
	case q.wasFull:
		q.limitBytes = min(2*max(q.limitBytes, q.floorBytes), q.maxBytes)
	default:
		q.limitBytes = q.maxBytes
	}
	isLate := q.applyDelayLimit(load, endsStall)
	// Without a backlog, only the delay limit shows that the node is at its capacity.
	wasCongested := q.wasCongested || q.hasBacklog || (q.delay.isActive() && q.overloadBlockCount == 0)
	if q.wasFull || q.delay.isActive() || q.retries.capacityBytes > 0 {
		q.ctx.Logger.Debug("load control", "resolved_bytes", q.resolvedBytes, "pending_bytes", q.memberBytes.GetTotal(),
			"limit_bytes", q.limitBytes, "delay", load.finalityDelay, "base_delay", q.delay.baseDelay, "was_full", q.wasFull,
			"was_congested", wasCongested, "retried_bytes", q.retries.usedBytes.GetTotal(), "retry_limit_bytes", q.retries.limitBytes)
	}
	q.retries.renewLimit(slotSummary{
		admittedBytes: q.admittedBytes, deliveredBytes: q.deliveredBytes, lateBytes: load.lateBytes,
		blockBytes: q.ctx.LastBlockBytes, networkBytes: q.networkBytes,
		wasFull: q.wasFull, wasCongested: wasCongested, isLate: isLate, endsStall: endsStall,
		isAtBudget: q.network.GetReachedBudgetBytes() > 0,
	})
	isOverloaded := q.wasFull || q.overloadBlockCount > 0 || q.delay.overloadBlockCount > 0
	q.stall.recordBlock(endsStall || !q.hasFinalized, load.peakBlockBytes, isOverloaded)
	q.admittedBytes, q.resolvedBytes, q.finalizedAt = 0, 0, q.ctx.Elapsed()
	q.wasFull, q.wasCongested, q.hasFinalized = false, false, true
	q.updateLargestMember()
}

// applyDelayLimit reports whether the block was late. A node with a small part of the load cannot shorten the delay.
func (q *Quota) applyDelayLimit(load blockLoad, endsStall bool) (isLate bool) {
	if endsStall {
		q.delay = delayLimit{baseDelay: q.delay.baseDelay}
	} else if !load.hasFailedView {
		isLate = q.delay.addSample(delaySample{
			delay: load.finalityDelay, maxExcess: q.tuning.MaxExcessDelay, slot: q.ctx.Slot, wasFull: q.wasFull,
			deliveredBytes: q.estimateCapacity(), pendingBytes: q.memberBytes.GetTotal(), overdueBytes: load.overdueBytes,
		})
	}
	q.limitBytes = min(q.limitBytes, max(q.delay.getLimitBytes(), q.floorBytes, q.sharedBytes, 2*idleBlockBytes))
	return isLate
}

// trackOverload separates an overload from a fault, whose backlog the next block takes whole.
func (q *Quota) trackOverload(hasBacklog bool) {
	switch {
	case hasBacklog && (q.hasBacklog || q.overloadBlockCount > 0):
		q.overloadBlockCount = q.tuning.OverloadBlocks
	case q.wasFull:
		q.overloadBlockCount = max(q.overloadBlockCount-1, 0)
	default:
		q.overloadBlockCount /= 2
	}
	q.hasBacklog = hasBacklog
}

// estimateCapacity returns the bytes per slot that the node has delivered on average, or with the last block if that is more.
func (q *Quota) estimateCapacity() int {
	return max(q.deliveredBytes, q.samples[0].computeBytesPerSlot(q.ctx.Slot))
}

// computeMaximum exceeds MaxPendingBytes only at a node that has delivered a third of the result in one slot.
func (q *Quota) computeMaximum() int {
	return min(max(3*q.estimateCapacity(), q.tuning.MaxPendingBytes), q.tuning.MaxGrownPendingBytes)
}

// computeFloor returns at least 1, so that an empty pool admits a transaction.
func (q *Quota) computeFloor(load blockLoad) int {
	totalBytes := load.fullBlockBytes
	if q.overloadBlockCount > 0 {
		totalBytes = max(load.peakBlockBytes, q.ctx.Tuning().Batches.MinPeakBytes) / 2
	}
	return min(max(totalBytes/load.validatorCount, 1), q.tuning.ReserveBytes)
}

func (q *Quota) addSample(newest rateSample) {
	copy(q.samples[1:], q.samples[:])
	q.samples[0] = newest
	var sum rateSample
	for _, sample := range q.samples {
		sum.resolvedBytes, sum.interval = sum.resolvedBytes+sample.resolvedBytes, sum.interval+sample.interval
		sum.blockBytes += sample.blockBytes
	}
	q.networkBytes = rateSample{resolvedBytes: sum.blockBytes, interval: sum.interval}.computeBytesPerSlot(q.ctx.Slot)
	q.blockShare = min(float64(sum.resolvedBytes)/float64(max(sum.blockBytes, 1)), 1)
	q.deliveredBytes = sum.computeBytesPerSlot(q.ctx.Slot)
}
