package fencing

import "marlowe.example/marrow/types"

// NeedsAnyOf reports whether a permit is possible, but none if all of validators are left out.
func (c *Census) NeedsAnyOf(validators types.Bitmap) bool {
	reduced, set := *c, c.thresholds.Set
	reduced.registeredStake -= min(set.SumStake(c.registered.Intersect(validators)), c.registeredStake)
	reduced.candidateStake -= min(set.SumStake(c.candidates.Intersect(validators)), c.candidateStake)
	reduced.halfPairs = c.halfPairs.Subtract(validators)
	reduced.sumHalfPairs(set.SumStake)
	return c.CanCompleteAny() && !reduced.CanCompleteAny()
}
