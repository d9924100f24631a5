package ledger

import (
	"cmp"
	"slices"

	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/types"
)

// ProposalStatus is a stage of a proposal's life cycle.
type ProposalStatus string

// The statuses of a proposal. All after ProposalDelayed are final.
const (
	ProposalOpen ProposalStatus = "open"
	// ProposalDelayed is approved, and waits for an objection.
	ProposalDelayed ProposalStatus = "delayed"
	ProposalEnacted ProposalStatus = "enacted"
	ProposalExpired ProposalStatus = "expired"
	// ProposalCanceled was ended by the owner key that it would have replaced.
	ProposalCanceled ProposalStatus = "canceled"
	// ProposalFailed was approved, but the state no longer allowed its effect.
	ProposalFailed ProposalStatus = "failed"
)

// ProposalRecord is a proposal with its approvals.
type ProposalRecord struct {
	types.Proposal
	// Number counts from 1.
	Number uint64
	// Creator and ID are the member and the ID of the operation that created it.
	Creator, ID string
	Status      ProposalStatus
	// Failure is the cause of ProposalFailed.
	Failure       types.Outcome
	CreatedHeight uint64
	// EndHeight is the last height for an approval while the proposal is open, and for
	// an objection while it is delayed. Afterwards it is the height of the decision.
	EndHeight uint64
	// Approvers has the indexes in Registry.Members of the members that approve.
	Approvers types.Bitmap
}

// Code defines the binary layout.
func (p *ProposalRecord) Code(c *codec.Coder) {
	p.Proposal.Code(c)
	codeIntegers(c, &p.Number, &p.CreatedHeight, &p.EndHeight)
	c.String(&p.Creator, types.MaxMemberNameBytes)
	c.String(&p.ID, types.MaxIDBytes)
	c.String((*string)(&p.Status), maxStatusBytes)
	c.Uint8((*uint8)(&p.Failure))
	p.Approvers.Code(c)
}

// IsUndecided reports whether the proposal can still take effect.
func (p *ProposalRecord) IsUndecided() bool {
	return p.Status == ProposalOpen || p.Status == ProposalDelayed
}

// FindProposal returns the proposal with number, or nil if the state does not keep it.
func (r *Registry) FindProposal(number uint64) *ProposalRecord {
	index, exists := slices.BinarySearchFunc(r.Proposals, number, func(p ProposalRecord, number uint64) int { return cmp.Compare(p.Number, number) })
	if !exists {
		return nil
	}
	return &r.Proposals[index]
}

// SumApprovingStake returns the stake that the approvers of proposal have in set.
func (r *Registry) SumApprovingStake(proposal *ProposalRecord, set *types.ValidatorSet) (stake uint64) {
	for memberIndex := range proposal.Approvers.All() {
		for _, index := range r.Members[memberIndex].validators {
			if validator := set.Find(index); validator != nil {
				stake += validator.Stake
			}
		}
	}
	return stake
}

func (r *Registry) editProposal(number uint64) *ProposalRecord {
	r.beginEdit()
	return r.FindProposal(number)
}

func (r *Registry) closeProposal(number uint64, status ProposalStatus) *ProposalRecord {
	proposal := r.editProposal(number)
	proposal.Status, proposal.EndHeight = status, r.Height
	return proposal
}

func (e *Execution) createProposal(member *Member, operation *types.Operation) types.Outcome {
	registry := e.state.registry
	if _, outcome := e.planProposal(&operation.Proposal); outcome != types.OutcomeSettled {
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
	return registry.approveProposal(member, registry.proposalCount)
}

// getProposalQuotaName returns "" for the members without stake. They share one
// quota, because one key can admit thousands of them.
func (r *Registry) getProposalQuotaName(name string) string {
	if _, stake := r.sumMemberDeposits(r.FindMember(name)); stake == 0 && name != types.TreasuryMember {
		return ""
	}
	return name
}

// approveProposal accepts an approval that arrives after the proposal has passed.
func (r *Registry) approveProposal(member *Member, number uint64) types.Outcome {
	switch proposal := r.FindProposal(number); {
	case proposal == nil:
		return types.OutcomeUnknownProposal
	case !proposal.IsUndecided() && proposal.Status != ProposalEnacted:
		return types.OutcomeProposalClosed
	}
	proposal := r.editProposal(number)
	proposal.Approvers = proposal.Approvers.Union(types.NewBitmap(types.NodeID(r.keyOwners[member.OwnerKey].index)))
	return types.OutcomeSettled
}

func (r *Registry) objectToProposal(member *Member, number uint64) types.Outcome {
	switch proposal := r.FindProposal(number); {
	case proposal == nil || proposal.Kind != types.ProposalReplaceOwnerKey || proposal.Member != member.Name:
		return types.OutcomeUnknownProposal
	case !proposal.IsUndecided():
		return types.OutcomeProposalClosed
	}
	r.closeProposal(number, ProposalCanceled)
	return types.OutcomeSettled
}

// decideProposals runs after the block's transactions. Approvals count with the
// stake that votes on the block, so stake cannot approve its own arrival.
func (e *Execution) decideProposals() {
	registry, set := e.state.registry, e.base.registry.Set
	for index := range registry.Proposals {
		proposal := &registry.Proposals[index]
		hasPassed := proposal.Status == ProposalOpen && set.IsQuorum(registry.SumApprovingStake(proposal, set))
		switch hasEnded := registry.Height == proposal.EndHeight; {
		case hasPassed && proposal.Kind == types.ProposalReplaceOwnerKey:
			delayed := registry.editProposal(proposal.Number)
			delayed.Status, delayed.EndHeight = ProposalDelayed, registry.Height+registry.Parameters.OwnerKeyDelayBlocks
		case hasPassed, hasEnded && proposal.Status == ProposalDelayed:
			e.enactProposal(proposal)
		case hasEnded && proposal.Status == ProposalOpen:
			registry.closeProposal(proposal.Number, ProposalExpired)
		}
	}
	if registry.Revision == registry.Height {
		registry.dropClosedProposals()
	}
}

func (e *Execution) enactProposal(proposal *ProposalRecord) {
	applyEffect, outcome := e.planProposal(&proposal.Proposal)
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
