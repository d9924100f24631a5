package xlsx

import (
	"cmp"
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
)

// Sheet is one sheet of a workbook.
type Sheet struct {
	Name     string
	IsHidden bool
	// HasContent is set if a cell has a value or a formula.
	HasContent bool

	workbook *Workbook
	partName string
	// layoutScanner is the state of addLayoutElement.
	layoutScanner               cellScanner
	mergedRanges, hiddenColumns []cellRange
}

// cellRange has inclusive bounds, which count from 1.
type cellRange struct{ firstColumn, firstRow, lastColumn, lastRow int }

func parseRange(reference string) (cellRange, error) {
	first, last, _ := strings.Cut(reference, ":")
	column1, row1, firstErr := excelize.CellNameToCoordinates(first)
	column2, row2, lastErr := excelize.CellNameToCoordinates(cmp.Or(last, first))
	if firstErr != nil || lastErr != nil {
		return cellRange{}, fmt.Errorf("the cell reference %.40q is invalid", reference)
	}
	return cellRange{min(column1, column2), min(row1, row2), max(column1, column2), max(row1, row2)}, nil
}

// FormatCellName returns a name such as C4. columnIndex counts from 0, and rowNumber from 1.
func FormatCellName(columnIndex, rowNumber int) string {
	name, _ := excelize.CoordinatesToCellName(columnIndex+1, rowNumber) // cellScanner has checked the bounds.
	return name
}

// isHidden reports whether a row or a column is hidden, or too small to show anything.
func isHidden(e *element, sizeAttribute string) bool {
	const minVisibleSize = 0.5
	size, err := strconv.ParseFloat(cmp.Or(e.getAttribute(sizeAttribute), "1"), 64)
	return e.isTrue("hidden") || (err == nil && size < minVisibleSize)
}

// addLayoutElement records what ScanRows needs before the first row, although the part has it later.
func (s *Sheet) addLayoutElement(e *element) error {
	w, scanner := s.workbook, &s.layoutScanner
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
	case e.name == "col" && isHidden(e, "width"):
		first, firstErr := strconv.Atoi(e.getAttribute("min"))
		last, lastErr := strconv.Atoi(e.getAttribute("max"))
		if firstErr != nil || lastErr != nil || len(s.hiddenColumns) == excelize.MaxColumns {
			return fmt.Errorf("the sheet %.40q has invalid column ranges", s.Name)
		}
		s.hiddenColumns = append(s.hiddenColumns, cellRange{firstColumn: first, lastColumn: last})
	}
	return scanner.addElement(e, func(content *cellContent) error {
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

// Column tells which cells of one column a spreadsheet does not show.
type Column struct {
	isHidden bool
	// coveredRanges are sorted by firstRow. CheckVisible moves them into lastCoveredRow.
	coveredRanges  []cellRange
	lastCoveredRow int
}

// NewColumn returns the column at columnIndex, which counts from 0.
func (s *Sheet) NewColumn(columnIndex int) *Column {
	number := columnIndex + 1
	hasColumn := func(r cellRange) bool { return r.firstColumn <= number && number <= r.lastColumn }
	column := &Column{isHidden: slices.ContainsFunc(s.hiddenColumns, hasColumn)}
	for _, merged := range s.mergedRanges {
		if merged.firstColumn == number {
			merged.firstRow++ // A merged range shows its first cell.
		}
		if hasColumn(merged) {
			column.coveredRanges = append(column.coveredRanges, merged)
		}
	}
	slices.SortFunc(column.coveredRanges, func(a, b cellRange) int { return a.firstRow - b.firstRow })
	return column
}

// CheckVisible fails if the cell in a row is not shown. rowNumber must not decrease between calls.
func (c *Column) CheckVisible(rowNumber int) error {
	for len(c.coveredRanges) > 0 && c.coveredRanges[0].firstRow <= rowNumber {
		c.lastCoveredRow, c.coveredRanges = max(c.lastCoveredRow, c.coveredRanges[0].lastRow), c.coveredRanges[1:]
	}
	switch {
	case c.isHidden:
		return errors.New("its column is hidden: show the column, or delete it")
	case rowNumber <= c.lastCoveredRow:
		return errors.New("a merged cell covers it: unmerge the cells, and fill in each")
	}
	return nil
}
