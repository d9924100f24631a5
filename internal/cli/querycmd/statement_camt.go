package querycmd

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"time"

	"marlowe.example/marrow/client"
	"marlowe.example/marrow/internal/cli/app"
	"marlowe.example/marrow/internal/payment/iso20022"
	"marlowe.example/marrow/types"
)

const formatCamt053 = "camt.053"

// camtStatement writes nothing until the statement is whole and reconciles.
type camtStatement struct {
	*iso20022.Statement
	period            iso20022.Period
	getMemberBalances func(height uint64) (*client.MemberBalances, error)
	findReturnedID    func(*client.Entry) (string, error)
	details           *detailsReader
}

// writeCamtStatement fails on a disputed statement, which the format cannot mark.
func writeCamtStatement(
	ctx context.Context, c *app.Connection, query statementQuery, options iso20022.StatementOptions, reader *detailsReader, output io.Writer,
) (err error) {
	if c.Config.Genesis == nil {
		// Entries are the node's claim anyway, so its genesis suffices to look up the originals of returns.
		if c.Config.Genesis, err = c.GetGenesis(ctx); err != nil {
			return err
		}
		c.Config.SkipsEntryProofs = true
		verifying, err := client.New(c.Config)
		if err != nil {
			return err
		}
		c.Client = verifying
	}
	genesis := c.Config.Genesis
	if options.Currency, err = app.ResolveCurrency(options.Currency, genesis); err != nil || options.Currency == "" {
		return cmp.Or(err, app.NewUsageError("%s needs a currency, but the genesis names none: pass --currency CODE", formatCamt053))
	}
	options.Selector, options.Decimals, options.GenesisHash = query.selector, genesis.Decimals, genesis.Hash()
	format := &camtStatement{period: iso20022.Period{From: cmp.Or(query.from, genesis.Time), To: query.to}}
	format.details = reader
	format.getMemberBalances = func(height uint64) (*client.MemberBalances, error) {
		balances, err := c.GetMemberBalances(ctx, query.selector.Member, &height)
		if err == nil && !balances.IsProven {
			query.reportUnproven("Each account's opening balance")
		}
		return balances, err
	}
	format.findReturnedID = func(entry *client.Entry) (string, error) { return findReturnedID(ctx, c, entry) }
	if format.Statement, err = iso20022.NewStatement(options); err != nil {
		return err
	}
	defer format.Close()
	return streamStatement(ctx, c, query, format, output)
}

func (s *camtStatement) writeOpening(_ io.Writer, opening *client.StatementOpening) error {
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

func (s *camtStatement) writeEntry(_ io.Writer, entry *client.Entry) error {
	returnedID, err := s.findReturnedID(entry)
	if err != nil {
		return fmt.Errorf("the payment that entry %s claims to return: %w", entry.Cursor, err)
	}
	decrypted, err := s.details.readDetails(entry)
	if err != nil {
		return err
	}
	return s.AddEntry(entry, decrypted, returnedID)
}

func (s *camtStatement) writeClosing(output io.Writer, closing *client.StatementClosing) error {
	period := s.period
	// A range without an end stops inside the current day, which has no closing balance yet.
	period.ClosingHeight, period.IsComplete = closing.ClosingHeight, closing.IsComplete && !period.To.IsZero()
	if !period.IsComplete {
		period.To = closing.BlockTime.Add(time.Millisecond)
	}
	if period.From.After(period.To) {
		period.From = period.To
	}
	return s.WriteMessage(output, period)
}
