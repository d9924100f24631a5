package xlsx

import (
	"cmp"
	"regexp"
	"strconv"
	"strings"

	"github.com/xuri/excelize/v2"
)

var cornerPattern = regexp.MustCompile(`^(?:(\$?)([A-Za-z]{1,3}))?(?:(\$?)(\d{1,7}))?$`)

// sheetRange is a range of one sheet.
type sheetRange struct {
	sheet *Sheet
	cellRange
}

// sheetCell is a cell of one sheet.
type sheetCell struct {
	sheet *Sheet
	position
}

// nameKey has a lower-case defined name, and the index of the sheet that it is local to, or "".
type nameKey struct{ name, sheetIndex string }

// resolveWord returns the operand for a reference, a defined name or a table reference.
func (e *evaluator) resolveWord(sheetName, word, specifier string) operand {
	w, sheet := e.cell.sheet.workbook, e.cell.sheet
	if sheetName != "" {
		if sheet = w.sheetByName[strings.ToLower(strings.ReplaceAll(strings.Trim(sheetName, "'"), "''", "'"))]; sheet == nil {
			return e.fail("it refers to the missing sheet %.40q", sheetName)
		}
	}
	if referenced, isRange := parseReference(word, e.offset); isRange && specifier == "" {
		return e.newReference(sheetRange{sheet, referenced})
	}
	name := strings.ToLower(word)
	formula := cmp.Or(w.formulaByName[nameKey{name, strconv.Itoa(sheet.index)}], w.formulaByName[nameKey{name, ""}])
	if formula == "" || specifier != "" {
		referenced, err := w.resolveTableReference(name, specifier, e.cell.row)
		if err != nil {
			return e.fail("%v", err)
		}
		return e.newReference(referenced)
	}
	e.nameDepth++
	defer func() { e.nameDepth-- }()
	// A name's relative references are those of cell A1.
	return e.evaluateText(formula, position{e.cell.column - 1, e.cell.row - 1})
}

// newReference ends a whole column or row at the sheet's last cell.
func (e *evaluator) newReference(referenced sheetRange) operand {
	cells, err := e.loadSheet(referenced.sheet)
	if err != nil {
		return e.fail("%v", err)
	}
	if referenced.lastRow == maxRowNumber {
		referenced.lastRow = max(referenced.firstRow+1, cells.last.row)
	}
	if referenced.lastColumn == excelize.MaxColumns {
		referenced.lastColumn = max(referenced.firstColumn+1, cells.last.column)
	}
	origin := position{referenced.firstColumn, referenced.firstRow}
	return operand{referenced.lastRow - origin.row + 1, referenced.lastColumn - origin.column + 1, func(row, column int) value {
		return e.readCell(cells, sheetCell{referenced.sheet, position{origin.column + column, origin.row + row}})
	}, origin}
}

// parseReference parses A1, A1:B2, A:B or 1:2, and moves each coordinate without $ by offset.
func parseReference(text string, offset position) (referenced cellRange, isValid bool) {
	firstText, lastText, isRange := strings.Cut(text, ":")
	first, isFirstValid := parseCorner(firstText, offset)
	last, isLastValid := parseCorner(cmp.Or(lastText, firstText), offset)
	if isRange && first.row == 0 && last.row == 0 {
		first.row, last.row = 1, maxRowNumber
	} else if isRange && first.column == 0 && last.column == 0 {
		first.column, last.column = 1, excelize.MaxColumns
	}
	referenced = newRange(first, last)
	return referenced, isFirstValid && isLastValid && referenced.firstColumn > 0 && referenced.firstRow > 0
}

// parseCorner returns 0 for a coordinate that text lacks.
func parseCorner(text string, offset position) (corner position, isValid bool) {
	match := cornerPattern.FindStringSubmatch(text)
	if match == nil {
		return corner, false
	}
	var err error
	if match[2] != "" {
		corner.column, err = excelize.ColumnNameToNumber(match[2])
	}
	corner.row, _ = strconv.Atoi(match[4])
	isValid = err == nil && corner.row <= maxRowNumber
	if corner.column > 0 && match[1] == "" {
		corner.column = (corner.column+offset.column+excelize.MaxColumns-1)%excelize.MaxColumns + 1
	}
	if corner.row > 0 && match[3] == "" {
		corner.row = (corner.row+offset.row+maxRowNumber-1)%maxRowNumber + 1
	}
	return corner, isValid
}
