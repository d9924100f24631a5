package xlsx

import (
	"cmp"
	"math"
	"slices"
	"strconv"
	"strings"

	"github.com/xuri/excelize/v2"
)

// scalarFunction takes single values. signature has t for a text, n for a number, b for a truth value and
// v for any value. Those from minCount on are optional. calculate gets a failure only for v.
type scalarFunction struct {
	signature string
	minCount  int
	calculate func(v []value) value
}

// delegatedFunctions take and return numbers. excelize calculates them.
var delegatedFunctions = strings.Fields(
	"DATE DAY DAYS DAYS360 EDATE EOMONTH FV HOUR IPMT ISOWEEKNUM MINUTE MONTH PMT PPMT PV WEEKDAY YEAR YEARFRAC")

var scalarFunctions = map[string]scalarFunction{
	"ABS":       {"n", 1, func(v []value) value { return newNumber(math.Abs(v[0].number)) }},
	"SIGN":      {"n", 1, func(v []value) value { return newNumber(float64(cmp.Compare(v[0].number, 0))) }},
	"SQRT":      {"n", 1, func(v []value) value { return newNumber(math.Sqrt(v[0].number)) }},
	"POWER":     {"nn", 2, func(v []value) value { return calculateOperator("^", v[0], v[1]) }},
	"INT":       {"n", 1, func(v []value) value { return roundToMultiple(v[0].number, 1, math.Floor) }},
	"QUOTIENT":  {"nn", 2, func(v []value) value { return roundToMultiple(v[0].number/v[1].number, 1, math.Trunc) }},
	"ROUND":     newDecimalRounding(math.Round),
	"ROUNDDOWN": newDecimalRounding(math.Trunc),
	"TRUNC":     newDecimalRounding(math.Trunc),
	"ROUNDUP":   newDecimalRounding(func(x float64) float64 { return math.Copysign(math.Ceil(math.Abs(x)), x) }),
	"MROUND":    newMultipleRounding(math.Round),
	"CEILING":   newMultipleRounding(math.Ceil),
	"FLOOR":     newMultipleRounding(math.Floor),
	"WEEKNUM":   newWeekNumbering(false),
	"MOD": {"nn", 2, func(v []value) value {
		return calculateOperator("-", v[0], roundToMultiple(v[0].number, v[1].number, math.Floor))
	}},
	"TIME": {"nnn", 3, func(v []value) value {
		const secondsPerDay = 86400
		return newNumber(math.Mod(3600*math.Trunc(v[0].number)+60*math.Trunc(v[1].number)+math.Trunc(v[2].number), secondsPerDay) / secondsPerDay)
	}},

	// LibreOffice saves its CEILING and FLOOR under these names.
	"CEILING.MATH": newRoundingWithMode(math.Ceil),
	"FLOOR.MATH":   newRoundingWithMode(math.Floor),

	"TRUE":     {"", 0, func([]value) value { return newBoolean(true) }},
	"FALSE":    {"", 0, func([]value) value { return newBoolean(false) }},
	"NA":       {"", 0, func([]value) value { return newError(errorNotAvailable) }},
	"NOT":      {"b", 1, func(v []value) value { return newBoolean(v[0].number == 0) }},
	"ISBLANK":  newKindTest(func(v value) bool { return v.kind == kindEmpty }),
	"ISNUMBER": newKindTest(func(v value) bool { return v.kind == kindNumber }),
	"ISTEXT":   newKindTest(func(v value) bool { return v.kind == kindText }),
	"ISERROR":  newKindTest(func(v value) bool { return v.kind == kindError }),
	"ISNA":     newKindTest(func(v value) bool { return v == newError(errorNotAvailable) }),
	"IFERROR":  newFallback(func(v value) bool { return v.kind == kindError }),
	"IFNA":     newFallback(func(v value) bool { return v == newError(errorNotAvailable) }),

	"VALUE": {"v", 1, func(v []value) value {
		if v[0].kind == kindBoolean {
			return newError(errorValue)
		}
		return v[0].toNumber()
	}},
	"LEN":   {"t", 1, func(v []value) value { return newNumber(float64(len([]rune(v[0].text)))) }},
	"UPPER": {"t", 1, func(v []value) value { return newText(strings.ToUpper(v[0].text)) }},
	"LOWER": {"t", 1, func(v []value) value { return newText(strings.ToLower(v[0].text)) }},
	"EXACT": {"tt", 2, func(v []value) value { return newBoolean(v[0].text == v[1].text) }},
	"TRIM": {"t", 1, func(v []value) value {
		return newText(strings.Join(strings.FieldsFunc(v[0].text, func(character rune) bool { return character == ' ' }), " "))
	}},
	"LEFT": {"tn", 1, func(v []value) value { return sliceText(v[0].text, 1, getOptionalNumber(v, 1, 1)) }},
	"MID":  {"tnn", 3, func(v []value) value { return sliceText(v[0].text, v[1].number, v[2].number) }},
	"RIGHT": {"tn", 1, func(v []value) value {
		count := math.Trunc(getOptionalNumber(v, 1, 1))
		return sliceText(v[0].text, max(1, float64(len([]rune(v[0].text)))-count+1), count)
	}},
	"FIND": {"tt", 2, func(v []value) value {
		if before, _, isFound := strings.Cut(v[1].text, v[0].text); isFound {
			return newNumber(float64(len([]rune(before)) + 1))
		}
		return newError(errorValue)
	}},
	"SUBSTITUTE": {"ttt", 3, func(v []value) value {
		if v[1].text == "" {
			return v[0]
		} else if strings.Count(v[0].text, v[1].text)*len(v[2].text) > maxStringBytes {
			return newUnknown("a text exceeds the limit of %d bytes", maxStringBytes)
		}
		return newText(strings.ReplaceAll(v[0].text, v[1].text, v[2].text))
	}},
}

