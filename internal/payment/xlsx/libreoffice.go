package xlsx

import (
	"math"
	"slices"
	"strings"
	"time"

	"golang.org/x/text/cases"
	"golang.org/x/text/language"
)

// libreOfficeFunctions replace the scalarFunctions whose results differ between LibreOffice and Excel.
var libreOfficeFunctions = map[string]scalarFunction{
	"ROUND":     roundArgumentFirst(scalarFunctions["ROUND"]),
	"ROUNDDOWN": roundArgumentFirst(scalarFunctions["ROUNDDOWN"]),
	"ROUNDUP":   roundArgumentFirst(scalarFunctions["ROUNDUP"]),
	"TRUNC":     roundArgumentFirst(scalarFunctions["TRUNC"]),
	"MROUND": {"nn", 2, func(v []value) value {
		return newNumber(roundToPrecision(math.Round(v[0].number/v[1].number) * v[1].number))
	}},
	"WEEKNUM": newWeekNumbering(true),
	"UPPER": {"t", 1, func(v []value) value {
		return newText(cases.Upper(language.Und).String(strings.ReplaceAll(v[0].text, "ß", "ẞ")))
	}},
	"LOWER": {"t", 1, func(v []value) value {
		parts := strings.Split(v[0].text, "İ")
		for index, part := range parts {
			parts[index] = cases.Lower(language.Und).String(part)
		}
		return newText(strings.Join(parts, "İ"))
	}},
	"ISNUMBER": newKindTest(func(v value) bool { return v.kind == kindNumber || v.kind == kindBoolean }),
}

// calculateLibreOfficeOperator is calculateOperator with truth values as numbers, and with LibreOffice's tolerance for equal numbers.
func calculateLibreOfficeOperator(operator string, left, right value) value {
	const equalityTolerance = 0x1p-48
	for _, v := range []*value{&left, &right} {
		if v.kind == kindBoolean {
			v.kind = kindNumber
		}
	}
	a, b := math.Abs(left.number), math.Abs(right.number)
	areIntegers := a == math.Trunc(a) && b == math.Trunc(b)
	if (operator == "+" || operator == "-" || slices.Contains(operatorLevels[0], operator)) && !areIntegers && math.Abs(a-b) < equalityTolerance*min(a, b) {
		right.number = math.Copysign(a, right.number)
	}
	return calculateOperator(operator, left, right)
}

// compensateSum allows for LibreOffice's compensated summation. It returns 0 if the terms of sum cancel within their precision.
func (e *evaluator) compensateSum(sum value) value {
	if sum.kind == kindNumber && math.Abs(sum.number) <= max(relativeTolerance, min(e.roundingError, maxInputError)) {
		return newNumber(0)
	} else if sum.number != math.Trunc(sum.number) {
		e.roundingError = max(e.roundingError, relativeTolerance*math.Abs(sum.number))
	}
	return sum
}

// truncateToSecond removes the fraction of a second from a time in days. Excel rounds it instead.
func truncateToSecond(days float64) float64 {
	const secondsPerDay, toleranceSeconds = 86400, 1e-4
	return (math.Floor(days*secondsPerDay+toleranceSeconds) + toleranceSeconds) / secondsPerDay
}

func roundArgumentFirst(function scalarFunction) scalarFunction {
	const digitCount = 12
	return scalarFunction{function.signature, function.minCount, func(v []value) value {
		v[0] = newNumber(roundToDigits(v[0].number, digitCount))
		return function.calculate(v)
	}}
}

// newWeekNumbering returns WEEKNUM. If joinsYears is set, the days of December in the week of 1 January are in week 1.
func newWeekNumbering(joinsYears bool) scalarFunction {
	// Spreadsheets count the days before 1 March 1900 differently.
	const minSerial, maxSerial, isoType, daysPerWeek = 61, 2958465, 21, 7
	firstWeekdayByType := map[float64]int{1: 0, 2: 1, 11: 1, 12: 2, 13: 3, 14: 4, 15: 5, 16: 6, 17: 0, isoType: 1}
	return scalarFunction{"nn", 1, func(v []value) value {
		serial, weekType := v[0].number, getOptionalNumber(v, 1, 1)
		firstWeekday, isKnown := firstWeekdayByType[weekType]
		if !isKnown || serial < minSerial || serial > maxSerial {
			return newUnknown("WEEKNUM has the unsupported date %v or type %v", serial, weekType)
		}
		date := time.Date(1899, time.December, 30+int(serial), 0, 0, 0, 0, time.UTC)
		if _, week := date.ISOWeek(); weekType == isoType {
			return newNumber(float64(week))
		}
		remainingDays := (firstWeekday + daysPerWeek - 1 - int(date.Weekday())) % daysPerWeek
		if joinsYears && date.AddDate(0, 0, remainingDays).Year() > date.Year() {
			return newNumber(1)
		}
		return newNumber(float64((date.YearDay()+remainingDays-1)/daysPerWeek + 1))
	}}
}
