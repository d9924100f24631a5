package check

import (
	"marlowe.example/marrow/client"
	"marlowe.example/marrow/internal/testing/lab/record"
)

// maxUnfinalizedBlocks bounds how far a quorum's finalized tip trails a block that it has justified (rule 8).
const maxUnfinalizedBlocks = 8

// checkNodeStates checks what each honest node's state promises about its height.
func (c *checker) checkNodeStates() {
	for node, log := range c.buildNodeLogs() {
		if !c.isHonestNode(node) {
			continue
		}
		if c.hasFork() {
			c.checkHalt(node, log.samples)
		} else {
			c.checkCatchUp(node, log)
		}
	}
}

// checkCatchUp requires that an active node has what it reported earlier, and what was final before its last start.
func (c *checker) checkCatchUp(node int, log nodeLog) {
	var requiredHeight uint64
	for _, sample := range log.samples {
		for ; len(log.events) > 0 && log.events[0].Time < sample.Sent; log.events = log.events[1:] {
			if event := log.events[0]; event.State == record.ProcessStarted {
				requiredHeight = c.findTip(event.Time).height
			}
		}
		if sample.Status == nil {
			continue
		}
		height := sample.Status.Finalized.Height
		if sample.Status.State == client.StateActive && height+maxUnfinalizedBlocks < requiredHeight {
			c.reads.addViolation("node %d was active at height %d at %s, before it had caught up with height %d", node, height, c.formatTime(sample.Answered), requiredHeight)
			return
		}
		requiredHeight = max(requiredHeight, height)
	}
}

// checkHalt requires that a halted node stays halted, and finalizes nothing more (rule 25).
func (c *checker) checkHalt(node int, samples []record.StatusSample) {
	var halted *client.Status
	for _, sample := range samples {
		switch status := sample.Status; {
		case status == nil:
		case halted != nil && (status.State != client.StateHalted || status.Finalized.Height > halted.Finalized.Height):
			c.accountability.addViolation("node %d halted at height %d, but was %s at height %d at %s",
				node, halted.Finalized.Height, status.State, status.Finalized.Height, c.formatTime(sample.Answered))
			return
		case status.State == client.StateHalted:
			halted = status
		}
	}
}
