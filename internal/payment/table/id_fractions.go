package table

import (
	"fmt"
	"math"
	"regexp"
	"strconv"
)

var (
	// mixedFractionPattern captures the integer part, the numerator and the denominator.
	mixedFractionPattern = regexp.MustCompile(`^(\d{1,15}) +(\d{1,15})/(\d{1,15})$`)
	// groupedNumeratorPattern captures what LibreOffice keeps of an ID such as 4.711/27.
	groupedNumeratorPattern = regexp.MustCompile(`^(\d+(?:[., ]\d{3})+)/\d+$`)
)

// addMixedFractionKeys covers an ID such as "4711 03/2027", which a spreadsheet saves as the closest fraction with a short denominator.
func (k *idKeys) addMixedFractionKeys(text string) {
	if match := groupedNumeratorPattern.FindStringSubmatch(text); match != nil && k.isPaid {
		k.addNumberKeys(removeNonDigits(match[1]))
	}
	match := mixedFractionPattern.FindStringSubmatch(text)
	if match == nil {
		return
	}
	var values [3]int64
	for index := range values {
		values[index], _ = strconv.ParseInt(match[index+1], 10, 64) // The pattern admits only 15 digits.
	}
	whole, numerator, denominator := values[0], values[1], values[2]
	if denominator == 0 {
		return
	}
	if !k.isPaid {
		k.addKey(aliasSpelling, "mixed "+match[1]+" "+match[2]+"/"+match[3], "")
		return
	}
	whole, fraction := whole+numerator/denominator, float64(numerator%denominator)/float64(denominator)
	for _, maxDenominator := range []int64{9, 99} {
		if numerator, denominator := findClosestFraction(fraction, maxDenominator); denominator == 1 {
			k.addKey(aliasSpelling, fmt.Sprint("number ", whole+numerator), "")
		} else {
			k.addKey(aliasSpelling, fmt.Sprintf("mixed %d %d/%d", whole, numerator, denominator), "")
		}
	}
}

// findClosestFraction returns a fraction in lowest terms. value is between 0 and 1.
func findClosestFraction(value float64, maxDenominator int64) (numerator, denominator int64) {
	minDistance := math.Inf(1)
	for candidate := int64(1); candidate <= maxDenominator; candidate++ {
		rounded := math.Round(value * float64(candidate))
		if distance := math.Abs(rounded/float64(candidate) - value); distance < minDistance {
			numerator, denominator, minDistance = int64(rounded), candidate, distance
		}
	}
	return numerator, denominator
}
