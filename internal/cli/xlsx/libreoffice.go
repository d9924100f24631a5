package xlsx

import (
	"math"
	"time"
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
