package cli

import (
	"context"
	"encoding/json"
	"errors"

	"github.com/spf13/cobra"

	"marlowe.example/marrow/client"
)

func (a *app) newWatchCommand() *cobra.Command {
	var query client.EntryQuery
	command := a.newCommand("watch ACCOUNT", "Follow an account's finalized entries, until Ctrl-C or --timeout", func(ctx context.Context, arguments []string) (err error) {
		if query.Account, err = parseAccountArgument("ACCOUNT", arguments[0]); err != nil {
			return err
		}
		return a.callNodes(ctx, func(ctx context.Context, c *connection) error { return a.watchEntries(ctx, c, query) })
	})
	command.Flags().StringVar(&query.Cursor, "cursor", "", "start after this entry's `CURSOR`, or 'latest' for only new entries (default the first entry)")
	return command
}

func (a *app) watchEntries(ctx context.Context, c *connection, query client.EntryQuery) error {
	// A misspelled account must fail, not wait for ever.
	if _, err := c.GetBalance(ctx, query.Account); err != nil {
		return err
	}
	if a.timeout == 0 {
		c.timer.Stop()
	}
	printEntry := func(entry *client.Entry) error { return json.NewEncoder(a).Encode(entry) }
	if !a.isJSON {
		table := tableStatement{account: query.Account}
		printEntry = func(entry *client.Entry) error { return table.writeEntry(a, entry) }
		if err := writeEntryHeader(a, ""); err != nil {
			return err
		}
	}
	if err := c.WatchEntries(ctx, query, printEntry); !errors.Is(err, context.Canceled) {
		return err
	}
	return nil
}
