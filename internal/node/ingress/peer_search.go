package ingress

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/internal/replica/peers"
	"marlowe.example/marrow/internal/storage/history"
	"marlowe.example/marrow/types"
)

var errTooLittleStake = errors.New("the validators that know these IDs and answered hold less than a third of the stake")

// computeTrustedStake returns the least stake that includes an honest validator.
func computeTrustedStake(set *types.ValidatorSet) uint64 { return (set.TotalStake()-1)/3 + 1 }

// getBondedSet returns the current set, unless the tip is so old that its deposits may be paid out.
func (in *Ingress) getBondedSet() (*types.ValidatorSet, error) {
	genesis, registry := in.config.Genesis, in.config.Ledger.Registry()
	// A slot has at most one block, and no proposal lowers the period below that in genesis.
	if age := in.config.Now().Sub(genesis.SlotEnd(registry.Slot)); age.Seconds() > float64(genesis.UnbondingBlocks)*genesis.SlotDuration().Seconds() {
		return nil, fmt.Errorf("the node's last block is %v old, which exceeds the unbonding period of its validators", age.Round(time.Second))
	}
	return registry.Set, nil
}

// takeStake removes and returns the first candidates, until they hold stake.
func takeStake(set *types.ValidatorSet, candidates *[]types.NodeID, stake uint64) (taken []*types.Validator) {
	for takenStake := uint64(0); len(*candidates) > 0 && takenStake < stake; *candidates = (*candidates)[1:] {
		validator := set.Find((*candidates)[0])
		taken, takenStake = append(taken, validator), takenStake+validator.Stake
	}
	return taken
}

// PeerRequest is an argument for one node's ServeLookup.
type PeerRequest struct {
	Validator types.NodeID
	Payload   []byte
	// IsSpare lowers by one the number of replies that CallPeers waits for.
	IsSpare bool
}

// remoteID is an ID whose first outcome may be in a block that the disk has no IDs of.
type remoteID struct {
	// index is the ID's index in the search.
	index  int
	digest types.IDDigest
	member string
	// isUnknown says that too few nodes have answered for this ID, although they have for another.
	isUnknown bool
	// position is the first known outcome, and receipt its proof if a peer supplied it.
	position history.Position
	receipt  *types.Receipt
	// The stakes of the validators that report a use in a pruned block, and of the others that answered.
	prunedStake, answeredStake uint64
}

// recordOutcome keeps the lower of two outcomes, since a faulty leader can repeat an old ID.
func (id *remoteID) recordOutcome(position history.Position, receipt *types.Receipt) {
	provesPruned := receipt != nil && id.position == history.NewPrunedPosition(position.Height)
	if !id.position.HasOutcome() || position.Height < id.position.Height || provesPruned {
		id.position, id.receipt = position, receipt
	}
}

func listDigests(ids []*remoteID) []types.IDDigest {
	digests := make([]types.IDDigest, len(ids))
	for index, id := range ids {
		digests[index] = id.digest
	}
	return digests
}

// peerSearch asks nodes for the outcomes up to lastHeight. A receipt is verified, but its absence
// has no proof. So an answer counts only once nodes with requiredStake have given it.
type peerSearch struct {
	ingress *Ingress
	// member, unless empty, has all the IDs and all the nodes.
	member        string
	lastHeight    uint64
	requiredStake uint64
	// receipts has the verified receipts by their encoding.
	receipts map[string]*types.Receipt
}

// peerQuery has the IDs that one node has yet to answer.
type peerQuery struct {
	node      types.NodeID
	stake     uint64
	remaining []*remoteID
	// hasProgressed is set if the last request got a valid reply.
	hasProgressed bool
}

// searchPeers fails if it has the answer for none of ids.
func (in *Ingress) searchPeers(ctx context.Context, ids []*remoteID, lastHeight uint64) error {
	set, err := in.getBondedSet()
	if err != nil {
		return err
	}
	registry := in.config.Ledger.Registry()
	if !registry.Rules().HasKeepers {
		return in.searchValidators(ctx, set, ids, lastHeight)
	}
	err = in.searchKeepers(ctx, registry, ids, lastHeight)
	if err == nil && !slices.ContainsFunc(ids, func(id *remoteID) bool { return !id.isUnknown }) {
		return errNoKeeper
	}
	return err
}

// searchValidators needs a third of the stake, which includes an honest validator. It asks the largest first, and
// twice the missing stake after each failure. Delete it together with ledger/version4_ids.go.
func (in *Ingress) searchValidators(
	ctx context.Context, set *types.ValidatorSet, ids []*remoteID, lastHeight uint64,
) error {
	search := peerSearch{
		ingress: in, lastHeight: lastHeight, requiredStake: computeTrustedStake(set),
		receipts: map[string]*types.Receipt{},
	}
	candidates, undecided := peers.SortByStake(set), slices.Clone(ids)
	for attempt := 0; len(undecided) > 0; attempt++ {
		if len(candidates) == 0 {
			return errTooLittleStake
		}
		var queries []peerQuery
		missingStake := search.getMissingStake(undecided[0])
		for _, validator := range takeStake(set, &candidates, max(missingStake, missingStake<<attempt)) {
			queries = append(queries, peerQuery{node: validator.Index, stake: validator.Stake, remaining: undecided})
		}
		if err := search.runQueries(ctx, queries); err != nil {
			return err
		}
		undecided = slices.DeleteFunc(undecided, func(id *remoteID) bool { return search.getMissingStake(id) == 0 })
	}
	return nil
}

