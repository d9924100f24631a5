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
	// isStale is set if the properties invalidate all cached values. Every spreadsheet writes properties.
	hasProperties, isStale bool
	formulaBytes           int
	// volatileErr describes the volatile formula with the highest row number, maxVolatileRow.
	volatileErr    error
	maxVolatileRow int
	// minReferencedRow is the lowest row number that any formula refers to, in any sheet. No formula depends on a
	// volatile cell with a lower number, such as the date in a title.
	minReferencedRow int
}

const (
	maxFormulaBytes = 64 << 20
	// maxLibraryEngineID is the calcId of Excel 2007. Libraries that evaluate no formula write it or a lower one,
	// and Excel recalculates the workbook of an older engine on opening.
	maxLibraryEngineID  = 125725
	recalculationAdvice = "open the workbook in a spreadsheet, recalculate it with automatic calculation, and save it"
)

var (
	errNoCachedValue = errors.New("its formula has no calculated value: " + recalculationAdvice)
	errStaleValue    = errors.New("its formula may have a stale value, because the workbook is due for " +
		"recalculation or is calculated manually: " + recalculationAdvice)
	errAlwaysCalculated = errors.New("its formula is recalculated on each opening: replace the formula by its value")
)

// setProperties takes the calcPr element of the workbook, or the sheetCalcPr element of a sheet.
func (c *calculation) setProperties(e *element) {
	engineID, err := strconv.Atoi(e.getAttribute("calcId"))
	c.hasProperties = c.hasProperties || e.name == "calcPr"
	c.isStale = c.isStale || (err == nil && engineID <= maxLibraryEngineID) || e.getAttribute("calcMode") == "manual" ||
		e.isTrue("fullCalcOnLoad") || e.isTrue("forceFullCalc") || e.isFalse("calcCompleted")
}

func (c *calculation) addDefinedName(e *element) error {
	name := e.getAttribute("name")
	if strings.HasPrefix(name, "_xlnm.") {
		return nil // Built-in names are print areas and filter ranges.
	}
	return c.addFormula(e.text, maxRowNumber, func() string { return fmt.Sprintf("the name %.40q", name) })
}

func (c *calculation) addFormula(formula []byte, rowNumber int, formatLocation func() string) error {
	if c.formulaBytes += len(formula); c.formulaBytes > maxFormulaBytes {
		return fmt.Errorf("its formulas exceed the limit of %d MiB", maxFormulaBytes>>20)
	}
	if match := volatilePattern.Find(formula); match != nil && rowNumber > c.maxVolatileRow {
		c.maxVolatileRow = rowNumber
		c.volatileErr = fmt.Errorf("its formula may depend on %.40q in %s, which a spreadsheet recalculates on "+
			"opening: replace either formula by its value", match, formatLocation())
	}
	for _, match := range referencePattern.FindAllSubmatch(formula, -1) {
		referencedRow, _ := strconv.Atoi(string(match[1])) // A reference without a row yields 0.
		c.minReferencedRow = min(c.minReferencedRow, referencedRow)
	}
	return nil
}

// checkFormula fails if a spreadsheet may show something other than the cached value of cell.
func (c *calculation) checkFormula(cell *cellContent) error {
	switch {
	case !cell.hasFormula:
		return nil
	case !cell.hasValue:
		return errNoCachedValue
	case c.isStale || !c.hasProperties:
		return errStaleValue
	case cell.isAlwaysCalculated:
		return errAlwaysCalculated
	case c.volatileErr == nil:
		return nil
	}
	if match := volatilePattern.Find(cell.formula); match != nil {
		return fmt.Errorf("its formula has %.40q, which a spreadsheet recalculates on opening: "+
			"replace the formula by its value", match)
	} else if c.maxVolatileRow >= c.minReferencedRow {
		return c.volatileErr
	}
	return nil
}
