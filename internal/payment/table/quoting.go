package table

import (
	"bytes"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"unicode"

	"golang.org/x/text/currency"
)

var (
	leadingNumberPattern = regexp.MustCompile(`^[\d.]*\d`)
	// unitPattern matches what follows the digits of an amount: signs and symbols, around an abbreviation or a currency's name.
	unitPattern = regexp.MustCompile(`(?i)^[^\pL\d]*(\pL{1,3}|(euro|dollar|pound|franc|frank|kron|rupee|peso|zlot|złot|yuan|cent|pence)\pL*)?[^\pL\d]*$`)
)

// checkMergedLines refuses a row of several lines of which more than maxCount are rows of their own. Two stray
// quotes, such as ditto or inch marks, make one cell of all the text between them.
func (r *row) checkMergedLines(maxCount int, isRow func(cells []string) bool) error {
	text := bytes.Trim(r.text, "\r\n")
	if !bytes.ContainsAny(text, "\r\n") {
		return nil
	}
	count := 0
	for line := range bytes.FieldsFuncSeq(text, func(character rune) bool { return character == '\r' || character == '\n' }) {
		cells := strings.Split(string(line), string(r.delimiter))
		for index, cell := range cells {
			cells[index] = trimCell(strings.Trim(trimCell(cell), `"`))
		}
		if isRow(cells) {
			count++
		}
		if count > maxCount {
			return fmt.Errorf(`a quoted cell has a line break, and %.60q may be a row of its own: `+
				`remove the line break, or enclose each cell that has a " in " and double each " inside it`, line)
		}
	}
	return nil
}

func (t *table) isPaymentLine(cells []string) bool {
	_, err := t.parseAccount(cells, columnTo)
	return err == nil && t.getColumn(cells, columnID) != "" && isPossibleNumber(t.getColumn(cells, columnAmount), "")
}

// checkSplitAmount refuses unquoted cells that are also one amount, such as 1,250.00
// under amount and memo. The cell count does not show this if the row omits its memo.
func (t *table) checkSplitAmount(r *row) error {
	amountIndex := t.indexByColumn[columnAmount]
	if amountIndex >= len(r.cells) {
		return nil
	}
	if r.delimiter != ',' {
		return t.checkShiftedAmount(r)
	}
	first, end := amountIndex, amountIndex+1
	if getCell(t.header, first-1) == columnMemo && isDigits(trimLeadingUnit(getCell(r.cells, first-1))) {
		first--
	}
	for end-first < maxAmountGroups && leadingNumberPattern.MatchString(getCell(r.cells, end)) {
		// Without surplus cells, a row that lost a required cell to its amount is invalid anyway.
		if slices.Contains(requiredColumns, getCell(t.header, end)) && len(r.cells) == len(requiredColumns) {
			break
		}
		end++
	}
	for start := first; start <= amountIndex; start++ {
		for last := max(start+1, amountIndex); last < end; last++ {
			joined := strings.Join(r.cells[start:last+1], ",")
			if t.isSplitAmount(r, joined, r.cells[last]) && bytes.Contains(r.text, []byte(joined)) {
				return fmt.Errorf("the amount is ambiguous: it is %s, or %s with an unquoted comma: enclose the amount in quotes", r.cells[amountIndex], joined)
			}
		}
	}
	return t.checkShiftedAmount(r)
}

// isSplitAmount reports whether joined may be an amount, valid or not. It ends with lastCell.
func (t *table) isSplitAmount(r *row, joined, lastCell string) bool {
	lastDigits := leadingNumberPattern.FindString(lastCell)
	suffix := lastCell[len(lastDigits):]
	number := trimLeadingUnit(strings.TrimSuffix(joined, suffix))
	switch {
	case len(r.cells) > len(t.header):
		return isPossibleNumber(number, "")
	case strings.Contains(number, "."):
		return isPossibleNumber(number, t.DecimalSeparator)
	}
	// Without a point or a surplus cell, "100,12 chairs" is an amount and a memo.
	return unitPattern.MatchString(suffix) && t.isPossibleAmount(number)
}

// checkShiftedAmount refuses a row with blank surplus cells whose amount may be
// in a later cell, because a text before it has an unquoted delimiter.
func (t *table) checkShiftedAmount(r *row) error {
	amountIndex, payeeIndex := t.indexByColumn[columnAmount], t.indexByColumn[columnTo]
	isText := func(name string) bool { return name == columnMemo || !slices.Contains(knownColumns, name) }
	// A shift before the payee's column makes the payee invalid.
	firstIndex := 0
	if payeeIndex < amountIndex {
		firstIndex = payeeIndex
	}
	if t.isWorkbook || !slices.ContainsFunc(t.header[firstIndex:amountIndex], isText) {
		return nil
	}
	for _, cell := range r.cells[amountIndex+1 : amountIndex+1+max(0, len(r.cells)-len(t.header))] {
		if t.isPossibleAmount(cell) {
			return fmt.Errorf("the row has %d cells, but the header has %d, so its amount is %s or %s: quote each text that contains %q",
				len(r.cells), len(t.header), r.cells[amountIndex], cell, r.delimiter)
		}
	}
	return nil
}

// trimLeadingUnit removes signs, currency symbols and an ISO 4217 code from the start of text.
func trimLeadingUnit(text string) string {
	const codeLength = 3
	if code := text[:min(len(text), codeLength)]; code == strings.ToUpper(code) {
		if _, err := currency.ParseISO(code); err == nil {
			text = text[codeLength:]
		}
	}
	return strings.TrimLeftFunc(text, func(character rune) bool {
		return unicode.Is(unicode.Sc, character) || strings.ContainsRune("+-( ", character)
	})
}
