package identity

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"unicode"

	"golang.org/x/text/currency"

	"marlowe.example/marrow/types"
)

const (
	// maxIntegerDigits is the precision of a spreadsheet's numbers.
	maxIntegerDigits = 15
	// Excel saves an integer of minRoundedDigits or more with roundedPrecision digits, as in 1.23457E+11.
	minRoundedDigits, roundedPrecision = 12, 6
)

const (
	digits = "0123456789"
	// unstableSymbols change with the encoding, replace a lost character, quote a cell, or mark an amount.
	unstableSymbols = `\~?"$`
)

var (
	exponentPattern = regexp.MustCompile(`^[\d.,' ]+e[-+]?\d+ ?%?$`)
	// fieldSeparatorPattern occurs in no amount.
	fieldSeparatorPattern = regexp.MustCompile(`\d[-/:]\d`)
	// serialNumberPattern has a layout in which no spreadsheet writes a date, although one may read it as a date.
	serialNumberPattern = regexp.MustCompile(`^(` + strings.Join([]string{
		`[a-z\d/-]*\d{3}[-/]\d{3}[a-z\d/-]*`, `\d{3,}[-/](\d+|[a-z]+)`, `(\d+[-/]|[a-z]+[-/]?)\d{3,}`,
		`\d{4}[-/]\d\d?[-/]\d{3,}`,
	}, "|") + `)$`)
	// prefixedNumbersPattern is such a layout too, unless its prefix is a month.
	prefixedNumbersPattern = regexp.MustCompile(`^([a-z]+)[-/]?\d+([-/]\d+)+$`)
	// wholeAmountPattern has a prefix, an integer without its leading zeros, and a suffix.
	wholeAmountPattern = regexp.MustCompile(`^(?:([A-Za-z]{1,4})[- ]?)?0*(\d{1,15})(?:[- ]?([A-Za-z]{1,4}))?$`)
	// letterSuffixPattern is no hour, although a and p can follow one.
	letterSuffixPattern = regexp.MustCompile(`^[1-9]\d{2,}-?[a-z]$`)
	// uuidPattern has no value, although its letters can spell a month or a currency, as in "9763dec".
	uuidPattern = regexp.MustCompile(`^[\da-f]{8}(-[\da-f]{4}){3}-[\da-f]{12}$`)

	roundedNumberPattern = regexp.MustCompile(`^\d([.,]\d+)?[eE]\+\d+$`)
	errorValuePattern    = regexp.MustCompile(`^(#N/A|#FMT|#[A-Z/0]+[!?]|#{3,}|Err:\d{3})$`)
)

// CheckIntact refuses an ID that a spreadsheet has evidently replaced.
func CheckIntact(id string) error {
	switch {
	case id == "":
		return errors.New("id is empty: give each payment a unique id, and remove totals and notes")
	case strings.Contains(id, "+") && roundedNumberPattern.MatchString(id):
		return fmt.Errorf("id %.64q is a number that a spreadsheet has rounded: "+
			"format the column as text, and restore the ids from their source", id)
	case (id[0] == '#' || id[0] == 'E') && errorValuePattern.MatchString(id):
		return fmt.Errorf("id %.64q is the error value of a formula", id)
	}
	return nil
}

// FormatCanonicalID returns the common form of the IDs that a spreadsheet reads as one whole number or amount:
// 123 for 000123, and FT1 for ft-001 or 1 Ft. It returns "" for any other id.
func FormatCanonicalID(id string) string {
	if IsInteger(id) {
		return id
	}
	match := wholeAmountPattern.FindStringSubmatch(id)
	if match == nil || (match[1] != "" && match[3] != "") {
		return ""
	}
	symbol := strings.ToLower(match[1] + match[3])
	if symbol != "" && (!isCurrencyWord(symbol) || monthWords[symbol]) {
		return ""
	}
	return strings.ToUpper(symbol) + match[2]
}

// DeriveRowSecondaryIDs returns the secondary IDs of a table's row: its canonical ID, if that differs from id.
func DeriveRowSecondaryIDs(id string) types.SecondaryIDs {
	if canonicalID := FormatCanonicalID(id); canonicalID != id {
		return types.SecondaryIDs{canonicalID}
	}
	return types.SecondaryIDs{}
}

