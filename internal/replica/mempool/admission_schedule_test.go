package mempool

import (
	"testing"
	"time"
)

func TestAdmissionScheduleDelaysNothingBeyondTheLastMessage(t *testing.T) {
	const step = 700 * time.Microsecond
	c := newCluster(nil)
	schedule := &AdmissionSchedule{ctx: c.nodes[0].pool.ctx}
	if delay := schedule.GetDelay(); delay != 0 {
		t.Errorf("the delay without a deadline is %v, expected 0", delay)
	}
	forwardAt, margin := c.Elapsed()+c.slot, c.slot/10
	schedule.setDeadline(c.slot, c.slot+margin)
	// The second slot has no new deadline, as on a node that was idle.
	for range 2 {
		admissionTimes := map[time.Duration]bool{}
		for ; c.Elapsed() <= forwardAt+margin; c.RunFor(step) {
			remaining, delay := max(forwardAt-c.Elapsed(), 0), schedule.GetDelay()
			if delay < 0 || delay > min(remaining/3+1, c.slot/minAdmissionsPerSlot) {
				t.Fatalf("the delay is %v at %v before the last message", delay, remaining)
			}
			if isEarly := remaining > minAdmissionLead && remaining < c.slot-margin; isEarly {
				admissionTimes[c.Elapsed()+delay] = true
			}
		}
		if count := len(admissionTimes); count > 2*minAdmissionsPerSlot {
			t.Errorf("the slot has %d admissions, expected at most %d", count, 2*minAdmissionsPerSlot)
		}
		forwardAt += c.slot
	}
}
