package types

import (
	"errors"
	"math"
	"time"
)

// ParameterBounds keep a proposal from setting a value whose effect no later proposal can undo.
type ParameterBounds struct {
	// MaxPeriod bounds every parameter that counts blocks, at one block per slot.
	MaxPeriod         time.Duration
	MinProposalPeriod time.Duration
	// MinRewardCoverage is how long the treasury's balance must pay for a block reward
	// above MaxUncoveredRewardFactor times that of genesis.
	MinRewardCoverage        time.Duration
	MaxUncoveredRewardFactor uint64
	// MinBlockBytes and MinBlockItems leave each block enough capacity for approvals.
	MinBlockBytes, MinBlockItems uint64
}

// ParameterRanges are the lowest and the highest value of each parameter.
type ParameterRanges struct{ Lowest, Highest Parameters }

// ComputeRanges returns the ranges for a network, and needs ParameterBounds. They include the values of genesis.
func (r *Rules) ComputeRanges(genesis *Genesis, treasuryBalance uint64) ParameterRanges {
	b := r.ParameterBounds
	initial, maxPeriodBlocks := genesis.Parameters(), genesis.CountSlots(b.MaxPeriod)
	coveredReward := treasuryBalance / genesis.CountSlots(b.MinRewardCoverage)
	return ParameterRanges{
		Lowest: Parameters{
			UnbondingBlocks:     initial.UnbondingBlocks,
			MaxBlockBytes:       min(initial.MaxBlockBytes, b.MinBlockBytes),
			MaxBlockSignatures:  min(initial.MaxBlockSignatures, b.MinBlockItems),
			MaxBlockTransfers:   min(initial.MaxBlockTransfers, b.MinBlockItems),
			ProposalBlocks:      min(initial.ProposalBlocks, genesis.CountSlots(b.MinProposalPeriod)),
			OwnerKeyDelayBlocks: initial.OwnerKeyDelayBlocks,
		},
		Highest: Parameters{
			UnbondingBlocks:      max(initial.UnbondingBlocks, maxPeriodBlocks),
			MaxBlockBytes:        r.MaxBlockBytes,
			MaxBlockSignatures:   math.MaxUint64,
			MaxBlockTransfers:    math.MaxUint64,
			MinDeposit:           math.MaxUint64,
			MaxDeposit:           math.MaxUint64,
			MaxMemberDeposit:     math.MaxUint64,
			BlockReward:          max(initial.BlockReward*b.MaxUncoveredRewardFactor, coveredReward),
			RewardIntervalBlocks: max(initial.RewardIntervalBlocks, maxPeriodBlocks),
			ProposalBlocks:       max(initial.ProposalBlocks, maxPeriodBlocks),
			OwnerKeyDelayBlocks:  max(initial.OwnerKeyDelayBlocks, maxPeriodBlocks),
			MassRestartPercent:   math.MaxUint64,
		},
	}
}

// ClampParameters returns p with every value moved to the nearest one in its range.
func (r ParameterRanges) ClampParameters(p Parameters) Parameters {
	lowest, highest := r.Lowest.List(), r.Highest.List()
	for index, parameter := range p.List() {
		*parameter.Value = min(max(*parameter.Value, *lowest[index].Value), *highest[index].Value)
	}
	return p
}

// RestrictToChange returns the values to which a proposal can change one of the current parameters.
// They include the current values, so a reward that the treasury no longer covers can be lowered.
func (r ParameterRanges) RestrictToChange(current Parameters) ParameterRanges {
	lowest, highest := r.Lowest.List(), r.Highest.List()
	for index, parameter := range current.List() {
		*lowest[index].Value = max(*lowest[index].Value, parameter.minimum)
		*highest[index].Value = max(min(*highest[index].Value, parameter.maximum), *parameter.Value)
	}
	return r
}

// validatePeriods applies ParameterBounds.MaxPeriod to the founders. A successor inherits its periods.
func (g *Genesis) validatePeriods() error {
	bounds := g.ProtocolVersion().Rules().ParameterBounds
	if bounds == nil || g.Predecessor != nil {
		return nil
	}
	p, maxBlocks := g.Parameters(), g.CountSlots(bounds.MaxPeriod)
	return errors.Join(
		checkRange("unbonding_blocks", p.UnbondingBlocks, 0, maxBlocks),
		checkRange("reward_interval_blocks", p.RewardIntervalBlocks, 0, maxBlocks),
		checkRange("proposal_blocks", p.ProposalBlocks, 0, maxBlocks),
		checkRange("owner_key_delay_blocks", p.OwnerKeyDelayBlocks, 0, maxBlocks))
}
