package ledger

import (
	"cmp"
	"slices"

	"marlowe.example/marrow/types"
)

func (r *Registry) editProposal(number uint64) *ProposalRecord {
	r.beginEdit()
	return r.FindProposal(number)
}

// setProposalStatus starts a stage that ends after periodBlocks.
func (r *Registry) setProposalStatus(number uint64, status ProposalStatus, periodBlocks uint64) *ProposalRecord {
	proposal := r.editProposal(number)
	// Fields that the version does not encode stay zero, as on a node that restores a snapshot.
	if r.Rules().HasProposalContent {
		proposal.decision, proposal.StatusSlot = r.TallyProposal(proposal), r.Slot
	}
	proposal.Status, proposal.EndHeight = status, r.Height+periodBlocks
	return proposal
}

func (r *Registry) closeProposal(number uint64, status ProposalStatus) *ProposalRecord {
	return r.setProposalStatus(number, status, 0)
}

func (e *Execution) createProposal(member *Member, operation *types.Operation) types.Outcome {
	registry := e.state.registry
	if _, outcome := e.planProposal(&operation.Proposal, false); outcome != types.OutcomeSettled {
		return outcome
	}
	quotaName, undecidedCount := registry.getProposalQuotaName(member.Name), 0
	for index := range registry.Proposals {
		if proposal := &registry.Proposals[index]; proposal.IsUndecided() && registry.getProposalQuotaName(proposal.Creator) == quotaName {
			undecidedCount++
		}
	}
	if undecidedCount >= e.rules.MaxOpenProposals {
		return types.OutcomeLimitExceeded
	}
	registry.beginEdit()
	registry.proposalCount++
	registry.Proposals = append(registry.Proposals, ProposalRecord{
		Proposal: operation.Proposal, Number: registry.proposalCount, Creator: member.Name, ID: operation.ID,
		Status: ProposalOpen, CreatedHeight: registry.Height, EndHeight: registry.Height + registry.Parameters.ProposalBlocks,
	})
	return registry.approveProposal(member, registry.FindProposal(registry.proposalCount))
}

// getProposalQuotaName returns "" for the members without stake. They share one
// quota, because one key can admit thousands of them.
func (r *Registry) getProposalQuotaName(name string) string {
	if _, stake := r.sumMemberDeposits(r.FindMember(name)); stake == 0 && name != types.TreasuryMember {
		return ""
	}
	return name
}

// applyToProposal calls handler if the proposal that operation names has the signed content.
func (r *Registry) applyToProposal(
	handler func(*Member, *ProposalRecord) types.Outcome, member *Member, operation *types.Operation,
) types.Outcome {
	switch proposal := r.FindProposal(operation.ProposalNumber); {
	case proposal == nil:
		return types.OutcomeUnknownProposal
	case r.Rules().HasProposalContent && !proposal.Equal(&operation.Proposal):
		return types.OutcomeProposalMismatch
	default:
		return handler(member, proposal)
	}
}

// addVoter returns a copy of voters with member.
func (r *Registry) addVoter(voters types.Bitmap, member *Member) types.Bitmap {
	return voters.Union(types.NewBitmap(types.NodeID(r.keyOwners[member.OwnerKey].index)))
}

// approveProposal accepts an approval that arrives after the proposal has passed.
func (r *Registry) approveProposal(member *Member, proposal *ProposalRecord) types.Outcome {
	if !proposal.IsUndecided() && proposal.Status != ProposalEnacted {
		return types.OutcomeProposalClosed
	}
	r.editProposal(proposal.Number).Approvers = r.addVoter(proposal.Approvers, member)
	return types.OutcomeSettled
}

func (r *Registry) objectToProposal(member *Member, proposal *ProposalRecord) types.Outcome {
	switch {
	case !proposal.replacesOwnerKeyOf(member.Name):
		return types.OutcomeUnknownProposal
	case !proposal.IsUndecided() || proposal.Status == ProposalOverruled:
		return types.OutcomeProposalClosed
	case !r.Rules().CanOverrule():
		r.closeProposal(proposal.Number, ProposalCanceled)
	case !proposal.HasObjection:
		r.setProposalStatus(proposal.Number, ProposalObjected, r.Parameters.ProposalBlocks).HasObjection = true
	}
	return types.OutcomeSettled
}

