package xlsx

import (
	"cmp"
	"fmt"
	"math"
	"regexp"
	"strconv"
	"strings"
)

// valueKind is in the order in which a spreadsheet sorts values.
type valueKind int

const (
	kindEmpty valueKind = iota
	kindNumber
	kindText
	kindBoolean
	kindError
	// kindUnknown is a result that depends on the spreadsheet, on its locale, or on a missing function.
	// Unlike an error value, no function catches it. Its text has the cause.
	kindUnknown
)

const errorNotAvailable, errorValue, errorNumber = "#N/A", "#VALUE!", "#NUM!"

var (
	plainNumberPattern = regexp.MustCompile(`^-?\d+(\.\d+)?$`)
	// orderedTextPattern matches the texts whose order is the same in every locale.
	orderedTextPattern = regexp.MustCompile(`^[a-z0-9]*$`)
)

// value is the content of a cell, or a formula's result. A truth value has the number 0 or 1.
type value struct {
	kind   valueKind
	number float64
	text   string
}

func newNumber(number float64) value {
	if math.IsNaN(number) || math.IsInf(number, 0) {
		return newError(errorNumber)
	} else if number == 0 { // A spreadsheet has no negative zero.
		return value{kind: kindNumber}
	}
	return value{kind: kindNumber, number: number}
}

func newText(text string) value {
	if len(text) > maxStringBytes {
		return newUnknown("a text exceeds the limit of %d bytes", maxStringBytes)
	}
	return value{kind: kindText, text: text}
}

func newBoolean(isTrue bool) value {
	if isTrue {
		return value{kind: kindBoolean, number: 1}
	}
	return value{kind: kindBoolean}
}

func newError(name string) value { return value{kind: kindError, text: name} }

func newUnknown(format string, arguments ...any) value {
	return value{kind: kindUnknown, text: fmt.Sprintf(format, arguments...)}
}

func (v value) isFailure() bool { return v.kind >= kindError }

// findFailure returns the first unknown value, or else the first error value.
func findFailure(values ...value) (failure value, exists bool) {
	for _, v := range values {
		if v.isFailure() && v.kind > failure.kind {
			failure = v
		}
	}
	return failure, failure.isFailure()
}

func (v value) toNumber() value {
	switch text := strings.TrimSpace(v.text); {
	case v.isFailure():
		return v
	case v.kind != kindText:
		return newNumber(v.number)
	case plainNumberPattern.MatchString(text):
		number, _ := strconv.ParseFloat(text, 64) // An overflow gives an infinity, and so an error value.
		return newNumber(number)
	case strings.ContainsAny(text, "0123456789"):
		return newUnknown("the value of the text %.40q depends on the locale", text)
	}
	return newError(errorValue)
}

func (v value) toText() value {
	switch v.kind {
	case kindNumber:
		return newText(RoundNumber(strconv.FormatFloat(v.number, 'g', -1, 64)))
	case kindBoolean:
		return newText(strings.ToUpper(strconv.FormatBool(v.number != 0)))
	case kindEmpty:
		return newText("")
	default:
		return v
	}
}

func (v value) toBoolean() value {
	if v.kind == kindText {
		return newUnknown("the text %.40q is used as a truth value", v.text)
	} else if v.isFailure() {
		return v
	}
	return newBoolean(v.number != 0)
}

// roundToPrecision removes a binary rounding error, as a spreadsheet does before it compares or rounds.
func roundToPrecision(number float64) float64 { return roundToDigits(number, Precision) }

func roundToDigits(number float64, digitCount int) float64 {
	if number == math.Trunc(number) {
		return number
	}
	rounded, _ := strconv.ParseFloat(strconv.FormatFloat(number, 'g', digitCount, 64), 64)
	return rounded
}

// compareValues applies a comparison operator. An empty cell equals 0, "" and FALSE.
func compareValues(operator string, left, right value) value {
	if failure, exists := findFailure(left, right); exists {
		return failure
	}
	order := cmp.Compare(cmp.Or(left.kind, right.kind), cmp.Or(right.kind, left.kind))
	if order == 0 && !strings.EqualFold(left.text, right.text) {
		if order = 1; operator != "=" && operator != "<>" {
			leftText, rightText := strings.ToLower(left.text), strings.ToLower(right.text)
			if order = strings.Compare(leftText, rightText); leftText != "" && rightText != "" && !orderedTextPattern.MatchString(leftText+rightText) {
				return newUnknown("the order of %.40q and %.40q depends on the locale", left.text, right.text)
			}
		}
	}
	return newBoolean(isOrderAccepted(operator, cmp.Or(order, cmp.Compare(roundToPrecision(left.number), roundToPrecision(right.number)))))
}

// isOrderAccepted takes an operator such as <=, and a result of cmp.Compare.
func isOrderAccepted(operator string, order int) bool {
	return strings.Contains(operator, "<=>"[order+1:order+2])
}

// operand is a rectangle of values. It reads a referenced cell only when it is needed.
type operand struct {
	rowCount, columnCount int
	// getValue takes indexes from 0.
	getValue func(row, column int) value
	// origin is the first cell of a reference, and zero for any other operand.
	origin position
}

func newScalar(v value) operand { return operand{1, 1, func(int, int) value { return v }, position{}} }

func (o operand) countValues() int { return o.rowCount * o.columnCount }

// getElement takes an index in the order of rows.
func (o operand) getElement(index int) value {
	return o.getValue(index/o.columnCount, index%o.columnCount)
}

func (o operand) toScalar() value {
	if o.countValues() != 1 {
		return newUnknown("a range is used as one value")
	}
	return o.getValue(0, 0)
}

func (o operand) hasShapeOf(other operand) bool {
	return o.rowCount == other.rowCount && o.columnCount == other.columnCount
}

// selectPart returns rowCount rows and columnCount columns from the indexes firstRow and firstColumn on.
func (o operand) selectPart(firstRow, firstColumn, rowCount, columnCount int) operand {
	part := operand{rowCount, columnCount, func(row, column int) value { return o.getValue(firstRow+row, firstColumn+column) }, o.origin}
	if o.origin.row > 0 {
		part.origin = position{o.origin.column + firstColumn, o.origin.row + firstRow}
	}
	return part
}
