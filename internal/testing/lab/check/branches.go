package check

import (
	"math"

	"marlowe.example/marrow/internal/testing/lab/record"
)

// findDivergence returns the lowest height at which a fork report has two blocks, and the earliest time at which one
// of them can have been finalized. Without a report, both are the maximum.
func (c *checker) findDivergence() (height uint64, earliest record.Time) {
	height, earliest = math.MaxUint64, math.MaxInt64
	for _, served := range c.forkReports {
		height = min(height, served.Report.Height)
		for index := range served.Report.Branches {
			earliest = min(earliest, c.getBlockTime(listHeaders(&served.Report.Branches[index])[0].Slot).Add(-c.slot/4))
		}
	}
	return height, earliest
}

// checkRefusedProofs requires that a client has refused a proof as that of another branch only after a reported fork,
// and only from a node that has finalized a block of a branch.
func (c *checker) checkRefusedProofs(summaries []nodeSummary) {
	height, earliest := c.findDivergence()
	for _, refused := range c.refusedProofs {
		c.agreement.addCount("refused_proof_count", 1)
		switch node := refused.Node; {
		case !c.isForkExcused() || refused.Time < earliest:
			c.agreement.addViolation("a client refused a proof of node %d before any fork: %s", node, refused.Error)
		case node != record.UnknownNode && summaries[node].lastSample != nil && summaries[node].maxHeight < height:
			c.agreement.addViolation("a client refused a proof of node %d, which never reached the fork at height %d: %s", node, height, refused.Error)
		}
	}
}
