package legacy

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"marlowe.example/marrow/internal/payment/identity"
)

const (
	maxPaddedDigits   = 20
	maxPaddedDecimals = 6
	maxExponentDigits = 4
	groupDigits       = 3
	// firstSerial and lastSerial are the numbers that a spreadsheet gives the days of the years 2000 to 2099.
	firstSerial, lastSerial = 36526, 73050
)

var (
	serialEpoch = time.Date(1899, 12, 30, 0, 0, 0, 0, time.UTC)
	dayLayouts  = strings.Fields("2006-01-02 2006/01/02 02.01.2006 2.1.2006 1/2/2006 2/1/2006 01/02/2006 02/01/2006")
	// monthLayouts stand for the first day of the month.
	monthLayouts = strings.Fields("2006-01 2006/01 01/2006 1/2006 01-2006 01.2006 Jan-06 Jan-2006")
)

// listIntegerForms returns the usual IDs that a spreadsheet can turn into id, or nil unless id is an integer.
// Earlier releases have signed such IDs.
func listIntegerForms(id string) []string {
	if id = identity.FormatCanonicalID(id); !identity.IsInteger(id) {
		return nil
	}
	forms := []string{"+" + id}
	for padded := "0" + id; len(padded) <= maxPaddedDigits; padded = "0" + padded {
		forms = append(forms, padded)
	}
	for count := 1; count <= maxPaddedDecimals; count++ {
		forms = append(forms, id+"."+strings.Repeat("0", count))
	}
	if len(id) > groupDigits {
		forms = append(forms, groupDigitsWith(id, ","), groupDigitsWith(id, "."))
	}
	for exponent := 1; exponent < len(id) && id[len(id)-exponent] == '0'; exponent++ {
		for width := 1; width <= maxExponentDigits; width++ {
			form := fmt.Sprintf("%sE%0*d", id[:len(id)-exponent], width, exponent)
			forms = append(forms, form, strings.ToLower(form))
		}
	}
	return append(forms, listDateForms(id)...)
}

func groupDigitsWith(digits, separator string) string {
	for index := len(digits) - groupDigits; index > 0; index -= groupDigits {
		digits = digits[:index] + separator + digits[index:]
	}
	return digits
}

func listDateForms(id string) (forms []string) {
	serial, err := strconv.Atoi(id)
	if err != nil || serial < firstSerial || serial > lastSerial {
		return nil
	}
	date, layouts := serialEpoch.AddDate(0, 0, serial), dayLayouts
	if date.Day() == 1 {
		layouts = slices.Concat(layouts, monthLayouts)
	}
	for _, layout := range layouts {
		forms = append(forms, date.Format(layout))
	}
	return forms
}
