package fencing

import (
	"marlowe.example/marrow/internal/replica/consensus/protocol"
	"marlowe.example/marrow/types"
)

// NeedsAnyOf reports whether a permit is possible, but none if all of validators are left out.
func (c *Census) NeedsAnyOf(validators types.Bitmap) bool {
	return c.CanCompleteAny() && !c.excludeValidators(validators, types.Bitmap{}).CanCompleteAny()
}

// CanCompleteProposal reports whether a proposal with kind and list can still get a permit without the validators in silent.
// A candidate or a partner that has replaced its incarnation since is not in list.
func (c *Census) CanCompleteProposal(kind types.PermitKind, list protocol.CandidateList, silent types.Bitmap) bool {
	isListed := make(map[types.IncarnationID]bool, len(list))
	for _, id := range list {
		isListed[id] = true
	}
	var unlisted, halfPairs types.Bitmap
	for index, key := range c.listedKeys {
		switch {
		case isListed[c.List[index]]:
		case key.isPartner:
			halfPairs.Add(key.node)
		default:
			unlisted.Add(key.node)
		}
	}
	reduced := c.excludeValidators(unlisted.Union(silent), halfPairs)
	return reduced.CanComplete(kind) || (kind == types.PermitMassRestart && reduced.CanComplete(types.PermitMajority))
}

// CanReplace reports whether a majority permit is possible if a candidate signs for the registered validator node.
// A mass restart replaces no host of a pair, because it needs both.
func (c *Census) CanReplace(node types.NodeID) bool {
	validators := types.NewBitmap(node)
	reduced := c.excludeValidators(validators, types.Bitmap{})
	reduced.candidateStake += c.thresholds.Set.SumStake(validators)
	return reduced.CanComplete(types.PermitMajority)
}

// excludeValidators returns a copy whose stakes lack validators, and in which halfPairs also lack their partners.
func (c *Census) excludeValidators(validators, halfPairs types.Bitmap) *Census {
	reduced, set := *c, c.thresholds.Set
	reduced.registeredStake -= min(set.SumStake(c.registered.Intersect(validators)), c.registeredStake)
	reduced.candidateStake -= min(set.SumStake(c.candidates.Intersect(validators)), c.candidateStake)
	reduced.halfPairs = c.halfPairs.Union(halfPairs).Subtract(validators)
	reduced.sumHalfPairs(set.SumStake)
	return &reduced
}
