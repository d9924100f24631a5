// Package safetext escapes untrusted text, so that terminals and spreadsheets
// display it and never interpret it.
package safetext

import (
	"strconv"
	"strings"
	"unicode"
	"unicode/utf8"
)

// formulaPrefixes includes the full-width forms, which East Asian locales
// evaluate, and the apostrophe, so that the escape is reversible.
const formulaPrefixes = "=+-@＝＋－＠'"

// EscapeTerminal replaces control characters, line separators and bidirectional
// overrides with Go escape sequences, and invalid UTF-8 with U+FFFD.
func EscapeTerminal(text string) string {
	if utf8.ValidString(text) && !strings.ContainsFunc(text, isTerminalControl) {
		return text
	}
	var escaped strings.Builder
	for _, character := range text {
		if isTerminalControl(character) {
			escaped.WriteString(strings.Trim(strconv.QuoteRuneToASCII(character), "'"))
		} else {
			escaped.WriteRune(character)
		}
	}
	return escaped.String()
}

func isTerminalControl(character rune) bool {
	return unicode.IsControl(character) || (character > unicode.MaxLatin1 && unicode.In(character, unicode.Bidi_Control, unicode.Zl, unicode.Zp))
}

// EscapeCell prefixes an apostrophe to text that a spreadsheet could evaluate as a formula.
func EscapeCell(text string) string {
	for _, character := range text {
		if unicode.IsControl(character) || strings.ContainsRune(formulaPrefixes, character) {
			return "'" + text
		}
		if !unicode.IsSpace(character) {
			break
		}
	}
	return text
}

// AppendCSVRecord appends one CSV record of cells that EscapeCell has escaped.
// Unlike encoding/csv it also quotes semicolons and tabs, at which spreadsheets
// split unquoted text into further cells.
func AppendCSVRecord(output []byte, cells ...string) []byte {
	for index, cell := range cells {
		if index > 0 {
			output = append(output, ',')
		}
		if cell = EscapeCell(cell); strings.ContainsAny(cell, ",;\t\"\r\n") {
			cell = `"` + strings.ReplaceAll(cell, `"`, `""`) + `"`
		}
		output = append(output, cell...)
	}
	return append(output, '\n')
}
