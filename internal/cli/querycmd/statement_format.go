package querycmd

import (
	"cmp"
	"fmt"
	"io"
	"strings"
	"time"

	"marlowe.example/marrow/client"
	"marlowe.example/marrow/internal/base/safetext"
	"marlowe.example/marrow/internal/cli/app"
	"marlowe.example/marrow/internal/format/statementcsv"
	"marlowe.example/marrow/types"
)

// entryLayout has fixed widths, because aligning to the content would need all entries in memory.
const entryLayout = "%-*s  %-14s  %-9s  %s  %16s  %16s  %-26s  %s"

// tableStatement is the format for terminals.
type tableStatement struct {
	selector types.AccountSelector
	timeZone *time.Location
}

func (t tableStatement) WriteOpening(output io.Writer, opening *client.StatementOpening) error {
	balance := opening.OpeningBalance
	if opening.IsDisputed {
		balance += " (" + app.DisputedLabel + ")"
	}
	if err := app.WriteTextLine(output, "Opening balance of %v: %s", t.selector, balance); err != nil {
		return err
	}
	return t.writeHeader(output, "BALANCE")
}

func (t tableStatement) getTimeWidth() int {
	if t.timeZone == nil {
		return len(app.TimeLayout) - len("07:00")
	}
	return len(app.TimeLayout)
}

// formatAccounts omits the own account unless there can be several.
func (t tableStatement) formatAccounts(own, counterparty any) string {
	if t.selector.IsWildcard {
		return fmt.Sprintf("%-18v  %-18v", own, counterparty)
	}
	return fmt.Sprintf("%-18v", counterparty)
}

func (t tableStatement) writeHeader(output io.Writer, balanceTitle string) error {
	accounts := t.formatAccounts("ACCOUNT", "COUNTERPARTY")
	return app.WriteTextLine(output, entryLayout, t.getTimeWidth(), "TIME", "CURSOR", "KIND", accounts, "AMOUNT", balanceTitle, "ID", "MEMO")
}

func (t tableStatement) WriteEntry(output io.Writer, entry *client.Entry) error {
	own, counterparty, sign, kind := entry.To, entry.From, "+", string(entry.Kind)
	if t.selector.Matches(entry.From) {
		own, counterparty, sign = entry.From, entry.To, "-"
	}
	if t.selector.Matches(counterparty) {
		sign = "±"
	}
	amount, memo := sign+entry.Amount, entry.Memo
	if entry.Kind == types.EntryNotice {
		// Parentheses mark an amount that has not moved.
		kind, amount = string(entry.Status), "("+amount+")"
		if entry.ItemKind.IsMessage() {
			kind, amount = entry.ItemKind.String(), ""
		}
		memo = strings.TrimSpace(entry.ReasonCode.String() + " " + memo)
	}
	if entry.IsDisputed {
		kind += " (" + app.DisputedLabel + ")"
	}
	return app.WriteTextLine(output, entryLayout, t.getTimeWidth(), app.FormatTimeIn(entry.BlockTime, t.timeZone), entry.Cursor, kind,
		t.formatAccounts(own, counterparty), amount, entry.Balance, entry.ID, memo)
}

func (t tableStatement) WriteClosing(output io.Writer, closing *client.StatementClosing) error {
	completeness := "complete"
	if closing.IsDisputed {
		completeness = app.DisputedLabel
	} else if !closing.IsComplete {
		completeness = "INCOMPLETE, because finality has not passed the end of the range"
	}
	return app.WriteTextLine(output, "Closing balance of %v: %s (%s), as of %s", t.selector, closing.ClosingBalance, completeness, app.FormatBlock(closing.AtBlock))
}

type csvStatement struct {
	isTerminal bool
	timeZone   *time.Location
}

func (csvStatement) WriteOpening(output io.Writer, opening *client.StatementOpening) error {
	_, err := output.Write(statementcsv.AppendOpening(nil, opening))
	return err
}

func (s csvStatement) WriteEntry(output io.Writer, entry *client.Entry) error {
	if s.isTerminal {
		entry.ID, entry.Memo = safetext.EscapeTerminal(entry.ID), safetext.EscapeTerminal(entry.Memo)
	}
	const typicalRecordBytes = 192
	_, err := output.Write(statementcsv.AppendEntry(make([]byte, 0, typicalRecordBytes), entry, cmp.Or(s.timeZone, time.UTC)))
	return err
}

func (csvStatement) WriteClosing(output io.Writer, closing *client.StatementClosing) error {
	_, err := output.Write(statementcsv.AppendClosing(nil, closing))
	return err
}
