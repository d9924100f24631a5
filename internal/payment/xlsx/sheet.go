package xlsx

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/xuri/excelize/v2"
)

const (
	maxRowNumber    = excelize.TotalRows
	maxMergedRanges = 1 << 20
	// maxBlankBytes bounds the spaces in a cell that counts as empty.
	maxBlankBytes = 64
	// minVisibleCharacters is the lowest width of a column that is shown.
	minVisibleCharacters = 0.5
)

// Sheet is one sheet of a workbook.
type Sheet struct {
	Name     string
	IsHidden bool
	// HasContent is set if a cell has a value or a formula.
	HasContent bool

	workbook *Workbook
	index    int
	partName string
	// layoutScanner is the state of addLayoutElement.
	layoutScanner               cellScanner
	mergedRanges, hiddenColumns []cellRange
	// drawingRanges is set by ScanRows.
	drawingRanges          []cellRange
	conditionalFormats     conditionalFormats
	lastFormulaRowByColumn map[int]int
	hasArrayFormula        bool
}

// FormatCellName returns a name such as C4. columnIndex counts from 0, and rowNumber from 1.
func FormatCellName(columnIndex, rowNumber int) string {
	name, _ := excelize.CoordinatesToCellName(columnIndex+1, rowNumber) // cellScanner has checked the bounds.
	return name
}

// isHidden reports whether a row or a column is hidden, or too small to show anything.
func isHidden(e *element, sizeAttribute string, minSize float64) bool {
	return e.isTrue("hidden") || isBelow(e.getAttribute(sizeAttribute), minSize)
}

// isBelow is false unless text is a number.
func isBelow(text string, limit float64) bool {
	if text == "" {
		return false
	}
	number, err := strconv.ParseFloat(text, 64)
	return err == nil && number < limit
}

// addLayoutElement records what ScanRows needs before the first row, although the part has it later.
func (s *Sheet) addLayoutElement(e *element) error {
	w, scanner := s.workbook, &s.layoutScanner
	earlierRangeCount := s.conditionalFormats.rangeCount
	if err := s.conditionalFormats.addElement(e, w); err != nil {
		return err
	} else if w.conditionalRangeCount += s.conditionalFormats.rangeCount - earlierRangeCount; w.conditionalRangeCount > maxConditionalRanges {
		return fmt.Errorf("it exceeds the limit of %d ranges with a conditional format", maxConditionalRanges)
	}
	switch {
	case e.name == "sheetCalcPr":
		w.calculation.setProperties(e)
	case e.name == "mergeCell":
		if w.mergedRangeCount++; w.mergedRangeCount > maxMergedRanges {
			return fmt.Errorf("it exceeds the limit of %d merged ranges", maxMergedRanges)
		}
		merged, err := parseRange(e.getAttribute("ref"))
		s.mergedRanges = append(s.mergedRanges, merged)
		return err
	case e.name == "col" && isHidden(e, "width", minVisibleCharacters):
		first, firstErr := strconv.Atoi(e.getAttribute("min"))
		last, lastErr := strconv.Atoi(e.getAttribute("max"))
		if firstErr != nil || lastErr != nil || len(s.hiddenColumns) == excelize.MaxColumns {
			return fmt.Errorf("the sheet %.40q has invalid column ranges", s.Name)
		}
		s.hiddenColumns = append(s.hiddenColumns, cellRange{firstColumn: first, lastColumn: last})
	}
	return scanner.addElement(e, w.colors, func(content *cellContent) error {
		cell, err := w.convertCell(e, content)
		s.HasContent = s.HasContent || content.hasFormula || len(cell.Value) > maxBlankBytes ||
			strings.TrimSpace(cell.Value) != ""
		if content.hasFormula && err == nil {
			rowNumber := scanner.rowNumber
			// The other cells of a range depend on its formula without a reference. Without a cell
			// reference, the row's number is not known yet.
			if content.isRangeFormula || !scanner.hasCellReference {
				rowNumber = maxRowNumber
			}
			s.lastFormulaRowByColumn[scanner.columnNumber] = max(s.lastFormulaRowByColumn[scanner.columnNumber], rowNumber)
			s.hasArrayFormula = s.hasArrayFormula || content.isArrayFormula
			return w.calculation.addFormula(content.formula, rowNumber, func() string {
				return fmt.Sprintf("cell %s of the sheet %.40q", scanner.formatCellName(), s.Name)
			})
		}
		return err
	})
}

