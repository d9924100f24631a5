// Package statement writes verified statements, for the commands and the gateway.
package statement

import (
	"cmp"
	"context"
	"io"
	"time"

	"marlowe.example/marrow/client"
	"marlowe.example/marrow/types"
)

// Format writes a statement part by part, and keeps no entry.
type Format interface {
	WriteOpening(io.Writer, *client.StatementOpening) error
	WriteEntry(io.Writer, *client.Entry) error
	WriteClosing(io.Writer, *client.StatementClosing) error
}

// Query selects the entries of Selector with From <= block time < To.
type Query struct {
	Client   *client.Client
	Selector types.AccountSelector
	From, To time.Time
	// HasDetails is set if the output shows the details of transfers.
	HasDetails bool
	// ReportUnproven gets the name of each balance without a proof.
	ReportUnproven func(subject string)
	// PauseTimeout is called before each entry is written, and its result afterwards: a slow reader of the output is no timeout.
	PauseTimeout func() (restart func())
	// ReadCurrent, unless nil, replaces Client.ReadCurrent.
	ReadCurrent func(ctx context.Context, read func() (isConclusive bool, _ error)) error
}

// SplitSelector returns the Account and Member fields of the client's queries.
func SplitSelector(selector types.AccountSelector) (account types.Account, member string) {
	if selector.IsWildcard {
		return account, selector.Member
	}
	return selector.Account(), ""
}

// WriteStatement writes no closing balance unless the stream has ended and the statement passes verification.
func (q *Query) WriteStatement(ctx context.Context, format Format, output io.Writer) error {
	readCurrent := q.ReadCurrent
	if readCurrent == nil {
		readCurrent = q.Client.ReadCurrent
	}
	var outputErr error
	err := readCurrent(ctx, func() (isConclusive bool, err error) {
		hasOutput := false
		if err = q.readStatement(ctx, format, output, func() { hasOutput = true }); hasOutput {
			outputErr, err = err, nil // A repeat would write the entries twice.
		}
		return true, err
	})
	return cmp.Or(err, outputErr)
}

func (q *Query) readStatement(ctx context.Context, format Format, output io.Writer, onOpening func()) error {
	request := client.StatementQuery{From: q.From, To: q.To, ProvesAbsentDetails: q.HasDetails}
	request.Account, request.Member = SplitSelector(q.Selector)
	closing, err := q.Client.ReadStatement(ctx, request, func(opening *client.StatementOpening) error {
		if onOpening(); !opening.IsProven {
			q.ReportUnproven("The opening balance")
		}
		return format.WriteOpening(output, opening)
	}, func(entry *client.Entry) error {
		defer q.PauseTimeout()()
		return format.WriteEntry(output, entry)
	})
	if err != nil {
		return err
	}
	if !closing.IsProven {
		q.ReportUnproven("The closing balance")
	}
	return format.WriteClosing(output, closing)
}
