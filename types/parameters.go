package types

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"strings"
	"time"

	"marlowe.example/marrow/internal/base/codec"
)

const day = 24 * time.Hour

// The periods that apply if the genesis omits them.
const (
	DefaultProposalPeriod = 7 * day
	DefaultOwnerKeyDelay  = 3 * day
)

// ParameterMassRestart is the share of the stake that a mass-restart permit needs. It is 0, which disables
// those permits, or from MinMassRestartPercent to 100. It needs Rules.HasIncarnations.
const ParameterMassRestart ParameterName = "mass_restart_percent"

// The default of ParameterMassRestart, and its lowest value other than 0.
const (
	DefaultMassRestartPercent = 95
	MinMassRestartPercent     = 90
)

// minProposalBlocks leaves time to approve the proposal that corrects the value.
const minProposalBlocks = 32

// amountSuffix ends the name of each parameter that is an amount.
const amountSuffix = "_minor_units"

// Parameters are the fields of Genesis that a proposal can change.
type Parameters struct {
	UnbondingBlocks      uint64
	MaxBlockBytes        uint64
	MaxBlockSignatures   uint64
	MaxBlockTransfers    uint64
	MinDeposit           uint64
	MaxDeposit           uint64
	MaxMemberDeposit     uint64
	BlockReward          uint64
	RewardIntervalBlocks uint64
	ProposalBlocks       uint64
	OwnerKeyDelayBlocks  uint64
	// MassRestartPercent is 0 without Rules.HasIncarnations.
	MassRestartPercent uint64
}

// ParameterName is the name of a parameter in the genesis file.
type ParameterName string

// FormatValue returns a value of the parameter: an amount with decimals, or an integer.
func (n ParameterName) FormatValue(value uint64, decimals uint8) string {
	return FormatAmount(value, n.selectDecimals(decimals))
}

// ParseValue is the inverse of FormatValue.
func (n ParameterName) ParseValue(text string, decimals uint8) (uint64, error) {
	return ParseAmount(text, n.selectDecimals(decimals))
}

func (n ParameterName) selectDecimals(amountDecimals uint8) uint8 {
	if strings.HasSuffix(string(n), amountSuffix) {
		return amountDecimals
	}
	return 0
}

// TrimUnit returns the name that accompanies a value in decimal notation.
func (n ParameterName) TrimUnit() string { return strings.TrimSuffix(string(n), amountSuffix) }

// AddParameterUnit is the inverse of TrimUnit. It returns an unknown name unchanged.
func AddParameterUnit(name string) ParameterName {
	for _, parameter := range new(Parameters).List() {
		if parameter.Name.TrimUnit() == name {
			return parameter.Name
		}
	}
	return ParameterName(name)
}

// Parameter refers to one field of Parameters.
type Parameter struct {
	Name             ParameterName
	Value            *uint64
	minimum, maximum uint64
}

// List returns every field of p, with the range that the other fields allow.
func (p *Parameters) List() []Parameter {
	return []Parameter{
		{"unbonding_blocks", &p.UnbondingBlocks, 1, math.MaxUint32},
		{"max_block_bytes", &p.MaxBlockBytes, 4096, MaxBlockBytesLimit},
		{"max_block_signatures", &p.MaxBlockSignatures, 1, MaxItemsPerBlock},
		{"max_block_transfers", &p.MaxBlockTransfers, 1, MaxItemsPerBlock},
		{"min_deposit_minor_units", &p.MinDeposit, 1, p.MaxDeposit},
		{"max_deposit_minor_units", &p.MaxDeposit, 1, math.MaxUint64},
		{"max_member_deposit_minor_units", &p.MaxMemberDeposit, p.MaxDeposit, math.MaxUint64},
		{"block_reward_minor_units", &p.BlockReward, 0, math.MaxInt64 / max(1, p.RewardIntervalBlocks)},
		{"reward_interval_blocks", &p.RewardIntervalBlocks, 1, math.MaxUint32},
		{"proposal_blocks", &p.ProposalBlocks, minProposalBlocks, math.MaxUint32},
		{"owner_key_delay_blocks", &p.OwnerKeyDelayBlocks, 1, math.MaxUint32},
		{ParameterMassRestart, &p.MassRestartPercent, 0, 100},
	}
}

