package querycmd

import (
	"context"
	"slices"

	"marlowe.example/marrow/client"
	"marlowe.example/marrow/internal/cli/app"
	"marlowe.example/marrow/types"
)

// maxReturnAttempts bounds the lookups for one entry.
const maxReturnAttempts = 100

// findReturnedID returns the ID of the payment that entry returns, or "". Any member can send the ID and the memo
// of a return, so the entry must reverse a settled payment, and be the first attempt that was not rejected.
func findReturnedID(ctx context.Context, c *app.Connection, entry *client.Entry) (string, error) {
	claimed := types.Transfer{ID: entry.ID, From: entry.From, To: entry.To, Memo: entry.Memo}
	originalID, isClaimed := claimed.ParseReturn()
	if !isClaimed || types.ValidateID(originalID) != nil {
		return "", nil //nolint:nilerr // No payment has an invalid ID.
	}
	// streamStatement stops the timer while it writes an entry.
	c.ResetTimeout()
	// A lookup can rest on a disputed block although the entry does not. Only undisputed receipts count below.
	accepting := c.AcceptDisputes()
	lookups, err := accepting.LookupOutcomes(ctx, client.LookupRequest{Member: entry.To.Member, IDs: []string{originalID}})
	if err != nil || lookups[0].Status != types.StatusSettled {
		return "", app.IgnorePruned(err)
	}
	receipt := lookups[0].Receipt
	if receipt.From != entry.To || receipt.To != entry.From || receipt.Amount != entry.Amount ||
		receipt.Height > entry.Height {
		return "", nil
	}
	original, earlier := types.Transfer{ID: originalID, From: entry.To}, client.LookupRequest{Member: entry.From.Member}
	for len(earlier.IDs) < maxReturnAttempts {
		if id := types.NewReturn(original, len(earlier.IDs)+1).ID; id != entry.ID {
			earlier.IDs = append(earlier.IDs, id)
			continue
		}
		lookups, err = accepting.LookupOutcomes(ctx, earlier)
		maySettle := func(lookup client.Lookup) bool { return lookup.Status != types.StatusRejected || lookup.IsDisputed }
		if err == nil && !slices.ContainsFunc(lookups, maySettle) {
			return originalID, nil
		}
		break
	}
	return "", app.IgnorePruned(err)
}
