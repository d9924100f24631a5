package client

import (
	"context"
	"fmt"
	"slices"

	"marlowe.example/marrow/types"
)

// verifyStatusesWithoutReceipt checks the outcomes of response that are expired, ID conflicts
// or refused duplicates. Each result must have one outcome per primary item, or none.
func (c *Client) verifyStatusesWithoutReceipt(ctx context.Context, current *attempt, sent []*outgoing, response *SubmitResponse) error {
	expired, conflictsByMember := expiryGroups{}, map[string][]types.RawItem{}
	current.requireHeight(response.Height)
	if err := c.verifyDuplicatePayments(ctx, current, sent, response); err != nil {
		return err
	}
	for resultIndex, result := range response.Results {
		if !slices.ContainsFunc(result.Outcomes, isExpired) && !slices.ContainsFunc(result.Outcomes, isIDConflict) {
			continue
		}
		raw := &sent[resultIndex].raw
		for index, item := range raw.PrimaryItems() {
			if member := string(item.Member); isExpired(result.Outcomes[index]) {
				expired.addID(member, string(item.ID), raw.Expiry)
			} else if isIDConflict(result.Outcomes[index]) {
				conflictsByMember[member] = append(conflictsByMember[member], item)
			}
		}
	}
	for _, conflicts := range conflictsByMember {
		for items := range slices.Chunk(conflicts, MaxIDsPerLookup) {
			if err := c.verifyIDConflicts(ctx, current, items); err != nil {
				return err
			}
		}
	}
	return c.verifyExpiries(ctx, current, response.Height, expired)
}

func isExpired(outcome Outcome) bool { return outcome.Status == types.StatusExpired }

func isIDConflict(outcome Outcome) bool {
	return outcome.Error != nil && outcome.Error.Code == CodeIDConflict
}

func buildQuery(items []types.RawItem) LookupRequest {
	query := LookupRequest{Member: string(items[0].Member)}
	for _, item := range items {
		query.IDs = append(query.IDs, string(item.ID))
	}
	return query
}

// verifyIDConflicts checks that the ID of each item has a receipt for other content.
// After a false conflict, a user would pay again under a new ID.
func (c *Client) verifyIDConflicts(ctx context.Context, current *attempt, items []types.RawItem) error {
	lookups, err := c.fetchLookups(ctx, current, buildQuery(items))
	for index, lookup := range lookups {
		if lookup.Receipt == nil || lookup.Receipt.HasItem(c.config.Genesis.Decimals, &items[index]) {
			return fmt.Errorf("%w: ID %q is reported as a conflict, but has no receipt for other content", ErrInvalidResponse, lookup.ID)
		}
	}
	return err
}

// verifyExpiredLookups checks each status expired. Without the caller's expiry it
// cannot, and replaces the status by unknown.
func (c *entryVerifier) verifyExpiredLookups(ctx context.Context, current *attempt, query LookupRequest, lookups []Lookup) error {
	expired, height := expiryGroups{}, uint64(0)
	for index := range lookups {
		switch lookup := &lookups[index]; {
		case lookup.Status != types.StatusExpired:
		case query.Expiry.IsZero():
			lookup.Status = types.StatusUnknown
		default:
			expired.addID(query.Member, lookup.ID, query.Expiry)
			height = lookup.Height
		}
	}
	return c.verifyExpiries(ctx, current, height, expired)
}
