package querycmd

import (
	"context"
	"strings"

	"github.com/spf13/cobra"

	"marlowe.example/marrow/client"
	"marlowe.example/marrow/client/details"
	"marlowe.example/marrow/internal/cli/app"
	"marlowe.example/marrow/internal/cli/keycmd"
)

// maxListedMatches bounds the error for a reference that many payments share.
const maxListedMatches = 20

// referenceSearch finds a settled payment by a reference that is no ID, because only its encrypted details have it.
type referenceSearch struct {
	keyPaths []string
	times    app.TimeRangeFlags

	keys  []*details.Key
	query client.StatementQuery
}

func (s *referenceSearch) addFlags(a *app.App, command *cobra.Command) {
	keycmd.AddDecryptionKeysFlag(command, &s.keyPaths, "key",
		": if ID is unknown, search the member's payments for it as an EndToEndId, TxId or InstrId")
	s.times.AddFlags(command)
	a.AddTimeZoneFlag(command)
}

func (s *referenceSearch) resolveFlags(a *app.App, member string) (err error) {
	s.query = client.StatementQuery{Member: member, ProvesAbsentDetails: true}
	if s.query.From, s.query.To, err = s.times.ResolveRange(a.TimeZone); err != nil {
		return err
	}
	if s.keyPaths == nil && s.times != (app.TimeRangeFlags{}) {
		return app.NewUsageError("--from, --to and --day limit the search of --key, which is missing")
	}
	s.keys, err = keycmd.ReadDecryptionKeys(s.keyPaths)
	return err
}

// findID returns the ID of the only payment with reference, or "" if there is none or no key is given.
func (s *referenceSearch) findID(ctx context.Context, a *app.App, c *app.Connection, reference string) (string, error) {
	if s.keys == nil {
		return "", nil
	}
	reader, err := newDetailsReader(ctx, c, s.query.Member, s.keys)
	if err != nil {
		return "", err
	}
	defer printDetailsFailures(&a.Printer, reader)
	var id string
	var matchCount int
	var lines strings.Builder
	_, err = c.ReadStatement(ctx, s.query, func(*client.StatementOpening) error { return nil },
		func(entry *client.Entry) error {
			c.ResetTimeout()
			if entry.From.Member != s.query.Member {
				return nil
			}
			decrypted, err := reader.ReadDetails(entry)
			if decrypted.HasReference(reference) {
				if id, matchCount = entry.ID, matchCount+1; matchCount <= maxListedMatches {
					lines.WriteString("\n" + id + ": " + entry.Amount + " at " + app.FormatBlock(entry.AtBlock))
				}
			}
			return err
		})
	if err == nil && matchCount > 1 {
		err = app.NewUsageError("%d payments have the reference %q: pass one of their IDs, or a shorter period%s",
			matchCount, reference, &lines)
	}
	return id, err
}

// describeMiss returns what an unknown ID may still be.
func (s *referenceSearch) describeMiss() string {
	if s.keys == nil {
		return "If it is the EndToEndId, TxId or InstrId of a payment with another ID, search for it with --key"
	}
	return "No settled payment of the period has it as a reference, and any other is found only by its ID"
}
