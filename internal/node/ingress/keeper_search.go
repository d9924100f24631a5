package ingress

import (
	"context"
	"errors"
	"slices"

	"marlowe.example/marrow/internal/ledger"
	"marlowe.example/marrow/types"
)

var errNoKeeper = errors.New("neither a majority of the archive nodes nor a node of the ID's member has answered")

// searchKeepers sets isUnknown for each of ids that no keeper answers. The archive nodes come first,
// because a payee's lookup should not depend on the payer's node.
func (in *Ingress) searchKeepers(
	ctx context.Context, registry *ledger.Registry, ids []*remoteID, lastHeight uint64,
) error {
	search := peerSearch{ingress: in, lastHeight: lastHeight, receipts: map[string]*types.Receipt{}}
	search.requiredStake = uint64(registry.GetArchiveMajority())
	if err := search.queryNodes(ctx, registry.ListActingArchiveNodes(), ids); err != nil {
		return err
	}
	var members []string
	byMember := map[string][]*remoteID{}
	for _, id := range ids {
		if !id.isUnknown {
			continue
		}
		if byMember[id.member] == nil {
			members = append(members, id.member)
		}
		byMember[id.member], id.answeredStake, id.prunedStake = append(byMember[id.member], id), 0, 0
	}
	for _, member := range members {
		search.member, search.requiredStake = member, 1
		if err := search.queryNodes(ctx, registry.ListMemberNodes(member), byMember[member]); err != nil {
			return err
		}
	}
	return nil
}

// queryNodes gives each node a stake of 1. It asks all at once, so that a failed one delays no answer.
func (s *peerSearch) queryNodes(ctx context.Context, nodes []types.NodeID, ids []*remoteID) error {
	isDecided := func(id *remoteID) bool { return s.getMissingStake(id) == 0 }
	var queries []peerQuery
	for _, node := range nodes {
		queries = append(queries, peerQuery{node: node, stake: 1, remaining: slices.Clone(ids)})
	}
	for len(queries) > 0 {
		missingCount := int(s.getMissingStake(queries[0].remaining[0]))
		if missingCount > len(queries) {
			break
		}
		if err := s.runRound(ctx, queries, missingCount); err != nil {
			return err
		}
		for index := range queries {
			queries[index].remaining = slices.DeleteFunc(queries[index].remaining, isDecided)
		}
		queries = slices.DeleteFunc(queries, func(query peerQuery) bool { return len(query.remaining) == 0 })
	}
	for _, id := range ids {
		id.isUnknown = !isDecided(id)
	}
	return nil
}
