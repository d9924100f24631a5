package table

import (
	"strings"
	"testing"
)

func TestDirectoryErrorsNameRowAndCause(t *testing.T) {
	for text, expected := range map[string]string{
		"identifier,account\n":                         "no entry",
		"BANKDEFF,acme\nbankdeffxxx,birch\n":           `row 2: identifier "BANKDEFF" maps to both acme/0 and birch/0`,
		"identifier,account,status\nDE1,acme,closed\n": `row 2: column 3 has "closed"`,
		"*,acme\n":                   `row 1: bank is ""`,
		"DE1,acme/41\nDE2,acme/4":    "row 2: the file ends with",
		"identifier,account\nDE1,\n": "row 2: expected an identifier and an account",
	} {
		_, err := ReadDirectory(strings.NewReader(text))
		requireError(t, err, expected)
	}
}
