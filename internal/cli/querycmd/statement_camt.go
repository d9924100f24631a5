package querycmd

import (
	"cmp"
	"context"
	"io"

	"marlowe.example/marrow/client"
	"marlowe.example/marrow/internal/cli/app"
	"marlowe.example/marrow/internal/payment/iso20022"
	"marlowe.example/marrow/internal/payment/statement"
)

const formatCamt053 = "camt.053"

// writeCamtStatement fails on a disputed statement, which the format cannot mark.
func writeCamtStatement(
	ctx context.Context, c *app.Connection, query statement.Query, options iso20022.StatementOptions, reader *statement.DetailsReader, output io.Writer,
) (err error) {
	if c.Config.Genesis == nil {
		// Entries are the node's claim anyway, so its genesis suffices to look up the originals of returns.
		if c.Config.Genesis, err = c.GetGenesis(ctx); err != nil {
			return err
		}
		c.Config.SkipsEntryProofs = true
		verifying, err := client.New(c.Config)
		if err != nil {
			return err
		}
		query.Client = verifying
	}
	genesis := c.Config.Genesis
	if options.Currency, err = app.ResolveCurrency(options.Currency, genesis); err != nil || options.Currency == "" {
		return cmp.Or(err, app.NewUsageError("%s needs a currency, but the genesis names none: pass --currency CODE", formatCamt053))
	}
	return query.WriteCamt(ctx, genesis, options, reader, output)
}
