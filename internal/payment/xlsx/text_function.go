package xlsx

import (
	"cmp"
	"math"
	"slices"
	"strings"
)

// formatText calculates TEXT.
func (e *evaluator) formatText(v []value) value {
	number, code := v[0].toNumber(), cmp.Or(v[1].text, hiddenFormatCode)
	if e.addReads(formattingReads); len(code) > maxFormatCodeBytes {
		return newUnknown("a format of TEXT exceeds the limit of %d bytes", maxFormatCodeBytes)
	}
	// The second evaluation assumes that a text which is a number or a date in only some locales was none.
	if v[0].kind == kindText && (number.kind == kindError || (number.kind == kindUnknown && e.emulatesLibreOffice)) {
		return applyTextSection(v[0], code)
	} else if number.isFailure() {
		return number
	}
	if code == "@" || strings.EqualFold(code, generalCode) {
		e.recordJoinedNumbers(newScalar(number))
		return number.toText()
	}
	if text, isDecimal := e.formatDecimal(number.number, code); isDecimal {
		return newText(text)
	}
	// LibreOffice's day 0 is 30 December 1899, which excelize lacks. The calendar repeats after 400 years.
	const daysPer400Years = 146097
	isDayZero := e.emulatesLibreOffice && number.number == 0 && strings.ContainsAny(code, "dDmMyY")
	if isDayZero {
		number.number = daysPer400Years
	} else if e.emulatesLibreOffice && strings.ContainsAny(code, "hHsS") && !strings.Contains(code, ".0") {
		number.number = truncateToSecond(number.number)
	}
	display, err := e.cell.sheet.workbook.formats.formatCell(Cell{Value: number.toText().text, IsNumber: true}, numberFormat{code: code})
	if err != nil {
		return newUnknown("%v", err)
	} else if isDayZero {
		return newText(strings.ReplaceAll(display.Text, "2299", "1899"))
	}
	return newText(display.Text)
}

// splitTextFormat returns the tokens of each section of code. TEXT shows a padding as a space.
func splitTextFormat(code string) [][]string {
	sections := [][]string{nil}
	for _, token := range formatTokenPattern.FindAllString(code, -1) {
		switch last := &sections[len(sections)-1]; token[0] {
		case ';':
			sections = append(sections, nil)
		case '_':
			*last = append(*last, `" "`)
		default:
			*last = append(*last, token)
		}
	}
	return sections
}

// applyTextSection returns text itself, unless code has a section for texts.
func applyTextSection(text value, code string) value {
	sections := splitTextFormat(code)
	tokens := sections[len(sections)-1]
	if len(sections) <= textSection && !slices.Contains(tokens, "@") {
		return text
	}
	parts := make([]value, len(tokens))
	for index, token := range tokens {
		if parts[index] = text; token != "@" {
			literal, _ := parseLiteral(token)
			parts[index] = newText(literal)
		}
	}
	return joinTexts("", parts...)
}

// formatDecimal returns false unless code has no condition, and shows number as a decimal number or a percentage.
func (e *evaluator) formatDecimal(number float64, code string) (text string, isDecimal bool) {
	sections := splitTextFormat(code)
	tokens, sign := sections[0], ""
	switch {
	case slices.ContainsFunc(slices.Concat(sections...), conditionPattern.MatchString):
		return "", false
	case number < 0 && len(sections) > 1 && !slices.Contains(sections[1], "@"):
		tokens = sections[1]
	case number < 0:
		sign = "-"
	case number == 0 && len(sections) > 2 && !slices.Contains(sections[2], "@"):
		tokens = sections[2]
	}
	if index := slices.Index(tokens, "%"); index >= 0 {
		tokens[index], number = `"%"`, 100*number
	}
	section := parseSection(tokens)
	if !section.isDecimal || math.IsInf(number, 0) {
		return "", false
	}
	if number = math.Abs(number); e.emulatesLibreOffice && number < roundToPrecision(number) {
		// LibreOffice rounds the binary value, so one that is just below a decimal tie must stay below it with Precision digits.
		number *= 1 - 2*relativeTolerance
	}
	digits := section.formatDigits(newNumber(number).toText().text)
	if e.emulatesLibreOffice {
		if digits = strings.TrimSuffix(digits, "."); !strings.ContainsAny(digits, "123456789") {
			sign = ""
		}
	}
	return sign + section.prefix + digits + section.suffix, true
}
