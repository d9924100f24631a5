package client

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"slices"

	"marlowe.example/marrow/types"
)

// GetOutcome returns the status of a member's ID. Its receipt, if any, is the latest one, is verified
// and has the steps for offline use. For a secondary ID, it shows the payment that has used it.
// A receipt with an open status proves that the payment was open, and not that it still is.
func (c *Client) GetOutcome(ctx context.Context, member, id string) (*Lookup, error) {
	lookups, err := c.LookupOutcomes(ctx, LookupRequest{Member: member, IDs: []string{id}})
	if err != nil {
		return nil, err
	}
	for _, receipt := range lookups[0].ListReceipts() {
		if err := c.AttachEras(ctx, receipt); err != nil {
			return nil, err
		}
	}
	return &lookups[0], nil
}

// LookupOutcomes returns the statuses of any number of IDs, in order. The
// receipts are verified, and have finality proofs but no steps.
func (c *Client) LookupOutcomes(ctx context.Context, query LookupRequest) ([]Lookup, error) {
	if c.config.Genesis == nil {
		return nil, ErrNoGenesis
	}
	lookups := make([]Lookup, 0, len(query.IDs))
	for query.IDs = range slices.Chunk(query.IDs, MaxIDsPerLookup) {
		err := c.retry(ctx, func(current *attempt) error {
			page, err := c.fetchLookups(ctx, current, query)
			lookups = append(lookups, page...)
			return err
		})
		if err != nil {
			return nil, err
		}
	}
	return lookups, nil
}

// fetchLookups makes one lookup request, and returns its verified answers.
func (c *entryVerifier) fetchLookups(ctx context.Context, current *attempt, query LookupRequest) ([]Lookup, error) {
	body, err := json.Marshal(query)
	if err != nil {
		return nil, permanentError{err}
	}
	response, err := fetchJSON[LookupResponse](ctx, c.nodePool, current, request{path: "/v1/outcomes", body: body, isUnproven: true})
	if err == nil {
		err = c.checkDispute(current)
	}
	if err == nil {
		err = c.verifyLookups(ctx, current, query, response)
	}
	if err != nil {
		return nil, err
	}
	return response.Lookups, nil
}

// verifyLookups checks that response answers query, and sets its receipts' finality proofs.
func (c *entryVerifier) verifyLookups(ctx context.Context, current *attempt, query LookupRequest, response *LookupResponse) error {
	if len(response.Lookups) != len(query.IDs) {
		return fmt.Errorf("%w: %d outcomes for %d IDs", ErrInvalidResponse, len(response.Lookups), len(query.IDs))
	}
	verified, err := c.verifyFinalityList(ctx, current, len(response.Finality), func(index int) []byte { return response.Finality[index] })
	if err != nil {
		return err
	}
	proofs := make(map[uint64]*types.FinalityProof)
	for _, proof := range verified {
		proofs[proof.ProvenHeader().Height] = proof
	}
	for index := range response.Lookups {
		if err := c.verifyLookup(&response.Lookups[index], query.Member, query.IDs[index], proofs); err != nil {
			return markInvalid(err)
		}
	}
	return c.verifyExpiredLookups(ctx, current, query, response.Lookups)
}

// verifyLookup checks that lookup answers for id of member. proofs are verified, and keyed by height.
func (c *entryVerifier) verifyLookup(lookup *Lookup, member, id string, proofs map[uint64]*types.FinalityProof) error {
	latest, idReceipt := lookup.Receipt, cmp.Or(lookup.SecondaryReceipt, lookup.Receipt)
	needsNoReceipt := lookup.Status == types.StatusUnknown || lookup.Status == types.StatusPending || lookup.Status == types.StatusExpired
	if idReceipt == nil && lookup.ID == id && needsNoReceipt {
		return nil
	}
	if latest == nil || lookup.ID != id || idReceipt.GetProvenID() != id || latest.Status != lookup.Status {
		return fmt.Errorf("the outcome of ID %q has no matching receipt and finality proof", id)
	}
	for _, receipt := range lookup.ListReceipts() {
		if receipt.Member != member || proofs[receipt.Height] == nil {
			return fmt.Errorf("the outcome of ID %q has no matching receipt and finality proof", id)
		}
		receipt.Finality, receipt.Eras, receipt.Steps = proofs[receipt.Height], nil, nil
		if err := receipt.CheckInclusion(c.config.Genesis, receipt.Finality.ProvenHeader()); err != nil {
			return err
		}
	}
	if idReceipt != latest && (!idReceipt.Status.IsOpen() || latest.FirstHeight != idReceipt.Height || latest.ID != idReceipt.ID) {
		return fmt.Errorf("the receipt for the secondary ID %q is not the final one of payment %q", id, idReceipt.ID)
	}
	return nil
}
