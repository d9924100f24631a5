package table

import (
	"math/big"
	"regexp"
	"strconv"
	"strings"
	"unicode"
	"unicode/utf8"

	"golang.org/x/text/unicode/norm"

	"marlowe.example/marrow/internal/payment/xlsx"
)

// shownDigits is the number of digits to which a spreadsheet's default format rounds a decimal fraction.
const shownDigits = 10

// shownKeyPrefix starts the key of a number that may be rounded to shownDigits.
const shownKeyPrefix = "shown "

// numberPatterns capture the sign, the integer part, the fraction, the exponent and a percent sign, for each decimal separator.
var numberPatterns = []*regexp.Regexp{
	regexp.MustCompile(`^([+-]?)(\d*|\d+(?:[, '’]\d{3})+)(?:\.(\d*))?(e[+-]?0*\d{1,3})?( ?%)?$`),
	regexp.MustCompile(`^([+-]?)(\d*|\d+(?:[. '’]\d{3})+)(?:,(\d*))?(e[+-]?0*\d{1,3})?( ?%)?$`),
}

var (
	digitGroupPattern    = regexp.MustCompile(`\d+`)
	substitutablePattern = regexp.MustCompile(`(\?|[^[:ascii:]])+`)
)

// idKey is one interpretation of an ID. Two IDs with the same text in a key may be one ID that a program has rewritten.
type idKey struct {
	text string
	// layout, unless empty, is the sequence of symbols and fields. IDs with the same layout do not match by this key.
	layout string
	// kind is that of Alias.
	kind string
}

// acceptsLayout reports whether k matches a key with the same text and with layout.
func (k idKey) acceptsLayout(layout string) bool { return k.layout == "" || k.layout != layout }

// idKeys collects the keys of one ID.
type idKeys struct {
	keys []idKey
	// isPaid is set for the ID of a ledger entry, and not for that of a new row.
	isPaid bool
}

func (k *idKeys) addKey(kind, text, layout string) {
	k.keys = append(k.keys, idKey{text, layout, kind})
}

// addLossyKey adds a key that matches only between an original and the result of a conversion that loses
// information. Two originals with the same result stay distinct.
func (k *idKeys) addLossyKey(kind, text, layout string, isOriginal bool) {
	direction := "<"
	if isOriginal == k.isPaid {
		direction = ">"
	}
	k.addKey(kind, direction+text, layout)
}

// listIDKeys returns what id means to a spreadsheet or in another encoding, or nil if every program preserves it.
func listIDKeys(id string, isPaid bool) []idKey {
	k := idKeys{isPaid: isPaid}
	composed := norm.NFC.String(id)
	if !isASCII(id) {
		k.addKey(aliasNormalization, "text "+composed, "")
		k.addEncodingKeys(id)
		if composed != id {
			k.addEncodingKeys(composed)
		}
	}
	k.addSubstitutionKeys(composed)
	// A spreadsheet also converts full-width digits.
	text := strings.ToLower(norm.NFKC.String(trimCell(id)))
	if text == "true" || text == "false" {
		k.addKey(aliasSpelling, "boolean "+text, "")
	} else if strings.ContainsAny(text, digits) {
		k.addNumberKeys(text)
		k.addMixedFractionKeys(text)
		k.addDateKeys(text)
		// A spreadsheet writes only IDs that are convertible themselves.
		if isPaid || len(k.keys) > 0 || convertedIDPattern.MatchString(text) {
			k.addDigitKey(text)
		}
	}
	return k.keys
}

// addEncodingKeys adds the bytes from which text may have been decoded. If they are UTF-8, it adds their keys too.
func (k *idKeys) addEncodingKeys(text string) {
	for _, encoded := range listEncodedForms(text) {
		k.addKey(aliasDecoding, "bytes "+encoded, "")
		if len(encoded) < len(text) && utf8.ValidString(encoded) {
			repaired := norm.NFC.String(encoded)
			k.addEncodingKeys(repaired)
			k.addSubstitutionKeys(repaired)
		}
	}
}

// addSubstitutionKeys covers a conversion that writes a question mark or U+FFFD for each character or byte that it lacks.
func (k *idKeys) addSubstitutionKeys(id string) {
	isSubstituted := strings.ContainsAny(id, "?\ufffd")
	if !isSubstituted && isASCII(id) {
		return
	}
	key := "mask " + maskNonASCII(id)
	if k.addLossyKey(aliasDecoding, key, "", true); isSubstituted {
		k.addLossyKey(aliasDecoding, key, "", false)
	}
}

func maskNonASCII(text string) string { return substitutablePattern.ReplaceAllString(text, "?") }

func (k *idKeys) addNumberKeys(text string) {
	for _, pattern := range numberPatterns {
		match := pattern.FindStringSubmatch(text)
		if match == nil {
			continue
		}
		sign, whole, fraction, exponent := match[1], removeNonDigits(match[2]), match[3], match[4]
		value, isValid := new(big.Rat).SetString(sign + whole + "." + fraction + exponent)
		if !isValid {
			continue
		}
		if match[5] != "" {
			value.Quo(value, big.NewRat(100, 1))
		}
		k.addKey(aliasSpelling, formatNumberKey(value), "")
		// Rounding to shownDigits shortens the fraction, so it does not relate two IDs with the same number of decimals.
		// Rounding to xlsx.Precision does, because a fixed number format pads the result with zeros.
		layout := "decimals " + strconv.Itoa(len(fraction)) + exponent + match[5]
		// Only a new ID can be a rounded one. In the other direction, consecutive IDs would match.
		if whole = strings.TrimLeft(whole, "0"); !k.isPaid {
			k.addKey(aliasSpelling, shownKeyPrefix+formatNumberKey(value), layout)
		} else if exponent == "" {
			k.addRoundedKey(sign, whole, fraction, shownDigits, shownKeyPrefix, layout)
			k.addRoundedKey(sign, whole, fraction, xlsx.Precision, "", "")
		}
	}
}

// addRoundedKey adds the value that a spreadsheet saves for a number with too many digits. It rounds a fraction to digitCount digits.
func (k *idKeys) addRoundedKey(sign, whole, fraction string, digitCount int, keyPrefix, layout string) {
	rounded := ""
	if excessCount := len(whole) - xlsx.Precision; excessCount > 0 {
		rounded = sign + whole[:xlsx.Precision] + strings.Repeat("0", excessCount)
	} else if value, _ := new(big.Rat).SetString(sign + "0" + whole + "." + fraction); len(whole)+len(fraction) > digitCount {
		rounded = value.FloatString(max(0, digitCount-max(1, len(whole))))
	}
	if value, isValid := new(big.Rat).SetString(rounded); isValid {
		k.addKey(aliasSpelling, keyPrefix+formatNumberKey(value), layout)
	}
}

// addDigitKey covers the notations that addNumberKeys and addDateKeys do not know, such as (123) for -123
// or 100:30 for 100:30:00: a program has changed the symbols, and kept the numbers between them.
func (k *idKeys) addDigitKey(text string) {
	if strings.ContainsFunc(strings.TrimRight(text, "apm"), unicode.IsLetter) {
		return
	}
	key := strings.TrimRight(trimLeadingZeros(strings.Join(digitGroupPattern.FindAllString(text, -1), " ")), " ")
	k.addKey(aliasSpelling, "digits "+key, digitGroupPattern.ReplaceAllString(text, "0"))
}

func formatNumberKey(value *big.Rat) string { return "number " + value.RatString() }

func removeNonDigits(text string) string {
	return strings.Map(func(character rune) rune {
		if !strings.ContainsRune(digits, character) {
			return -1
		}
		return character
	}, text)
}
