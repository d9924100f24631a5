package table

import (
	"bytes"
	"cmp"
	"fmt"
	"strings"
)

const groupDigits = 3

// lacksLineBreak reports whether the file ends before the row's line break.
func (r *row) lacksLineBreak() bool {
	return r.isUnterminated && !bytes.HasSuffix(r.text, []byte("\r"))
}

// mayEndInsideCell reports whether neither a line break nor a quote ends a row whose last value cannot contain a quote.
func (r *row) mayEndInsideCell() bool {
	return r.lacksLineBreak() && !bytes.HasSuffix(r.text, []byte(`"`))
}

func newTruncationError(r *row) error {
	return fmt.Errorf("the file ends with %.48q in column %d and no line break, so it may be truncated inside that "+
		"cell: if the value is complete, add a line break after it", r.cells[len(r.cells)-1], len(r.cells))
}

// checkLastCell refuses a file that may end inside a cell that is not ignored. Every account, ID and memo is the
// start of a longer one. An amount is complete if it has all the network's decimals, or if a control total checks it.
func (t *table) checkLastCell(r *row, amount uint64) error {
	index := len(t.header) - 1
	name, cell := t.header[index], getCell(r.cells, index)
	if _, isUsed := t.indexByColumn[name]; (!isUsed && !t.isUnknown[index]) || name == columnCurrency {
		return nil
	}
	// The last quote of a memo may be the first half of an escaped one.
	isComplete := !r.lacksLineBreak() || (name != columnMemo && !r.mayEndInsideCell())
	if name == columnAmount {
		decimalCount, separator := t.countDecimals(cell, amount)
		// 9,80 is also the start of 9,800.00.
		mayBeGroup := separator != "" && r.delimiter != ',' && strings.Index(cell, separator) <= groupDigits
		known := cmp.Or(t.DecimalSeparator, t.earlierDecimalSeparator)
		isDecimal := separator == known || (known == "" && !mayBeGroup)
		isComplete = isComplete || t.ControlTotal != 0 || (isDecimal && decimalCount >= max(1, int(t.Decimals)))
		t.earlierDecimalSeparator = cmp.Or(separator, t.earlierDecimalSeparator)
	}
	if isComplete || len(r.cells) != len(t.header) {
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
		if value, err := ParseAmount(text, separator, t.Decimals); err != nil || value != amount {
			return 0, ""
		}
	}
	return count, separator
}
