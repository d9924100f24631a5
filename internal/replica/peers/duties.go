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

func (t *Table) getSuspension(duty Duty) backoff.Policy {
	if duty == DutyDisseminate && t.IsCongested() {
		return t.tuning.CongestedSuspension
	}
	return [dutyCount]backoff.Policy{
		DutyLead:        t.tuning.LeadSuspension,
		DutyDisseminate: t.tuning.DisseminateSuspension,
	}[duty]
}

// RecordFailure suspends node from duty, for longer after each failure. A node leads one view
// at a time. One fault of a disseminator fails all concurrent bundles, so a failure during
// its suspension does not count.
func (t *Table) RecordFailure(node types.NodeID, duty Duty) {
	if duty != DutyLead && t.IsSuspended(node, duty) {
		return
	}
	records := t.failures[duty]
	record := records[node]
	record.count++
	record.duration = t.getSuspension(duty).GetNextDelay(record.duration)
	record.suspendedUntil = t.ctx.Elapsed() + record.duration
	records[node] = record

	var failedStake uint64
	for failed := range records {
		failedStake += t.getStake(failed)
	}
	// Not all of so many validators can be faulty, so the network is the cause. A faulty leader can
	// make a correct disseminator fail, which must not end the suspensions of the faulty ones.
	if failedStake > 0 && t.set.ExceedsThird(failedStake) && (duty == DutyLead || t.set.IsQuorum(failedStake)) {
		clear(records)
	}
}

// RecordSuccess forgets the failures of node in duty.
func (t *Table) RecordSuccess(node types.NodeID, duty Duty) { delete(t.failures[duty], node) }

// CountFailures returns the number of node's failures in duty since its last success.
func (t *Table) CountFailures(node types.NodeID, duty Duty) int { return t.failures[duty][node].count }

// IsSuspended reports whether node has recently failed in duty.
func (t *Table) IsSuspended(node types.NodeID, duty Duty) bool {
	return t.ctx.Elapsed() < t.failures[duty][node].suspendedUntil
}

// GetDutyHealth is GetHealth, but at best Slow while node is suspended from duty.
func (t *Table) GetDutyHealth(node types.NodeID, duty Duty) Health {
	if t.IsSuspended(node, duty) {
		return max(t.GetHealth(node), Slow)
	}
	return t.GetHealth(node)
}
