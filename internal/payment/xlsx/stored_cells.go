package xlsx

import (
	"fmt"
	"strconv"
	"strings"
)

// maxStoredCells bounds the cells of the sheets that VerifyFormulas loads.
const maxStoredCells = 1 << 22

// position counts from 1, unless it is an offset.
type position struct{ column, row int }

// storedCell is a cell with the formula that its value is cached for.
type storedCell struct {
	value value
	// hasFormula is also set for a cell that an array formula fills. Its formula is empty.
	hasFormula, isArray bool
	formula             string
	// offset moves the relative references of a shared formula.
	offset position
}

// storedCells are the cells of one sheet that have a value or a formula.
type storedCells struct {
	byPosition map[position]storedCell
	// formulaPositions are in the order of the sheet.
	formulaPositions []position
	last             position
}

// cellLoader builds storedCells from the elements of a sheet.
type cellLoader struct {
	storedCells
	scanner cellScanner
	// pendingRow has the cells of the current row, whose number is known only at its end.
	pendingRow []pendingCell
	// sharedOrigins has the cell with the text of each shared formula, by its index.
	sharedOrigins map[string]position
	arrayRanges   []cellRange
	// remainingCount is the part of maxStoredCells that is left.
	remainingCount *int
}

type pendingCell struct {
	storedCell
	column      int
	sharedIndex string
}

// loadCells reads the sheet into memory, and subtracts its cells from remainingCount.
func (s *Sheet) loadCells(remainingCount *int) (*storedCells, error) {
	l := &cellLoader{sharedOrigins: map[string]position{}, remainingCount: remainingCount}
	l.byPosition = map[position]storedCell{}
	sharedIndex, isArray := "", false
	err := s.workbook.parts.scanPart(s.partName, maxUnzippedBytes, func(e *element) error {
		if e.name == "f" && e.parentName == "c" {
			if isArray = e.getAttribute("t") == "array"; e.getAttribute("t") == "shared" {
				sharedIndex = e.getAttribute("si")
			} else if filled, err := parseRange(e.getAttribute("ref")); err == nil && filled.countCells() > 1 {
				l.arrayRanges = append(l.arrayRanges, filled)
			}
		}
		err := l.scanner.addElement(e, s.workbook.colors, func(content *cellContent) error {
			cell, err := s.workbook.convertCell(e, content)
			if cell.Value != "" || content.hasFormula {
				l.pendingRow = append(l.pendingRow, pendingCell{storedCell{
					value: parseStoredValue(e.getAttribute("t"), cell, content), hasFormula: content.hasFormula,
					isArray: isArray, formula: string(content.formula),
				}, l.scanner.columnNumber, sharedIndex})
			}
			sharedIndex, isArray = "", false
			return err
		})
		if err == nil && l.scanner.columnNumber == 0 {
			err = l.finishRow()
		}
		return err
	})
	for index := 0; index < len(l.arrayRanges) && err == nil; index++ {
		err = l.markArray(l.arrayRanges[index])
	}
	return &l.storedCells, err
}

// parseStoredValue takes the type attribute of a cell.
func parseStoredValue(kind string, cell Cell, content *cellContent) value {
	switch number, err := strconv.ParseFloat(cell.Value, 64); {
	case cell.IsNumber && err == nil:
		return newNumber(number)
	case cell.IsNumber || kind == "d":
		return newUnknown("a cell has the value %.40q", cell.Value)
	case kind == "b":
		return newBoolean(cell.Value == "TRUE")
	case kind == "e":
		return newError(cell.Value)
	case kind == "str":
		return newText(unescapeText(content.value))
	}
	return newText(cell.Value)
}

func (l *cellLoader) finishRow() error {
	for _, cell := range l.pendingRow {
		at := position{cell.column, l.scanner.finishedRowNumber}
		if origin, isKnown := l.sharedOrigins[cell.sharedIndex]; isKnown && strings.TrimSpace(cell.formula) == "" {
			cell.formula, cell.offset = l.byPosition[origin].formula, position{at.column - origin.column, at.row - origin.row}
		} else if cell.sharedIndex != "" {
			l.sharedOrigins[cell.sharedIndex] = at
		}
		if err := l.addCell(at, cell.storedCell); err != nil {
			return err
		}
	}
	l.pendingRow = l.pendingRow[:0]
	return nil
}

// markArray removes the text of a formula that fills several cells, which the evaluator does not support.
func (l *cellLoader) markArray(filled cellRange) error {
	for at := range filled.listPositions {
		cell := l.byPosition[at]
		cell.hasFormula, cell.formula = true, ""
		if err := l.addCell(at, cell); err != nil {
			return err
		}
	}
	return nil
}

func (l *cellLoader) addCell(at position, cell storedCell) error {
	if *l.remainingCount--; *l.remainingCount < 0 {
		return fmt.Errorf("the sheets with its inputs exceed the limit of %d cells", maxStoredCells)
	}
	if cell.hasFormula && !l.byPosition[at].hasFormula {
		l.formulaPositions = append(l.formulaPositions, at)
	}
	l.byPosition[at], l.last = cell, position{max(l.last.column, at.column), max(l.last.row, at.row)}
	return nil
}
