package table

import (
	"bytes"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"unicode"
)

const (
	delimiters = ",;\t|"
	// maxRowBytes bounds memory, because encoding/csv allocates about 75 bytes per cell of a row.
	maxRowBytes = 64 << 10
)

var errRowTooLong = fmt.Errorf("the row exceeds the limit of %d bytes, or has an unclosed quote", maxRowBytes)

// row is one row of CSV or of a sheet. It is valid until its reader's callback returns.
type row struct {
	number int
	// cells are trimmed.
	cells []string
	// err is a problem that matters only if the row is a payment.
	err error

	// The other fields describe CSV.
	text           []byte
	delimiter      rune
	isUnterminated bool
}

// readCSV calls visit for each row that is not blank. The delimiter is the one
// with which an early line has most of columnNames.
func readCSV(input io.Reader, columnNames []string, visit func(*row) error) error {
	data, err := readBounded(input)
	if err != nil {
		return err
	}
	if !bytes.ContainsRune(data, '\n') && bytes.ContainsRune(data, '\r') {
		data = bytes.ReplaceAll(data, []byte("\r"), []byte("\n"))
	}
	current, limiter := row{delimiter: findDelimiter(data, columnNames)}, &rowLimiter{source: bytes.NewReader(data)}
	reader := newCSVReader(limiter, current.delimiter)
	for embeddedLineCount := 0; ; limiter.sizeBytes = 0 {
		start := reader.InputOffset()
		switch current.cells, err = reader.Read(); {
		case errors.Is(err, io.EOF):
			return nil
		case errors.Is(err, errRowTooLong):
			return fmt.Errorf("row %d: %w", current.number+1, err)
		case err != nil:
			return fmt.Errorf(`%w: enclose the cell in " and double each " inside it`, err)
		}
		lineNumber, _ := reader.FieldPos(0)
		current.number, current.text = lineNumber-embeddedLineCount, data[start:reader.InputOffset()]
		current.isUnterminated = !bytes.HasSuffix(current.text, []byte("\n"))
		for index, cell := range current.cells {
			embeddedLineCount += strings.Count(cell, "\n")
			current.cells[index] = trimCell(cell)
		}
		if isBlank(current.cells) {
			continue
		}
		if err := visit(&current); err != nil {
			return err
		}
	}
}

// rowLimiter fails once more than maxRowBytes, not counting line breaks, were read since sizeBytes was reset.
type rowLimiter struct {
	source    io.Reader
	sizeBytes int
}

func (l *rowLimiter) Read(buffer []byte) (int, error) {
	if l.sizeBytes > maxRowBytes {
		return 0, errRowTooLong
	}
	count, err := l.source.Read(buffer)
	l.sizeBytes += count - bytes.Count(buffer[:count], []byte("\n")) - bytes.Count(buffer[:count], []byte("\r"))
	return count, err
}

func findDelimiter(data []byte, columnNames []string) rune {
	best, fewestMissing, lineCount := ',', len(columnNames), 0
	for line := range bytes.Lines(data) {
		if lineCount++; lineCount > maxTitleRows+1 || len(line) > maxRowBytes || fewestMissing == 0 {
			break
		}
		for _, delimiter := range delimiters {
			// A line that is not valid CSV with this delimiter yields too few cells.
			cells, _ := newCSVReader(bytes.NewReader(line), delimiter).Read()
			if missingCount := len(listMissingColumns(cells, columnNames)); missingCount < fewestMissing {
				best, fewestMissing = delimiter, missingCount
			}
		}
	}
	return best
}

func listMissingColumns(cells, columnNames []string) []string {
	return slices.DeleteFunc(slices.Clone(columnNames), func(name string) bool { return findColumn(cells, name) >= 0 })
}

// findColumn returns the index of name in header, or -1.
func findColumn(header []string, name string) int {
	return slices.IndexFunc(header, func(cell string) bool { return strings.EqualFold(trimCell(cell), name) })
}

func newCSVReader(input io.Reader, delimiter rune) *csv.Reader {
	reader := csv.NewReader(input)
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

func isBlank(cells []string) bool {
	return !slices.ContainsFunc(cells, func(cell string) bool { return cell != "" })
}

// getCell returns "" if index is out of range.
func getCell(cells []string, index int) string {
	if index < 0 || index >= len(cells) {
		return ""
	}
	return cells[index]
}
