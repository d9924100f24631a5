package api

import (
	"context"
	"slices"

	"marlowe.example/marrow/apitypes"
	"marlowe.example/marrow/internal/ledger"
	"marlowe.example/marrow/types"
)

// participationWindowBlocks is the number of recent blocks behind apitypes.Validator.Participation.
const participationWindowBlocks = 32

func describeMember(member *ledger.Member) apitypes.Member {
	return apitypes.Member{Name: member.Name, OwnerKey: member.OwnerKey, PaymentKeys: append([]types.PublicKey{}, member.PaymentKeys...), AccountCount: member.AccountCount}
}

func (s *Server) listMembers(context.Context, *noInput) (*apitypes.MemberList, error) {
	registry := s.config.Ledger.Registry()
	list := &apitypes.MemberList{AtBlock: s.describeBlock(registry.Height, registry.Slot)}
	for index := range registry.Members {
		list.Members = append(list.Members, describeMember(&registry.Members[index]))
	}
	return list, nil
}

type memberInput struct {
	Member string `path:"member"`
}

func (s *Server) getMember(_ context.Context, input *memberInput) (*apitypes.MemberDetail, error) {
	registry := s.config.Ledger.Registry()
	member := registry.FindMember(input.Member)
	if member == nil {
		return nil, apitypes.NewProblem(apitypes.CodeUnknownMember, "member %.64q does not exist at height %d", input.Member, registry.Height)
	}
	return &apitypes.MemberDetail{AtBlock: s.describeBlock(registry.Height, registry.Slot), Member: describeMember(member)}, nil
}

func (s *Server) listValidators(context.Context, *noInput) (*apitypes.ValidatorList, error) {
	registry := s.config.Ledger.Registry()
	participation := s.measureParticipation(registry)
	list := &apitypes.ValidatorList{AtBlock: s.describeBlock(registry.Height, registry.Slot), Era: registry.Set.Era(), TotalStake: s.formatAmount(registry.Set.TotalStake())}
	for index := range registry.Validators {
		validator, stake := &registry.Validators[index], uint64(0)
		if member := registry.Set.Find(validator.Index); member != nil {
			stake = member.Stake
		}
		described := apitypes.Validator{
			Index: validator.Index, Member: validator.Member, Status: string(validator.Status),
			Deposit: s.formatAmount(validator.Deposit()), Stake: s.formatAmount(stake), PayoutHeight: validator.PayoutHeight,
			Participation: participation[index], LastVoteHeight: registry.Participation[index].LastVoteHeight,
			Key: validator.Key, TransportKey: validator.TransportKey, Addresses: validator.Addresses,
		}
		for _, withdrawal := range validator.Unbonding {
			described.Withdrawals = append(described.Withdrawals, apitypes.Withdrawal{Amount: s.formatAmount(withdrawal.Amount), PayoutHeight: withdrawal.PayoutHeight})
		}
		list.Validators = append(list.Validators, described)
	}
	return list, nil
}

// measureParticipation returns, by validator index, the share of the recent stored blocks that record its vote.
func (s *Server) measureParticipation(registry *ledger.Registry) []float64 {
	shares, blockCount := make([]float64, len(registry.Validators)), 0.0
	for age := range min(registry.Height, participationWindowBlocks) {
		votes, err := s.config.Store.ReadVotes(registry.Height - age)
		if err != nil || len(votes.Certificates) == 0 {
			continue
		}
		var voters types.Bitmap
		for _, aggregate := range slices.Concat(votes.Certificates, votes.LateVotes) {
			voters = voters.Union(aggregate.Signers)
		}
		for voter := range voters.All() {
			shares[voter]++
		}
		blockCount++
	}
	for index := range shares {
		shares[index] /= max(blockCount, 1)
	}
	return shares
}

func (s *Server) listObservers(context.Context, *noInput) (*apitypes.ObserverList, error) {
	registry := s.config.Ledger.Registry()
	list := &apitypes.ObserverList{AtBlock: s.describeBlock(registry.Height, registry.Slot), Observers: []apitypes.Observer{}}
	for _, observer := range registry.Observers {
		if !observer.IsRemoved {
			list.Observers = append(list.Observers, apitypes.Observer{NodeID: observer.ID, Member: observer.Member, TransportKey: observer.TransportKey, Addresses: observer.Addresses})
		}
	}
	return list, nil
}
