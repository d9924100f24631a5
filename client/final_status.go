package client

import (
	"context"
	"fmt"
	"slices"
	"time"

	"marlowe.example/marrow/types"
)

// verifyExpiry checks that the block at height is final and later than expiry, so
// that no later block can have a transaction with that expiry.
func (c *Client) verifyExpiry(ctx context.Context, current *attempt, height uint64, expiry time.Time) error {
	header, err := c.fetchFinalHeader(ctx, current, height)
	if err != nil {
		return err
	}
	if blockTime := c.config.Genesis.SlotEnd(header.Slot); !blockTime.After(expiry) {
		return fmt.Errorf("%w: status is expired, but block %d has time %v and the expiry is %v", ErrInvalidResponse, header.Height, blockTime, expiry)
	}
	return nil
}

// verifyStatusesWithoutReceipt checks the outcomes of response that are expired or
// ID conflicts. Each result must have one outcome per item, or none.
func (c *Client) verifyStatusesWithoutReceipt(ctx context.Context, current *attempt, sent []*outgoing, response *SubmitResponse) error {
	var latestExpiry *time.Time
	var conflicts map[string][]types.RawItem
	for index, result := range response.Results {
		raw := &sent[index].raw
		if slices.ContainsFunc(result.Outcomes, isExpired) && (latestExpiry == nil || raw.Expiry.After(*latestExpiry)) {
			latestExpiry = &raw.Expiry
		}
		if slices.ContainsFunc(result.Outcomes, isIDConflict) {
			conflicts = addConflictingItems(conflicts, raw, result.Outcomes)
		}
	}
	for member, items := range conflicts {
		if err := c.verifyIDConflicts(ctx, current, member, items); err != nil {
			return err
		}
	}
	if latestExpiry == nil {
		return nil
	}
	return c.verifyExpiry(ctx, current, response.Height, *latestExpiry)
}

func isExpired(outcome Outcome) bool { return outcome.Status == types.StatusExpired }

func isIDConflict(outcome Outcome) bool {
	return outcome.Error != nil && outcome.Error.Code == CodeIDConflict
}

func addConflictingItems(itemsByMember map[string][]types.RawItem, raw *types.RawTransaction, outcomes []Outcome) map[string][]types.RawItem {
	if itemsByMember == nil {
		itemsByMember = make(map[string][]types.RawItem)
	}
	for index, item := range raw.Items() {
		if isIDConflict(outcomes[index]) {
			itemsByMember[string(item.Member)] = append(itemsByMember[string(item.Member)], item)
		}
	}
	return itemsByMember
}

// verifyIDConflicts checks that the ID of each item has a receipt for other content.
// After a false conflict, a user would pay again under a new ID.
func (c *Client) verifyIDConflicts(ctx context.Context, current *attempt, member string, items []types.RawItem) error {
	for chunk := range slices.Chunk(items, MaxIDsPerLookup) {
		query := LookupRequest{Member: member}
		for _, item := range chunk {
			query.IDs = append(query.IDs, string(item.ID))
		}
		lookups, err := c.fetchLookups(ctx, current, query)
		if err != nil {
			return err
		}
		for index, lookup := range lookups {
			if lookup.Receipt == nil || lookup.Receipt.HasItem(c.config.Genesis.Decimals, &chunk[index]) {
				return fmt.Errorf("%w: ID %q is reported as a conflict, but has no receipt for other content", ErrInvalidResponse, lookup.ID)
			}
		}
	}
	return nil
}

// verifyExpiredLookups checks each status expired. Without the caller's expiry it
// cannot, and replaces the status by unknown.
func (c *Client) verifyExpiredLookups(ctx context.Context, current *attempt, expiry time.Time, lookups []Lookup) error {
	var expired *Lookup
	for index := range lookups {
		switch lookup := &lookups[index]; {
		case lookup.Status != types.StatusExpired:
		case expiry.IsZero():
			lookup.Status = types.StatusUnknown
		default:
			expired = lookup
		}
	}
	if expired == nil {
		return nil
	}
	return c.verifyExpiry(ctx, current, expired.Height, expiry)
}
