package api

import (
	"context"

	"marlowe.example/marrow/apitypes"
	"marlowe.example/marrow/internal/ledger"
	"marlowe.example/marrow/types"
)

func (s *Server) listProposals(context.Context, *noInput) (*apitypes.ProposalList, error) {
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

func (s *Server) describeProposal(registry *ledger.Registry, record *ledger.ProposalRecord) apitypes.Proposal {
	stake := registry.SumApprovingStake(record, registry.Set)
	proposal := apitypes.Proposal{
		Number: record.Number, Kind: record.Kind, Status: string(record.Status), Reason: record.Failure.Reason(),
		Member: record.Member, Validators: record.Validators, OwnerKey: record.OwnerKey, Parameter: record.Parameter.TrimUnit(),
		Creator: record.Creator, ID: record.ID, CreatedHeight: record.CreatedHeight, EndHeight: record.EndHeight,
		ApprovingStake: s.formatAmount(stake), ApprovingStakeRatio: float64(stake) / float64(registry.Set.TotalStake()),
	}
	switch record.Kind {
	case types.ProposalApproveStake:
		proposal.Value = s.formatAmount(record.Value)
	case types.ProposalSetParameter:
		proposal.Value = record.Parameter.FormatValue(record.Value, s.config.Genesis.Decimals)
	}
	for index := range record.Approvers.All() {
		proposal.Approvers = append(proposal.Approvers, registry.Members[index].Name)
	}
	return proposal
}

func (s *Server) getProtocol(context.Context, *noInput) (*apitypes.Protocol, error) {
	registry := s.config.Ledger.Registry()
	protocol := &apitypes.Protocol{
		AtBlock: s.describeBlock(registry.Height, registry.Slot), Version: registry.NextVersion(), NodeVersion: types.MaxProtocolVersion(),
		UpgradeStakeRatio: computeSupportingRatio(registry, registry.NextVersion()+1),
	}
	for _, parameter := range registry.Parameters.List() {
		value := parameter.Name.FormatValue(*parameter.Value, s.config.Genesis.Decimals)
		protocol.Parameters = append(protocol.Parameters, apitypes.Parameter{Name: parameter.Name.TrimUnit(), Value: value})
	}
	return protocol, nil
}

func computeSupportingRatio(registry *ledger.Registry, version types.ProtocolVersion) float64 {
	return float64(registry.SumSupportingStake(version)) / float64(registry.Set.TotalStake())
}

func (s metricSink) sendGovernanceGauges(registry *ledger.Registry) {
	var undecidedCount, ownerKeyCount float64
	for index := range registry.Proposals {
		if proposal := &registry.Proposals[index]; proposal.IsUndecided() {
			undecidedCount++
			ownerKeyCount += convertBool(proposal.Kind == types.ProposalReplaceOwnerKey)
		}
	}
	s.sendGauge("undecided_proposals", "Proposals that are open or delayed.", undecidedCount)
	s.sendGauge("owner_key_proposals", "Undecided proposals that would replace an owner key.", ownerKeyCount)
	s.sendGauge("protocol_version", "Protocol version of the next block.", float64(registry.NextVersion()))
	s.sendGauge("newer_release_stake_ratio", "Share of stake that supports a protocol version which this node lacks.",
		computeSupportingRatio(registry, types.MaxProtocolVersion()+1))
}
