package xlsx

import (
	"regexp"
	"slices"
	"strconv"
	"strings"
)

// A formula that joins an unrounded number to a text shows its binary rounding error. That error depends on
// the spreadsheet's arithmetic, and on digits of the inputs that the workbook does not store.

var (
	numberTextPattern = regexp.MustCompile(`\d+(?:\.\d+)?(?:E[-+]\d+)?`)
	// inexactTextPattern matches a number that is long enough to have a rounding error, or that has an exponent.
	inexactTextPattern = regexp.MustCompile(`^[\d.]{13}|E`)
)

// recordJoinedNumbers adds the single numbers among operands to isJoinedNumber.
func (e *evaluator) recordJoinedNumbers(operands ...operand) {
	for _, joined := range operands {
		if v := joined.toScalar(); v.kind == kindNumber {
			if e.isJoinedNumber == nil {
				e.isJoinedNumber = map[string]bool{}
			}
			e.isJoinedNumber[strings.TrimPrefix(v.toText().text, "-")] = true
		}
	}
}

// isSameText reports whether cached and result differ only in the rounding errors of joined numbers.
func (r *recalculator) isSameText(cached, result string) bool {
	return cached == result || (slices.Equal(numberTextPattern.Split(cached, -1), numberTextPattern.Split(result, -1)) &&
		slices.EqualFunc(numberTextPattern.FindAllString(cached, -1), numberTextPattern.FindAllString(result, -1), r.isSameNumberText))
}

func (r *recalculator) isSameNumberText(cached, result string) bool {
	isInexact := func(text string) bool { return strings.ContainsAny(text, ".E") && inexactTextPattern.MatchString(text) }
	if !r.isJoinedNumber[result] || (!isInexact(cached) && !isInexact(result)) {
		return cached == result
	}
	cachedNumber, _ := strconv.ParseFloat(cached, 64) // An overflow gives an infinity, and so an error value.
	return r.isSameValue(newNumber(cachedNumber), newText(result).toNumber())
}
