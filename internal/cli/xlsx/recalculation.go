package xlsx

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"strconv"
	"strings"

	"github.com/xuri/excelize/v2"
)

// These limits bound the time and the memory of VerifyFormulas. A read is one cell of
// a reference, or textBytesPerRead bytes of a text or a formula.
const (
	maxVerifiedFormulas = 1 << 19
	maxReadsPerFormula  = 1 << 20
	maxReads            = 1 << 26
	textBytesPerRead    = 8
)

// recalculator compares cached values with the results of their formulas. Its scratch workbook has the cached
// values of the inputs, so no evaluation is recursive. An input that has a formula is compared too.
type recalculator struct {
	scratch      *excelize.File
	cellsBySheet map[*Sheet]*storedCells
	// readsByRange has the ranges that are copied to scratch.
	readsByRange map[sheetRange]int
	// formulaCells[i] has its formula in row i+1 of scratchSheet.
	formulaCells       []sheetCell
	isQueued, isCopied map[sheetCell]bool
	// lastColumnByRow has the width of each row of scratch, which allocates every cell before the last.
	lastColumnByRow                  map[sheetCell]int
	remainingCells, scratchCells     int
	formulaReadCount, totalReadCount int
}

// VerifyFormulas fails unless each formula from row firstRowNumber on, in a column whose index
// isUsed accepts, yields its cached value, and so does each formula that it depends on. A library
// that changes an input keeps the cached values, and no property of the workbook shows that.
func (s *Sheet) VerifyFormulas(firstRowNumber int, isUsed func(columnIndex int) bool) error {
	hasUsedFormula := false
	for column, lastRow := range s.lastFormulaRowByColumn {
		hasUsedFormula = hasUsedFormula || (lastRow >= firstRowNumber && isUsed(column-1))
	}
	if !hasUsedFormula && !s.hasArrayFormula {
		return nil
	}
	r := &recalculator{
		scratch: excelize.NewFile(), cellsBySheet: map[*Sheet]*storedCells{}, readsByRange: map[sheetRange]int{},
		isQueued: map[sheetCell]bool{}, isCopied: map[sheetCell]bool{}, lastColumnByRow: map[sheetCell]int{},
		remainingCells: maxStoredCells,
	}
	cells, err := r.loadSheet(s)
	if err != nil {
		return fmt.Errorf("the formulas cannot be verified, because %w: %s", err, replacementAdvice)
	}
	for _, at := range cells.formulaPositions {
		if at.row >= firstRowNumber && isUsed(at.column-1) {
			r.enqueue(sheetCell{s, at})
		}
	}
	// All cells are written before the first evaluation, because a write clears excelize's cache of inputs.
	for _, step := range []func(index int) error{r.copyFormula, r.compareResult} {
		for index := 0; index < len(r.formulaCells); index++ {
			if err := step(index); err != nil {
				cell := r.formulaCells[index]
				return fmt.Errorf("cell %s of the sheet %.40q: %w", FormatCellName(cell.column-1, cell.row), cell.sheet.Name, err)
			}
		}
	}
	return nil
}

const replacementAdvice = "replace the formulas of the payment columns by their values, or save the sheet as CSV"

func newUnverifiedError(cause error) error {
	return fmt.Errorf("its formula may have a stale value, and cannot be verified, because %w: %s", cause, replacementAdvice)
}

func formatScratchName(sheet *Sheet) string { return "input" + strconv.Itoa(sheet.index) }

func (r *recalculator) loadSheet(sheet *Sheet) (cells *storedCells, err error) {
	if cells = r.cellsBySheet[sheet]; cells == nil {
		_, sheetErr := r.scratch.NewSheet(formatScratchName(sheet))
		cells, err = sheet.loadCells(&r.remainingCells)
		r.cellsBySheet[sheet], err = cells, cmp.Or(err, sheetErr)
	}
	return cells, err
}

func (r *recalculator) enqueue(cell sheetCell) {
	if !r.isQueued[cell] {
		r.isQueued[cell], r.formulaCells = true, append(r.formulaCells, cell)
	}
}

func (r *recalculator) copyFormula(index int) error {
	cell := r.formulaCells[index]
	stored := r.cellsBySheet[cell.sheet].byPosition[cell.position]
	if stored.formula == "" {
		return newUnverifiedError(errors.New("it fills several cells"))
	} else if len(r.formulaCells) > maxVerifiedFormulas || len(stored.formula) > maxResolvedBytes {
		return newUnverifiedError(fmt.Errorf("of the limit of %d formulas, or of %d bytes in one", maxVerifiedFormulas, maxResolvedBytes))
	}
	r.formulaReadCount = 0
	resolver := formulaResolver{cell: cell, formatRange: r.copyRange}
	formula, err := resolver.resolve(stored.formula, stored.offset, 0)
	if err = cmp.Or(err, r.addReads(max(resolver.tokenCount, len(formula)))); err != nil {
		return newUnverifiedError(err)
	}
	return r.scratch.SetCellFormula(scratchSheet, FormatCellName(0, index+1), formula)
}