func getOptionalNumber(values []value, index int, fallback float64) float64 {
	if index < len(values) {
		return values[index].number
	}
	return fallback
}

func roundToMultiple(number, multiple float64, round func(float64) float64) value {
	return newNumber(roundToPrecision(round(roundToPrecision(number/multiple)) * multiple))
}

func newDecimalRounding(round func(float64) float64) scalarFunction {
	return scalarFunction{"nn", 1, func(v []value) value {
		return roundToMultiple(v[0].number, math.Pow(10, -math.Trunc(getOptionalNumber(v, 1, 0))), round)
	}}
}

func newMultipleRounding(round func(float64) float64) scalarFunction {
	return scalarFunction{"nn", 2, func(v []value) value {
		if v[0].number < 0 || v[1].number <= 0 {
			return newUnknown("spreadsheets round %v to a multiple of %v differently", v[0].number, v[1].number)
		}
		return roundToMultiple(v[0].number, v[1].number, round)
	}}
}

// newRoundingWithMode ignores the sign of the multiple. If the third argument is not 0, it applies round to the absolute value.
func newRoundingWithMode(round func(float64) float64) scalarFunction {
	return scalarFunction{"nnn", 1, func(v []value) value {
		multiple := math.Abs(getOptionalNumber(v, 1, 1))
		if multiple == 0 {
			return newUnknown("it rounds %v to a multiple that is empty or 0", v[0].number)
		} else if getOptionalNumber(v, 2, 0) != 0 {
			multiple = math.Copysign(multiple, v[0].number)
		}
		return roundToMultiple(v[0].number, multiple, round)
	}}
}

func newKindTest(accepts func(value) bool) scalarFunction {
	return scalarFunction{"v", 1, func(v []value) value {
		if v[0].kind == kindUnknown {
			return v[0]
		}
		return newBoolean(accepts(v[0]))
	}}
}

func newFallback(isCaught func(value) bool) scalarFunction {
	return scalarFunction{"vv", 2, func(v []value) value {
		if isCaught(v[0]) {
			return v[1]
		}
		return v[0]
	}}
}

// sliceText takes the number of the first character, from 1.
func sliceText(text string, first, count float64) value {
	if first < 1 || count < 0 {
		return newError(errorValue)
	}
	characters := []rune(text)
	characters = characters[int(min(first-1, float64(len(characters)))):]
	return newText(string(characters[:int(min(count, float64(len(characters))))]))
}

func joinTexts(separator string, values ...value) value {
	texts, sizeBytes := make([]string, len(values)), 0
	for index, v := range values {
		texts[index] = v.toText().text
		sizeBytes += len(texts[index]) + len(separator)
	}
	if failure, exists := findFailure(values...); exists {
		return failure
	} else if sizeBytes > maxStringBytes {
		return newUnknown("a text exceeds the limit of %d bytes", maxStringBytes)
	}
	return newText(strings.Join(texts, separator))
}

func (f scalarFunction) call(arguments []operand) value {
	if len(arguments) < f.minCount || len(arguments) > len(f.signature) {
		return newUnknown("a function has the unexpected count of %d arguments", len(arguments))
	}
	converters := map[byte]func(value) value{'n': value.toNumber, 't': value.toText, 'b': value.toBoolean}
	values, converted := make([]value, len(arguments)), []value{}
	for index, argument := range arguments {
		if values[index] = argument.toScalar(); f.signature[index] != 'v' {
			values[index] = converters[f.signature[index]](values[index])
			converted = append(converted, values[index])
		}
	}
	if failure, exists := findFailure(converted...); exists {
		return failure
	}
	return f.calculate(values)
}

