package table

import (
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"marlowe.example/marrow/types"
)

// The values of Options.AmountUnit.
const (
	UnitMajor = "major"
	UnitMinor = "minor"
)

const (
	digits = "0123456789"
	// maxAmountGroups bounds the comma-separated groups of an amount that fits in 64 bits.
	maxAmountGroups = 10
)

var (
	groupSeparatorReplacer = strings.NewReplacer("\u00a0", " ", "\u202f", " ", "\u2009", " ", "'", " ", "’", " ")
	// groupedPattern matches groups of three digits, or the Indian groups of two.
	groupedPattern  = regexp.MustCompile(`^([1-9]\d{0,2}( \d{3})+|[1-9]\d?( \d{2})+ \d{3})$`)
	exponentPattern = regexp.MustCompile(`^\d([.,]\d+)?[eE][+-]?\d+$`)
)

func (o *Options) parseAmountCell(text string) (uint64, error) {
	switch {
	case o.AmountUnit == UnitMinor && !isDigits(text):
		return 0, fmt.Errorf("amount %.48q must have only digits with --amount-unit minor", text)
	case o.AmountUnit == UnitMinor:
		return types.ParseAmount(text, 0)
	case o.AmountUnit == "" && o.Decimals > 0 && len(text) > 1 && text[0] == '0' && isDigits(text):
		return 0, fmt.Errorf("amount %.48q has leading zeros, so its decimals may be implied: pass --amount-unit major or minor", text)
	}
	return ParseAmount(text, o.DecimalSeparator, o.Decimals)
}

// isPossibleAmount reports whether text is an amount with a decimal separator that o allows.
func (o *Options) isPossibleAmount(text string) bool {
	return slices.ContainsFunc([]string{".", ","}, func(separator string) bool {
		_, err := ParseAmount(text, cmp.Or(o.DecimalSeparator, separator), o.Decimals)
		return err == nil
	})
}

// ParseAmount converts a number in any common locale to minor units. Unless
// decimalSeparator is given, it refuses text whose value depends on the locale.
func ParseAmount(text, decimalSeparator string, decimals uint8) (uint64, error) {
	if text == "" {
		return 0, errors.New("amount is empty")
	}
	spaced := groupSeparatorReplacer.Replace(text)
	withPoint, withComma := normalizeNumber(spaced, ".", ","), normalizeNumber(spaced, ",", ".")
	canonical := withPoint
	switch {
	case withPoint == "" && withComma == "" && exponentPattern.MatchString(text):
		return 0, fmt.Errorf("amount %q is in scientific notation, which drops digits: format the column as a number", text)
	case withPoint == "" && withComma == "":
		return 0, fmt.Errorf("amount %.48q is not a positive number without a sign or currency, such as %s", text, types.FormatAmount(123450, decimals))
	case decimalSeparator == "," || (decimalSeparator == "" && withPoint == ""):
		canonical = withComma
	case decimalSeparator == "" && withComma != "" && withComma != withPoint:
		return 0, fmt.Errorf("amount %.48q is ambiguous: it is %s if the decimal separator is '.' and %s if it is ',': pass --decimal-separator", text, withPoint, withComma)
	}
	if canonical == "" {
		return 0, fmt.Errorf("amount %.48q does not have the decimal separator %q", text, decimalSeparator)
	}
	if whole, fraction, _ := strings.Cut(canonical, "."); len(fraction) > int(decimals) {
		canonical = strings.TrimSuffix(whole+"."+strings.TrimRight(fraction, "0"), ".")
	}
	return types.ParseAmount(canonical, decimals)
}

// normalizeNumber returns text in the syntax of types.ParseAmount, or "" if it is
// not a number with these separators. A space also separates groups.
func normalizeNumber(text, decimalSeparator, groupSeparator string) string {
	whole, fraction, hasFraction := strings.Cut(text, decimalSeparator)
	if grouped := strings.ReplaceAll(whole, groupSeparator, " "); !isDigits(whole) && groupedPattern.MatchString(grouped) {
		whole = strings.ReplaceAll(grouped, " ", "")
	} else if whole == "" {
		whole = "0"
	}
	switch {
	case !isDigits(whole) || (hasFraction && !isDigits(fraction)):
		return ""
	case hasFraction:
		return whole + "." + fraction
	}
	return whole
}

func isDigits(text string) bool { return text != "" && strings.Trim(text, digits) == "" }

func isNumberPart(text string) bool { return text != "" && strings.Trim(text, digits+".") == "" }

// isPossibleNumber reports whether text is a number with any count of decimals, and with decimalSeparator unless that is empty.
func isPossibleNumber(text, decimalSeparator string) bool {
	spaced := groupSeparatorReplacer.Replace(text)
	return text != "" && ((decimalSeparator != "," && normalizeNumber(spaced, ".", ",") != "") ||
		(decimalSeparator != "." && normalizeNumber(spaced, ",", ".") != ""))
}
