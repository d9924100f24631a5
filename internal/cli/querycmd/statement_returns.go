package querycmd

import (
	"context"

	"marlowe.example/marrow/client"
	"marlowe.example/marrow/internal/cli/app"
	"marlowe.example/marrow/internal/payment/returns"
	"marlowe.example/marrow/types"
)

// findReturnedID returns the ID of the payment that entry returns, or "".
func findReturnedID(ctx context.Context, c *app.Connection, entry *client.Entry) (string, error) {
	lookUp := func(ctx context.Context, query client.LookupRequest) ([]client.Lookup, error) {
		// streamStatement stops the timer while it writes an entry.
		c.ResetTimeout()
		// A lookup can rest on a disputed block although the entry does not. Only undisputed receipts count.
		lookups, err := c.AcceptDisputes().LookupOutcomes(ctx, query)
		for index := range lookups {
			if lookups[index].IsDisputed {
				lookups[index].Status, lookups[index].Receipt = types.StatusUnknown, nil
			}
		}
		return lookups, err
	}
	claim, err := returns.ConfirmEntry(ctx, lookUp, c.Config.Genesis.Decimals, entry)
	return claim.OriginalID, err
}
