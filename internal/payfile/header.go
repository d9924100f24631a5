package payfile

import (
	"bytes"
	"encoding/csv"
	"fmt"
	"slices"
	"strings"
	"unicode"
)

// The column names.
const (
	columnID     = "id"
	columnTo     = "to"
	columnAmount = "amount"
	columnFrom   = "from"
	columnMemo   = "memo"
)

const (
	delimiters = ",;\t|"
	// maxTitleLines bounds the lines above the header.
	maxTitleLines      = 50
	maxHeaderLineBytes = 64 << 10
)

var (
	requiredColumns = []string{columnID, columnTo, columnAmount}
	knownColumns    = []string{columnID, columnTo, columnAmount, columnFrom, columnMemo}
)

// header is the row that names the columns.
type header struct {
	delimiter  rune
	lineNumber int
	// names are trimmed and in lower case.
	names []string
}

// findHeader returns the first line that, with some delimiter, names the required columns.
func findHeader(data []byte) (*header, error) {
	lineNumber, fewestMissing := 0, requiredColumns
	for line := range bytes.Lines(data) {
		if lineNumber++; lineNumber > maxTitleLines+1 || len(line) > maxHeaderLineBytes {
			break
		}
		for _, delimiter := range delimiters {
			// A line that is not valid CSV with this delimiter yields too few names.
			names, _ := newCSVReader(line, delimiter).Read()
			for index, name := range names {
				names[index] = strings.ToLower(trimCell(name))
			}
			missing := slices.DeleteFunc(slices.Clone(requiredColumns), func(name string) bool { return slices.Contains(names, name) })
			if len(missing) == 0 {
				h := &header{delimiter: delimiter, lineNumber: lineNumber, names: names}
				return h, h.checkUniqueColumns()
			}
			if len(missing) < len(fewestMissing) {
				fewestMissing = missing
			}
		}
	}
	return nil, fmt.Errorf("found no header row with the columns %q: a payment file is CSV with the columns id, to, amount, and optionally from and memo", fewestMissing)
}

func (h *header) checkUniqueColumns() error {
	for _, name := range knownColumns {
		if index := slices.Index(h.names, name); index >= 0 && slices.Contains(h.names[index+1:], name) {
			return fmt.Errorf("the header on line %d has the column %q twice", h.lineNumber, name)
		}
	}
	return nil
}

// getCell returns the cell of record in the named column, or "" if there is none.
func (h *header) getCell(record []string, name string) string {
	if index := slices.Index(h.names, name); index >= 0 && index < len(record) {
		return record[index]
	}
	return ""
}

func (h *header) listIgnoredColumns() []string {
	return slices.DeleteFunc(slices.Clone(h.names), func(name string) bool { return name == "" || slices.Contains(knownColumns, name) })
}

func newCSVReader(data []byte, delimiter rune) *csv.Reader {
	reader := csv.NewReader(bytes.NewReader(data))
	reader.Comma, reader.FieldsPerRecord, reader.ReuseRecord = delimiter, -1, true
	// With a tab as the delimiter, this option would drop empty cells.
	reader.TrimLeadingSpace = delimiter != '\t'
	return reader
}

// trimCell removes spaces and zero-width spaces, which a spreadsheet does not show.
func trimCell(cell string) string {
	return strings.TrimFunc(cell, func(character rune) bool {
		return unicode.IsSpace(character) || character == '\u200b' || character == '\ufeff'
	})
}
