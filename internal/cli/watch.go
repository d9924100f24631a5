package cli

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"

	"github.com/spf13/cobra"

	"marlowe.example/marrow/client"
	"marlowe.example/marrow/types"
)

func (a *app) newWatchCommand() *cobra.Command {
	var cursor string
	const summary = "Follow the finalized entries of an account, or of all in 'MEMBER/*', until Ctrl-C or --timeout"
	command := a.newCommand("watch ACCOUNT", summary, func(ctx context.Context, arguments []string) error {
		selector, err := a.parseEntrySelector(arguments[0])
		if err != nil {
			return err
		}
		return a.callNodes(ctx, func(ctx context.Context, c *connection) error { return a.watchEntries(ctx, c, selector, cursor) })
	})
	command.Flags().StringVar(&cursor, "cursor", "", "start after this entry's `CURSOR`, or 'latest' for only new entries (default the first entry)")
	a.addTimeZoneFlag(command)
	return command
}

func (a *app) watchEntries(ctx context.Context, c *connection, selector types.AccountSelector, cursor string) error {
	if err := a.selectReadTrust(ctx, c); err != nil {
		return err
	}
	query := client.EntryQuery{Cursor: cmp.Or(cursor, client.CursorLatest), Limit: 1, ProvesAbsentDetails: a.isJSON}
	query.Account, query.Member = splitSelector(selector)
	c.printsDisputed = true
	// A wrong account or cursor must fail before any output, and a node that serves no reads must time out.
	if _, err := c.ListEntries(ctx, query); err != nil {
		return err
	}
	c.isTimeoutFixed.Store(true)
	if query.Cursor = cursor; a.timeout == 0 {
		c.timer.Stop()
	}
	printEntry := func(entry *client.Entry) error { return json.NewEncoder(a).Encode(entry) }
	if !a.isJSON {
		table := tableStatement{selector, a.timeZone}
		printEntry = func(entry *client.Entry) error { return table.writeEntry(a, entry) }
		if err := table.writeHeader(a, ""); err != nil {
			return err
		}
	}
	if err := c.WatchEntries(ctx, query, printEntry); !errors.Is(err, context.Canceled) {
		return err
	}
	return nil
}
