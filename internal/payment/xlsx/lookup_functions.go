package xlsx

import "strings"

const wildcards = "*?~"

// callLookupFunction also reports every function that is not implemented.
func callLookupFunction(name string, arguments []operand) value {
	getNumber := func(index int, fallback float64) value {
		if index < len(arguments) {
			return arguments[index].toScalar().toNumber()
		}
		return newNumber(fallback)
	}
	switch count := len(arguments); {
	case (name == "VLOOKUP" || name == "HLOOKUP") && (count == 3 || count == 4):
		table, number, isSorted := arguments[1], getNumber(2, 0), getNumber(3, 1)
		if name == "HLOOKUP" {
			table = operand{table.columnCount, table.rowCount, func(row, column int) value { return arguments[1].getValue(column, row) }, position{}}
		}
		if failure, exists := findFailure(number, isSorted); exists {
			return failure
		} else if number.number < 1 || number.number >= float64(table.columnCount+1) {
			return newUnknown("%s selects %v of %d columns or rows", name, number.number, table.columnCount)
		}
		found := findMatch(arguments[0].toScalar(), table.selectPart(0, 0, table.rowCount, 1), isSorted.number != 0)
		return selectMatch(found, table.selectPart(0, int(number.number)-1, table.rowCount, 1))
	case name == "MATCH" && (count == 2 || count == 3) && (getNumber(2, 1) == newNumber(0) || getNumber(2, 1) == newNumber(1)):
		return findMatch(arguments[0].toScalar(), arguments[1], getNumber(2, 1).number != 0)
	case name == "LOOKUP" && count == 3:
		return selectMatch(findMatch(arguments[0].toScalar(), arguments[1], true), arguments[2])
	case name == "XLOOKUP" && count >= 3 && count <= 5 && getNumber(4, 0) == newNumber(0):
		found := findMatch(arguments[0].toScalar(), arguments[1], false)
		if found == newError(errorNotAvailable) && count > 3 && arguments[3].toScalar().kind != kindEmpty {
			return arguments[3].toScalar()
		}
		return selectMatch(found, arguments[2])
	}
	return newUnknown("it has the function %.40q with %d arguments", name, len(arguments))
}

// findMatch returns the number, from 1, of the first of candidates that equals key. If isSorted
// is set, it returns that of the last one that is not greater, and requires their ascending order.
func findMatch(key value, candidates operand, isSorted bool) value {
	switch {
	case key.isFailure():
		return key
	case min(candidates.rowCount, candidates.columnCount) > 1 || strings.ContainsAny(key.text, wildcards):
		return newUnknown("a lookup has a wildcard, or searches several rows and columns")
	case key.kind == kindEmpty && isSorted:
		return newUnknown("spreadsheets look up an empty cell differently")
	}
	found, previous := newError(errorNotAvailable), value{}
	for index := range candidates.countValues() {
		candidate := candidates.getElement(index)
		if candidate.kind == kindUnknown {
			return candidate
		} else if candidate.kind != key.kind || key.kind == kindEmpty {
			continue
		}
		if !isSorted {
			if compareValues("=", candidate, key).number != 0 {
				return newNumber(float64(index + 1))
			}
			continue
		}
		isBelow := compareValues("<=", candidate, key)
		if isBelow.isFailure() || (previous.kind != kindEmpty && compareValues("<=", previous, candidate).number == 0) {
			return newUnknown("an approximate lookup has a range that may not be sorted")
		} else if previous = candidate; isBelow.number != 0 {
			found = newNumber(float64(index + 1))
		}
	}
	return found
}

// selectMatch returns the element of results for a result of findMatch.
func selectMatch(found value, results operand) value {
	if found.isFailure() {
		return found
	} else if min(results.rowCount, results.columnCount) > 1 || int(found.number) > results.countValues() {
		return newUnknown("a lookup has a result range of another size")
	}
	return results.getElement(int(found.number) - 1)
}

// selectByIndex implements INDEX for one cell.
func selectByIndex(arguments []operand) operand {
	if len(arguments) != 2 && len(arguments) != 3 {
		return newScalar(newUnknown("INDEX has %d arguments", len(arguments)))
	}
	table, row, column := arguments[0], arguments[1].toScalar().toNumber(), newNumber(1)
	switch {
	case len(arguments) == 3:
		column = arguments[2].toScalar().toNumber()
	case table.rowCount == 1:
		row, column = column, row
	case table.columnCount > 1:
		column = newNumber(0)
	}
	if failure, exists := findFailure(row, column); exists {
		return newScalar(failure)
	} else if min(row.number, column.number) < 1 || row.number >= float64(table.rowCount+1) || column.number >= float64(table.columnCount+1) {
		return newScalar(newUnknown("INDEX selects no single cell with a value"))
	}
	return table.selectPart(int(row.number)-1, int(column.number)-1, 1, 1)
}
