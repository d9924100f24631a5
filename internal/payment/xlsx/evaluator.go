package xlsx

import (
	"cmp"
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

const (
	maxNameDepth = 8
	// maxEvaluatedBytes bounds one formula with its names expanded. A spreadsheet allows 8,192 characters.
	maxEvaluatedBytes = 32 << 10
)

var (
	// formulaTokenPattern matches a string, or captures a sheet name, a word or a range, and a following
	// parenthesis or table specifier. It also matches a number with an exponent, and an operator.
	formulaTokenPattern = regexp.MustCompile(`"(?:[^"]|"")*"|[\d.]+[eE][-+]\d+|(?:('(?:[^']|'')+'|[\pL\d_.]+)!)?` +
		`([\pL\d_.$\\]+(?::[\pL\d$]+)?)(\(|\[(?:'.|[^\[\]']|\[(?:'.|[^\]'])*\])*\])?|<=|>=|<>|\S`)
	// operatorLevels ascend in precedence.
	operatorLevels = [][]string{{"=", "<>", "<", "<=", ">", ">="}, {"&"}, {"+", "-"}, {"*", "/"}, {"^"}}
)

// evaluator evaluates one cell's formula while it parses it.
type evaluator struct {
	*recalculator
	cell sheetCell
	// tokens are the remaining matches of formulaTokenPattern, and offset moves their relative references.
	tokens [][]string
	offset position
	// isArrayContext is set where an operator applies to each value of a range.
	isArrayContext           bool
	emulatesLibreOffice      bool
	nameDepth, expandedBytes int
	// failure, unless empty, is an unknown value for a formula that cannot be parsed.
	failure value
}

func (e *evaluator) evaluateText(formula string, offset position) operand {
	if e.expandedBytes += len(formula); e.expandedBytes > maxEvaluatedBytes || e.nameDepth > maxNameDepth {
		return e.fail("it exceeds the limit of %d bytes with its names expanded, or of %d nested names", maxEvaluatedBytes, maxNameDepth)
	}
	e.readCount += len(formula)
	outerTokens, outerOffset := e.tokens, e.offset
	e.tokens, e.offset = formulaTokenPattern.FindAllStringSubmatch(formula, -1), offset
	result := e.parseExpression(0)
	if len(e.tokens) > 0 {
		e.fail("it has the unexpected text %.40q", e.tokens[0][0])
	}
	e.tokens, e.offset = outerTokens, outerOffset
	return result
}

// fail ends the parsing.
func (e *evaluator) fail(format string, arguments ...any) operand {
	e.failure, e.tokens = cmp.Or(e.failure, newUnknown(format, arguments...)), nil
	return newScalar(e.failure)
}

// takeToken consumes and returns the next token if it is one of candidates.
func (e *evaluator) takeToken(candidates ...string) string {
	if len(e.tokens) == 0 || !slices.Contains(candidates, e.tokens[0][0]) {
		return ""
	}
	token := e.tokens[0][0]
	e.tokens = e.tokens[1:]
	return token
}

func (e *evaluator) parseExpression(level int) operand {
	if level == len(operatorLevels) {
		return e.parseUnary()
	}
	result := e.parseExpression(level + 1)
	for operator := e.takeToken(operatorLevels[level]...); operator != ""; operator = e.takeToken(operatorLevels[level]...) {
		result = e.applyOperator(operator, result, e.parseExpression(level+1))
	}
	return result
}

func (e *evaluator) parseUnary() operand {
	switch e.takeToken("+", "-") {
	case "+":
		return e.parseUnary()
	case "-":
		return e.applyOperator("-", newScalar(newNumber(0)), e.parseUnary())
	}
	result := e.parsePrimary()
	for e.takeToken("%") != "" {
		result = e.applyOperator("/", result, newScalar(newNumber(100)))
	}
	return result
}

func (e *evaluator) parsePrimary() operand {
	if len(e.tokens) == 0 {
		return e.fail("it is incomplete")
	}
	token, sheetName, word, suffix := e.tokens[0][0], e.tokens[0][1], e.tokens[0][2], e.tokens[0][3]
	e.tokens = e.tokens[1:]
	number, numberErr := strconv.ParseFloat(token, 64)
	switch {
	case token == "(":
		result := e.parseExpression(0)
		if e.takeToken(")") == "" {
			return e.fail("it has a list of ranges, or an open parenthesis")
		}
		return result
	case len(token) > 1 && token[0] == '"':
		return newScalar(newText(strings.ReplaceAll(token[1:len(token)-1], `""`, `"`)))
	case numberErr == nil && strings.ContainsAny(token[:1], ".0123456789"):
		return newScalar(newNumber(number))
	case strings.EqualFold(token, "TRUE") || strings.EqualFold(token, "FALSE"):
		return newScalar(newBoolean(strings.EqualFold(token, "TRUE")))
	case suffix == "(":
		return e.parseCall(strings.TrimPrefix(strings.ToUpper(strings.TrimSuffix(token, "(")), "_XLFN."))
	case word != "":
		return e.resolveWord(sheetName, word, suffix)
	}
	return e.fail("it has the operator or error value %q", token)
}

func (e *evaluator) parseCall(name string) operand {
	wasArrayContext := e.isArrayContext
	e.isArrayContext = wasArrayContext || name == "SUMPRODUCT"
	var arguments []operand
	for isOpen := e.takeToken(")") == ""; isOpen; {
		argument, delimiter := newScalar(value{}), e.takeToken(",", ")")
		if delimiter == "" {
			argument = e.parseExpression(0)
			delimiter = e.takeToken(",", ")")
		}
		if delimiter == "" {
			return e.fail("the arguments of %.40s have an unexpected text", name)
		}
		arguments, isOpen = append(arguments, argument), delimiter == ","
	}
	e.isArrayContext = wasArrayContext
	return e.callFunction(name, arguments)
}

func (e *evaluator) applyOperator(operator string, left, right operand) operand {
	calculate := calculateOperator
	if e.emulatesLibreOffice {
		calculate = calculateLibreOfficeOperator
	}
	if operator == "&" {
		e.recordJoinedNumbers(left, right)
	}
	if left.countValues() == 1 && right.countValues() == 1 {
		return newScalar(e.chargeText(calculate(operator, left.toScalar(), right.toScalar())))
	}
	shape := left
	if left.countValues() == 1 {
		shape = right
	} else if right.countValues() > 1 && !left.hasShapeOf(right) {
		return newScalar(newUnknown("the operator %s has ranges of different sizes", operator))
	}
	if !e.isArrayContext {
		return newScalar(newUnknown("the operator %s has a range outside SUMPRODUCT", operator))
	}
	return operand{shape.rowCount, shape.columnCount, func(row, column int) value {
		if !e.addReads(1) {
			return errReadLimit
		}
		return e.chargeText(calculate(operator,
			left.getValue(row%left.rowCount, column%left.columnCount), right.getValue(row%right.rowCount, column%right.columnCount)))
	}, position{}}
}

func calculateOperator(operator string, left, right value) value {
	if slices.Contains(operatorLevels[0], operator) {
		return compareValues(operator, left, right)
	} else if operator == "&" {
		return joinTexts("", left, right)
	}
	left, right = left.toNumber(), right.toNumber()
	if failure, exists := findFailure(left, right); exists {
		return failure
	}
	a, b := left.number, right.number
	switch operator {
	case "*":
		return newNumber(a * b)
	case "/":
		return newNumber(a / b)
	case "^":
		return newNumber(math.Pow(a, b))
	case "-":
		b = -b
	}
	// A spreadsheet makes a sum exactly 0 if its terms cancel within its precision.
	if roundToPrecision(a) == -roundToPrecision(b) {
		return newNumber(0)
	}
	return newNumber(a + b)
}