func (e *evaluator) callFunction(name string, arguments []operand) operand {
	function, isScalar := scalarFunctions[name]
	if variant, hasVariant := libreOfficeFunctions[name]; hasVariant && e.emulatesLibreOffice {
		function = variant
	}
	if strings.HasPrefix(name, "CONCAT") {
		e.recordJoinedNumbers(arguments...)
	}
	switch {
	case name == "SUM" && e.emulatesLibreOffice:
		return newScalar(e.chargeText(e.compensateSum(callRangeFunction(name, arguments))))
	case name == "WEEKNUM" && e.cell.sheet.workbook.formats.isDate1904:
		return newScalar(newUnknown("it has WEEKNUM, and the workbook counts days from 1904"))
	case name == "TEXT":
		function = scalarFunction{"vt", 2, e.formatText}
	case slices.Contains(delegatedFunctions, name):
		function = scalarFunction{"nnnnnn", 1, func(v []value) value { return e.delegateCall(name, v) }}
	case name == "IF" || name == "IFS":
		return selectBranch(name, arguments)
	case name == "INDEX":
		return selectByIndex(arguments)
	case (name == "ROW" || name == "COLUMN") && len(arguments) <= 1:
		return newScalar(e.getCoordinate(name, arguments))
	case !isScalar:
		return newScalar(e.chargeText(callRangeFunction(name, arguments)))
	}
	return newScalar(e.chargeText(function.call(arguments)))
}

func selectBranch(name string, arguments []operand) operand {
	for ; len(arguments) >= 2; arguments = arguments[2:] {
		if condition := arguments[0].toScalar().toBoolean(); condition.isFailure() {
			return newScalar(condition)
		} else if condition.number != 0 {
			return arguments[1]
		}
	}
	if name == "IFS" {
		return newScalar(newError(errorNotAvailable))
	}
	return append(arguments, newScalar(newBoolean(false)))[0]
}

func (e *evaluator) getCoordinate(name string, arguments []operand) value {
	at := e.cell.position
	if len(arguments) > 0 {
		if at = arguments[0].origin; at.row == 0 || arguments[0].countValues() > 1 {
			return newUnknown("%s has an argument other than one cell", name)
		}
	}
	if name == "ROW" {
		return newNumber(float64(at.row))
	}
	return newNumber(float64(at.column))
}

// formattingReads is the cost of one call of excelize.
const formattingReads = 100

func (e *evaluator) delegateCall(name string, arguments []value) value {
	const maxDate, resultCell = 3e6, "B1"
	e.addReads(formattingReads)
	if name == "YEARFRAC" && len(arguments) > 1 && arguments[0].number > arguments[1].number { // Spreadsheets accept either order.
		slices.Reverse(arguments[:2])
	}
	for index := range arguments {
		if number := &arguments[index].number; name == "DAYS" && !e.emulatesLibreOffice {
			*number = math.Trunc(*number)
		} else if (name == "HOUR" || name == "MINUTE") && e.emulatesLibreOffice {
			*number = truncateToSecond(*number)
		}
	}
	formats, formula := &e.cell.sheet.workbook.formats, name+"("+joinTexts(",", arguments...).text+")"
	// excelize iterates over periods and days.
	isLarge := func(v value) bool { return math.Abs(v.number) > maxDate }
	isAnnuity := strings.HasSuffix(name, "PMT") || strings.HasSuffix(name, "V")
	if formats.isDate1904 || (!isAnnuity && slices.ContainsFunc(arguments, isLarge)) {
		return newUnknown("%.80s has a date out of range, or the workbook counts days from 1904", formula)
	}
	if (name == "IPMT" || name == "PPMT") && len(arguments) > 1 && !e.addReads(int(min(math.Abs(arguments[1].number), maxReads))) {
		return errReadLimit
	}
	formulaErr := formats.scratch.SetCellFormula(scratchSheet, resultCell, formula)
	result, err := formats.scratch.CalcCellValue(scratchSheet, resultCell, excelize.Options{RawCellValue: true})
	number, numberErr := strconv.ParseFloat(result, 64)
	if err = cmp.Or(formulaErr, err, numberErr); err != nil {
		return newUnknown("%.80s fails with %.80q", formula, err.Error())
	}
	if isAnnuity {
		e.roundingError = max(e.roundingError, annuityTolerance*math.Abs(number))
	}
	return newNumber(number)
}
