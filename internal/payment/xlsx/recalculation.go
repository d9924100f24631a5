package xlsx

import (
	"fmt"
	"math"
)

const (
	// maxReads bounds the time of VerifyFormulas. A read is one cell or operation, one byte of a formula, or textBytesPerRead of a text.
	maxReads         = 1 << 27
	textBytesPerRead = 16
	// maxReadsPerFormula bounds its memory.
	maxReadsPerFormula = 1 << 23

	// relativeTolerance covers a value that is stored with Precision digits, and annuityTolerance a power of a rounded rate.
	relativeTolerance, annuityTolerance = 1e-14, 1e-11
	// maxInputError keeps a large input from hiding a stale amount.
	maxInputError = 1e-4

	replacementAdvice = "replace the formulas of the payment columns by their values, or save the sheet as CSV"
)

var errReadLimit = newUnknown("of the limit of %d cell reads per formula, or of %d in all", maxReadsPerFormula, maxReads)

// recalculator compares cached values with the results of their formulas. A formula is evaluated on the cached
// values of its inputs, so no evaluation is recursive. An input that has a formula is compared too.
type recalculator struct {
	cellsBySheet map[*Sheet]*storedCells
	formulaCells []sheetCell
	isQueued     map[sheetCell]bool
	// readLimit is the readCount at which the current formula fails.
	remainingCells, readCount, readLimit int
	// roundingError is the largest error in the current formula's inputs.
	roundingError float64
	// isJoinedNumber has the texts, without a sign, of the numbers that the current formula has converted without a format.
	isJoinedNumber map[string]bool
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
	r := &recalculator{cellsBySheet: map[*Sheet]*storedCells{}, isQueued: map[sheetCell]bool{}, remainingCells: maxStoredCells}
	cells, err := r.loadSheet(s)
	if err != nil {
		return fmt.Errorf("the formulas cannot be verified, because %w: %s", err, replacementAdvice)
	}
	for _, at := range cells.formulaPositions {
		if at.row >= firstRowNumber && isUsed(at.column-1) {
			r.enqueue(sheetCell{s, at})
		}
	}
	for index := 0; index < len(r.formulaCells); index++ {
		cell := r.formulaCells[index]
		if err := r.verifyFormula(cell); err != nil {
			return fmt.Errorf("cell %s of the sheet %.40q: %w", FormatCellName(cell.column-1, cell.row), cell.sheet.Name, err)
		}
	}
	return nil
}

func (r *recalculator) loadSheet(sheet *Sheet) (cells *storedCells, err error) {
	if cells = r.cellsBySheet[sheet]; cells == nil {
		cells, err = sheet.loadCells(&r.remainingCells)
		r.cellsBySheet[sheet] = cells
	}
	return cells, err
}

func (r *recalculator) enqueue(cell sheetCell) {
	if !r.isQueued[cell] {
		r.isQueued[cell], r.formulaCells = true, append(r.formulaCells, cell)
	}
}

// addReads reports whether the reads are within the limits.
func (r *recalculator) addReads(count int) bool {
	r.readCount += count
	return r.readCount <= r.readLimit
}

// chargeText returns v, unless it exceeds the limits.
func (r *recalculator) chargeText(v value) value {
	if !r.addReads(1 + len(v.text)/textBytesPerRead) {
		return errReadLimit
	}
	return v
}

func (r *recalculator) readCell(cells *storedCells, cell sheetCell) value {
	stored := cells.byPosition[cell.position]
	if stored.hasFormula {
		r.enqueue(cell)
	}
	if number := stored.value.number; number != math.Trunc(number) {
		r.roundingError = max(r.roundingError, relativeTolerance*math.Abs(number))
	}
	return r.chargeText(stored.value)
}

func (r *recalculator) evaluateFormula(cell sheetCell, emulatesLibreOffice bool) value {
	stored := r.cellsBySheet[cell.sheet].byPosition[cell.position]
	if stored.formula == "" {
		return newUnknown("it fills several cells")
	}
	r.readLimit, r.roundingError = min(maxReads, r.readCount+maxReadsPerFormula), 0
	r.isJoinedNumber = nil
	e := evaluator{recalculator: r, cell: cell, isArrayContext: stored.isArray, emulatesLibreOffice: emulatesLibreOffice}
	result := e.evaluateText(stored.formula, stored.offset).toScalar()
	if e.failure.isFailure() {
		return e.failure
	} else if !r.addReads(0) {
		return errReadLimit
	}
	return result
}

func (r *recalculator) verifyFormula(cell sheetCell) error {
	stored, result := r.cellsBySheet[cell.sheet].byPosition[cell.position], r.evaluateFormula(cell, false)
	if r.isSameValue(stored.value, result) || r.isSameValue(stored.value, r.evaluateFormula(cell, true)) {
		return nil
	} else if result.kind == kindUnknown {
		return fmt.Errorf("its formula may have a stale value, and cannot be verified, because %s: %s", result.text, replacementAdvice)
	}
	return fmt.Errorf("its formula yields %.40q, but has the stale value %.40q: %s, or %s",
		result.toText().text, stored.value.toText().text, recalculationAdvice, replacementAdvice)
}

// isSameValue allows for the rounding of a spreadsheet, which stores its inputs with Precision digits.
func (r *recalculator) isSameValue(cached, result value) bool {
	// maxTolerance separates integers.
	const minTolerance, maxTolerance = 1e-10, 0.5
	tolerance := max(minTolerance, relativeTolerance*math.Abs(cached.number), min(r.roundingError, maxInputError))
	if math.Abs(cached.number) < math.Pow10(Precision) {
		tolerance = min(tolerance, maxTolerance)
	}
	switch {
	case cached.kind == kindError || result.kind == kindError:
		// Functions distinguish only this error value from the others.
		return cached.kind == result.kind && (cached.text == errorNotAvailable) == (result.text == errorNotAvailable)
	case cached.kind == kindText && result.kind == kindText:
		return r.isSameText(cached.text, result.text)
	case cached.kind == kindText || cached.kind == kindEmpty:
		return cached.toText() == result || (cached.text == "" && result.kind == kindEmpty)
	}
	// A reference to an empty cell yields 0, and LibreOffice stores some truth values as numbers.
	return cached.kind != kindUnknown && result.kind != kindUnknown && result.kind != kindText && math.Abs(cached.number-result.number) <= tolerance
}
