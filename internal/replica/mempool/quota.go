package mempool

import (
	"sync"
	"time"

	"marlowe.example/marrow/internal/replica/loop"
)

const (
	maxLimitBytes = 32 << 20
	// minLimitBytes is the floor of the limit in a small network. In a large one, the
	// floors of all validators together fill one block.
	minLimitBytes = 256 << 10
	// rateSampleCount blocks make one small block harmless.
	rateSampleCount = 3
	// Refusals during a stall of more than stallSlots say nothing about capacity.
	stallSlots = 3
	// saturatedSlots is for how long after a refusal the node counts as saturated.
	saturatedSlots = 4
)

type rateSample struct {
	resolvedBytes int
	interval      time.Duration
}

// Quota is the load controller. It limits the bytes that are pending at this node:
//
//	limit = 1.5 * delivered   while congested
//	limit = 2 * limit         after each other block
//
// delivered is what the last blocks resolved here, per slot. The node is
// congested if a block leaves an eighth of its pending bytes waiting for over half a slot,
// while a block is overdue, or while signature checks have been behind for an eighth of a
// slot. By Little's law, an admitted transaction then waits for about 1.5 slots, and a
// backlog shrinks with each block. See journal/overload.md.
//
// A member below its equal share may exceed the limit by what the largest member holds.
//
// Its exported methods are safe on any goroutine, so that ingress can refuse a request
// before it reads it.
type Quota struct {
	ctx *loop.Context
	// getBusyDuration is safe on any goroutine.
	getBusyDuration func() time.Duration

	mutex                         sync.Mutex
	memberBytes                   map[string]int
	sizeBytes, largestMemberBytes int
	limitBytes, floorBytes        int
	// resolvedBytes were released since finalizedAt. samples has the newest block first.
	resolvedBytes  int
	samples        [rateSampleCount]rateSample
	deliveredBytes int
	finalizedAt    time.Duration
	saturatedUntil time.Duration
	// wasCongested says that the pool has been full while isBehind, since finalizedAt.
	wasCongested bool
}

func newQuota(ctx *loop.Context, getBusyDuration func() time.Duration) *Quota {
	return &Quota{
		ctx: ctx, getBusyDuration: getBusyDuration, finalizedAt: ctx.Elapsed(),
		limitBytes: maxLimitBytes, floorBytes: minLimitBytes, memberBytes: map[string]int{},
	}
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
	q.wasCongested = q.wasCongested || q.isBehind()
	return q.sizeBytes-q.largestMemberBytes < limitBytes && q.memberBytes[string(member)] < limitBytes/(len(q.memberBytes)+1)
}

func (q *Quota) getTipAge() time.Duration { return q.ctx.Elapsed() - q.finalizedAt }

func (q *Quota) getCongestedLimit() int {
	return min(max(q.deliveredBytes*3/2, q.floorBytes), maxLimitBytes)
}

func (q *Quota) isBehind() bool {
	return q.getTipAge() > q.ctx.Slot*5/4 || q.getBusyDuration() > q.ctx.Slot/8
}

func (q *Quota) getCurrentLimit() int {
	if q.isBehind() {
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
	return q.deliveredBytes
}

func (q *Quota) addBytes(member string, sizeBytes int) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.sizeBytes += sizeBytes
	memberBytes := q.memberBytes[member] + sizeBytes
	q.memberBytes[member], q.largestMemberBytes = memberBytes, max(q.largestMemberBytes, memberBytes)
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
		q.saturatedUntil, q.wasCongested = 0, false
	}
	q.addSample(rateSample{resolvedBytes: q.resolvedBytes, interval: interval})
	q.floorBytes = min(max(blockShareBytes, q.ctx.Tuning().Batches.BundleBytes), minLimitBytes)
	if q.wasCongested || overdueBytes > max(q.sizeBytes+q.resolvedBytes, q.floorBytes)/8 {
		q.limitBytes = q.getCongestedLimit()
	} else {
		q.limitBytes = min(2*q.limitBytes, maxLimitBytes)
	}
	q.resolvedBytes, q.finalizedAt = 0, q.ctx.Elapsed()
	q.wasCongested, q.largestMemberBytes = false, 0
	for _, sizeBytes := range q.memberBytes {
		q.largestMemberBytes = max(q.largestMemberBytes, sizeBytes)
	}
}

func (q *Quota) addSample(newest rateSample) {
	copy(q.samples[1:], q.samples[:])
	q.samples[0] = newest
	var sum rateSample
	for _, sample := range q.samples {
		sum.resolvedBytes, sum.interval = sum.resolvedBytes+sample.resolvedBytes, sum.interval+sample.interval
	}
	q.deliveredBytes = int(float64(sum.resolvedBytes) * float64(q.ctx.Slot) / float64(max(sum.interval, q.ctx.Slot)))
}
