package xlsx

import (
	"cmp"
	"errors"
	"fmt"
	"strconv"
	"strings"

	"github.com/xuri/excelize/v2"
)

// These limits bound a sheet with its shared strings expanded, and with the empty cells before each value.
const (
	maxSheetCells     = 1 << 26
	maxSheetTextBytes = 512 << 20
)

// Cell is the stored content of a cell.
type Cell struct {
	Value    string
	IsNumber bool
	// Err is set if Value is an error value, or if a spreadsheet would recalculate it.
	Err error
	// Markup is that of the cell's own style and text. Column.CheckMarkup covers the rest.
	Markup     Markup
	styleIndex uint64
}

// Row is valid until the callback that receives it returns.
type Row struct {
	Number   int
	IsHidden bool
	// Cells end with the last one that has a value or an error.
	Cells []Cell
}

// cellContent is what the children of a cell's element contain.
type cellContent struct {
	hasValue, hasFormula, isAlwaysCalculated bool
	// isRangeFormula is set if the formula fills other cells too. With isArrayFormula, those have no formula element.
	isRangeFormula, isArrayFormula bool
	value                          string
	formula                        []byte
	inlineText                     richText
}

// cellScanner assembles cells, and refuses positions that are out of order, because a later cell would replace an
// earlier one in a spreadsheet.
type cellScanner struct {
	content cellContent
	// rowNumber and columnNumber are those of the latest cell.
	rowNumber, columnNumber int
	hasCellReference        bool
	finishedRowNumber       int
}

func (s *cellScanner) formatCellName() string { return FormatCellName(s.columnNumber-1, s.rowNumber) }

// addElement calls visit if e is a cell.
func (s *cellScanner) addElement(e *element, colors *palette, visit func(*cellContent) error) error {
	switch content := &s.content; {
	case e.name == "row" && e.parentName == "sheetData":
		return s.finishRow(e.getAttribute("r"))
	case e.name == "c" && e.parentName == "row":
		err := s.advanceCell(e.getAttribute("r"))
		if err == nil {
			err = visit(content)
		}
		*content = cellContent{}
		return err
	case e.parentName != "c":
		return content.inlineText.addElement(e, colors)
	case e.name == "f":
		content.hasFormula, content.formula = true, append(content.formula[:0], e.text...)
		content.isAlwaysCalculated = e.isTrue("ca") || e.isTrue("aca")
		content.isRangeFormula = strings.Contains(e.getAttribute("ref"), ":")
		content.isArrayFormula = content.isRangeFormula && e.getAttribute("t") != "shared"
	case e.name == "v" || e.name == "is":
		if content.hasValue {
			return fmt.Errorf("a cell after row %d has two values", s.finishedRowNumber)
		}
		content.hasValue, content.value = true, string(e.text)
	}
	return nil
}

func (s *cellScanner) advanceCell(reference string) (err error) {
	column, row := s.columnNumber+1, max(s.rowNumber, s.finishedRowNumber+1)
	if reference != "" {
		column, row, err = excelize.CellNameToCoordinates(reference)
	}
	isInOrder := column > s.columnNumber && (!s.hasCellReference || row == s.rowNumber)
	if err != nil || !isInOrder || column > excelize.MaxColumns {
		return fmt.Errorf("the cell %.40q after row %d is out of order or out of range", reference, s.finishedRowNumber)
	}
	s.columnNumber, s.rowNumber, s.hasCellReference = column, row, s.hasCellReference || reference != ""
	return nil
}

func (s *cellScanner) finishRow(reference string) (err error) {
	row := max(s.rowNumber, s.finishedRowNumber+1)
	if reference != "" {
		row, err = strconv.Atoi(reference)
	}
	if err != nil || row <= s.finishedRowNumber || row > maxRowNumber || (s.hasCellReference && row != s.rowNumber) {
		return fmt.Errorf("the row %.40q after row %d is out of order or out of range", reference, s.finishedRowNumber)
	}
	*s = cellScanner{finishedRowNumber: row}
	return nil
}

func (w *Workbook) convertCell(e *element, content *cellContent) (Cell, error) {
	cell := Cell{Value: strings.TrimSpace(content.value)}
	cell.styleIndex, _ = strconv.ParseUint(cmp.Or(e.getAttribute("s"), "0"), 10, 32) // An invalid style is the default.
	var formatted formattedText
	switch e.getAttribute("t") {
	case "s":
		index, err := strconv.ParseUint(cell.Value, 10, 32)
		if err == nil && index < uint64(len(w.sharedStrings)) {
			formatted = w.sharedStrings[index]
			cell.Value = formatted.text
		} else if cell.Value != "" {
			return cell, fmt.Errorf("the shared string %.20q does not exist", cell.Value)
		}
	case "inlineStr":
		formatted = content.inlineText.takeText()
		cell.Value = cmp.Or(formatted.text, cell.Value)
	case "b":
		cell.Value = strings.ToUpper(strconv.FormatBool(cell.Value == "1"))
	case "e":
		cell.Err = fmt.Errorf("it has the error value %.20q", cell.Value)
	case "d":
		cell.Err = errors.New("it is an ISO 8601 date cell: enter the value as text")
	case "str":
	default:
		cell.IsNumber, content.hasValue = cell.Value != "", cell.Value != ""
	}
	cell.Markup = w.appearances.getAppearance("cellXfs", cell.styleIndex).computeMarkup(formatted)
	return cell, nil
}

// ScanRows calls visit for each row that has a value or an error.
func (s *Sheet) ScanRows(visit func(*Row) error) error {
	if err := cmp.Or(s.checkRefresh(), s.loadDrawings()); err != nil {
		return err
	}
	var scanner cellScanner
	var row Row
	w, cellCount, textBytes := s.workbook, 0, 0
	return w.parts.scanPart(s.partName, maxUnzippedBytes, func(e *element) error {
		err := scanner.addElement(e, w.colors, func(content *cellContent) error {
			cell, err := w.convertCell(e, content)
			if cell.Err = cmp.Or(w.calculation.checkFormula(content), cell.Err); cell.Value == "" && cell.Err == nil {
				return err
			} else if cell.Err != nil && content.isArrayFormula {
				return fmt.Errorf("cell %s: %w", scanner.formatCellName(), cell.Err)
			}
			emptyCount := scanner.columnNumber - 1 - len(row.Cells)
			row.Cells = append(append(row.Cells, make([]Cell, emptyCount)...), cell)
			cellCount, textBytes = cellCount+emptyCount+1, textBytes+len(cell.Value)
			if cellCount > maxSheetCells || textBytes > maxSheetTextBytes {
				return fmt.Errorf("the sheet exceeds the limit of %d cells, or of %d MiB of text",
					maxSheetCells, maxSheetTextBytes>>20)
			}
			return err
		})
		if err == nil && scanner.columnNumber == 0 && len(row.Cells) > 0 {
			row.Number, row.IsHidden = scanner.finishedRowNumber, isHidden(e, "ht", minReadablePoints)
			err = visit(&row)
			row.Cells = row.Cells[:0]
		}
		return err
	})
}
