package ledger

import (
	"slices"

	"marlowe.example/marrow/types"
)

// planProposal checks proposal against the current state, and returns the function
// that applies it. It runs when the proposal is created, and again when it has passed.
func (e *Execution) planProposal(proposal *types.Proposal, hasPassed bool) (applyEffect func(), outcome types.Outcome) {
	registry := e.state.registry
	member := registry.FindMember(proposal.Member)
	switch {
	case proposal.Kind == types.ProposalRemoveValidator:
		return registry.planRemoval(proposal.Validators, hasPassed, findMinDeposit(e.ledger.genesis))
	case proposal.Kind == types.ProposalSetParameter:
		changed, err := registry.Parameters.ApplyChange(e.ledger.genesis, proposal.Parameter, proposal.Value)
		if err != nil || !e.rules.HasParameter(proposal.Parameter) || !e.isWithinBounds(&changed) {
			return nil, types.OutcomeInvalidParameter
		}
		return func() {
			// A permit's validity must not depend on the tip of its verifier.
			e.endsEra = e.endsEra || changed.MassRestartPercent != registry.Parameters.MassRestartPercent
			registry.Parameters = changed
		}, types.OutcomeSettled
	case proposal.Kind == types.ProposalSetArchiveNodes:
		return registry.planArchiveNodes(proposal.ArchiveNodes)
	case member == nil:
		return nil, types.OutcomeUnknownMember
	case proposal.Kind == types.ProposalApproveStake:
		return func() { registry.approveStake(member.Name, proposal.Value) }, types.OutcomeSettled
	case proposal.Kind == types.ProposalReplaceOwnerKey && proposal.OwnerKey == types.PublicKey{}:
		return nil, types.OutcomeInvalidKey
	case proposal.Kind == types.ProposalReplaceOwnerKey:
		return e.planOwnerKeyReplacement(member, proposal.OwnerKey)
	default:
		setSuspension := func(restrictions *types.Restrictions) {
			restrictions.IsSuspended = proposal.Kind == types.ProposalSuspend
		}
		return func() { registry.editRestrictions(member.Name, setSuspension) }, types.OutcomeSettled
	}
}

func (e *Execution) planOwnerKeyReplacement(member *Member, key types.PublicKey) (applyEffect func(), _ types.Outcome) {
	registry, change, isNewKey := e.state.registry, &types.Operation{OwnerKey: key}, key != member.OwnerKey
	if e.rules.CanOverrule() && slices.Contains(member.PaymentKeys, key) {
		// An owner key has no limits, so a stolen one could defeat the proposal by limiting key.
		change.RemovedKeys = []types.PublicKey{key}
	}
	applyChange, outcome := e.planKeyChange(member, change)
	return func() {
		if applyChange(); isNewKey {
			if e.rules.ClearsDecryptionKey {
				// A thief of the replaced key may have set it.
				registry.editMember(member.Name).DecryptionKey = types.PublicKey{}
			}
			for _, other := range registry.listOwnerKeyProposals(member.Name) {
				registry.closeProposal(other.Number, ProposalCanceled)
			}
		}
	}, outcome
}

// planRemoval withdraws whole deposits as their members could. It follows replaced
// keys, so that a replacement does not evade it, and skips validators that have left.
func (r *Registry) planRemoval(indexes []types.NodeID, hasPassed bool, genesisMinDeposit uint64) (applyEffect func(), outcome types.Outcome) {
	var removed []types.NodeID
	var removedStake uint64
	for _, index := range indexes {
		if r.FindValidator(index) == nil {
			return nil, types.OutcomeUnknownNode
		}
		if validator := r.FindDepositHolder(index); validator.Bonded > 0 && !slices.Contains(removed, validator.Index) {
			removed, removedStake = append(removed, validator.Index), removedStake+validator.getStake()
		}
	}
	switch {
	case len(removed) == 0:
		return nil, types.OutcomeWrongStatus
	case removedStake == r.activeStake:
		return nil, types.OutcomeLastValidator
	// Until it has passed, the members can still approve the remaining stake.
	case hasPassed && r.Rules().AnticipatesForcedWithdrawals && r.displacesRemainingStake(removed, genesisMinDeposit):
		return nil, types.OutcomeStakeConcentration
	}
	return func() { r.removeValidators(removed) }, types.OutcomeSettled
}

func (r *Registry) removeValidators(indexes []types.NodeID) {
	for _, index := range indexes {
		r.startUnbonding(index, r.Validators[index].Bonded)
	}
}
