package mempool

import (
	"sync"
	"time"

	"marlowe.example/marrow/internal/loop"
)

// The pool's limit follows what blocks take from it, because a longer queue only
// lengthens the wait and costs CPU time. See journal/overload.md.
const (
	maxLimitBytes = 32 << 20
	minLimitBytes = 256 << 10
	// maxPoolBytes also binds the members below their share of the limit.
	maxPoolBytes = 2 * maxLimitBytes
	// After haltSlots without finality the limit is minLimitBytes, so that memory
	// stays flat during a halt, and clients learn of it.
	haltSlots = 10
	// Refusals during a stall of more than stallSlots say nothing about capacity.
	stallSlots = 3
	// A counter rises with each block before which the pool was closed, and falls with
	// each other. Its ceiling ends saturation soon after the overload.
	maxSaturatedBlocks = 5
)

// Quota decides whose transactions the pool takes. Its exported methods are safe
// on any goroutine, so that ingress can refuse a request before it reads it.
type Quota struct {
	ctx *loop.Context

	mutex       sync.Mutex
	memberBytes map[string]int
	sizeBytes   int
	limitBytes  int
	// averageResolvedBytes is a moving average of what one block takes from the pool.
	averageResolvedBytes int
	// resolvedBytes, wasFull and wasSaturated cover the time since finalizedAt.
	// wasSaturated means that the pool was closed during a backlog or a late block.
	resolvedBytes         int
	wasFull, wasSaturated bool
	finalizedAt           time.Duration

	saturatedBlockCount int
	isExecuting         bool
	executionStartedAt  time.Duration
}

// SetExecuting records whether the node has transactions of a block to verify or execute.
func (q *Quota) SetExecuting(isExecuting bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.isExecuting, q.executionStartedAt = isExecuting, q.ctx.Elapsed()
}

// IsFull reports whether the pool admits only the members below their share.
func (q *Quota) IsFull() bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.sizeBytes >= q.getCurrentLimit()
}

// IsSaturated reports whether the chain advances, and has recently taken less than
// this node's clients offered.
func (q *Quota) IsSaturated() bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return (q.saturatedBlockCount > 0 || q.wasSaturated) && q.getTipAge() <= stallSlots*q.ctx.Slot
}

// HasCapacity reports whether the pool would now take a transaction of member.
func (q *Quota) HasCapacity(member []byte) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.sizeBytes < minLimitBytes {
		return true
	}
	limitBytes := q.getCurrentLimit()
	q.wasSaturated = q.wasSaturated || q.sizeBytes >= limitBytes && (q.isBlockLate() || q.hasBacklog())
	return q.sizeBytes < limitBytes || q.sizeBytes < maxPoolBytes && q.memberBytes[string(member)] < limitBytes/(len(q.memberBytes)+1)
}

func (q *Quota) getTipAge() time.Duration { return q.ctx.Elapsed() - q.finalizedAt }

func (q *Quota) isBlockLate() bool { return q.getTipAge() > q.ctx.Slot*5/4 }

func (q *Quota) hasBacklog() bool {
	return q.isExecuting && q.ctx.Elapsed()-q.executionStartedAt > q.ctx.Slot/4
}

func (q *Quota) getTargetBytes() int { return q.averageResolvedBytes * 3 / 2 }

func (q *Quota) getCurrentLimit() int {
	if q.getTipAge() > haltSlots*q.ctx.Slot {
		return minLimitBytes
	}
	// In both cases, admissions would take the CPU time that admitted transactions need.
	limitBytes := q.limitBytes
	if q.isBlockLate() {
		limitBytes = min(limitBytes, 2*q.averageResolvedBytes)
	}
	if q.hasBacklog() {
		// A node near its capacity is often busy. Refusing what blocks do take would only add retries.
		limitBytes = min(limitBytes, max(q.sizeBytes, q.getTargetBytes()))
	}
	return max(limitBytes, minLimitBytes)
}

func (q *Quota) addBytes(member string, sizeBytes int) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.sizeBytes += sizeBytes
	q.memberBytes[member] += sizeBytes
	q.wasFull = q.wasFull || q.sizeBytes >= q.limitBytes
}

func (q *Quota) releaseBytes(member string, sizeBytes int) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.sizeBytes -= sizeBytes
	q.resolvedBytes += sizeBytes
	if q.memberBytes[member] -= sizeBytes; q.memberBytes[member] == 0 {
		delete(q.memberBytes, member)
	}
}

// adjustLimit runs after each block has released its transactions.
func (q *Quota) adjustLimit(hasSkippedTransfer bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.getTipAge() > stallSlots*q.ctx.Slot {
		q.wasFull, q.wasSaturated = false, false
	}
	if q.resolvedBytes > 2*q.averageResolvedBytes {
		q.averageResolvedBytes = q.resolvedBytes // The load has risen.
	}
	q.averageResolvedBytes += (q.resolvedBytes - q.averageResolvedBytes) / 3
	targetBytes := q.getTargetBytes()
	switch {
	case hasSkippedTransfer:
		// One unusually small block must not close the pool.
		q.limitBytes = max(targetBytes, min(q.limitBytes, q.sizeBytes)/2)
	case q.wasSaturated:
		q.limitBytes = targetBytes
	case !q.wasFull || q.sizeBytes < q.resolvedBytes/8:
		q.limitBytes *= 2
	default:
		q.limitBytes = max(q.limitBytes, targetBytes)
	}
	q.limitBytes = min(max(q.limitBytes, minLimitBytes), maxLimitBytes)
	if q.wasFull || q.wasSaturated {
		q.saturatedBlockCount = min(q.saturatedBlockCount+1, maxSaturatedBlocks)
	} else {
		q.saturatedBlockCount = max(q.saturatedBlockCount-1, 0)
	}
	q.resolvedBytes, q.wasFull, q.wasSaturated, q.finalizedAt = 0, q.sizeBytes >= q.limitBytes, false, q.ctx.Elapsed()
}
