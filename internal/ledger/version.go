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
	return max(r.getScheduledVersion(), types.MinLiveProtocolVersion)
}

// getScheduledVersion returns the lowest version that any release gives the block at Height+1.
func (r *Registry) getScheduledVersion() types.ProtocolVersion {
	return max(r.Version, r.upgradeVersion)
}

// selectChildVersion returns the protocol version of the block at Height+1.
// replayed is its header, or nil for a new block.
func (r *Registry) selectChildVersion(replayed *types.Header) (types.ProtocolVersion, error) {
	if replayed != nil {
		// An earlier release, with a lower MinLiveProtocolVersion, may have built the block.
		if version := replayed.Rules().Version; r.getScheduledVersion() <= version && version < r.NextVersion() {
			return version, nil
		}
	}
	return r.NextVersion(), r.NextVersion().CheckSupport()
}

// GetSupportedVersion returns the highest version that validator is known to support.
func (r *Registry) GetSupportedVersion(validator *Validator) types.ProtocolVersion {
	return max(validator.SignaledVersion, r.Rules().ImpliedVersion)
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
	for r.activeStake > 0 && r.getScheduledVersion() < math.MaxUint8 &&
		reachesFraction(r.SumSupportingStake(r.getScheduledVersion()+1), r.activeStake, r.Rules().UpgradeShare) {
		r.upgradeVersion = r.getScheduledVersion() + 1
	}
	return r.upgradeVersion > r.Version
}
