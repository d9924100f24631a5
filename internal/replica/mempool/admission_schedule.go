package mempool

import (
	"sync/atomic"
	"time"

	"marlowe.example/marrow/internal/replica/loop"
)

const (
	// minAdmissionsPerSlot bounds the delay early in a slot.
	minAdmissionsPerSlot = 20
	// Within minAdmissionLead of the last message, nothing is delayed.
	minAdmissionLead = 8 * time.Millisecond
)

// AdmissionSchedule has the times at which a busy node reads and admits submissions. A transaction that arrives
// early in a slot waits for the seal anyway, and a request costs a fraction of its CPU time in a group
// (journal/admission-schedule.md). It is safe on any goroutine.
type AdmissionSchedule struct {
	ctx *loop.Context
	// The last message for a block leaves at the elapsed time forwardAt, or for a late transaction up to margin later.
	forwardAt, margin atomic.Int64
}

func (s *AdmissionSchedule) setDeadline(untilForward, untilSeal time.Duration) {
	s.forwardAt.Store(int64(s.ctx.Elapsed() + untilForward))
	s.margin.Store(int64(untilSeal - untilForward))
}

// GetDelay returns the time until the next admission. It is at most a third of the time until the slot's last
// message, and 0 from then until the seal, so that no transaction misses a block that it could have reached.
func (s *AdmissionSchedule) GetDelay() time.Duration {
	slot, forwardAt := s.ctx.Slot, time.Duration(s.forwardAt.Load())
	remaining := ((forwardAt-s.ctx.Elapsed())%slot + slot) % slot
	if forwardAt == 0 || remaining < minAdmissionLead || slot-remaining <= time.Duration(s.margin.Load()) {
		return 0
	}
	maxDelay := slot / minAdmissionsPerSlot
	next := 3 * maxDelay
	if remaining > next {
		return (remaining-1)%maxDelay + 1
	}
	for next >= remaining {
		next = next * 2 / 3
	}
	return remaining - next
}
