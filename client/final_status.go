package client

import (
	"context"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"marlowe.example/marrow/types"
)

const (
	maxCrossCheckedNodes = 2
	crossCheckTimeout    = 2 * time.Second
)

// verifyExpiry checks that the block at height is final and later than expiry, so
// that no later block can have a transaction with that expiry. Absence from the earlier
// blocks has no short proof, so it also asks other nodes for the IDs of queries.
func (c *Client) verifyExpiry(ctx context.Context, current *attempt, height uint64, expiry time.Time, queries []LookupRequest) error {
	header, err := c.fetchFinalHeader(ctx, current, height)
	if err != nil {
		return err
	}
	if blockTime := c.config.Genesis.SlotEnd(header.Slot); !blockTime.After(expiry) {
		return fmt.Errorf("%w: status is expired, but block %d has time %v and the expiry is %v", ErrInvalidResponse, header.Height, blockTime, expiry)
	}
	return c.checkOtherNodes(ctx, current, queries)
}

// checkOtherNodes fails if one of the next nodes proves an outcome for an ID of queries.
// A node that does not answer in time counts as having none.
func (c *Client) checkOtherNodes(ctx context.Context, current *attempt, queries []LookupRequest) error {
	ctx, cancel := context.WithTimeout(ctx, crossCheckTimeout)
	defer cancel()
	var group errgroup.Group
	for offset := range min(maxCrossCheckedNodes, len(c.endpoints)-1) {
		other := &attempt{endpoint: c.endpoints[(slices.Index(c.endpoints, current.endpoint)+1+offset)%len(c.endpoints)]}
		group.Go(func() error {
			for _, query := range queries {
				lookups, _ := c.fetchLookups(ctx, other, query)
				if index := slices.IndexFunc(lookups, func(lookup Lookup) bool { return lookup.Receipt != nil }); index >= 0 {
					return fmt.Errorf("%w: status of ID %q is expired, but %s has its receipt", ErrInvalidResponse, lookups[index].ID, other.baseURL)
				}
			}
			return nil
		})
	}
	return group.Wait()
}

// verifyStatusesWithoutReceipt checks the outcomes of response that are expired or
// ID conflicts. Each result must have one outcome per item, or none.
func (c *Client) verifyStatusesWithoutReceipt(ctx context.Context, current *attempt, sent []*outgoing, response *SubmitResponse) error {
	var latestExpiry time.Time
	var expired, conflicts itemsByMember
	for index, result := range response.Results {
		raw := &sent[index].raw
		if expired.addItems(raw, result.Outcomes, isExpired) && raw.Expiry.After(latestExpiry) {
			latestExpiry = raw.Expiry
		}
		conflicts.addItems(raw, result.Outcomes, isIDConflict)
	}
	for _, items := range conflicts.splitChunks() {
		if err := c.verifyIDConflicts(ctx, current, items); err != nil {
			return err
		}
	}
	var queries []LookupRequest
	for _, items := range expired.splitChunks() {
		queries = append(queries, buildQuery(items))
	}
	if len(queries) == 0 {
		return nil
	}
	return c.verifyExpiry(ctx, current, response.Height, latestExpiry, queries)
}

func isExpired(outcome Outcome) bool { return outcome.Status == types.StatusExpired }

func isIDConflict(outcome Outcome) bool {
	return outcome.Error != nil && outcome.Error.Code == CodeIDConflict
}

type itemsByMember map[string][]types.RawItem

// addItems adds the items of raw whose outcomes are selected, and reports whether there was one.
func (m *itemsByMember) addItems(raw *types.RawTransaction, outcomes []Outcome, isSelected func(Outcome) bool) bool {
	if !slices.ContainsFunc(outcomes, isSelected) {
		return false
	}
	if *m == nil {
		*m = itemsByMember{}
	}
	for index, item := range raw.Items() {
		if isSelected(outcomes[index]) {
			(*m)[string(item.Member)] = append((*m)[string(item.Member)], item)
		}
	}
	return true
}

// splitChunks returns the items of one lookup request each.
func (m itemsByMember) splitChunks() (chunks [][]types.RawItem) {
	for _, items := range m {
		chunks = slices.AppendSeq(chunks, slices.Chunk(items, MaxIDsPerLookup))
	}
	return chunks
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
func (c *Client) verifyExpiredLookups(ctx context.Context, current *attempt, query LookupRequest, lookups []Lookup) error {
	expired, height := LookupRequest{Member: query.Member}, uint64(0)
	for index := range lookups {
		switch lookup := &lookups[index]; {
		case lookup.Status != types.StatusExpired:
		case query.Expiry.IsZero():
			lookup.Status = types.StatusUnknown
		default:
			expired.IDs, height = append(expired.IDs, lookup.ID), lookup.Height
		}
	}
	if len(expired.IDs) == 0 {
		return nil
	}
	return c.verifyExpiry(ctx, current, height, query.Expiry, []LookupRequest{expired})
}