// HasParameter reports whether a proposal under r can name the parameter, if it is known.
func (r *Rules) HasParameter(name ParameterName) bool {
	return r.HasIncarnations || name != ParameterMassRestart
}

// Validate checks the range of every parameter.
func (p *Parameters) Validate() (err error) {
	for _, parameter := range p.List() {
		err = errors.Join(err, checkRange(string(parameter.Name), *parameter.Value, parameter.minimum, parameter.maximum))
	}
	if percent := p.MassRestartPercent; percent > 0 && percent < MinMassRestartPercent {
		err = errors.Join(err, fmt.Errorf("%s is %d, expected 0, or %d to 100", ParameterMassRestart, percent, MinMassRestartPercent))
	}
	return err
}

// ApplyChange returns p with one other value. The two periods on which verifiers and
// key owners rely cannot fall below their values in genesis.
func (p *Parameters) ApplyChange(genesis *Genesis, name ParameterName, value uint64) (Parameters, error) {
	changed, initial := *p, genesis.Parameters()
	for _, parameter := range changed.List() {
		if parameter.Name == name {
			*parameter.Value = value
			return changed, cmp.Or(
				checkRange("unbonding_blocks", changed.UnbondingBlocks, initial.UnbondingBlocks, math.MaxUint32),
				checkRange("owner_key_delay_blocks", changed.OwnerKeyDelayBlocks, initial.OwnerKeyDelayBlocks, math.MaxUint32),
				changed.Validate())
		}
	}
	return changed, fmt.Errorf("parameter %.64q is unknown or permanent", name)
}

// Code defines the binary layout of the parameters that Rules.HasGovernance has introduced.
func (p *Parameters) Code(c *codec.Coder) {
	for _, parameter := range p.List() {
		if parameter.Name != ParameterMassRestart {
			c.Uint64(parameter.Value)
		}
	}
}

// Parameters returns the parameters at height 0.
func (g *Genesis) Parameters() Parameters {
	var massRestartPercent uint64
	if g.ProtocolVersion().Rules().HasIncarnations {
		massRestartPercent = *cmp.Or(g.MassRestartPercent, new(uint64(DefaultMassRestartPercent)))
	}
	return Parameters{
		MassRestartPercent:   massRestartPercent,
		UnbondingBlocks:      g.UnbondingBlocks,
		MaxBlockBytes:        uint64(g.MaxBlockBytes),
		MaxBlockSignatures:   uint64(g.MaxBlockSignatures),
		MaxBlockTransfers:    uint64(g.MaxBlockTransfers),
		MinDeposit:           g.MinDeposit,
		MaxDeposit:           g.MaxDeposit,
		MaxMemberDeposit:     g.MaxMemberDeposit,
		BlockReward:          g.BlockReward,
		RewardIntervalBlocks: g.RewardIntervalBlocks,
		ProposalBlocks:       cmp.Or(g.ProposalBlocks, g.CountSlots(DefaultProposalPeriod)),
		OwnerKeyDelayBlocks:  cmp.Or(g.OwnerKeyDelayBlocks, g.CountSlots(DefaultOwnerKeyDelay)),
	}
}

// SetParameters is the inverse of Parameters, for valid parameters.
func (g *Genesis) SetParameters(p *Parameters) {
	g.UnbondingBlocks, g.ProposalBlocks, g.OwnerKeyDelayBlocks = p.UnbondingBlocks, p.ProposalBlocks, p.OwnerKeyDelayBlocks
	g.MaxBlockBytes, g.MaxBlockSignatures, g.MaxBlockTransfers = uint32(p.MaxBlockBytes), uint32(p.MaxBlockSignatures), uint32(p.MaxBlockTransfers)
	g.MinDeposit, g.MaxDeposit, g.MaxMemberDeposit = p.MinDeposit, p.MaxDeposit, p.MaxMemberDeposit
	g.BlockReward, g.RewardIntervalBlocks = p.BlockReward, p.RewardIntervalBlocks
	if g.MassRestartPercent = nil; p.MassRestartPercent != g.Parameters().MassRestartPercent {
		g.MassRestartPercent = new(p.MassRestartPercent)
	}
}

// CountSlots returns the number of slots that cover a positive duration.
func (g *Genesis) CountSlots(duration time.Duration) uint64 {
	return uint64((duration-1)/max(g.SlotDuration(), time.Millisecond) + 1)
}
