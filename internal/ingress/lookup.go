package ingress

import (
	"cmp"
	"context"
	"time"

	"marlowe.example/marrow/client"
	"marlowe.example/marrow/internal/history"
	"marlowe.example/marrow/internal/store"
	"marlowe.example/marrow/types"
)

// searchRange is the history in which a search found no other outcomes.
type searchRange struct {
	at client.AtBlock
	// maxPrunedExpiry is the latest expiry that a transaction in a pruned block
	// can have. Such a transaction is never reported as expired: it may have settled.
	maxPrunedExpiry time.Time
}

// searchResult locates the outcomes of some IDs in all of history up to a block.
type searchResult struct {
	searchRange
	// positions are in the own history, and belong to the IDs at localIndexes.
	positions    []history.Position
	localIndexes []int
	// peerReceipts are verified, and keyed by the index of their ID. They override positions.
	peerReceipts map[int]*types.Receipt
}

// searchHistory asks peers for the heights that the own index lacks.
func (in *Ingress) searchHistory(ctx context.Context, digests []types.IDDigest) (result searchResult, err error) {
	positions, coverage, err := in.config.History.FindOutcomes(digests)
	if err != nil {
		return result, err
	}
	result.at = in.describeBlock(coverage.Height, coverage.Slot)
	if !coverage.IsComplete() {
		// Any peer may prune all that this node may.
		result.maxPrunedExpiry = result.at.BlockTime.Add(types.MaxTransactionLifetime - store.MinRetention)
	} else if coverage.PrunedHeight > 0 {
		header, err := in.config.Store.ReadHeader(coverage.PrunedHeight)
		if err != nil {
			return result, err
		}
		result.maxPrunedExpiry = in.config.Genesis.SlotEnd(header.Slot).Add(types.MaxTransactionLifetime)
	}
	for index, position := range positions {
		if position.Height != 0 {
			result.positions, result.localIndexes = append(result.positions, position), append(result.localIndexes, index)
		}
	}
	if coverage.IsComplete() {
		return result, nil
	}
	// A local outcome need not be the first: a faulty leader can repeat an old ID.
	receipts, err := in.searchPeers(ctx, digests, coverage.FirstHeight-1)
	result.peerReceipts = make(map[int]*types.Receipt)
	for index, digest := range digests {
		if receipt := receipts[digest]; receipt != nil && (positions[index].Height == 0 || receipt.Height < positions[index].Height) {
			result.peerReceipts[index] = receipt
		}
	}
	return result, err
}

// findOutcomes returns the first outcomes, keyed by the index of their ID, and
// the range in which the other IDs have none.
func (in *Ingress) findOutcomes(ctx context.Context, digests []types.IDDigest) (map[int]*history.Outcome, searchRange, error) {
	result, err := in.searchHistory(ctx, digests)
	if err != nil || len(result.positions)+len(result.peerReceipts) == 0 {
		return nil, result.searchRange, err
	}
	local, err := in.config.History.ReadOutcomes(result.positions)
	if err != nil {
		return nil, result.searchRange, err
	}
	outcomes := make(map[int]*history.Outcome, len(local))
	for position, index := range result.localIndexes {
		outcomes[index] = &local[position]
	}
	for index, receipt := range result.peerReceipts {
		if outcomes[index], err = convertReceipt(receipt, in.config.Genesis.Decimals); err != nil {
			return nil, result.searchRange, err
		}
	}
	return outcomes, result.searchRange, nil
}

func convertReceipt(receipt *types.Receipt, decimals uint8) (*history.Outcome, error) {
	code, codeErr := types.ParseOutcome(cmp.Or(receipt.Reason, types.OutcomeSettled.String()))
	leaf, leafErr := receipt.HashOutcome(decimals)
	converted := &history.Outcome{Position: history.Position{Height: receipt.Height, Index: receipt.Index}, Code: code, Leaf: leaf, Finality: receipt.Finality}
	converted.Item.Key = &receipt.Key
	for _, sibling := range receipt.Path {
		converted.Path = append(converted.Path, sibling)
	}
	return converted, cmp.Or(codeErr, leafErr)
}

// Lookup returns the statuses and receipts of a member's IDs.
func (in *Ingress) Lookup(ctx context.Context, query *client.LookupRequest) ([]client.Lookup, error) {
	digests, err := hashQuery(query)
	if err != nil {
		return nil, err
	}
	// The table comes first: an ID that leaves it afterwards is then in history.
	statuses := in.pending.readStatuses(digests)
	result, err := in.searchHistory(ctx, digests)
	if err != nil {
		return nil, err
	}
	local, err := in.config.History.ReadReceipts(result.positions)
	if err != nil {
		return nil, err
	}
	lookups := make([]client.Lookup, len(digests))
	for position, index := range result.localIndexes {
		lookups[index].Receipt = local[position]
	}
	for index := range lookups {
		lookup := client.Lookup{AtBlock: result.at, ID: query.IDs[index], Status: statuses[index], Receipt: cmp.Or(result.peerReceipts[index], lookups[index].Receipt)}
		switch {
		case lookup.Receipt != nil:
			lookup.Status = lookup.Receipt.Status
		case lookup.Status == types.StatusPending || query.Expiry.IsZero():
		case result.at.BlockTime.After(query.Expiry) && query.Expiry.After(result.maxPrunedExpiry):
			lookup.Status = types.StatusExpired
		default:
			// Whatever expired on this node, the caller's transaction is not known to have.
			lookup.Status = types.StatusUnknown
		}
		lookups[index] = lookup
	}
	return lookups, nil
}

// hashQuery validates query and returns the digests of its IDs.
func hashQuery(query *client.LookupRequest) ([]types.IDDigest, error) {
	if len(query.IDs) > client.MaxIDsPerLookup {
		return nil, client.NewProblem(client.CodeTooLarge, "request has %d IDs, the limit is %d", len(query.IDs), client.MaxIDsPerLookup)
	}
	digests := make([]types.IDDigest, len(query.IDs))
	for index, id := range query.IDs {
		if err := cmp.Or(types.ValidateMemberName(query.Member), types.ValidateID(id)); err != nil {
			return nil, client.NewProblem(client.CodeInvalidRequest, "%v", err)
		}
		digests[index] = types.NewIDDigest(query.Member, id)
	}
	return digests, nil
}

// BuildLookupResponse moves the finality proofs out of the receipts, so that each appears once.
func (in *Ingress) BuildLookupResponse(lookups []client.Lookup) (*client.LookupResponse, error) {
	response, isListed := &client.LookupResponse{Lookups: lookups}, make(map[uint64]bool)
	for _, lookup := range lookups {
		receipt := lookup.Receipt
		if receipt == nil {
			continue
		}
		if !isListed[receipt.Height] {
			encoded, err := in.encodeFinality(receipt.Finality)
			if err != nil {
				return nil, err
			}
			response.Finality, isListed[receipt.Height] = append(response.Finality, encoded), true
		}
		receipt.Finality = nil
	}
	return response, nil
}
