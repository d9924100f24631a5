package table

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"strings"
	"unicode"

	"golang.org/x/text/currency"

	"marlowe.example/marrow/internal/payment/xlsx"
)

// unknownValue is the text of a cell whose formula has no value.
const unknownValue = "(uncalculated formula)"

// sheetReader passes the rows of a sheet to a table, as a spreadsheet shows them.
type sheetReader struct {
	*table
	sheet           *xlsx.Sheet
	headerRowNumber int
	// columnByName has the columns of indexByColumn.
	columnByName map[string]*xlsx.Column
}

func (p *parser) readWorkbook(input io.Reader) error {
	if p.Encoding != nil || p.DecimalSeparator == "," {
		return errors.New("the file is a workbook, to which --encoding and --decimal-separator , do not apply")
	}
	data, err := readBounded(input)
	if err != nil {
		return err
	}
	workbook, err := xlsx.Open(data)
	if err != nil {
		return fmt.Errorf("the file is not an intact .xlsx workbook within the limits: %w", err)
	}
	sheet, err := selectSheet(workbook, p.Sheet)
	if err != nil {
		return err
	} else if sheet.IsHidden {
		return fmt.Errorf("the sheet %.40q is hidden: show it to pay it", sheet.Name)
	}
	r := &sheetReader{&table{parser: p, isWorkbook: true}, sheet, 0, map[string]*xlsx.Column{}}
	if err := sheet.ScanRows(r.addSheetRow); err != nil {
		return err
	}
	if err := r.checkHasHeader(); err != nil || r.problems.count > 0 {
		return err
	}
	return sheet.VerifyFormulas(r.headerRowNumber, func(columnIndex int) bool {
		name := getCell(r.header, columnIndex)
		return name == "" || findColumn(r.IgnoredColumns, name) < 0
	})
}

// selectSheet returns the sheet called name, or else the only sheet that is not empty.
func selectSheet(workbook *xlsx.Workbook, name string) (selected *xlsx.Sheet, err error) {
	var names []string
	for _, sheet := range workbook.Sheets {
		if name != "" && strings.EqualFold(sheet.Name, name) {
			return sheet, nil
		}
		if sheet.HasContent {
			names, selected = append(names, sheet.Name), sheet
		}
	}
	switch {
	case len(names) == 0:
		return nil, errors.New("the file has no sheet with content: expected an .xlsx workbook")
	case len(names) > 1 || name != "":
		return nil, fmt.Errorf("the workbook has the sheets %.40q: select one with --sheet", names)
	}
	return selected, nil
}

func (r *sheetReader) addSheetRow(stored *xlsx.Row) error {
	current := &row{number: stored.Number, cells: make([]string, len(stored.Cells))}
	for index, cell := range stored.Cells {
		if current.cells[index] = trimCell(cell.Value); cell.Err != nil {
			current.cells[index] = cmp.Or(current.cells[index], unknownValue)
		}
	}
	if isBlank(current.cells) {
		return nil
	}
	if r.header == nil {
		if err := r.addRow(current); err != nil || r.header == nil {
			return err
		}
		r.headerRowNumber = stored.Number
		for name, index := range r.indexByColumn {
			r.columnByName[name] = r.sheet.NewColumn(index)
		}
		return r.convertKnownCells(stored, current)
	}
	if current.err = cmp.Or(checkCancellation(stored), r.convertKnownCells(stored, current)); stored.IsHidden {
		current.err = errors.New("the row is hidden or filtered out: show it to pay it, or delete it")
	}
	return r.addRow(current)
}

// checkCancellation fails if any cell of the row is crossed out, also in an ignored column.
func checkCancellation(stored *xlsx.Row) error {
	for index, cell := range stored.Cells {
		if err := (cell.Markup & xlsx.MarkupCancellation).Check(); err != nil && trimCell(cell.Value) != "" {
			return fmt.Errorf("cell %s: %w", xlsx.FormatCellName(index, stored.Number), err)
		}
	}
	return nil
}

// selectAllowedMarkup returns the markup that does not change the meaning of a cell.
func (r *sheetReader) selectAllowedMarkup(column string, rowNumber int) xlsx.Markup {
	switch {
	case rowNumber == r.headerRowNumber:
		// A table's style can give white headings their background, and a logo can overlap them.
		return ^xlsx.MarkupCancellation
	case column == columnMemo:
		return xlsx.MarkupSuperscript
	}
	return 0
}

// convertKnownCells sets the cells of current that determine a payment.
func (r *sheetReader) convertKnownCells(stored *xlsx.Row, current *row) error {
	for _, name := range knownColumns {
		index, isPresent := r.indexByColumn[name]
		if !isPresent {
			continue
		}
		err := r.columnByName[name].CheckVisible(stored.Number)
		if err == nil && getCell(current.cells, index) != "" {
			current.cells[index], err = r.convertCell(name, stored.Cells[index], stored.Number)
		}
		if err != nil {
			return fmt.Errorf("cell %s: %w", xlsx.FormatCellName(index, stored.Number), err)
		}
	}
	return nil
}

