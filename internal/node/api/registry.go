package api

import (
	"context"

	"marlowe.example/marrow/apitypes"
	"marlowe.example/marrow/internal/ledger"
	"marlowe.example/marrow/types"
)

func (s *registryServer) describeMember(registry *ledger.Registry, member *ledger.Member) apitypes.Member {
	limits := apitypes.DescribeKeyLimits(member.KeyLimits, s.config.Genesis.Decimals)
	for index := range limits {
		if limit := &member.KeyLimits[index]; limit.MaxPerDay != 0 {
			limits[index].RemainingPerDay = s.formatAmount(registry.ComputeDailyRemainder(limit, s.config.Genesis.SlotEnd(registry.Slot)))
		}
	}
	return apitypes.Member{
		Name: member.Name, OwnerKey: member.OwnerKey, PaymentKeys: append([]types.PublicKey{}, member.PaymentKeys...),
		AccountCount: member.AccountCount, KeyLimits: limits, DecryptionKey: member.DecryptionKey,
		IsSuspended: member.IsSuspended, IsSponsored: member.IsSponsored, ApprovedStake: s.formatAmount(member.ApprovedStake),
	}
}

func (s *registryServer) listMembers(context.Context, *noInput) (*apitypes.MemberList, error) {
	registry := s.config.Ledger.Registry()
	list := &apitypes.MemberList{AtBlock: s.describeBlock(registry.Height, registry.Slot)}
	for index := range registry.Members {
		list.Members = append(list.Members, s.describeMember(registry, &registry.Members[index]))
	}
	return list, nil
}

func (s *registryServer) getRegistry(ctx context.Context, _ *noInput) (*apitypes.RegistryProof, error) {
	proof := s.config.Ledger.GetRegistryProof()
	if proof == nil {
		return nil, apitypes.NewProblem(apitypes.CodeNotReady, "the node can prove the registry after its next block")
	}
	// The ledger commits a block before the API can read it.
	if err := s.waitForHeight(ctx, proof.Height); err != nil {
		return nil, err
	}
	finality, err := s.getFinality(ctx, &HeightPath{Height: proof.Height})
	if err != nil {
		return nil, err
	}
	return &apitypes.RegistryProof{
		AtBlock: s.describeBlock(proof.Height, finality.ProvenHeader().Slot), Finality: *finality,
		Manifest: proof.Manifest, Registry: proof.Registry, IsOutdated: proof.IsOutdated,
	}, nil
}

// MemberPath is exported because Huma skips unexported embedded structs.
type MemberPath struct {
	Member string `path:"member"`
}

// checkMember returns the problem unknown_member unless registry has the member name.
func checkMember(registry *ledger.Registry, name string) error {
	if registry.FindMember(name) == nil {
		return apitypes.NewProblem(apitypes.CodeUnknownMember, "there is no such member as %.64q at height %d", name, registry.Height)
	}
	return nil
}

func (s *registryServer) getMember(_ context.Context, input *MemberPath) (*apitypes.MemberDetail, error) {
	registry := s.config.Ledger.Registry()
	member := registry.FindMember(input.Member)
	if member == nil {
		return nil, checkMember(registry, input.Member)
	}
	return &apitypes.MemberDetail{
		AtBlock: s.describeBlock(registry.Height, registry.Slot), Member: s.describeMember(registry, member),
		KeyHandovers: member.KeyHandovers,
	}, nil
}

func (s *registryServer) listObservers(context.Context, *noInput) (*apitypes.ObserverList, error) {
	registry := s.config.Ledger.Registry()
	list := &apitypes.ObserverList{AtBlock: s.describeBlock(registry.Height, registry.Slot), Observers: []apitypes.Observer{}}
	for _, observer := range registry.Observers {
		if !observer.IsRemoved {
			list.Observers = append(list.Observers, apitypes.Observer{NodeID: observer.ID, Member: observer.Member, TransportKey: observer.TransportKey, Addresses: observer.Addresses})
		}
	}
	return list, nil
}
