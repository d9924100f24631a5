package table

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"marlowe.example/marrow/internal/base/safetext"
	"marlowe.example/marrow/internal/payment/xlsx"
	"marlowe.example/marrow/types"
)

const (
	// maxPaddedDigits and maxPaddedDecimals bound the spellings that listOtherSpellings returns.
	maxPaddedDigits   = 20
	maxPaddedDecimals = 6

	datePartSyntax = `(\d\d?|(19|20)\d\d)`
	monthSyntax    = `(jan(uary)?|feb(ruary)?|mar(ch)?|apr(il)?|may|june?|july?|aug(ust)?|sep(t|tember)?|oct(ober)?|(nov|dec)(ember)?)`
	timeSyntax     = `(\d+:\d\d?(:\d\d?)?([.,]\d+)?( ?[ap]m)?|\d\d? ?[ap]m)`
	numberSyntax   = `(\d+([.,]\d{3})*([.,]\d*)?|[.,]\d+)(e[+-]?0*\d{1,3})?`
	// affixSyntax is a sign, a currency symbol, a percent sign, or a parenthesis of a negative amount.
	affixSyntax = `[-+()%\p{Sc} ]*`
)

var (
	// convertedIDPattern matches what a spreadsheet converts to a number, a date, a time or a Boolean.
	convertedIDPattern = regexp.MustCompile(`(?i)^(` + strings.Join([]string{
		affixSyntax + numberSyntax + affixSyntax, `=.+`,
		datePartSyntax + `([-/.]` + datePartSyntax + `){1,2}([T ]` + timeSyntax + `)?`,
		datePartSyntax + `[-/ ]?` + monthSyntax + `([-/ ]?` + datePartSyntax + `)?`,
		monthSyntax + `[-/ ]?` + datePartSyntax,
		timeSyntax, `true|false`,
	}, "|") + `)$`)
	numericIDPattern  = regexp.MustCompile(`^[+-]?\d+(\.\d+)?$`)
	errorValuePattern = regexp.MustCompile(`^(#N/A|#FMT|#[A-Z/0]+[!?]|#{3,}|Err:\d{3})$`)
)

// checkID refuses an ID that a program has rewritten, under which a settled row would be paid again.
func checkID(id string) error {
	switch {
	case id == "":
		return errors.New("id is empty: give each payment a unique id, and remove totals and notes")
	case id[0] == '\'' && (safetext.EscapeCell(id[1:]) == id || convertedIDPattern.MatchString(id[1:])):
		return fmt.Errorf("id %.64q has the apostrophe that marks text in a spreadsheet: remove it", id)
	case strings.Contains(id, "+") && exponentPattern.MatchString(id):
		return fmt.Errorf("id %.64q is a number that a spreadsheet has rounded: format the column as text, and restore the ids", id)
	case errorValuePattern.MatchString(id):
		return fmt.Errorf("id %.64q is the error value of a formula", id)
	}
	return nil
}

// isConvertedID reports whether a spreadsheet may save id as another text.
func isConvertedID(id string) bool {
	unsigned := strings.TrimLeft(id, "+-")
	isShortInteger := isDigits(unsigned) && len(unsigned) <= xlsx.Precision && (unsigned[0] != '0' || id == "0")
	return !isShortInteger && convertedIDPattern.MatchString(id)
}

// checkStableID refuses an ID that a spreadsheet would rewrite, or may have rewritten.
// It accepts short integers, whose other spellings the caller looks up on the ledger.
func (t *table) checkStableID(id string, isTextCell bool) error {
	if t.HasTextIDs || isTextCell || !isConvertedID(id) {
		return nil
	}
	return fmt.Errorf("id %.64q is a number or a date to a spreadsheet, which saves it as another id that would be paid again: "+
		"pass --text-ids if no spreadsheet has saved this file, and start new ids with a letter", id)
}

// listOtherSpellings returns the IDs that are the same number as id to a
// spreadsheet, such as 000123 for 123, or 2027.1 for 2027.10. Unlike listIDKeys it is
// incomplete, but a lookup also finds an ID that is pending, pruned or used on a predecessor network.
func listOtherSpellings(id string) (spellings []string) {
	if !numericIDPattern.MatchString(id) {
		return nil
	}
	unsigned, isNegative := strings.CutPrefix(strings.TrimPrefix(id, "+"), "-")
	whole, fraction, _ := strings.Cut(unsigned, ".")
	whole = strings.TrimLeft(whole[:len(whole)-1], "0") + whole[len(whole)-1:]
	sign := ""
	if isNegative {
		sign = "-"
	}
	decimals := ""
	if fraction = strings.TrimRight(fraction, "0"); fraction != "" {
		decimals = "." + fraction
	} else if !isNegative {
		spellings = append(spellings, "+"+whole)
	}
	for padded := fraction + "0"; len(padded) <= maxPaddedDecimals; padded += "0" {
		spellings = append(spellings, sign+whole+"."+padded)
	}
	for padded := whole; padded == whole || len(padded) <= maxPaddedDigits; padded = "0" + padded {
		spellings = append(spellings, sign+padded+decimals)
	}
	return slices.DeleteFunc(spellings, func(spelling string) bool { return spelling == id || len(spelling) > types.MaxIDBytes })
}