// CheckUnrounded refuses an integer that results if the format of a cell such as 1.23457E+11 is changed.
func CheckUnrounded(id string) error {
	if len(id) < minRoundedDigits || !IsInteger(id) || len(strings.TrimRight(id, "0")) > roundedPrecision {
		return nil
	}
	return fmt.Errorf("id %q has only zeros after its first %d digits, so a spreadsheet may have rounded an id "+
		"that is paid: restore the ids from their source", id, roundedPrecision)
}

// CheckStable refuses an ID that must not be signed for a row of a table. A spreadsheet saves a stable ID unchanged,
// as one that is not stable, or as one with the same canonical ID. So no two versions of a file can pay one row twice.
func CheckStable(id string) error {
	if err := CheckIntact(id); err != nil || FormatCanonicalID(id) != "" {
		return err
	}
	var cause string
	remedy := "give it a prefix such as inv-"
	switch first := rune(id[0]); {
	case strings.ContainsFunc(id, func(symbol rune) bool { return symbol < ' ' || symbol >= unicode.MaxASCII }):
		cause, remedy = "has a character that is not printable ASCII", "write it in ASCII"
	case strings.ContainsAny(id, unstableSymbols):
		cause, remedy = "has one of the characters "+unstableSymbols, "remove that character"
	case first == '\'':
		cause, remedy = "has the apostrophe that marks text", "remove the apostrophe"
	case !unicode.IsLetter(first) && !unicode.IsDigit(first) && (first != '#' || !isDigits(id[1:])):
		cause = "starts with a symbol"
	case mayBeValue(strings.ToLower(id)):
		cause = "is how a spreadsheet writes a number, an amount, a date or a Boolean in some locale"
	default:
		return nil
	}
	return fmt.Errorf("id %.64q %s, so a spreadsheet may change it, or may have changed it from an id that is paid: "+
		"if the row is unpaid, %s", id, cause, remedy)
}

// IsInteger reports whether id is an integer in the form in which a spreadsheet saves it.
func IsInteger(id string) bool {
	return isDigits(id) && len(id) <= maxIntegerDigits && (id[0] != '0' || id == "0")
}

func isDigits(text string) bool { return text != "" && strings.Trim(text, digits) == "" }

// mayBeValue reports whether a spreadsheet may convert text, which is ASCII in lower case.
func mayBeValue(text string) bool {
	words := strings.FieldsFunc(text, func(symbol rune) bool { return !unicode.IsLetter(symbol) })
	areAllWords := func(isInSet func(string) bool) bool {
		return !slices.ContainsFunc(words, func(word string) bool { return !isInSet(word) })
	}
	switch {
	case strings.ContainsAny(text, "_#") || uuidPattern.MatchString(text):
		return false
	case !strings.ContainsAny(text, digits):
		return areAllWords(func(word string) bool { return booleanWords[word] })
	case areAllWords(isCurrencyWord) && !fieldSeparatorPattern.MatchString(text):
		return true
	case slices.Equal(words, []string{"e"}) && exponentPattern.MatchString(text):
		return true
	}
	return areAllWords(isDateOrTimeWord) && !isSerialNumber(text) && mayBeDateOrTime(text, words)
}

func isSerialNumber(text string) bool {
	match := prefixedNumbersPattern.FindStringSubmatch(text)
	return (match != nil && !monthWords[match[1]]) || serialNumberPattern.MatchString(text)
}

func isCurrencyWord(word string) bool {
	_, err := currency.ParseISO(word)
	return err == nil || currencyWords[word]
}

func isDateOrTimeWord(word string) bool {
	return monthWords[word] || dateWords[word] || meridiemWords[word]
}

// mayBeDateOrTime reports whether text has the fields of a date or a time. Each of its words can be a part of one.
func mayBeDateOrTime(text string, words []string) bool {
	if len(words) == 0 || slices.ContainsFunc(words, func(word string) bool { return monthWords[word] }) {
		return true
	}
	groupCount := len(strings.FieldsFunc(text, func(symbol rune) bool { return !unicode.IsDigit(symbol) }))
	if groupCount == 1 {
		return meridiemWords[words[0]] && !strings.HasPrefix(text, words[0]) && !letterSuffixPattern.MatchString(text)
	}
	isOneWord := len(words) == 1 || strings.Contains(text, ".m") // As in a.m.
	return strings.ContainsAny(text, ": ") || (isOneWord && strings.ContainsAny(text, "-/.,"))
}
