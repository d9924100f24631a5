package check

import (
	"maps"
	"math"
	"slices"

	"marlowe.example/marrow/internal/testing/lab/record"
	"marlowe.example/marrow/types"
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

func (c *checker) addUnverifiable(proof *types.FinalityProof, origin string) {
	c.agreement.addCount("unverifiable_proof_count", 1)
	for _, header := range listHeaders(proof) {
		c.unverifiableClaims[header.Height] = append(c.unverifiableClaims[header.Height], claim{hashHeader(&header), origin})
		c.unverifiableClaims[header.Height-1] = append(c.unverifiableClaims[header.Height-1], claim{header.ParentHash, "the parent hash in " + origin})
	}
}

// checkBranches accepts an unverifiable proof only in a run that has forked. All claims must then fit two branches:
// one block for each height below the fork, and at most two from there on.
func (c *checker) checkBranches() {
	heights := slices.Sorted(maps.Keys(c.unverifiableClaims))
	if !c.isForkExcused() {
		for _, height := range heights {
			c.agreement.addViolation("%s for height %d has an unknown era, although no fork was observed", c.unverifiableClaims[height][0].origin, height)
		}
		return
	}
	forkHeight, _ := c.findDivergence()
	for _, height := range slices.Concat(heights, slices.Sorted(maps.Keys(c.otherClaims))) {
		maxCount, hashes := 2, map[types.Hash]bool{}
		if height < forkHeight {
			maxCount = 1
		}
		if first, exists := c.claims[height]; exists {
			hashes[first.hash] = true
		}
		for _, other := range slices.Concat(c.otherClaims[height], c.unverifiableClaims[height]) {
			if hashes[other.hash] = true; len(hashes) > maxCount {
				c.agreement.addViolation("%s has block %x at height %d, which is on neither branch", other.origin, other.hash[:6], height)
				break
			}
		}
	}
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
