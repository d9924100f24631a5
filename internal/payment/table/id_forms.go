package table

import (
	"fmt"
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"

	"golang.org/x/text/encoding/charmap"
	"golang.org/x/text/unicode/norm"

	"marlowe.example/marrow/internal/payment/xlsx"
	"marlowe.example/marrow/types"
)

// The ledger keeps every used ID, but not every entry. Without the entries, only a lookup of each form of an ID finds it.

// maxListedDigits bounds the rounded digits for which listUnroundedForms returns every value.
const maxListedDigits = 3

var (
	// decimalIDPattern captures the sign, the integer part without leading zeros, and the fraction without trailing zeros.
	decimalIDPattern = regexp.MustCompile(`^\+?(-?)0*(\d+)(?:[.,](\d*?)0*)?$`)
	groupedIDPattern = regexp.MustCompile(`^\d+([,. ']\d{3})+$`)
	timestampPattern = regexp.MustCompile(`^\d{4}-\d\d-\d\d[T ]\d\d:\d\d:\d\d(\.\d+)?Z?$`)

	// serialLayouts are the usual forms of an ID that a spreadsheet saves as a count of days.
	serialLayouts = strings.Fields("2006-01-02 2006-01 02.01.2006 1/2/2006 01/02/2006 02/01/2006 01/2006 Jan-06")
	dateLayouts   = listDateLayouts()
)

// listDateLayouts returns a layout of package time for each of fieldOrders, each separator and each form of the fields.
func listDateLayouts() (layouts []string) {
	for _, order := range fieldOrders {
		for _, separator := range []string{"-", "/", ".", " "} {
			template := strings.Join(strings.Split(order, ""), separator)
			for _, monthAndDay := range [][2]string{{"01", "02"}, {"1", "2"}, {"01", "2"}, {"1", "02"}, {"Jan", "02"}, {"Jan", "2"}} {
				for _, year := range []string{"2006", "06"} {
					layouts = append(layouts, strings.NewReplacer("y", year, "m", monthAndDay[0], "d", monthAndDay[1]).Replace(template))
				}
			}
		}
	}
	slices.Sort(layouts)
	return slices.Compact(layouts)
}

// listCommonForms returns the usual IDs that a RepeatSearch takes for another form of id.
func listCommonForms(id string) []string {
	keys := listIDKeys(id, false)
	if len(keys) == 0 {
		return nil
	}
	forms := slices.DeleteFunc(listDateForms(id), func(form string) bool {
		return !slices.ContainsFunc(listIDKeys(form, true), func(paid idKey) bool {
			return slices.ContainsFunc(keys, func(own idKey) bool { return own.text == paid.text && paid.acceptsLayout(own.layout) })
		})
	})
	forms = slices.Concat(forms, listNumberForms(id), listUnroundedForms(id), listTextForms(id))
	if lower := strings.ToLower(id); lower == "true" || lower == "false" {
		forms = append(forms, lower, strings.ToUpper(id), strings.ToUpper(lower[:1])+lower[1:])
	}
	slices.Sort(forms)
	return slices.DeleteFunc(slices.Compact(forms), func(form string) bool { return form == id || types.ValidateID(form) != nil })
}

func listNumberForms(id string) (forms []string) {
	const maxExponentDigits, maxLeadingZeros, groupDigits = 5, 3, 3
	if groupedIDPattern.MatchString(id) {
		forms = append(forms, removeNonDigits(id))
	}
	match := decimalIDPattern.FindStringSubmatch(id)
	if match == nil {
		return forms
	}
	sign, whole, fraction := match[1], match[2], match[3]
	if fraction != "" {
		for zeroCount := range maxLeadingZeros + 1 {
			zeros := strings.Repeat("0", zeroCount)
			for _, separator := range []string{".", ","} {
				forms = append(forms, sign+zeros+whole+separator+fraction, sign+whole+separator+fraction+zeros)
			}
		}
		return forms
	}
	if forms = append(forms, sign+whole+".", sign+whole+",0", sign+whole+",00", sign+"$"+whole); sign != "" {
		forms = append(forms, "("+whole+")", whole+"-")
	}
	for _, separator := range []string{",", ".", " ", "'"} {
		grouped := whole
		for index := len(whole) - groupDigits; index > 0; index -= groupDigits {
			grouped = grouped[:index] + separator + grouped[index:]
			forms = append(forms, sign+grouped) // The first group can have any length.
		}
		forms = append(forms, sign+grouped)
	}
	for exponent := range len(whole) - len(strings.TrimRight(whole, "0")) + 1 {
		for width := 1; width <= maxExponentDigits; width++ {
			form := fmt.Sprintf("%s%sE%0*d", sign, whole[:len(whole)-exponent], width, exponent)
			forms = append(forms, form, strings.ToLower(form))
		}
	}
	return forms
}

