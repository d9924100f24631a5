package xlsx

import (
	"regexp"
	"slices"
	"strings"
)

var (
	criterionOperatorPattern = regexp.MustCompile(`^(<=|>=|<>|<|>|=)?`)
	// localizedNumberPattern matches a text that may be a number or a date in some locale.
	localizedNumberPattern = regexp.MustCompile(`^[^\pL]*\d[^\pL]*$`)
)

// callRangeFunction calculates a function that takes ranges and returns one value.
func callRangeFunction(name string, arguments []operand) value {
	count := len(arguments)
	switch {
	case count > 0 && slices.Contains([]string{"SUM", "PRODUCT", "MIN", "MAX", "AVERAGE", "COUNT", "COUNTA", "AND", "OR"}, name):
		return aggregateValues(name, arguments)
	case count > 0 && name == "SUMPRODUCT":
		return sumProducts(arguments)
	case name == "CONCAT" || name == "CONCATENATE":
		return concatenateValues(name, arguments)
	case count >= 2 && count%2 == 0 && (name == "COUNTIF" || name == "COUNTIFS"):
		return sumMatches(operand{getValue: func(int, int) value { return newNumber(1) }}, arguments)
	case (count == 2 || count == 3) && name == "SUMIF":
		return sumMatches(arguments[(count-2)*2], arguments[:2])
	case count >= 3 && count%2 == 1 && name == "SUMIFS":
		return sumMatches(arguments[0], arguments[1:])
	}
	return callLookupFunction(name, arguments)
}

// aggregateValues skips the texts and empty cells of a reference, and converts any other argument.
func aggregateValues(name string, arguments []operand) value {
	var numbers []float64
	var failure value
	isLogical, isCounting := name == "AND" || name == "OR", strings.HasPrefix(name, "COUNT")
	for _, argument := range arguments {
		for index := 0; index < argument.countValues() && failure.kind != kindUnknown; index++ {
			v := argument.getElement(index)
			if name == "COUNTA" && v.kind != kindEmpty && v.kind != kindUnknown {
				v = newNumber(1)
			} else if argument.origin.row == 0 && argument.countValues() == 1 {
				v = v.toNumber()
			}
			switch {
			case v.kind == kindNumber || (v.kind == kindBoolean && isLogical):
				numbers = append(numbers, v.number)
			case v.kind == kindBoolean:
				return newUnknown("spreadsheets treat a truth value in %s differently", name)
			case v.kind == kindUnknown || (v.kind == kindError && !isCounting):
				failure, _ = findFailure(failure, v)
			}
		}
	}
	if failure.isFailure() {
		return failure
	} else if isCounting {
		return newNumber(float64(len(numbers)))
	}
	return reduceNumbers(name, numbers)
}

func reduceNumbers(name string, numbers []float64) value {
	sum, product := 0.0, 1.0
	for _, number := range numbers {
		sum, product = sum+number, product*number
	}
	switch {
	case name == "AVERAGE":
		return newNumber(sum / float64(len(numbers)))
	case len(numbers) == 0 && (name == "AND" || name == "OR"):
		return newError(errorValue)
	case name == "SUM" || len(numbers) == 0:
		return newNumber(sum)
	case name == "PRODUCT":
		return newNumber(product)
	case name == "MIN":
		return newNumber(slices.Min(numbers))
	case name == "MAX":
		return newNumber(slices.Max(numbers))
	case name == "AND":
		return newBoolean(!slices.Contains(numbers, 0))
	}
	return newBoolean(slices.ContainsFunc(numbers, func(number float64) bool { return number != 0 }))
}

func sumProducts(arguments []operand) value {
	sum := 0.0
	for index := range arguments[0].countValues() {
		product := 1.0
		for _, argument := range arguments {
			if !argument.hasShapeOf(arguments[0]) {
				return newUnknown("SUMPRODUCT has ranges of different sizes")
			}
			v := argument.getElement(index)
			if v.isFailure() {
				return v
			} else if v.kind == kindBoolean {
				return newUnknown("spreadsheets treat a truth value in SUMPRODUCT differently")
			}
			product *= v.number
		}
		sum += product
	}
	return newNumber(sum)
}

func concatenateValues(name string, arguments []operand) value {
	var values []value
	for _, argument := range arguments {
		if count := argument.countValues(); count > 1 && (name == "CONCATENATE" || len(values)+count > maxStringBytes) {
			return newUnknown("%s has a range of %d cells", name, count)
		}
		for index := range argument.countValues() {
			values = append(values, argument.getElement(index))
		}
	}
	return joinTexts("", values...)
}

// sumMatches sums the terms whose cells meet all conditions, which are pairs of a range and a criterion.
func sumMatches(terms operand, conditions []operand) value {
	var tests []func(value) value
	for pair := range slices.Chunk(conditions, 2) {
		if !pair[0].hasShapeOf(conditions[0]) || (terms.origin.row == 0 && terms.rowCount > 0) {
			return newUnknown("a conditional sum has ranges of different sizes")
		}
		tests = append(tests, parseCriterion(pair[1].toScalar()))
	}
	sum, columnCount := 0.0, conditions[0].columnCount
	for index := range conditions[0].countValues() {
		result := newBoolean(true)
		for testIndex := 0; testIndex < len(tests) && result.number != 0; testIndex++ {
			result = tests[testIndex](conditions[2*testIndex].getElement(index))
		}
		if result.number != 0 {
			result = terms.getValue(index/columnCount, index%columnCount)
		}
		if result.isFailure() {
			return result
		} else if result.kind == kindNumber {
			sum += result.number
		}
	}
	return newNumber(sum)
}

// parseCriterion returns the test for a criterion such as 5, "A" or ">=5".
func parseCriterion(criterion value) func(value) value {
	operator := ""
	if criterion.kind == kindText {
		operator = criterionOperatorPattern.FindString(criterion.text)
		if criterion.text = criterion.text[len(operator):]; plainNumberPattern.MatchString(criterion.text) {
			criterion = criterion.toNumber()
		}
	}
	isEquality := operator == "" || operator == "=" || operator == "<>"
	if criterion.kind == kindEmpty {
		criterion = newNumber(0)
	} else if criterion.kind == kindError || strings.ContainsAny(criterion.text, wildcards) ||
		(criterion.kind == kindText && (!isEquality || localizedNumberPattern.MatchString(criterion.text))) {
		criterion = newUnknown("the criterion %.40q has a wildcard, or depends on the locale", criterion.text)
	}
	return func(v value) value {
		switch {
		case v.kind == kindUnknown || criterion.kind == kindUnknown:
			return compareValues("=", v, criterion)
		case isEquality && criterion.kind == kindNumber && v.kind == kindText && v.toNumber() == criterion:
			return newUnknown("spreadsheets compare the text %.40q with a number differently", v.text)
		case v.kind == kindEmpty && criterion == newText(""):
			return newBoolean(operator != "<>")
		case v.kind != criterion.kind:
			return newBoolean(operator == "<>")
		case operator == "":
			return compareValues("=", v, criterion)
		}
		return compareValues(operator, v, criterion)
	}
}
