package xlsx

import (
	"cmp"
	"errors"
	"math/big"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

var (
	formatTokenPattern = regexp.MustCompile(`(?is)"[^"]*"|[\\_*].|\[[^\]]*\]|general|.`)
	conditionPattern   = regexp.MustCompile(`^\[\s*(<=|>=|<>|<|>|=)\s*([-+.\deE]+)\s*\]$`)
	// invisibleTokenPattern matches a color other than white, a padding, or a fill with spaces or with a rule.
	invisibleTokenPattern = regexp.MustCompile(`(?is)^(\[(black|blue|cyan|green|magenta|red|yellow|color ?\d+)\]|_.|\*[ _])$`)
	// currencyTokenPattern captures the symbol of [$€-407]. It excludes the locales that select other digits or a date.
	currencyTokenPattern = regexp.MustCompile(`^\[\$([^-\]]*)(?:-(?:[[:xdigit:]]{1,3}|[[:xdigit:]]{0,2}[0-9A-Ea-e][[:xdigit:]]{3}|10[[:xdigit:]]{1,2}[0-9A-Ea-e][[:xdigit:]]{3}|[a-z]{2,3}(?:-[A-Za-z0-9]+)*|x-euro\d))?\]$`)
	// literalTokenPattern matches the characters that a format shows without quotes.
	literalTokenPattern = regexp.MustCompile(`^[-+():!^&'~{}<>= \p{Sc}\x{a0}]$`)
	// decimalPattern matches digit placeholders with separators only between those of the whole part.
	decimalPattern = regexp.MustCompile(`^(?:[0#?]+(?:(?:,|\\[,' \x{a0}\x{202f}]|"[,' \x{a0}\x{202f}]"|[' \x{a0}])[0#?]+)*)?(?:\.[0#?]*)?$`)

	errNoSection = errors.New("none of its conditions holds")
)

// formatSection is the part of a format code for one range of numbers.
type formatSection struct {
	// operator is empty unless the section has a condition.
	operator string
	bound    float64
	// code lacks the condition.
	code string
	// isDecimal is set if the section shows only prefix, the number with digitsCode, and suffix.
	// digitsCode is "General", or matches decimalPattern.
	isDecimal                  bool
	prefix, digitsCode, suffix string
}

// parseSections returns the sections of code that apply to numbers.
func parseSections(code string) (sections []formatSection) {
	var tokens []string
	for _, token := range append(formatTokenPattern.FindAllString(code, -1), ";") {
		if token != ";" {
			tokens = append(tokens, token)
			continue
		}
		if len(sections) < textSection && !slices.Contains(tokens, "@") {
			sections = append(sections, parseSection(tokens))
		}
		tokens = nil
	}
	return sections
}

func parseSection(tokens []string) (section formatSection) {
	// pendingCode has the tokens of suffix, which belong to digitsCode if another digit follows.
	pendingCode := ""
	for _, token := range tokens {
		if match := conditionPattern.FindStringSubmatch(token); match != nil && section.operator == "" {
			if bound, err := strconv.ParseFloat(match[2], 64); err == nil {
				section.operator, section.bound = match[1], bound
				continue
			}
		}
		section.code += token
		switch text, isLiteral := parseLiteral(token); {
		case isLiteral && section.digitsCode == "":
			section.prefix += text
		case isLiteral:
			section.suffix, pendingCode = section.suffix+text, pendingCode+token
		default:
			section.digitsCode, section.suffix, pendingCode = section.digitsCode+pendingCode+token, "", ""
		}
	}
	section.isDecimal = strings.EqualFold(section.digitsCode, generalCode) || decimalPattern.MatchString(section.digitsCode)
	return section
}

// parseLiteral returns the text of a token that does not depend on the number.
func parseLiteral(token string) (text string, isLiteral bool) {
	switch {
	case len(token) > 1 && token[0] == '"':
		return strings.Trim(token, `"`), true
	case len(token) > 1 && token[0] == '\\':
		return token[1:], true
	case invisibleTokenPattern.MatchString(token):
		return "", true
	}
	if match := currencyTokenPattern.FindStringSubmatch(token); match != nil {
		return match[1], true
	}
	return token, literalTokenPattern.MatchString(token)
}

// selectSection returns the section that shows a positive value.
func selectSection(sections []formatSection, value float64) (formatSection, error) {
	for index, section := range sections {
		// Without a condition, the second of three sections is that of negative numbers.
		if section.operator == "" && index == 1 && len(sections) == textSection {
			continue
		}
		if section.accepts(value) {
			return section, nil
		}
	}
	return formatSection{}, errNoSection
}

func (s formatSection) accepts(value float64) bool {
	return s.operator == "" || isOrderAccepted(s.operator, cmp.Compare(value, s.bound))
}

// formatDigits applies the digitsCode of a decimal section to a positive result of RoundNumber.
func (s formatSection) formatDigits(number string) string {
	if s.digitsCode == "" {
		return ""
	} else if strings.EqualFold(s.digitsCode, generalCode) {
		return number
	}
	wholeCode, fractionCode, hasPoint := strings.Cut(s.digitsCode, ".")
	exact, _ := new(big.Rat).SetString(number)
	whole, fraction, _ := strings.Cut(exact.FloatString(len(fractionCode)), ".")
	text := formatWholePart(wholeCode, strings.TrimLeft(whole, "0"))
	if !hasPoint {
		return text
	}
	return text + "." + fraction[:max(strings.LastIndex(fractionCode, "0")+1, len(strings.TrimRight(fraction, "0")))]
}

// formatWholePart fills the placeholders of code from the right. An unquoted comma separates all groups of three digits.
func formatWholePart(code, digits string) string {
	const groupDigits = 3
	tokens := formatTokenPattern.FindAllString(code, -1)
	isGrouped, text, digitCount := slices.Contains(tokens, ","), "", 0
	prependDigit := func() {
		if isGrouped && digitCount > 0 && digitCount%groupDigits == 0 {
			text = "," + text
		}
		last := len(digits) - 1
		text, digits, digitCount = digits[last:]+text, digits[:last], digitCount+1
	}
	for _, token := range slices.Backward(tokens) {
		if token == "0" && digits == "" {
			digits = "0"
		}
		if literal, isLiteral := parseLiteral(token); isLiteral {
			text = literal + text
		} else if token != "," && digits != "" {
			prependDigit()
		}
	}
	for digits != "" {
		prependDigit()
	}
	return text
}
