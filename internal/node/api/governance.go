package api

import (
	"cmp"
	"context"
	"slices"

	"marlowe.example/marrow/apitypes"
	"marlowe.example/marrow/internal/ledger"
	"marlowe.example/marrow/types"
)

func (s *registryServer) listProposals(context.Context, *noInput) (*apitypes.ProposalList, error) {
	registry := s.config.Ledger.Registry()
	list := &apitypes.ProposalList{
		AtBlock: s.describeBlock(registry.Height, registry.Slot), TotalStake: s.formatAmount(registry.Set.TotalStake()),
		Proposals: make([]apitypes.Proposal, len(registry.Proposals)),
	}
	for index := range registry.Proposals {
		list.Proposals[index] = s.describeProposal(registry, &registry.Proposals[index])
	}
	return list, nil
}

type proposalPath struct {
	Number uint64 `path:"proposal"`
}

func (s *registryServer) getProposal(_ context.Context, input *proposalPath) (*apitypes.ProposalDetail, error) {
	registry := s.config.Ledger.Registry()
	record := registry.FindProposal(input.Number)
	if record == nil {
		return nil, apitypes.NewProblem(apitypes.CodeNotFound,
			"at height %d, proposal %d does not exist, or is older than the %d latest decisions",
			registry.Height, input.Number, registry.NextVersion().Rules().MaxClosedProposals)
	}
	stakes := map[string]uint64{}
	var names []string
	for index := range registry.Members {
		member := &registry.Members[index]
		if stake := registry.SumVotingStake(member); stake > 0 && !record.GetVoters().Has(types.NodeID(index)) {
			stakes[member.Name], names = stake, append(names, member.Name)
		}
	}
	slices.SortStableFunc(names, func(left, right string) int { return cmp.Compare(stakes[right], stakes[left]) })
	detail := &apitypes.ProposalDetail{
		AtBlock: s.describeBlock(registry.Height, registry.Slot), Proposal: s.describeProposal(registry, record),
		MissingMembers: make([]apitypes.MemberStake, len(names)),
	}
	for index, name := range names {
		detail.MissingMembers[index] = apitypes.MemberStake{Member: name, Stake: s.formatAmount(stakes[name])}
	}
	return detail, nil
}

func (s *registryServer) describeProposal(registry *ledger.Registry, record *ledger.ProposalRecord) apitypes.Proposal {
	p := apitypes.DescribeProposal(&record.Proposal, s.config.Genesis.Decimals)
	p.Number, p.Status, p.Reason = record.Number, string(record.Status), record.Failure.Reason()
	p.Creator, p.ID, p.CreatedHeight, p.EndHeight = record.Creator, record.ID, record.CreatedHeight, record.EndHeight
	p.AffectedMembers, p.HasObjection = registry.ListAffectedMembers(record), record.HasObjection
	p.Approvers = listMemberNames(registry, record.Approvers)
	p.Overrulers = listMemberNames(registry, record.Overrulers)
	if record.IsUndecided() {
		// A slot has at most one block.
		p.EndTime = s.config.Genesis.SlotEnd(registry.Slot + record.EndHeight - registry.Height)
	} else if record.StatusSlot != 0 {
		p.EndTime = s.config.Genesis.SlotEnd(record.StatusSlot)
	}
	tally := registry.TallyProposal(record)
	if tally.TotalStake == 0 {
		tally.Stake, tally.TotalStake = registry.SumMemberStakes(record.Approvers), registry.Set.TotalStake()
	} else {
		p.TotalStake, p.RequiredStake = s.formatAmount(tally.TotalStake), s.formatAmount(tally.RequiredStake)
		p.MissingStake = s.formatAmount(tally.GetMissingStake())
	}
	p.ApprovingStake = s.formatAmount(tally.Stake)
	p.ApprovingStakeRatio = float64(tally.Stake) / float64(tally.TotalStake)
	return p
}

func listMemberNames(registry *ledger.Registry, memberIndexes types.Bitmap) (names []string) {
	for index := range memberIndexes.All() {
		names = append(names, registry.Members[index].Name)
	}
	return names
}

func (s *registryServer) getProtocol(context.Context, *noInput) (*apitypes.Protocol, error) {
	registry := s.config.Ledger.Registry()
	protocol := &apitypes.Protocol{
		AtBlock: s.describeBlock(registry.Height, registry.Slot), Version: registry.NextVersion(), NodeVersion: types.MaxProtocolVersion(),
		UpgradeStakeRatio: computeSupportingRatio(registry, registry.NextVersion()+1),
	}
	treasury, err := s.config.Ledger.Balance(types.Account{Member: types.TreasuryMember})
	if err != nil {
		return nil, err
	}
	rules := protocol.Version.Rules()
	ranges := rules.ComputeRanges(s.config.Genesis, treasury.Amount).RestrictToChange(registry.Parameters)
	lowest, highest := ranges.Lowest.List(), ranges.Highest.List()
	formatValue := func(p types.Parameter) string { return p.Name.FormatValue(*p.Value, s.config.Genesis.Decimals) }
	for index, parameter := range registry.Parameters.List() {
		if !registry.Rules().HasParameter(parameter.Name) {
			continue
		}
		protocol.Parameters = append(protocol.Parameters, apitypes.Parameter{
			Name: parameter.Name.TrimUnit(), Value: formatValue(parameter),
			Minimum: formatValue(lowest[index]), Maximum: formatValue(highest[index]),
		})
	}
	return protocol, nil
}

func computeSupportingRatio(registry *ledger.Registry, version types.ProtocolVersion) float64 {
	return float64(registry.SumSupportingStake(version)) / float64(registry.Set.TotalStake())
}

// enactedProposalBlocks is a day of default slots. A proposal can be created and enacted between two scrapes.
const enactedProposalBlocks = 43_200

func (s metricSink) sendGovernanceGauges(registry *ledger.Registry, self *types.NodeID) {
	var ownMember string
	if self != nil {
		ownMember = registry.FindNodeMember(*self)
	}
	var undecidedCount, ownerKeyCount, ownMemberCount float64
	for index := range registry.Proposals {
		proposal := &registry.Proposals[index]
		if proposal.IsUndecided() {
			undecidedCount++
			ownerKeyCount += convertBool(proposal.Kind == types.ProposalReplaceOwnerKey)
		}
		if proposal.IsUndecided() || (proposal.Status == ledger.ProposalEnacted && registry.Height-proposal.EndHeight < enactedProposalBlocks) {
			ownMemberCount += convertBool(slices.Contains(registry.ListAffectedMembers(proposal), ownMember))
		}
	}
	s.sendGauge("undecided_proposals", "Proposals that are open or delayed.", undecidedCount)
	s.sendGauge("owner_key_proposals", "Undecided proposals that would replace an owner key.", ownerKeyCount)
	s.sendGauge("own_member_proposals", "Undecided and recently enacted proposals that affect the member of this node.", ownMemberCount)
	s.sendGauge("protocol_version", "Protocol version of the next block.", float64(registry.NextVersion()))
	s.sendGauge("newer_release_stake_ratio", "Share of stake that supports a protocol version which this node lacks.",
		computeSupportingRatio(registry, types.MaxProtocolVersion()+1))
}
