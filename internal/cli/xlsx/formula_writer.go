package xlsx

import (
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
)

var (
	// shortTextArgumentPattern matches a last argument that is a string of at most one character.
	shortTextArgumentPattern = regexp.MustCompile(`,\s*"[^"]?"\s*$`)

	// roundingCorrections replace the start of a call, and open a parenthesis around its first argument. A spreadsheet
	// ignores a binary rounding error in that argument, as in ROUNDDOWN(15.27/3,2), and excelize does not.
	roundingCorrections = map[string]string{
		"ROUNDDOWN": "ROUNDDOWN(1.00000000000001*(", "TRUNC": "ROUNDDOWN(1.00000000000001*(", "ROUNDUP": "ROUNDUP(0.99999999999999*(",
		"INT": "INT(0.0000000001+(", "FLOOR": "FLOOR(0.0000000001+(", "CEILING": "CEILING(-0.0000000001+(",
	}

	// boundedFunctions take time and memory in proportion to their arguments.
	boundedFunctions = strings.Fields(`ABS AND AVERAGE AVERAGEIF CEILING CEILING.MATH CHAR CHOOSE CLEAN COLUMN
		CONCAT CONCATENATE COUNT COUNTA COUNTIF COUNTIFS DATE DATEDIF DAY DAYS DAYS360 EDATE EOMONTH EVEN EXACT EXP FALSE
		FIND FLOOR FLOOR.MATH FV HLOOKUP HOUR IF IFERROR IFNA IFS INDEX INT IPMT ISBLANK ISERR ISERROR ISNA ISNUMBER ISOWEEKNUM
		ISTEXT LARGE LEFT LEN LN LOOKUP LOWER MATCH MAX MAXIFS MEDIAN MID MIN MINIFS MINUTE MOD MONTH MROUND N NA NOT ODD OR
		PMT POWER PPMT PRODUCT PROPER PV QUOTIENT REPLACE RIGHT ROUND ROUNDDOWN ROUNDUP ROW ROWS SEARCH SIGN SMALL SQRT
		SUBSTITUTE SUM SUMIF SUMIFS SUMPRODUCT SWITCH T TEXT TIME TRIM TRUE TRUNC UPPER VALUE VLOOKUP WEEKDAY WEEKNUM
		XLOOKUP XOR YEAR YEARFRAC`)
)

// formulaWriter writes the functions and operators of a formula so that excelize evaluates them as a spreadsheet does.
type formulaWriter struct {
	// cellName is the cell that has the formula.
	cellName string
	text     []byte
	// openFunctions has "" for a plain parenthesis, and for one of roundingCorrections after its first argument.
	openFunctions []string
}

// addToken takes any token but a reference, a name or a number.
func (w *formulaWriter) addToken(token string) (err error) {
	switch {
	case strings.HasSuffix(token, "("):
		function := strings.TrimSuffix(strings.TrimPrefix(strings.ToUpper(token), "_XLFN."), "(")
		if function != "" && !slices.Contains(boundedFunctions, function) {
			return fmt.Errorf("it has the function %.40q", function)
		}
		w.openFunctions, token = append(w.openFunctions, function), cmp.Or(roundingCorrections[function], function+"(")
	case (token == "," || token == ")") && len(w.openFunctions) > 0:
		token, err = w.finishArgument(token)
	case token == "+" && (len(w.text) == 0 || strings.ContainsRune("(,", rune(w.text[len(w.text)-1]))):
		token = "" // excelize has no unary plus.
	case len(token) == 1 && strings.ContainsAny(token, `:![]#'"@`):
		return fmt.Errorf("it has the operator or error value %q", token)
	}
	w.text = append(w.text, token...)
	return err
}

// finishArgument returns the text for the comma or parenthesis after an argument of the innermost function.
func (w *formulaWriter) finishArgument(token string) (string, error) {
	last := len(w.openFunctions) - 1
	function := w.openFunctions[last]
	if roundingCorrections[function] != "" {
		w.text, w.openFunctions[last] = append(w.text, ')'), ""
	}
	if token == "," {
		return token, nil
	}
	switch w.openFunctions = w.openFunctions[:last]; {
	case function == "TRUNC":
		return ",0)", nil
	case function == "SUBSTITUTE" && !shortTextArgumentPattern.Match(w.text):
		return "", errors.New("it has a SUBSTITUTE that may lengthen its text")
	case (function == "ROW" || function == "COLUMN") && w.text[len(w.text)-1] == '(':
		return w.cellName + token, nil
	}
	return token, nil
}
