package identity

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"unicode"

	"golang.org/x/text/currency"
)

// maxIntegerDigits is the precision of a spreadsheet's numbers.
const maxIntegerDigits = 15

const (
	digits = "0123456789"
	// unstableSymbols change with the encoding, replace a lost character, quote a cell, or mark an amount.
	unstableSymbols = `\~?"$`
)

var (
	exponentPattern = regexp.MustCompile(`^[\d.,' ]+e[-+]?\d+ ?%?$`)
	// fieldSeparatorPattern occurs in no amount.
	fieldSeparatorPattern = regexp.MustCompile(`\d[-/:]\d`)
	// serialNumberPattern has more long digit groups than a date, or a longer one than a year.
	serialNumberPattern = regexp.MustCompile(`^([a-z\d/-]*\d{3}[-/]\d{3}[a-z\d/-]*|\d{6,}-\d+)$`)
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

// CheckStable refuses an ID that must not be signed for a row of a table. A spreadsheet saves a stable ID unchanged
// or as one that is not stable, so no two versions of a file can pay one row under different IDs.
func CheckStable(id string) error {
	if err := CheckIntact(id); err != nil || IsInteger(id) {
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
		cause = "is a number, an amount, a date or a Boolean in some locale"
	default:
		return nil
	}
	return fmt.Errorf("id %.64q %s, so a spreadsheet may change it, or may have changed it from an id that is paid: "+
		"if the row is unpaid, %s", id, cause, remedy)
}

// IsInteger reports whether id is a stable integer. Among stable IDs, only those can result from another ID.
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
	return areAllWords(isDateOrTimeWord) && !serialNumberPattern.MatchString(text) && mayBeDateOrTime(text, words)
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
