package statement

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"time"

	"golang.org/x/sync/errgroup"

	"marlowe.example/marrow/client"
	"marlowe.example/marrow/internal/payment/iso20022"
	"marlowe.example/marrow/internal/payment/returns"
	"marlowe.example/marrow/types"
)

const (
	// An entry that claims to be a return waits with up to maxPendingEntries, so that their lookups are concurrent.
	maxPendingEntries    = 1024
	maxConcurrentReturns = 32
)

// camtStatement writes nothing until the statement is whole and reconciles.
type camtStatement struct {
	*iso20022.Statement
	period            iso20022.Period
	getMemberBalances func(height uint64) (*client.MemberBalances, error)
	findReturnedIDs   func([]client.Entry) ([]string, error)
	details           *DetailsReader
	// pending is empty, or starts with an entry that claims to be a return.
	pending []client.Entry
}

// WriteCamt writes the statement as the message that options describe. It sets their other fields from q and genesis.
func (q *Query) WriteCamt(
	ctx context.Context, genesis *types.Genesis, options iso20022.StatementOptions, reader *DetailsReader, output io.Writer,
) (err error) {
	options.Selector, options.Decimals, options.GenesisHash = q.Selector, genesis.Decimals, genesis.Hash()
	format := &camtStatement{period: iso20022.Period{From: cmp.Or(q.From, genesis.Time), To: q.To}}
	format.details = reader
	format.getMemberBalances = func(height uint64) (*client.MemberBalances, error) {
		balances, err := q.Client.GetMemberBalances(ctx, q.Selector.Member, &height)
		if err == nil && !balances.IsProven {
			q.ReportUnproven("Each account's opening balance")
		}
		return balances, err
	}
	format.findReturnedIDs = func(entries []client.Entry) ([]string, error) { return q.findReturnedIDs(ctx, genesis, entries) }
	if format.Statement, err = iso20022.NewStatement(options); err != nil {
		return err
	}
	defer format.Close()
	return q.WriteStatement(ctx, format, output)
}

func claimsReturn(entry *client.Entry) bool {
	_, isClaimed := (&types.Transfer{ID: entry.ID, From: entry.From, To: entry.To, Memo: entry.Memo}).ParseReturnClaim()
	return isClaimed
}

// findReturnedIDs returns, for each of entries, the ID of the payment that it returns, or "".
func (q *Query) findReturnedIDs(ctx context.Context, genesis *types.Genesis, entries []client.Entry) ([]string, error) {
	accepting := q.Client.AcceptDisputes()
	lookUp := func(ctx context.Context, query client.LookupRequest) ([]client.Lookup, error) {
		q.PauseTimeout()() // WriteStatement has paused the timeout for this entry, and a lookup needs it.
		// A lookup can rest on a disputed block although the entry does not. Only undisputed receipts count.
		lookups, err := accepting.LookupCorroboratedOutcomes(ctx, query)
		for index := range lookups {
			if lookups[index].IsDisputed {
				lookups[index].Status, lookups[index].Receipt = types.StatusUnknown, nil
			}
		}
		return lookups, err
	}
	ids := make([]string, len(entries))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentReturns)
	for index := range entries {
		if entry := &entries[index]; claimsReturn(entry) {
			group.Go(func() error {
				claim, err := returns.ConfirmEntry(ctx, lookUp, genesis.Decimals, entry)
				if ids[index] = claim.OriginalID; err != nil {
					return fmt.Errorf("the payment that entry %s claims to return: %w", entry.Cursor, err)
				}
				return nil
			})
		}
	}
	return ids, group.Wait()
}

func (s *camtStatement) WriteOpening(_ io.Writer, opening *client.StatementOpening) error {
	s.period.OpeningHeight = opening.OpeningHeight
	balances := []string{opening.OpeningBalance}
	if s.Selector.IsWildcard {
		response, err := s.getMemberBalances(opening.OpeningHeight)
		if err != nil {
			return err
		}
		balances = response.Balances
	}
	var total uint64
	for offset, text := range balances {
		balance, err := types.ParseAmount(text, s.Decimals)
		if err != nil {
			return err
		}
		total += balance
		s.OpenAccount(s.Selector.Number+uint32(offset), balance)
	}
	if sum := types.FormatAmount(total, s.Decimals); sum != opening.OpeningBalance {
		return fmt.Errorf("%w: the statement does not reconcile: its opening balance is %.48q, but the accounts have %s",
			client.ErrInvalidResponse, opening.OpeningBalance, sum)
	}
	return nil
}

func (s *camtStatement) WriteEntry(_ io.Writer, entry *client.Entry) error {
	if len(s.pending) == 0 && !claimsReturn(entry) {
		return s.addDecryptedEntry(entry, "")
	} else if s.pending = append(s.pending, *entry); len(s.pending) < maxPendingEntries {
		return nil
	}
	return s.addPendingEntries()
}

func (s *camtStatement) addPendingEntries() error {
	if len(s.pending) == 0 {
		return nil
	}
	returnedIDs, err := s.findReturnedIDs(s.pending)
	for index := 0; index < len(s.pending) && err == nil; index++ {
		err = s.addDecryptedEntry(&s.pending[index], returnedIDs[index])
	}
	s.pending = s.pending[:0]
	return err
}

func (s *camtStatement) addDecryptedEntry(entry *client.Entry, returnedID string) error {
	decrypted, err := s.details.ReadDetails(entry)
	if err != nil {
		return err
	}
	return s.AddEntry(entry, decrypted, returnedID)
}

func (s *camtStatement) WriteClosing(output io.Writer, closing *client.StatementClosing) error {
	if err := s.addPendingEntries(); err != nil {
		return err
	}
	period := s.period
	// A range without an end stops inside the current day, which has no closing balance yet.
	period.ClosingHeight, period.IsComplete = closing.ClosingHeight, closing.IsComplete && !period.To.IsZero()
	if tipEnd := closing.BlockTime.Add(time.Millisecond); !period.IsComplete && (period.To.IsZero() || tipEnd.Before(period.To)) {
		period.To = tipEnd
	}
	if period.From.After(period.To) {
		period.From = period.To
	}
	return s.WriteMessage(output, period)
}
