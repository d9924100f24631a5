package querycmd

import (
	"context"

	"marlowe.example/marrow/client/details"
	"marlowe.example/marrow/internal/cli/app"
	"marlowe.example/marrow/internal/payment/statement"
	"marlowe.example/marrow/types"
)

func newDetailsReader(
	ctx context.Context, c *app.Connection, name string, keys []*details.Key,
) (*statement.DetailsReader, error) {
	if name == types.DepositMember { // It is not in the registry, and has no key handovers.
		return &statement.DetailsReader{Keyring: details.NewKeyringWithKeys(keys, nil)}, nil
	}
	// Decryption authenticates a handover, so one from either branch of a fork is safe.
	member, err := c.AcceptDisputes().GetMember(ctx, name)
	if err != nil {
		return nil, err
	}
	return &statement.DetailsReader{Keyring: details.NewKeyringWithKeys(keys, member.KeyHandovers)}, nil
}

func printDetailsFailures(p *app.Printer, r *statement.DetailsReader) {
	if r.MissingKeyCount > 0 {
		p.PrintNote("%d entries lack their parties and remittance text, which are encrypted. "+
			"Pass --key with the decryption key or the owner key of their time, or with one of its holders' keys.", r.MissingKeyCount)
	}
	if r.MalformedCount > 0 {
		p.PrintNote("%d entries have malformed details: ask their payers for the parties.", r.MalformedCount)
	}
}
