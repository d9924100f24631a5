package peers

import (
	"time"

	"marlowe.example/marrow/internal/base/backoff"
	"marlowe.example/marrow/types"
)

// Duty is something that a node does for others. A failure in one duty does not count in another.
type Duty uint8

// The duties.
const (
	DutyLead Duty = iota
	DutyDisseminate
	dutyCount
)

// failureRecord has a node's failures in one duty since its last success.
type failureRecord struct {
	count                    int
	duration, suspendedUntil time.Duration
}

// Duties suspends nodes from the duties in which they have failed.
type Duties struct {
	component
	failures [dutyCount]map[types.NodeID]failureRecord
}

func newDuties(shared component) *Duties {
	d := &Duties{component: shared}
	for duty := range d.failures {
		d.failures[duty] = map[types.NodeID]failureRecord{}
	}
	return d
}

func (d *Duties) getSuspension(duty Duty) backoff.Policy {
	if duty == DutyDisseminate && d.table.Timing.IsCongested() {
		return d.tuning.CongestedSuspension
	}
	return [dutyCount]backoff.Policy{
		DutyLead:        d.tuning.LeadSuspension,
		DutyDisseminate: d.tuning.DisseminateSuspension,
	}[duty]
}

// RecordFailure suspends node from duty, for longer after each failure. A node leads one view
// at a time. One fault of a disseminator fails all concurrent bundles, so a failure during
// its suspension does not count.
func (d *Duties) RecordFailure(node types.NodeID, duty Duty) {
	if duty != DutyLead && d.IsSuspended(node, duty) {
		return
	}
	records := d.failures[duty]
	record := records[node]
	record.count++
	record.duration = d.getSuspension(duty).GetNextDelay(record.duration)
	record.suspendedUntil = d.ctx.Elapsed() + record.duration
	records[node] = record

	var failedStake uint64
	for failed := range records {
		failedStake += d.table.GetStake(failed)
	}
	// Not all of so many validators can be faulty, so the network is the cause. A faulty leader can
	// make a correct disseminator fail, which must not end the suspensions of the faulty ones.
	if failedStake > 0 && d.table.set.ExceedsThird(failedStake) && (duty == DutyLead || d.table.set.IsQuorum(failedStake)) {
		clear(records)
	}
}

// RecordSuccess forgets the failures of node in duty.
func (d *Duties) RecordSuccess(node types.NodeID, duty Duty) { delete(d.failures[duty], node) }

// CountFailures returns the number of node's failures in duty since its last success.
func (d *Duties) CountFailures(node types.NodeID, duty Duty) int { return d.failures[duty][node].count }

// IsSuspended reports whether node has recently failed in duty.
func (d *Duties) IsSuspended(node types.NodeID, duty Duty) bool {
	return d.ctx.Elapsed() < d.failures[duty][node].suspendedUntil
}

// GetDutyHealth is GetHealth, but at best Slow while node is suspended from duty.
func (d *Duties) GetDutyHealth(node types.NodeID, duty Duty) Health {
	if d.IsSuspended(node, duty) {
		return max(d.table.Detector.GetHealth(node), Slow)
	}
	return d.table.Detector.GetHealth(node)
}
