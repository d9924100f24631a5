package legacy

import (
	"slices"
	"strings"
	"unicode"

	"marlowe.example/marrow/internal/payment/identity"
)

// maxPaddedAmountDigits bounds the number of forms, each of which costs a lookup.
const maxPaddedAmountDigits = 8

// listAmountForms returns the usual IDs that a spreadsheet can turn into id, or nil unless id is a whole amount
// with a currency's letters. Earlier releases have signed such IDs without their canonical form.
func listAmountForms(id string) (forms []string) {
	canonicalID := identity.FormatCanonicalID(id)
	number := strings.TrimLeftFunc(canonicalID, unicode.IsLetter)
	if number == canonicalID {
		return nil
	}
	ownSymbol := strings.TrimFunc(id, func(character rune) bool { return !unicode.IsLetter(character) })
	for _, symbol := range slices.Compact([]string{strings.ToUpper(ownSymbol), ownSymbol}) {
		forms = append(forms, number+symbol, number+" "+symbol)
		for padded := number; padded == number || len(padded) <= maxPaddedAmountDigits; padded = "0" + padded {
			forms = append(forms, symbol+padded, symbol+"-"+padded, symbol+" "+padded)
		}
	}
	// The checks of the row's own IDs cover these two.
	return slices.DeleteFunc(forms, func(form string) bool { return form == id || form == canonicalID })
}
