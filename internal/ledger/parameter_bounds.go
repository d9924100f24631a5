package ledger

import (
	"slices"

	"marlowe.example/marrow/types"
)

func (e *Execution) computeParameterRanges() types.ParameterRanges {
	return e.rules.ComputeRanges(e.ledger.genesis, e.view.getValue(treasuryIndex))
}

// isWithinBounds reports whether a proposal may replace the parameters with changed.
func (e *Execution) isWithinBounds(changed *types.Parameters) bool {
	if e.rules.ParameterBounds == nil {
		return changed.MaxBlockBytes <= e.rules.MaxBlockBytes
	}
	return e.computeParameterRanges().RestrictToChange(e.state.registry.Parameters).ClampParameters(*changed) == *changed
}

// adoptParameterBounds starts the first block under new Rules.ParameterBounds. It moves the
// parameters into their ranges, and shortens the running periods that are longer than those allow.
func (e *Execution) adoptParameterBounds() {
	registry, ranges := e.state.registry, e.computeParameterRanges()
	registry.beginEdit()
	registry.Parameters = ranges.ClampParameters(registry.Parameters)

	maxPayoutHeight := registry.Height + ranges.Highest.UnbondingBlocks + e.rules.PayoutDelayBlocks
	for index := range registry.Validators {
		v := &registry.Validators[index]
		v.PayoutHeight, v.ReleaseHeight = min(v.PayoutHeight, maxPayoutHeight), min(v.ReleaseHeight, maxPayoutHeight)
		v.Unbonding = slices.Clone(v.Unbonding)
		for position, withdrawal := range v.Unbonding {
			v.Unbonding[position].PayoutHeight = min(withdrawal.PayoutHeight, maxPayoutHeight)
		}
	}
	for index := range registry.Proposals {
		proposal, maxBlocks := &registry.Proposals[index], ranges.Highest.ProposalBlocks
		if proposal.Status == ProposalDelayed {
			maxBlocks = ranges.Highest.OwnerKeyDelayBlocks
		}
		proposal.EndHeight = min(proposal.EndHeight, registry.Height+maxBlocks)
	}
}
