// Package statementcsv encodes statements as CSV, for the CLI and the API. The
// balances are rows of the kinds opening and closing. A kind has the suffix
// _disputed or _incomplete where that applies.
package statementcsv

import (
	"strconv"
	"time"

	"marlowe.example/marrow/apitypes"
	"marlowe.example/marrow/internal/base/safetext"
)

// TimeLayout is RFC 3339 with milliseconds.
const TimeLayout = "2006-01-02T15:04:05.000Z07:00"

// AppendOpening appends the header row and the opening balance.
func AppendOpening(output []byte, opening *apitypes.StatementOpening) []byte {
	output = safetext.AppendCSVRecord(output, "block_time", "height", "index", "kind", "from", "to", "amount", "balance", "id", "memo")
	return appendBalance(output, formatKind("opening", opening.IsDisputed), opening.OpeningBalance)
}

// AppendEntry appends the row of entry, with its block time in zone.
func AppendEntry(output []byte, entry *apitypes.Entry, zone *time.Location) []byte {
	return safetext.AppendCSVRecord(output,
		entry.BlockTime.In(zone).Format(TimeLayout), strconv.FormatUint(entry.Height, 10), strconv.FormatUint(uint64(entry.Index), 10),
		formatKind(string(entry.Kind), entry.IsDisputed), entry.From.String(), entry.To.String(), entry.Amount, entry.Balance, entry.ID, entry.Memo)
}

// AppendClosing appends the closing balance.
func AppendClosing(output []byte, closing *apitypes.StatementClosing) []byte {
	kind := formatKind("closing", closing.IsDisputed)
	if !closing.IsComplete && !closing.IsDisputed {
		kind = "closing_incomplete"
	}
	return appendBalance(output, kind, closing.ClosingBalance)
}

func formatKind(kind string, isDisputed bool) string {
	if isDisputed {
		return kind + "_disputed"
	}
	return kind
}

func appendBalance(output []byte, kind, balance string) []byte {
	return safetext.AppendCSVRecord(output, "", "", "", kind, "", "", "", balance, "", "")
}