func (s *peerSearch) getMissingStake(id *remoteID) uint64 {
	agreeingStake := max(id.answeredStake, id.prunedStake)
	if id.receipt != nil {
		agreeingStake = id.answeredStake + id.prunedStake
	}
	return s.requiredStake - min(agreeingStake, s.requiredStake)
}

// runQueries continues until each validator has answered all its IDs, or failed.
func (s *peerSearch) runQueries(ctx context.Context, queries []peerQuery) error {
	for len(queries) > 0 {
		if err := s.runRound(ctx, queries, len(queries)); err != nil {
			return err
		}
		queries = slices.DeleteFunc(queries, func(query peerQuery) bool { return len(query.remaining) == 0 })
	}
	return nil
}

// runRound sends one request for each query, and waits for requiredCount replies. It clears each query that fails.
func (s *peerSearch) runRound(ctx context.Context, queries []peerQuery, requiredCount int) error {
	requests, pathHeight := make([]PeerRequest, len(queries)), s.ingress.config.Store.Tip().Header.Height
	for index, query := range queries {
		lookup := peerLookup{s.lastHeight, pathHeight, listDigests(query.listRequested()), s.member}
		buffer := make([]byte, 0, len(lookup.digests)*len(types.IDDigest{})+maxLookupHeaderBytes)
		requests[index] = PeerRequest{Validator: query.node, Payload: codec.Append(buffer, &lookup)}
		requests[index].IsSpare = index >= requiredCount
	}
	replies, err := s.ingress.config.Node.CallPeers(ctx, requests)
	if err != nil {
		return err
	}
	replyCount := len(slices.DeleteFunc(slices.Clone(replies), func(reply []byte) bool { return len(reply) == 0 }))
	for index, reply := range replies {
		// With enough replies, a missing one may only have been slower.
		// One timeout also does not discard the earlier replies of a long search.
		query := &queries[index]
		mayBeSlow := len(reply) == 0 && (replyCount >= requiredCount || query.hasProgressed)
		if query.hasProgressed = !mayBeSlow && s.applyReply(query, reply) == nil; !mayBeSlow && !query.hasProgressed {
			query.remaining = nil
		}
	}
	return nil
}

func (q *peerQuery) listRequested() []*remoteID {
	return q.remaining[:min(len(q.remaining), maxIDsPerPeerLookup)]
}

func (s *peerSearch) applyReply(query *peerQuery, encoded []byte) error {
	var reply peerReply
	if err := codec.Decode(encoded, &reply); err != nil {
		return err
	}
	requested := query.listRequested()
	if reply.answeredCount == 0 || int(reply.answeredCount) > len(requested) {
		return fmt.Errorf("peer answered %d of %d IDs", reply.answeredCount, len(requested))
	}
	receipts, err := s.verifyReceipts(reply.receipts)
	if err != nil {
		return err
	}
	answered := requested[:reply.answeredCount]
	// Only receipts fill a reply. Otherwise a peer could spend a round trip on each ID.
	if len(answered) < len(requested) && !slices.ContainsFunc(answered, func(id *remoteID) bool { return receipts[id.digest] != nil }) {
		return fmt.Errorf("peer answered %d of %d IDs without a receipt", len(answered), len(requested))
	}
	prunedHeights := make(map[int]uint64, len(reply.pruned))
	for _, pruned := range reply.pruned {
		prunedHeights[int(pruned.index)] = pruned.height
	}
	for index, id := range answered {
		if receipt := receipts[id.digest]; receipt != nil {
			id.recordOutcome(history.Position{Height: receipt.Height, Index: receipt.Index}, receipt)
		}
		if height, isPruned := prunedHeights[index]; !isPruned {
			id.answeredStake += query.stake
		} else if id.prunedStake += query.stake; id.prunedStake >= s.requiredStake {
			id.recordOutcome(history.NewPrunedPosition(height), nil)
		}
	}
	query.remaining = query.remaining[len(answered):]
	return nil
}

func (s *peerSearch) verifyReceipts(encoded [][]byte) (_ map[types.IDDigest]*types.Receipt, err error) {
	receipts := make(map[types.IDDigest]*types.Receipt, len(encoded))
	for _, data := range encoded {
		receipt := s.receipts[string(data)]
		if receipt == nil {
			if receipt, err = s.ingress.verifyPeerReceipt(data); err != nil {
				return nil, err
			}
			s.receipts[string(data)] = receipt
		}
		receipts[receipt.GetIndexDigest()] = receipt
	}
	return receipts, nil
}