// countRoundedDigits returns the number of id's last digits that a spreadsheet may have replaced by zeros.
func countRoundedDigits(id string) int {
	if !isDigits(id) || len(id) <= xlsx.Precision || id[0] == '0' || strings.Trim(id[xlsx.Precision:], "0") != "" {
		return 0
	}
	return len(id) - xlsx.Precision
}

func listUnroundedForms(id string) (forms []string) {
	digitCount := countRoundedDigits(id)
	for suffix := 1; digitCount <= maxListedDigits && suffix < int(math.Pow10(digitCount)); suffix++ {
		forms = append(forms, fmt.Sprintf("%s%0*d", id[:xlsx.Precision], digitCount, suffix))
	}
	return forms
}

func listDateForms(id string) (forms []string) {
	// The serial numbers are those of the years 2000 to 2099.
	const firstSerial, lastSerial = 36526, 73050
	if timestampPattern.MatchString(id) {
		return []string{strings.NewReplacer("T", " ", " ", "T").Replace(id)}
	}
	if serial, err := strconv.Atoi(id); err == nil && serial >= firstSerial && serial <= lastSerial {
		for _, layout := range serialLayouts {
			forms = append(forms, serialEpoch.AddDate(0, 0, serial).Format(layout))
		}
	}
	text, _ := cutWeekday(strings.ToLower(id))
	fields, _ := parseDateFields(text, false)
	for _, order := range fieldOrders {
		if date, isValid := assignDateFields(fields, order); isValid {
			forms = append(forms, strconv.Itoa(int(date.Sub(serialEpoch)/(24*time.Hour))))
			for _, layout := range dateLayouts {
				forms = append(forms, date.Format(layout))
			}
		}
	}
	return forms
}

func listTextForms(id string) (forms []string) {
	if isASCII(id) {
		return nil
	}
	composed := norm.NFC.String(id)
	for _, isEncodable := range []func(rune) bool{
		func(character rune) bool { return character < utf8.RuneSelf },
		func(character rune) bool { _, exists := charmap.Windows1252.EncodeRune(character); return exists },
	} {
		forms = append(forms, strings.Map(func(character rune) rune {
			if !isEncodable(character) {
				return '?'
			}
			return character
		}, composed))
	}
	// An ID that joins two texts can have a different normalization form in each.
	for index := range composed {
		forms = append(forms, composed[:index]+norm.NFD.String(composed[index:]), norm.NFD.String(composed[:index])+composed[index:])
	}
	for _, encoded := range listEncodedForms(id) {
		if utf8.ValidString(encoded) {
			forms = append(forms, encoded)
		}
	}
	if encoded, err := charmap.Windows1252.NewEncoder().String(id); err == nil {
		for _, candidate := range listEncodings() {
			if decoded, err := candidate.NewDecoder().String(encoded); err == nil {
				forms = append(forms, decoded)
			}
		}
	}
	return forms
}

// mayHaveLostData reports whether id may be the result of a conversion that has too many inputs to look up:
// one that replaces characters, or that rounds a time or a long number.
func mayHaveLostData(id string) bool {
	isTime := strings.Contains(id, ":") && slices.ContainsFunc(listIDKeys(id, false), func(key idKey) bool { return key.kind == aliasSpelling })
	return strings.ContainsAny(id, "?\ufffd") || (isTime && !timestampPattern.MatchString(id)) || countRoundedDigits(id) > maxListedDigits
}
