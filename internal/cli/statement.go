package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"marlowe.example/marrow/client"
	"marlowe.example/marrow/types"
)

func (a *app) newStatementCommand() *cobra.Command {
	var query client.StatementQuery
	var formatName string
	var isCSV bool
	command := a.newCommand("statement ACCOUNT", "Print the opening balance, the entries with a running balance, and the closing balance", func(ctx context.Context, arguments []string) (err error) {
		if query.Account, err = parseAccountArgument("ACCOUNT", arguments[0]); err != nil {
			return err
		}
		if !query.To.IsZero() && query.From.After(query.To) {
			return newUsageError("--from %s is after --to %s", formatTime(query.From), formatTime(query.To))
		}
		if isCSV {
			formatName = "csv"
		}
		format, err := a.selectStatementFormat(formatName)
		if err != nil {
			return err
		}
		return a.callNodes(ctx, func(ctx context.Context, c *connection) error {
			return writeBuffered(a, func(output io.Writer) error { return c.streamStatement(ctx, query, format, output) })
		})
	})
	addTimeFlag(command, &query.From, "from", "first block time, inclusive")
	addTimeFlag(command, &query.To, "to", "last block time, exclusive")
	addChoiceFlag(command, &formatName, "format", "output `FORMAT`", "table", "csv", "json")
	command.Flags().BoolVar(&isCSV, "csv", false, "the same as --format csv")
	command.MarkFlagsMutuallyExclusive("csv", "format")
	return command
}

func (a *app) selectStatementFormat(name string) (statementFormat, error) {
	switch {
	case name == "json" || name == "" && a.isJSON:
		return new(jsonStatement), nil
	case a.isJSON:
		return nil, newUsageError("--json contradicts the format %s", name)
	case name == "csv":
		return csvStatement{isTerminal: a.isTerminal}, nil
	}
	return new(tableStatement), nil
}

// streamStatement writes no closing balance unless the statement is whole and reconciles.
func (c *connection) streamStatement(ctx context.Context, query client.StatementQuery, format statementFormat, output io.Writer) error {
	balance := runningBalance{account: query.Account}
	closing, err := c.ReadStatement(ctx, query, func(opening *client.StatementOpening) error {
		return cmp.Or(balance.setOpening(opening.OpeningBalance), format.writeOpening(output, opening))
	}, func(entry *client.Entry) error {
		// A slow reader of the output, such as a pager, is not a timeout.
		c.timer.Stop()
		defer c.resetTimeout()
		if err := balance.applyEntry(entry); err != nil {
			return fmt.Errorf("entry %s: %w", entry.Cursor, err)
		}
		return format.writeEntry(output, entry)
	})
	if err == nil {
		err = balance.checkBalance(closing.ClosingBalance)
	}
	if err != nil {
		return err
	}
	return format.writeClosing(output, closing)
}

// runningBalance recomputes a statement's balances from its entries.
type runningBalance struct {
	account  types.Account
	decimals uint8
	amount   uint64
}

func (b *runningBalance) setOpening(balance string) (err error) {
	b.decimals = types.CountDecimals(balance)
	b.amount, err = types.ParseAmount(balance, b.decimals)
	return err
}

func (b *runningBalance) applyEntry(entry *client.Entry) error {
	amount, err := types.ParseAmount(entry.Amount, b.decimals)
	if entry.From == b.account {
		b.amount -= amount
	}
	if entry.To == b.account {
		b.amount += amount
	}
	return errors.Join(err, b.checkBalance(entry.Balance))
}

func (b *runningBalance) checkBalance(reported string) error {
	if expected := types.FormatAmount(b.amount, b.decimals); reported != expected {
		return fmt.Errorf("the statement does not reconcile: the node reports the balance %.48q, but the entries give %s; use another --node", reported, expected)
	}
	return nil
}
