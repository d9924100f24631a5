package payfile

import (
	"bytes"
	"fmt"
	"strings"
)

const groupDigits = 3

// columnShape describes the longest cell so far in the last column of CSV. For amounts, length counts the decimals.
type columnShape struct {
	hasCell          bool
	length           int
	decimalSeparator string
}

func (s *columnShape) addCell(length int, decimalSeparator string) {
	if s.hasCell = true; length > s.length {
		s.length, s.decimalSeparator = length, decimalSeparator
	}
}

// mayEndInsideCell reports whether neither a line break nor a quote ends the row.
func (r *row) mayEndInsideCell() bool {
	return r.isUnterminated && !bytes.HasSuffix(r.text, []byte(`"`)) && !bytes.HasSuffix(r.text, []byte("\r"))
}

func newTruncationError(r *row) error {
	return fmt.Errorf("the file ends with %.48q in column %d and no line break, so it may be truncated inside that "+
		"cell: if the value is complete, add a line break after it", r.cells[len(r.cells)-1], len(r.cells))
}

// checkLastCell refuses a file that may end inside an amount, an account or an ID. Such a cell counts as complete
// only if it has the shape of the longest one above it, or is an amount with all the network's decimals.
func (t *table) checkLastCell(r *row, amount uint64) error {
	index := len(t.header) - 1
	name, cell, earlier := t.header[index], getCell(r.cells, index), t.lastColumn
	if _, isUsed := t.indexByColumn[name]; !isUsed || name == columnMemo || name == columnCurrency {
		return nil
	}
	length, separator := len(cell), ""
	if name == columnAmount {
		length, separator = t.countDecimals(cell, amount)
	}
	t.lastColumn.addCell(length, separator)
	isComplete := earlier.hasCell && length >= earlier.length
	if name == columnAmount {
		// 9,80 is also the start of 9,800.00.
		mayBeGroup := separator != "" && r.delimiter != ',' && strings.Index(cell, separator) <= groupDigits
		isDecimal := separator == earlier.decimalSeparator || (earlier.decimalSeparator == "" && !mayBeGroup)
		isComplete = t.ControlTotal != 0 || (isDecimal && (isComplete || length >= max(1, int(t.Decimals))))
	}
	if isComplete || len(r.cells) != len(t.header) || !r.mayEndInsideCell() {
		return nil
	}
	return newTruncationError(r)
}

// countDecimals returns the number of decimals in text, whose value is amount, and their separator.
func (t *table) countDecimals(text string, amount uint64) (count int, separator string) {
	index := strings.LastIndexAny(text, ".,")
	if index < 0 {
		return 0, ""
	}
	if count, separator = len(text)-index-1, text[index:index+1]; count == groupDigits {
		if value, err := parseAmount(text, separator, t.Decimals); err != nil || value != amount {
			return 0, ""
		}
	}
	return count, separator
}
