package querycmd

import (
	"cmp"
	"context"
	"io"
	"time"

	"github.com/spf13/cobra"

	"marlowe.example/marrow/internal/cli/app"
	"marlowe.example/marrow/internal/cli/keycmd"
	"marlowe.example/marrow/internal/payment/iso20022"
	"marlowe.example/marrow/internal/payment/statement"
	"marlowe.example/marrow/types"
)

// parseEntrySelector notes that a member's name alone does not select all its entries.
func parseEntrySelector(a *app.App, text string) (types.AccountSelector, error) {
	selector, err := parseSelectorArgument(text)
	if err == nil && text == selector.Member {
		a.PrintNote("Reading only account %v; '%v' selects all accounts.", selector, types.SelectMember(text))
	}
	return selector, err
}

func NewStatementCommand(a *app.App) *cobra.Command {
	var times app.TimeRangeFlags
	var formatName, currency string
	var isCSV bool
	var keyPaths []string
	const summary = "Print the opening balance, entries and closing balance of an account, or of all in 'MEMBER/*'"
	command := a.NewCommand("statement ACCOUNT", summary, func(ctx context.Context, arguments []string) (err error) {
		query := statement.Query{ReportUnproven: a.PrintUnprovenNote}
		if query.Selector, err = parseEntrySelector(a, arguments[0]); err != nil {
			return err
		}
		if query.From, query.To, err = times.ResolveRange(a.TimeZone); err != nil {
			return err
		}
		if isCSV {
			formatName = "csv"
		}
		if (currency != "" || keyPaths != nil) && formatName != formatCamt053 {
			return app.NewUsageError("--currency and --key need --format %s", formatCamt053)
		}
		keys, err := keycmd.ReadDecryptionKeys(keyPaths)
		if err != nil {
			return err
		}
		format, err := selectStatementFormat(a, formatName, query.Selector)
		if err != nil {
			return err
		}
		_, isJSON := format.(*statement.JSON)
		query.HasDetails = isJSON || len(keys) > 0
		return a.CallNodes(ctx, func(ctx context.Context, c *app.Connection) error {
			if err := a.SelectReadTrust(ctx, c); err != nil {
				return err
			}
			query.ReadCurrent = c.ReadQuery
			query.Client, query.PauseTimeout = c.Client, func() func() {
				c.Timer.Stop()
				return c.ResetTimeout
			}
			if formatName == formatCamt053 {
				options := iso20022.StatementOptions{Currency: currency, TimeZone: cmp.Or(a.TimeZone, time.UTC)}
				reader, err := newDetailsReader(ctx, c, query.Selector.Member, keys)
				if err != nil {
					return err
				}
				defer printDetailsFailures(&a.Printer, reader)
				return app.WriteBuffered(a, func(output io.Writer) error {
					return writeCamtStatement(ctx, c, query, options, reader, output)
				})
			}
			c.PrintsDisputed = true
			return app.WriteBuffered(a, func(output io.Writer) error { return query.WriteStatement(ctx, format, output) })
		})
	})
	times.AddFlags(command)
	a.AddTimeZoneFlag(command)
	app.AddChoiceFlag(command, &formatName, "format", "output `FORMAT`", "table", "csv", "json", formatCamt053)
	app.AddCurrencyFlag(command, &currency)
	keycmd.AddDecryptionKeysFlag(command, &keyPaths, "key", ", for the parties and remittance texts")
	command.Flags().BoolVar(&isCSV, "csv", false, "the same as --format csv")
	command.MarkFlagsMutuallyExclusive("csv", "format")
	return command
}

func selectStatementFormat(a *app.App, name string, selector types.AccountSelector) (statement.Format, error) {
	switch {
	case name == "json" || (name == "" && a.IsJSON):
		return new(statement.JSON), nil
	case a.IsJSON:
		return nil, app.NewUsageError("--json contradicts the format %s", name)
	case name == "csv":
		return csvStatement{isTerminal: a.IsTerminal, timeZone: a.TimeZone}, nil
	}
	return tableStatement{selector, a.TimeZone}, nil
}
