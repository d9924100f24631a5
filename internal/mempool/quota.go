package mempool

import (
	"slices"
	"sync"
	"time"

	"marlowe.example/marrow/internal/loop"
)

const (
	maxLimitBytes = 32 << 20
	// minLimitBytes is the floor of the limit in a small network. In a large one, the
	// floors of all validators together fill one block.
	minLimitBytes = 256 << 10
	// maxPoolBytes also binds the members below their share of the limit.
	maxPoolBytes = 2 * maxLimitBytes
	// rateSampleCount blocks make one small block harmless.
	rateSampleCount = 3
	// Refusals during a stall of more than stallSlots say nothing about capacity.
	stallSlots = 3
	// saturatedSlots is for how long after a refusal the node counts as saturated.
	saturatedSlots = 4
)

// Quota is the load controller. It limits the bytes that are pending at this node:
//
//	limit = 1.5 * delivered   while congested
//	limit = 2 * limit         after each other block
//
// delivered is the most that one of the last blocks resolved here, per slot. The node is
// congested if a block leaves an eighth of its pending bytes waiting for over half a slot,
// or while a block is overdue. By Little's law, an admitted transaction then waits for
// about 1.5 slots, and a backlog shrinks with each block. See journal/overload.md.
//
// Its exported methods are safe on any goroutine, so that ingress can refuse a request
// before it reads it.
type Quota struct {
	ctx *loop.Context

	mutex                  sync.Mutex
	memberBytes            map[string]int
	sizeBytes              int
	limitBytes, floorBytes int
	// resolvedBytes were released since finalizedAt. deliveredBytes has the newest sample first.
	resolvedBytes  int
	deliveredBytes [rateSampleCount]int
	finalizedAt    time.Duration
	saturatedUntil time.Duration
}

func newQuota(ctx *loop.Context) *Quota {
	return &Quota{ctx: ctx, finalizedAt: ctx.Elapsed(), limitBytes: maxLimitBytes, floorBytes: minLimitBytes, memberBytes: map[string]int{}}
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
	return q.ctx.Elapsed() < q.saturatedUntil && q.getTipAge() <= stallSlots*q.ctx.Slot
}

// HasCapacity reports whether the pool would now take a transaction of member.
func (q *Quota) HasCapacity(member []byte) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.sizeBytes < q.floorBytes {
		return true
	}
	limitBytes := q.getCurrentLimit()
	if q.sizeBytes < limitBytes {
		return true
	}
	q.saturatedUntil = q.ctx.Elapsed() + saturatedSlots*q.ctx.Slot
	return q.sizeBytes < maxPoolBytes && q.memberBytes[string(member)] < limitBytes/(len(q.memberBytes)+1)
}

func (q *Quota) getTipAge() time.Duration { return q.ctx.Elapsed() - q.finalizedAt }

func (q *Quota) getCongestedLimit() int {
	return min(max(slices.Max(q.deliveredBytes[:])*3/2, q.floorBytes), maxLimitBytes)
}

func (q *Quota) getCurrentLimit() int {
	if q.getTipAge() > q.ctx.Slot*3/2 {
		return min(q.limitBytes, q.getCongestedLimit())
	}
	return q.limitBytes
}

func (q *Quota) getSizeBytes() int {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.sizeBytes
}

func (q *Quota) getDeliveredBytes() int {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return slices.Max(q.deliveredBytes[:])
}

func (q *Quota) addBytes(member string, sizeBytes int) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.sizeBytes += sizeBytes
	q.memberBytes[member] += sizeBytes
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

// adjustLimit runs after each block has released its transactions. overdueBytes of the
// remaining ones have waited for over half a slot. blockShareBytes is a full block per validator.
func (q *Quota) adjustLimit(overdueBytes, blockShareBytes int) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	interval := q.getTipAge()
	if interval > stallSlots*q.ctx.Slot {
		q.saturatedUntil = 0
	}
	copy(q.deliveredBytes[1:], q.deliveredBytes[:])
	q.deliveredBytes[0] = int(float64(q.resolvedBytes) * float64(q.ctx.Slot) / float64(max(interval, q.ctx.Slot)))
	q.floorBytes = min(max(blockShareBytes, bundleBytes), minLimitBytes)
	if overdueBytes > max(q.sizeBytes+q.resolvedBytes, q.floorBytes)/8 {
		q.limitBytes = q.getCongestedLimit()
	} else {
		q.limitBytes = min(2*q.limitBytes, maxLimitBytes)
	}
	q.resolvedBytes, q.finalizedAt = 0, q.ctx.Elapsed()
}
