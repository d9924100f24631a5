package querycmd

import (
	"context"
	"encoding/json"
	"maps"
	"slices"

	"marlowe.example/marrow/client"
	"marlowe.example/marrow/client/details"
	"marlowe.example/marrow/internal/cli/app"
	"marlowe.example/marrow/internal/payment/statement"
)

// watchedEntry is a line of "watch --json".
type watchedEntry struct {
	statement.Entry
	CountedCursor string `json:"counted_cursor,omitzero"`
}

// addDetailsPrinter returns printEntry, extended by the details that keys decrypt.
func addDetailsPrinter(
	ctx context.Context, a *app.App, c *app.Connection, member string, keys []*details.Key, printEntry func(*client.Entry) error,
) (func(*client.Entry) error, error) {
	reader, err := newDetailsReader(ctx, c, member, keys)
	if err != nil {
		return nil, err
	}
	return func(entry *client.Entry) error {
		decrypted, err := reader.ReadDetails(entry)
		if err != nil {
			return err
		}
		if a.IsJSON {
			return json.NewEncoder(a).Encode(watchedEntry{statement.Entry{Entry: entry, DecryptedDetails: decrypted}, entry.CountedCursor})
		}
		if err := printEntry(entry); err != nil {
			return err
		}
		for _, path := range slices.Sorted(maps.Keys(decrypted)) {
			a.PrintLine("    %s: %s", path, decrypted[path])
		}
		return nil
	}, nil
}