func (r *recalculator) addReads(count int) error {
	r.formulaReadCount, r.totalReadCount = r.formulaReadCount+count, r.totalReadCount+count
	if r.formulaReadCount > maxReadsPerFormula || r.totalReadCount > maxReads {
		return fmt.Errorf("of the limit of %d cell reads per formula, or of %d in all", maxReadsPerFormula, maxReads)
	}
	return nil
}

// copyRange copies the cells of a reference to scratch, and returns the reference to the copy.
func (r *recalculator) copyRange(referenced sheetRange) (string, error) {
	cells, err := r.loadSheet(referenced.sheet)
	if err != nil {
		return "", err
	}
	if referenced.lastRow == maxRowNumber {
		referenced.lastRow = max(referenced.firstRow, cells.last.row)
	}
	if referenced.lastColumn == excelize.MaxColumns {
		referenced.lastColumn = max(referenced.firstColumn, cells.last.column)
	}
	if err := r.addReads(referenced.countCells()); err != nil {
		return "", err
	}
	textReadCount, isCopied := r.readsByRange[referenced]
	if !isCopied {
		for at := range referenced.listPositions {
			stored, isPresent := cells.byPosition[at]
			if textReadCount += len(stored.value) / textBytesPerRead; isPresent && err == nil {
				err = r.copyCell(sheetCell{referenced.sheet, at}, stored)
			}
		}
		if referenced.countCells() > 1 {
			r.readsByRange[referenced] = textReadCount
		}
	}
	reference := formatScratchName(referenced.sheet) + "!" + FormatCellName(referenced.firstColumn-1, referenced.firstRow)
	if referenced.countCells() > 1 {
		reference += ":" + FormatCellName(referenced.lastColumn-1, referenced.lastRow)
	}
	return reference, cmp.Or(err, r.addReads(textReadCount))
}

func (r *recalculator) copyCell(cell sheetCell, stored storedCell) error {
	if r.isCopied[cell] {
		return nil
	}
	if r.isCopied[cell] = true; stored.hasFormula {
		r.enqueue(cell)
	}
	if err := r.allocateScratchCell(cell); err != nil {
		return err
	}
	sheetName, cellName := formatScratchName(cell.sheet), FormatCellName(cell.column-1, cell.row)
	switch {
	case stored.kind == "e" && stored.value == "#N/A":
		return r.scratch.SetCellFormula(sheetName, cellName, "NA()")
	case stored.kind == "e":
		return r.scratch.SetCellFormula(sheetName, cellName, "SQRT(-1)")
	case stored.kind == "b":
		return r.scratch.SetCellBool(sheetName, cellName, stored.value == "TRUE")
	case stored.isNumber:
		return r.scratch.SetCellDefault(sheetName, cellName, stored.value)
	}
	return r.scratch.SetCellStr(sheetName, cellName, stored.value)
}

// allocateScratchCell counts the cells and rows that scratch allocates for cell. Row 0 of lastColumnByRow has the sheet's last row.
func (r *recalculator) allocateScratchCell(cell sheetCell) error {
	for key, last := range map[sheetCell]int{{cell.sheet, position{row: cell.row}}: cell.column, {sheet: cell.sheet}: cell.row} {
		if added := last - r.lastColumnByRow[key]; added > 0 {
			r.scratchCells, r.lastColumnByRow[key] = r.scratchCells+added, last
		}
	}
	if r.scratchCells > maxStoredCells {
		return fmt.Errorf("its inputs and the empty cells before them exceed the limit of %d cells", maxStoredCells)
	}
	return nil
}

func (r *recalculator) compareResult(index int) error {
	cell := r.formulaCells[index]
	stored := r.cellsBySheet[cell.sheet].byPosition[cell.position]
	result, err := r.evaluateFormula(FormatCellName(0, index+1))
	switch hasFailed := err != nil; {
	case hasFailed && stored.kind != "e":
		return newUnverifiedError(fmt.Errorf("its evaluation fails with %.80q", err.Error()))
	case hasFailed || isSameValue(stored, result):
		return nil //nolint:nilerr // The cached value is an error value too.
	}
	return fmt.Errorf("its formula yields %.40q, but has the stale value %.40q: %s, or %s",
		result, stored.value, recalculationAdvice, replacementAdvice)
}

// evaluateFormula recovers from a panic, because excelize has some for malformed formulas.
func (r *recalculator) evaluateFormula(cellName string) (result string, err error) {
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("%v", cause)
		}
	}()
	return r.scratch.CalcCellValue(scratchSheet, cellName, excelize.Options{RawCellValue: true})
}

// isSameValue allows for the rounding of a spreadsheet, which stores its inputs with Precision digits.
func isSameValue(stored storedCell, result string) bool {
	const relativeTolerance, absoluteTolerance = 1e-14, 1e-10
	if !stored.isNumber {
		return stored.value == result
	}
	// A reference to an empty cell yields 0, and LibreOffice stores some truth values as numbers.
	result = cmp.Or(strings.NewReplacer("TRUE", "1", "FALSE", "0").Replace(result), "0")
	cached, cachedErr := strconv.ParseFloat(stored.value, 64)
	calculated, err := strconv.ParseFloat(result, 64)
	return cachedErr == nil && err == nil && math.Abs(cached-calculated) <= max(absoluteTolerance, relativeTolerance*math.Abs(cached))
}
