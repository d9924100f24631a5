package check

import (
	"cmp"

	"marlowe.example/marrow/client"
	"marlowe.example/marrow/internal/testing/lab/record"
)

// maxUnfinalizedBlocks bounds how far a quorum's finalized tip trails a block that it has justified (rule 8).
const maxUnfinalizedBlocks = 8

// nodeSummary condenses one node's status samples.
type nodeSummary struct {
	// lastSample is nil if the node was not observed, and haltedSample if it never halted.
	lastSample, haltedSample *statusSample
	// maxHeight is the highest finalized height of any sample.
	maxHeight uint64
	// wasUnready is true if a request failed or the node was not ready.
	wasUnready bool

	// remainingEvents are the process events after the last sample's request.
	remainingEvents eventLog
	requiredHeight  uint64
	// recoveringSince is 0 unless the last sample's state is recovering.
	recoveringSince record.Time
	hasViolation    bool
}

// checkNodeStates checks what each honest node's state promises about its height, and reports
// the first violation of each. It returns the summaries by node.
func (c *checker) checkNodeStates() []nodeSummary {
	summaries := make([]nodeSummary, len(c.nodes))
	for node, events := range c.buildEventLogs() {
		summaries[node].remainingEvents = events
	}
	checkSample := c.checkCatchUp
	if c.hasFork() {
		checkSample = c.checkHalt
	}
	for sample := range c.statusLog.ascend {
		summary := &summaries[sample.node]
		if c.isHonestNode(sample.node) {
			summary.hasViolation = summary.hasViolation || !checkSample(summary, sample)
			c.measureRecovery(summary, sample)
		}
		summary.lastSample, summary.wasUnready = sample, summary.wasUnready || !sample.isReady
		summary.maxHeight = max(summary.maxHeight, sample.height)
		if sample.state == client.StateHalted {
			summary.haltedSample = sample
		}
	}
	c.liveness.addCount("unavailable_at_end_count", c.countUnavailableNodes(summaries))
	return summaries
}

// checkCatchUp requires that an active node has what it reported earlier, and what was final before its last start.
func (c *checker) checkCatchUp(n *nodeSummary, sample *statusSample) (isValid bool) {
	for ; len(n.remainingEvents) > 0 && n.remainingEvents[0].Time < sample.sent; n.remainingEvents = n.remainingEvents[1:] {
		if event := n.remainingEvents[0]; event.State == record.ProcessStarted {
			n.requiredHeight = c.findTip(event.Time).height
		}
	}
	if sample.state == client.StateActive && sample.height+maxUnfinalizedBlocks < n.requiredHeight {
		c.reads.addViolation("node %d was active at height %d at %s, before it had caught up with height %d",
			sample.node, sample.height, c.formatTime(sample.answered), n.requiredHeight)
		return false
	}
	n.requiredHeight = max(n.requiredHeight, sample.height)
	return true
}

// checkHalt requires that a halted node stays halted, and finalizes nothing more (rule 25).
func (c *checker) checkHalt(n *nodeSummary, sample *statusSample) (isValid bool) {
	halted := n.haltedSample
	if halted == nil || !sample.hasStatus || (sample.state == client.StateHalted && sample.height <= halted.height) {
		return true
	}
	c.accountability.addViolation("node %d halted at height %d, but was %s at height %d at %s",
		sample.node, halted.height, sample.state, sample.height, c.formatTime(sample.answered))
	return false
}

// measureRecovery reports how long a node stays recovering.
func (c *checker) measureRecovery(n *nodeSummary, sample *statusSample) {
	if sample.hasStatus && n.recoveringSince != 0 {
		c.liveness.recordMaximum("max_recovering_slots", c.convertToSlots(sample.answered.Sub(n.recoveringSince)))
	}
	if sample.state == client.StateRecovering {
		n.recoveringSince = cmp.Or(n.recoveringSince, sample.answered)
	} else {
		n.recoveringSince = 0
	}
}

// countUnavailableNodes counts the honest nodes that were recovering or unreachable at the end.
func (c *checker) countUnavailableNodes(summaries []nodeSummary) (count int) {
	for node, summary := range summaries {
		last := summary.lastSample
		if last != nil && c.isHonestNode(node) && (!last.hasStatus || last.state == client.StateRecovering) {
			count++
		}
	}
	return count
}
