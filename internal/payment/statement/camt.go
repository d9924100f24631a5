package statement

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"time"

	"marlowe.example/marrow/client"
	"marlowe.example/marrow/internal/payment/iso20022"
	"marlowe.example/marrow/internal/payment/returns"
	"marlowe.example/marrow/types"
)

// camtStatement writes nothing until the statement is whole and reconciles.
type camtStatement struct {
	*iso20022.Statement
	period            iso20022.Period
	getMemberBalances func(height uint64) (*client.MemberBalances, error)
	findReturnedID    func(*client.Entry) (string, error)
	details           *DetailsReader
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
	format.findReturnedID = func(entry *client.Entry) (string, error) { return q.findReturnedID(ctx, genesis, entry) }
	if format.Statement, err = iso20022.NewStatement(options); err != nil {
		return err
	}
	defer format.Close()
	return q.WriteStatement(ctx, format, output)
}

// findReturnedID returns the ID of the payment that entry returns, or "".
func (q *Query) findReturnedID(ctx context.Context, genesis *types.Genesis, entry *client.Entry) (string, error) {
	lookUp := func(ctx context.Context, query client.LookupRequest) ([]client.Lookup, error) {
		q.PauseTimeout()() // WriteStatement has paused the timeout for this entry, and a lookup needs it.
		// A lookup can rest on a disputed block although the entry does not. Only undisputed receipts count.
		lookups, err := q.Client.AcceptDisputes().LookupCorroboratedOutcomes(ctx, query)
		for index := range lookups {
			if lookups[index].IsDisputed {
				lookups[index].Status, lookups[index].Receipt = types.StatusUnknown, nil
			}
		}
		return lookups, err
	}
	claim, err := returns.ConfirmEntry(ctx, lookUp, genesis.Decimals, entry)
	return claim.OriginalID, err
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
	returnedID, err := s.findReturnedID(entry)
	if err != nil {
		return fmt.Errorf("the payment that entry %s claims to return: %w", entry.Cursor, err)
	}
	decrypted, err := s.details.ReadDetails(entry)
	if err != nil {
		return err
	}
	return s.AddEntry(entry, decrypted, returnedID)
}

func (s *camtStatement) WriteClosing(output io.Writer, closing *client.StatementClosing) error {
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
