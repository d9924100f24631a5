package client

import (
	"context"
	"fmt"
	"slices"

	"marlowe.example/marrow/types"
)

// verifyDuplicatePayments checks the outcomes of response whose errors name a secondary ID.
// After a false duplicate, a user would take an unpaid transfer for paid.
func (c *Client) verifyDuplicatePayments(
	ctx context.Context, current *attempt, sent []*outgoing, response *SubmitResponse,
) error {
	duplicatesByMember := map[string][]types.Transfer{}
	for resultIndex, result := range response.Results {
		if !slices.ContainsFunc(result.Outcomes, isCausedBySecondaryID) {
			continue
		}
		transfers := sent[resultIndex].raw.DecodeTransfers()
		for index, outcome := range result.Outcomes {
			switch {
			case !isCausedBySecondaryID(outcome):
			case index >= len(transfers) || transfers[index].CountItems() == 1:
				const format = "%w: ID %q has the error %s, but no secondary ID"
				return fmt.Errorf(format, ErrInvalidResponse, outcome.ID, outcome.Error.Code)
			case outcome.Error.Code == CodeDuplicatePayment:
				member := transfers[index].From.Member
				duplicatesByMember[member] = append(duplicatesByMember[member], transfers[index])
			}
		}
	}
	for _, duplicates := range duplicatesByMember {
		for transfers := range slices.Chunk(duplicates, MaxIDsPerLookup/types.MaxSecondaryIDs) {
			if err := c.verifyUsedSecondaryIDs(ctx, current, transfers); err != nil {
				return err
			}
		}
	}
	return nil
}

func isCausedBySecondaryID(outcome Outcome) bool {
	return outcome.Error != nil && (outcome.Error.Code == CodeDuplicatePayment || outcome.Error.Code == CodePruned)
}

// verifyUsedSecondaryIDs checks that another item has used a secondary ID of each of one member's transfers.
func (c *Client) verifyUsedSecondaryIDs(ctx context.Context, current *attempt, transfers []types.Transfer) error {
	query := LookupRequest{Member: transfers[0].From.Member}
	for _, transfer := range transfers {
		query.IDs = append(query.IDs, transfer.SecondaryIDs.List()...)
	}
	lookups, err := c.fetchLookups(ctx, current, query)
	if err != nil {
		return err
	}
	for _, transfer := range transfers {
		idCount := len(transfer.SecondaryIDs.List())
		isUsedByOther := func(lookup Lookup) bool { return lookup.Receipt != nil && lookup.Receipt.ID != transfer.ID }
		if !slices.ContainsFunc(lookups[:idCount], isUsedByOther) {
			const format = "%w: ID %q is reported as a duplicate, but no other item has a receipt for its secondary IDs"
			return fmt.Errorf(format, ErrInvalidResponse, transfer.ID)
		}
		lookups = lookups[idCount:]
	}
	return nil
}
