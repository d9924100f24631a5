package xlsx

import (
	"errors"
	"fmt"
	"regexp"
	"strconv"
	"strings"
)

var (
	// volatilePattern matches a function that every opening recalculates, or a reference to another file.
	volatilePattern = regexp.MustCompile(`(?i)\b(NOW|TODAY|RAND|RANDBETWEEN|RANDARRAY|OFFSET|INDIRECT|CELL|INFO|` +
		`RTD|DDE|WEBSERVICE|STOCKHISTORY)\s*\(|\[\d+\]|\.xls\w?\]`)
	// referencePattern captures the row of a cell reference. It also matches whole columns, whole rows and tables.
	referencePattern = regexp.MustCompile(`(?i)[A-Z]\$?(\d+)|[A-Z]:|:\$?\d|\[`)
)

// calculation decides whether a spreadsheet keeps the cached value of a formula.
type calculation struct {
	// workbookErr is set if the workbook's properties invalidate all cached values.
	workbookErr error
	// volatileErr describes the volatile formula with the highest row number, maxVolatileRow.
	volatileErr    error
	maxVolatileRow int
	// minReferencedRow is the lowest row number that any formula refers to, in any sheet. No formula depends on a
	// volatile cell with a lower number, such as the date in a title.
	minReferencedRow int
}

const recalculationAdvice = "open the workbook in a spreadsheet, recalculate it with automatic calculation, and save it"

var errNoCachedValue = errors.New("its formula has no calculated value: " + recalculationAdvice)

func (c *calculation) setProperties(e *element) {
	isManual := e.getAttribute("calcMode") == "manual"
	if isManual || e.isTrue("fullCalcOnLoad") || e.isTrue("forceFullCalc") || e.isFalse("calcCompleted") {
		c.workbookErr = errors.New("its formula may have a stale value, because the workbook is marked for " +
			"recalculation or is calculated manually: " + recalculationAdvice)
	}
}

func (c *calculation) addDefinedName(e *element) {
	// Built-in names are print areas and filter ranges.
	if name := e.getAttribute("name"); !strings.HasPrefix(name, "_xlnm.") {
		c.addFormula(e.text, maxRowNumber, func() string { return fmt.Sprintf("the name %.40q", name) })
	}
}

func (c *calculation) addFormula(formula []byte, rowNumber int, formatLocation func() string) {
	if match := volatilePattern.Find(formula); match != nil && rowNumber > c.maxVolatileRow {
		c.maxVolatileRow = rowNumber
		c.volatileErr = fmt.Errorf("its formula may depend on %.40q in %s, which a spreadsheet recalculates on "+
			"opening: replace either formula by its value", match, formatLocation())
	}
	for _, match := range referencePattern.FindAllSubmatch(formula, -1) {
		referencedRow, _ := strconv.Atoi(string(match[1])) // A reference without a row yields 0.
		c.minReferencedRow = min(c.minReferencedRow, referencedRow)
	}
}

// checkFormula fails if a spreadsheet may show something other than the cached value of cell.
func (c *calculation) checkFormula(cell *cellContent) error {
	switch {
	case !cell.hasFormula:
		return nil
	case !cell.hasValue:
		return errNoCachedValue
	case c.workbookErr != nil || c.volatileErr == nil:
		return c.workbookErr
	}
	if match := volatilePattern.Find(cell.formula); match != nil {
		return fmt.Errorf("its formula has %.40q, which a spreadsheet recalculates on opening: "+
			"replace the formula by its value", match)
	} else if c.maxVolatileRow >= c.minReferencedRow {
		return c.volatileErr
	}
	return nil
}
