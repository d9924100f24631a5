package ledger

import (
	"math"

	"marlowe.example/marrow/types"
)

// Rules returns the rules of the block at Height.
func (r *Registry) Rules() *types.Rules { return r.Version.Rules() }

// NextVersion returns the protocol version of a new block at Height+1. The state
// determines it, so a leader has no choice.
func (r *Registry) NextVersion() types.ProtocolVersion {
	return max(r.Version, r.upgradeVersion, types.MinLiveProtocolVersion)
}

// selectChildVersion returns the protocol version of the block at Height+1.
// replayed is its header, or nil for a new block.
func (r *Registry) selectChildVersion(replayed *types.Header) (types.ProtocolVersion, error) {
	if replayed != nil && r.Version < types.MinLiveProtocolVersion && replayed.Rules().Version == r.Version {
		return r.Version, nil
	}
	return r.NextVersion(), r.NextVersion().CheckSupport()
}

// GetSupportedVersion returns the highest version that validator is known to support.
func (r *Registry) GetSupportedVersion(validator *Validator) types.ProtocolVersion {
	return max(validator.SignaledVersion, types.MinLiveProtocolVersion)
}

// CanSignalVersion reports whether a block at Height may include validator's signal
// for version. Signals that change nothing would use up its member's operations.
func (r *Registry) CanSignalVersion(validator *Validator, version types.ProtocolVersion) bool {
	isDue := validator.signalHeight == 0 || r.Height >= validator.signalHeight+r.Rules().SignalIntervalBlocks
	return isDue && validator.Status == StatusActive && version >= r.Version && version != r.GetSupportedVersion(validator)
}

func (r *Registry) recordVersionSignal(operation *types.Operation) types.Outcome {
	r.editValidator(operation.Node, func(v *Validator) { v.SignaledVersion, v.signalHeight = operation.Version, r.Height })
	return types.OutcomeSettled
}

// SumSupportingStake returns the stake of the validators that support version.
func (r *Registry) SumSupportingStake(version types.ProtocolVersion) (stake uint64) {
	for index := range r.Validators {
		if validator := &r.Validators[index]; r.GetSupportedVersion(validator) >= version {
			stake += validator.getStake()
		}
	}
	return stake
}

// scheduleUpgrade selects the highest version that Rules.UpgradeShare of the next
// block's stake supports, and reports whether that exceeds Version.
func (r *Registry) scheduleUpgrade() bool {
	for r.activeStake > 0 && r.NextVersion() < math.MaxUint8 &&
		reachesShare(r.SumSupportingStake(r.NextVersion()+1), r.activeStake, r.Rules().UpgradeShare) {
		r.upgradeVersion = r.NextVersion() + 1
	}
	return r.upgradeVersion > r.Version
}