// checkRefresh fails if opening the workbook may replace the sheet's values with the result of a query.
func (s *Sheet) checkRefresh() error {
	parts := s.workbook.parts
	if !s.workbook.isRefreshedOnLoad || parts[formatRelationshipsName(s.partName)] == nil {
		return nil
	}
	relationships, err := parts.readRelationships(s.partName)
	for _, related := range relationships {
		if slices.Contains([]string{"table", "queryTable", "pivotTable"}, related.kind) {
			return fmt.Errorf("the sheet %.40q has a table, and a query or a pivot table is refreshed on opening: "+
				"copy the values to a new workbook", s.Name)
		}
	}
	return err
}

// Column tells how a spreadsheet shows the cells of one column. The rowNumber of its methods must not decrease between calls.
type Column struct {
	sheet                    *Sheet
	isHidden                 bool
	coveredRows, drawingRows *rowSet
	// conditionalRows has one element per conditional format of the sheet.
	conditionalRows []*rowSet
}

// NewColumn returns the column at columnIndex, which counts from 0.
func (s *Sheet) NewColumn(columnIndex int) *Column {
	number, covered := columnIndex+1, slices.Clone(s.mergedRanges)
	for index := range covered {
		if covered[index].firstColumn == number {
			covered[index].firstRow++ // A merged range shows its first cell.
		}
	}
	column := &Column{sheet: s, coveredRows: newRowSet(covered, number), drawingRows: newRowSet(s.drawingRanges, number)}
	column.isHidden = slices.ContainsFunc(s.hiddenColumns, func(r cellRange) bool { return r.hasColumn(number) })
	for _, ranges := range s.conditionalFormats.ranges {
		column.conditionalRows = append(column.conditionalRows, newRowSet(ranges, number))
	}
	return column
}

// CheckVisible fails if the cell in a row is not shown.
func (c *Column) CheckVisible(rowNumber int) error {
	switch {
	case c.isHidden:
		return errors.New("its column is hidden: show the column, or delete it")
	case c.coveredRows.hasRow(rowNumber):
		return errors.New("a merged cell covers it: unmerge the cells, and fill in each")
	}
	return nil
}

// CheckMarkup fails if a spreadsheet may show cell with an attribute that is not in allowed.
func (c *Column) CheckMarkup(cell Cell, rowNumber int, allowed Markup) error {
	if c.drawingRows.hasRow(rowNumber) {
		cell.Markup |= MarkupDrawing
	}
	if err := (cell.Markup &^ allowed).Check(); err != nil {
		return err
	}
	own := c.sheet.workbook.appearances.getAppearance("cellXfs", cell.styleIndex)
	for index, rows := range c.conditionalRows {
		if !rows.hasRow(rowNumber) {
			continue
		}
		if markup := own.applyStyle(c.sheet.conditionalFormats.formats[index].style).computeMarkup(formattedText{}) &^ allowed; markup != 0 {
			return fmt.Errorf("with its conditional formatting, %w", markup.Check())
		}
	}
	return nil
}

// FormatCell returns how a spreadsheet shows cell with its own number format, and then with each that
// conditional formatting may give it.
func (c *Column) FormatCell(cell Cell, rowNumber int) ([]Display, error) {
	formats := &c.sheet.workbook.formats
	display, err := formats.formatCell(cell, formats.getStyleFormat(cell.styleIndex))
	displays := []Display{display}
	for index, rows := range c.conditionalRows {
		if format := c.sheet.conditionalFormats.formats[index]; err == nil && format.style == (appearance{}) && rows.hasRow(rowNumber) {
			if display, err = formats.formatCell(cell, format.numberFormat); err != nil {
				return nil, fmt.Errorf("with its conditional formatting, %w", err)
			}
			displays = append(displays, display)
		}
	}
	return displays, err
}