// overruleObjection counts separately from the approvals, whose signers did not know of the objection.
func (r *Registry) overruleObjection(member *Member, proposal *ProposalRecord) types.Outcome {
	switch {
	case !proposal.IsUndecided() && proposal.Status != ProposalEnacted:
		return types.OutcomeProposalClosed
	case !proposal.HasObjection:
		return types.OutcomeWrongStatus
	}
	r.editProposal(proposal.Number).Overrulers = r.addVoter(proposal.Overrulers, member)
	return types.OutcomeSettled
}

// withdrawProposal gives the creator no veto of a decision, and no way around the overruling of its objection.
func (r *Registry) withdrawProposal(member *Member, proposal *ProposalRecord) types.Outcome {
	switch {
	case proposal.Creator != member.Name || proposal.replacesOwnerKeyOf(member.Name):
		return types.OutcomeUnknownProposal
	case !proposal.NeedsVotes():
		return types.OutcomeProposalClosed
	}
	r.closeProposal(proposal.Number, ProposalWithdrawn)
	return types.OutcomeSettled
}

// listOwnerKeyProposals returns the undecided proposals that would replace the member's owner key.
func (r *Registry) listOwnerKeyProposals(name string) (proposals []*ProposalRecord) {
	for index := range r.Proposals {
		if proposal := &r.Proposals[index]; proposal.IsUndecided() && proposal.replacesOwnerKeyOf(name) {
			proposals = append(proposals, proposal)
		}
	}
	return proposals
}

// decideProposals runs after the block's transactions. Registry.Set is still the one that
// votes on the block, so stake cannot approve its own arrival.
func (e *Execution) decideProposals() {
	registry := e.state.registry
	for index := range registry.Proposals {
		proposal, delayBlocks := &registry.Proposals[index], registry.Parameters.OwnerKeyDelayBlocks
		hasPassed := proposal.NeedsVotes() && registry.TallyProposal(proposal).GetMissingStake() == 0
		switch hasEnded := proposal.IsUndecided() && registry.Height == proposal.EndHeight; {
		case hasPassed && proposal.Status == ProposalObjected:
			registry.setProposalStatus(proposal.Number, ProposalOverruled, e.rules.OverruleDelayFactor*delayBlocks)
		case hasPassed && proposal.Kind == types.ProposalReplaceOwnerKey:
			registry.setProposalStatus(proposal.Number, ProposalDelayed, delayBlocks)
		case hasPassed, hasEnded && !proposal.NeedsVotes():
			e.enactProposal(proposal)
		case hasEnded && proposal.Status == ProposalObjected:
			registry.closeProposal(proposal.Number, ProposalCanceled)
		case hasEnded:
			registry.closeProposal(proposal.Number, ProposalExpired)
		}
	}
	if registry.Revision == registry.Height {
		registry.dropClosedProposals()
	}
}

func (e *Execution) enactProposal(proposal *ProposalRecord) {
	applyEffect, outcome := e.planProposal(&proposal.Proposal, true)
	if outcome != types.OutcomeSettled {
		e.state.registry.closeProposal(proposal.Number, ProposalFailed).Failure = outcome
		return
	}
	e.state.registry.closeProposal(proposal.Number, ProposalEnacted)
	applyEffect()
}

// dropClosedProposals keeps the Rules.MaxClosedProposals latest decisions.
func (r *Registry) dropClosedProposals() {
	closed := slices.DeleteFunc(slices.Clone(r.Proposals), func(proposal ProposalRecord) bool { return proposal.IsUndecided() })
	slices.SortStableFunc(closed, func(left, right ProposalRecord) int { return cmp.Compare(left.EndHeight, right.EndHeight) })
	isDropped := map[uint64]bool{}
	for index := range len(closed) - r.Rules().MaxClosedProposals {
		isDropped[closed[index].Number] = true
	}
	r.Proposals = slices.DeleteFunc(r.Proposals, func(proposal ProposalRecord) bool { return isDropped[proposal.Number] })
}
