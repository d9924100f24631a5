package querycmd

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"

	"github.com/spf13/cobra"

	"marlowe.example/marrow/client"
	"marlowe.example/marrow/client/details"
	"marlowe.example/marrow/internal/cli/app"
	"marlowe.example/marrow/internal/cli/keycmd"
	"marlowe.example/marrow/internal/payment/statement"
	"marlowe.example/marrow/types"
)

func NewWatchCommand(a *app.App) *cobra.Command {
	var cursor string
	var keyReferences []string
	var hasNotices bool
	var command *cobra.Command
	const summary = "Follow the finalized entries of an account, or of all in 'MEMBER/*', until Ctrl-C or --timeout"
	command = a.NewCommand("watch ACCOUNT", summary, func(ctx context.Context, arguments []string) error {
		selector, err := parseEntrySelector(a, arguments[0])
		if err != nil {
			return err
		}
		if !command.Flags().Changed("notices") {
			// A program that takes each line for a movement of money must not get a hold.
			hasNotices = !a.IsJSON
		}
		keys, err := keycmd.ReadDecryptionKeys(keyReferences)
		if err != nil {
			return err
		}
		return a.CallNodes(ctx, func(ctx context.Context, c *app.Connection) error {
			return WatchEntries(ctx, a, c, selector, cursor, hasNotices, keys...)
		})
	})
	command.Flags().BoolVar(&hasNotices, "notices", false,
		"also show holds, queued payments and recalls, which move no money (default true without --json)")
	command.Flags().StringVar(&cursor, "cursor", "", "start after this entry's `CURSOR`, or 'latest' for only new entries (default the first entry)")
	keycmd.AddDecryptionKeysFlag(command, &keyReferences, "key", ", for the parties and remittance texts")
	a.AddTimeZoneFlag(command)
	return command
}

func WatchEntries(
	ctx context.Context, a *app.App, c *app.Connection, selector types.AccountSelector, cursor string, hasNotices bool, keys ...*details.Key,
) (err error) {
	if err := a.SelectReadTrust(ctx, c); err != nil {
		return err
	}
	query := client.EntryQuery{Cursor: cmp.Or(cursor, client.CursorLatest), Limit: 1, ProvesAbsentDetails: a.IsJSON || len(keys) > 0}
	query.Account, query.Member = statement.SplitSelector(selector)
	c.PrintsDisputed = true
	// A wrong account or cursor must fail before any output, and a node that serves no reads must time out.
	list, watch := c.ListEntries, c.WatchEntries
	if hasNotices && c.Status.MinClientVersion.Rules().HasOpenPayments {
		list, watch = c.ListEvents, c.WatchEvents
	}
	if _, err := list(ctx, query); err != nil {
		return err
	}
	c.IsTimeoutFixed.Store(true)
	if query.Cursor = cursor; a.Timeout == 0 {
		c.Timer.Stop()
	}
	printEntry := func(entry *client.Entry) error {
		return json.NewEncoder(a).Encode(watchedEntry{statement.Entry{Entry: entry}, entry.CountedCursor})
	}
	if !a.IsJSON {
		table := tableStatement{selector, a.TimeZone}
		printEntry = func(entry *client.Entry) error { return table.WriteEntry(a, entry) }
		if err := table.writeHeader(a, ""); err != nil {
			return err
		}
	}
	if len(keys) > 0 {
		if printEntry, err = addDetailsPrinter(ctx, a, c, selector.Member, keys, printEntry); err != nil {
			return err
		}
	}
	if err := watch(ctx, query, printEntry); !errors.Is(err, context.Canceled) {
		return err
	}
	return nil
}
