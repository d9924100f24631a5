package api

import (
	"cmp"
	"strconv"
	"time"

	"marlowe.example/marrow/apitypes"
	"marlowe.example/marrow/internal/history"
	"marlowe.example/marrow/types"
)

type statementInput struct {
	AccountPath
	Resumption
	From   time.Time `query:"from" doc:"The earliest block time, inclusive"`
	To     time.Time `query:"to" doc:"The latest block time, exclusive"`
	Cursor string    `query:"cursor" doc:"Resumes after this event ID, without the opening event"`
}

// findStatementRange returns the statement's first position and last height, at most finalizedHeight.
func (s *Server) findStatementRange(input *statementInput, cursor string, finalizedHeight uint64) (from history.Position, lastHeight uint64, err error) {
	if !input.To.IsZero() && input.From.After(input.To) {
		return from, 0, apitypes.NewProblem(apitypes.CodeInvalidRequest, "from (%s) is after to (%s)", input.From.Format(time.RFC3339), input.To.Format(time.RFC3339))
	}
	end := history.Position{Height: finalizedHeight + 1}
	if from, err = s.parseEntryCursor(cursor); err == nil && from.Compare(end) > 0 {
		err = newBehindProblem(end.Height)
	}
	if err == nil && cursor == "" && !input.From.IsZero() {
		from.Height, err = s.config.History.FindHeight(input.From)
	}
	if err == nil && !input.To.IsZero() {
		end.Height, err = s.config.History.FindHeight(input.To)
	}
	from.Height = min(from.Height, finalizedHeight+1)
	return from, min(end.Height-1, finalizedHeight), err
}

func (s *Server) streamStatement(stream *eventStream, input *statementInput) error {
	account, cursor := types.Account(input.AccountPath), cmp.Or(input.LastEventID, input.Cursor)
	current, err := s.config.Ledger.Balance(account)
	if err != nil {
		return err
	}
	if err := s.waitForHeight(stream.ctx, current.Height); err != nil {
		return err
	}
	from, lastHeight, err := s.findStatementRange(input, cursor, current.Height)
	if err != nil {
		return err
	}
	balance, err := s.config.History.ComputeBalance(account, from, history.Balance{Height: current.Height, Amount: current.Amount})
	if err == nil && cursor == "" {
		err = stream.sendEvent(apitypes.EventOpening, strconv.FormatUint(from.Height-1, 10), apitypes.StatementOpening{Account: account, OpeningBalance: s.formatAmount(balance)})
	}
	if err != nil {
		return err
	}
	for entry, err := range s.scanEntries(&account, from, lastHeight) {
		if err != nil {
			return err
		}
		balance = history.ApplyEntry(balance, account, &entry.Entry)
		described := s.describeEntry(entry)
		described.Balance = s.formatAmount(balance)
		if err := stream.sendEvent(apitypes.EventEntry, described.Cursor, &described); err != nil {
			return err
		}
	}
	at := s.describeBlock(current.Height, current.Slot)
	return stream.sendEvent(apitypes.EventClosing, "", apitypes.StatementClosing{AtBlock: at, ClosingBalance: s.formatAmount(balance), IsComplete: !at.BlockTime.Before(input.To)})
}
