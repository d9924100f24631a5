package querycmd

import (
	"cmp"
	"context"
	"io"
	"time"

	"github.com/spf13/cobra"

	"marlowe.example/marrow/client"
	"marlowe.example/marrow/internal/cli/app"
	"marlowe.example/marrow/internal/cli/keycmd"
	"marlowe.example/marrow/internal/payment/iso20022"
	"marlowe.example/marrow/types"
)

// statementQuery selects the entries of selector with from <= block time < to.
type statementQuery struct {
	selector types.AccountSelector
	from, to time.Time
	// hasDetails is set if the output shows the details of transfers.
	hasDetails bool
	// reportUnproven gets the name of each balance without a proof.
	reportUnproven func(subject string)
}

// splitSelector returns the Account and Member fields of the client's queries.
func splitSelector(selector types.AccountSelector) (account types.Account, member string) {
	if selector.IsWildcard {
		return account, selector.Member
	}
	return selector.Account(), ""
}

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
		query := statementQuery{reportUnproven: a.PrintUnprovenNote}
		if query.selector, err = parseEntrySelector(a, arguments[0]); err != nil {
			return err
		}
		if query.from, query.to, err = times.ResolveRange(a.TimeZone); err != nil {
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
		format, err := selectStatementFormat(a, formatName, query.selector)
		if err != nil {
			return err
		}
		_, isJSON := format.(*jsonStatement)
		query.hasDetails = isJSON || len(keys) > 0
		return a.CallNodes(ctx, func(ctx context.Context, c *app.Connection) error {
			if err := a.SelectReadTrust(ctx, c); err != nil {
				return err
			}
			if formatName == formatCamt053 {
				options := iso20022.StatementOptions{Currency: currency, TimeZone: cmp.Or(a.TimeZone, time.UTC)}
				reader, err := newDetailsReader(ctx, c, query.selector.Member, keys)
				if err != nil {
					return err
				}
				defer reader.printFailures(&a.Printer)
				return app.WriteBuffered(a, func(output io.Writer) error {
					return writeCamtStatement(ctx, c, query, options, reader, output)
				})
			}
			c.PrintsDisputed = true
			return app.WriteBuffered(a, func(output io.Writer) error { return streamStatement(ctx, c, query, format, output) })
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

func selectStatementFormat(a *app.App, name string, selector types.AccountSelector) (statementFormat, error) {
	switch {
	case name == "json" || (name == "" && a.IsJSON):
		return new(jsonStatement), nil
	case a.IsJSON:
		return nil, app.NewUsageError("--json contradicts the format %s", name)
	case name == "csv":
		return csvStatement{isTerminal: a.IsTerminal, timeZone: a.TimeZone}, nil
	}
	return tableStatement{selector, a.TimeZone}, nil
}

// streamStatement writes no closing balance unless the stream has ended and the statement passes verification.
func streamStatement(ctx context.Context, c *app.Connection, query statementQuery, format statementFormat, output io.Writer) error {
	request := client.StatementQuery{From: query.from, To: query.to, ProvesAbsentDetails: query.hasDetails}
	request.Account, request.Member = splitSelector(query.selector)
	closing, err := c.ReadStatement(ctx, request, func(opening *client.StatementOpening) error {
		if !opening.IsProven {
			query.reportUnproven("The opening balance")
		}
		return format.writeOpening(output, opening)
	}, func(entry *client.Entry) error {
		// A slow reader of the output, such as a pager, is not a timeout.
		c.Timer.Stop()
		defer c.ResetTimeout()
		return format.writeEntry(output, entry)
	})
	if err != nil {
		return err
	}
	if !closing.IsProven {
		query.reportUnproven("The closing balance")
	}
	return format.writeClosing(output, closing)
}