// convertCell fails if a spreadsheet may show cell as another value.
func (r *sheetReader) convertCell(column string, cell xlsx.Cell, rowNumber int) (string, error) {
	markupErr := r.columnByName[column].CheckMarkup(cell, rowNumber, r.selectAllowedMarkup(column, rowNumber))
	displays, err := r.columnByName[column].FormatCell(cell, rowNumber)
	if err = cmp.Or(cell.Err, markupErr, err); err != nil {
		return trimCell(cell.Value), err
	}
	value, err := r.convertDisplay(column, cell, displays[0])
	for _, display := range displays[1:] {
		if other, otherErr := r.convertDisplay(column, cell, display); err == nil && otherErr != nil {
			err = fmt.Errorf("with its conditional formatting, %w", otherErr)
		} else if err == nil && other != value {
			err = fmt.Errorf("conditional formatting may show %.48q as %.48q: remove the rule's number format", value, other)
		}
	}
	return value, err
}

func (r *sheetReader) convertDisplay(column string, cell xlsx.Cell, display xlsx.Display) (string, error) {
	shown := trimCell(display.Text)
	if !cell.IsNumber {
		return shown, nil
	}
	stored := xlsx.RoundNumber(cell.Value)
	switch whole, _, _ := strings.Cut(stored, "."); {
	case shown == "":
		return "", fmt.Errorf("its number format hides the value %.48s: change the format", stored)
	case column == columnAmount:
		amount, err := r.convertAmount(shown, stored)
		return amount, cmp.Or(err, checkDecimalDisplay(column, stored, display))
	case len(whole) > xlsx.Precision || exponentPattern.MatchString(shown):
		return "", fmt.Errorf("%s is the number %.48s, which a spreadsheet rounds: "+
			"format the column as text, and restore its values", column, cell.Value)
	case column == columnID && shown != cell.Value:
		return "", fmt.Errorf("id is shown as %.64q, but stored as the number %.64s: "+
			"format the column as text, and restore the ids", shown, cell.Value)
	case column == columnID:
		return shown, checkDecimalDisplay(column, stored, display)
	}
	return shown, nil
}

// checkDecimalDisplay refuses a positive number whose format is not known to show its value.
func checkDecimalDisplay(column, stored string, display xlsx.Display) error {
	if display.IsDecimal || !isNumberPart(stored) || stored == "0" {
		return nil
	}
	return fmt.Errorf("%s is stored as %.48s, but its number format is not that of a decimal number, "+
		"and may show another value: change the format", column, stored)
}

// convertAmount returns the stored amount, unless its number format makes it look like another.
func (t *table) convertAmount(shown, stored string) (string, error) {
	unit := strings.TrimFunc(shown, isNumberCharacter)
	switch {
	case !isNumberPart(stored):
		return stored, nil // ParseAmount names the cause.
	case unit != "" && !t.isCurrencySymbol(unit):
		return "", fmt.Errorf("amount is shown as %.48q, and %.16q is not the network's currency: "+
			"change its number format", shown, unit)
	case normalizeDecimal(shown) != normalizeDecimal(stored) || hasIrregularGroups(shown):
		return "", fmt.Errorf("amount is shown as %.48q, but stored as %.48s: round it, or change its number format",
			shown, stored)
	case strings.Contains(stored, "."):
		return stored + "000", nil // The point of a stored 1.234 is not a group separator.
	}
	return stored, nil
}

func isNumberCharacter(character rune) bool {
	return strings.ContainsRune(digits+".,'", character) || unicode.IsSpace(character)
}

func (t *table) isCurrencySymbol(symbol string) bool {
	unit, err := currency.ParseISO(t.Currency)
	return strings.EqualFold(symbol, t.Currency) || (err == nil && symbol == fmt.Sprint(currency.NarrowSymbol(unit)))
}

// hasIrregularGroups reports whether a separator before the point of text is not that of
// a digit group, like the decimal comma of 567,89.
func hasIrregularGroups(text string) bool {
	whole, _, _ := strings.Cut(text, ".")
	groups := strings.FieldsFunc(whole, func(character rune) bool { return !strings.ContainsRune(digits, character) })
	return len(groups) > 1 && !groupedPattern.MatchString(strings.Join(groups, " "))
}

// normalizeDecimal keeps the digits and the point of text, without leading or trailing zeros.
func normalizeDecimal(text string) string {
	groups := strings.FieldsFunc(text, func(character rune) bool { return !strings.ContainsRune(digits+".", character) })
	whole, fraction, _ := strings.Cut(strings.Join(groups, ""), ".")
	return strings.Trim(whole+"."+fraction, "0")
}
