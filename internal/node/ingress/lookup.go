package ingress

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"marlowe.example/marrow/apitypes"
	"marlowe.example/marrow/internal/storage/history"
	"marlowe.example/marrow/types"
)

// readOutcomes returns the first outcomes that can be proven, keyed by the index of their ID.
func (in *Ingress) readOutcomes(ctx context.Context, result *searchResult) (map[int]*history.Outcome, error) {
	if len(result.positions)+len(result.peerReceipts) == 0 {
		return nil, nil
	}
	local, err := in.config.History.ReadOutcomes(ctx, result.positions)
	if err != nil {
		return nil, err
	}
	outcomes := make(map[int]*history.Outcome, len(local))
	for position, index := range result.localIndexes {
		outcomes[index] = &local[position]
	}
	for index, receipt := range result.peerReceipts {
		if outcomes[index], err = convertReceipt(receipt, in.config.Genesis.Decimals); err != nil {
			return nil, err
		}
	}
	return outcomes, nil
}

func convertReceipt(receipt *types.Receipt, decimals uint8) (*history.Outcome, error) {
	code, codeErr := receipt.ParseOutcome()
	leaf, leafErr := receipt.HashOutcome(decimals)
	converted := &history.Outcome{Position: history.Position{Height: receipt.Height, Index: receipt.Index}, Code: code, Leaf: leaf, Finality: receipt.Finality}
	converted.Item.Key, converted.Item.Terms = &receipt.Key, receipt.Terms
	for _, sibling := range receipt.Path {
		converted.Path = append(converted.Path, sibling)
	}
	return converted, cmp.Or(codeErr, leafErr)
}

// searchCompleteHistory is searchHistory that fails unless it can prove each outcome. getID names the ID at an index.
func (in *Ingress) searchCompleteHistory(ctx context.Context, ids searchedIDs, getID func(index int) string) (searchResult, error) {
	result, err := in.searchHistory(ctx, ids)
	switch {
	case err != nil:
	case result.unknownProblem != nil:
		err = result.unknownProblem
	case len(result.prunedHeights) > 0:
		index := slices.Min(slices.Collect(maps.Keys(result.prunedHeights)))
		err = newPrunedProblem(getID(index), result.prunedHeights[index])
	}
	return result, err
}

// Lookup returns the statuses and latest receipts of a member's IDs.
func (in *Ingress) Lookup(ctx context.Context, query *apitypes.LookupRequest) ([]apitypes.Lookup, error) {
	digests, err := hashQuery(query)
	if err != nil {
		return nil, err
	}
	// The table comes first: an ID that leaves it afterwards is then in history.
	statuses := in.readPendingStatuses(digests)
	result, err := in.searchCompleteHistory(ctx, newMemberSearch(query.Member, digests), func(index int) string { return query.IDs[index] })
	if err != nil {
		return nil, err
	}
	local, err := in.config.History.ReadReceipts(ctx, result.positions)
	if err != nil {
		return nil, err
	}
	lookups := make([]apitypes.Lookup, len(digests))
	for position, index := range result.localIndexes {
		lookups[index].Receipt = local[position]
	}
	for index := range lookups {
		lookup := apitypes.Lookup{AtBlock: result.at, ID: query.IDs[index], Status: statuses[index], Receipt: cmp.Or(result.peerReceipts[index], lookups[index].Receipt)}
		switch {
		case lookup.Receipt != nil:
			lookup.Status = lookup.Receipt.Status
		case lookup.Status == types.StatusPending || query.Expiry.IsZero():
		case result.at.BlockTime.After(query.Expiry):
			lookup.Status = types.StatusExpired
		default:
			// Whatever expired on this node, the caller's transaction is not known to have.
			lookup.Status = types.StatusUnknown
		}
		lookups[index] = lookup
	}
	return lookups, in.addFinalReceipts(ctx, query.Member, lookups)
}

// hashQuery validates query and returns the digests of its IDs.
func hashQuery(query *apitypes.LookupRequest) ([]types.IDDigest, error) {
	if len(query.IDs) > apitypes.MaxIDsPerLookup {
		return nil, apitypes.NewProblem(apitypes.CodeTooLarge, "request has %d IDs, the limit is %d", len(query.IDs), apitypes.MaxIDsPerLookup)
	}
	digests := make([]types.IDDigest, len(query.IDs))
	for index, id := range query.IDs {
		if err := cmp.Or(types.ValidateMemberName(query.Member), types.ValidateID(id)); err != nil {
			return nil, apitypes.NewProblem(apitypes.CodeInvalidRequest, "%v", err)
		}
		digests[index] = types.NewIDDigest(query.Member, id)
	}
	return digests, nil
}

// BuildLookupResponse moves the finality proofs out of the receipts, so that each appears once.
func (in *Ingress) BuildLookupResponse(lookups []apitypes.Lookup) (*apitypes.LookupResponse, error) {
	response, isListed := &apitypes.LookupResponse{Lookups: lookups}, make(map[uint64]bool)
	var receipts []*types.Receipt
	for index := range lookups {
		receipts = append(receipts, lookups[index].ListReceipts()...)
	}
	for _, receipt := range receipts {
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
