package cli

import (
	"encoding/json"
	"fmt"
	"io"
	"strconv"

	"marlowe.example/marrow/client"
	"marlowe.example/marrow/internal/safetext"
	"marlowe.example/marrow/types"
)

// statementFormat writes a statement part by part, and keeps no entry.
type statementFormat interface {
	writeOpening(io.Writer, *client.StatementOpening) error
	writeEntry(io.Writer, *client.Entry) error
	writeClosing(io.Writer, *client.StatementClosing) error
}

// entryLayout has fixed widths, because aligning to the content would need all entries in memory.
const entryLayout = "%-24s  %-14s  %-8s  %-18s  %16s  %16s  %-26s  %s"

// tableStatement is the format for terminals.
type tableStatement struct{ account types.Account }

func (t *tableStatement) writeOpening(output io.Writer, opening *client.StatementOpening) error {
	t.account = opening.Account
	if err := writeTextLine(output, "Opening balance of %v: %s", opening.Account, opening.OpeningBalance); err != nil {
		return err
	}
	return writeEntryHeader(output, "BALANCE")
}

func writeEntryHeader(output io.Writer, balanceTitle string) error {
	return writeTextLine(output, entryLayout, "TIME", "CURSOR", "KIND", "COUNTERPARTY", "AMOUNT", balanceTitle, "ID", "MEMO")
}

func (t *tableStatement) writeEntry(output io.Writer, entry *client.Entry) error {
	counterparty, sign := entry.From, "+"
	switch entry.From {
	case entry.To:
		sign = "±"
	case t.account:
		counterparty, sign = entry.To, "-"
	}
	return writeTextLine(output, entryLayout, formatTime(entry.BlockTime), entry.Cursor, entry.Kind, counterparty, sign+entry.Amount, entry.Balance, entry.ID, entry.Memo)
}

func (t *tableStatement) writeClosing(output io.Writer, closing *client.StatementClosing) error {
	completeness := "complete"
	if !closing.IsComplete {
		completeness = "INCOMPLETE, because finality has not passed --to"
	}
	return writeTextLine(output, "Closing balance of %v: %s (%s), as of %s", t.account, closing.ClosingBalance, completeness, formatBlock(closing.AtBlock))
}

// csvStatement has the balances as rows of the kinds opening and closing, or closing_incomplete.
type csvStatement struct{ isTerminal bool }

func (s csvStatement) writeOpening(output io.Writer, opening *client.StatementOpening) error {
	header := safetext.AppendCSVRecord(nil, "block_time", "height", "index", "kind", "from", "to", "amount", "balance", "id", "memo")
	return s.writeBalance(output, header, "opening", opening.OpeningBalance)
}

func (s csvStatement) writeEntry(output io.Writer, entry *client.Entry) error {
	if s.isTerminal {
		entry.ID, entry.Memo = safetext.EscapeTerminal(entry.ID), safetext.EscapeTerminal(entry.Memo)
	}
	const typicalRecordBytes = 192
	_, err := output.Write(safetext.AppendCSVRecord(make([]byte, 0, typicalRecordBytes),
		formatTime(entry.BlockTime), strconv.FormatUint(entry.Height, 10), strconv.FormatUint(uint64(entry.Index), 10), string(entry.Kind),
		entry.From.String(), entry.To.String(), entry.Amount, entry.Balance, entry.ID, entry.Memo))
	return err
}

func (s csvStatement) writeClosing(output io.Writer, closing *client.StatementClosing) error {
	kind := "closing"
	if !closing.IsComplete {
		kind = "closing_incomplete"
	}
	return s.writeBalance(output, nil, kind, closing.ClosingBalance)
}

func (csvStatement) writeBalance(output io.Writer, prefix []byte, kind, balance string) error {
	_, err := output.Write(safetext.AppendCSVRecord(prefix, "", "", "", kind, "", "", "", balance, "", ""))
	return err
}

// jsonStatement is one object: the opening's fields, entries, and the closing's fields.
type jsonStatement struct{ separator string }

func (*jsonStatement) writeOpening(output io.Writer, opening *client.StatementOpening) error {
	return writeJSONFields(output, "{", opening, `,"entries":[`)
}

func (s *jsonStatement) writeEntry(output io.Writer, entry *client.Entry) error {
	prefix := s.separator + "\n{"
	s.separator = ","
	return writeJSONFields(output, prefix, entry, "}")
}

func (*jsonStatement) writeClosing(output io.Writer, closing *client.StatementClosing) error {
	return writeJSONFields(output, "\n],", closing, "}\n")
}

// writeJSONFields writes object with prefix and suffix in place of its braces.
func writeJSONFields(output io.Writer, prefix string, object any, suffix string) error {
	encoded, err := json.Marshal(object)
	if err == nil {
		_, err = fmt.Fprintf(output, "%s%s%s", prefix, encoded[1:len(encoded)-1], suffix)
	}
	return err
}
