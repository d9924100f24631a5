package types

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
)

// MaxDecimals bounds the decimals of a network's amounts.
const MaxDecimals = 18

// ParseAmount converts a decimal string such as "12.50" to minor units. It
// never rounds, and accepts no sign, exponent, separator or space.
func ParseAmount(input string, decimals uint8) (uint64, error) {
	whole, fraction, hasPoint := strings.Cut(input, ".")
	padding := strings.Repeat("0", max(0, int(decimals)-len(fraction)))
	amount, err := strconv.ParseUint(whole+fraction+padding, 10, 64)
	switch {
	case whole == "" || (hasPoint && fraction == "") || errors.Is(err, strconv.ErrSyntax):
		return 0, fmt.Errorf("amount %.48q is not an unsigned decimal number such as %s", input, FormatAmount(1250, decimals))
	case len(fraction) > int(decimals):
		return 0, fmt.Errorf("amount %.48q has more than %d decimals", input, decimals)
	case err != nil:
		return 0, fmt.Errorf("amount %.48q exceeds the maximum of %s", input, FormatAmount(math.MaxUint64, decimals))
	}
	return amount, nil
}

// FormatAmount converts minor units to a string with exactly decimals decimals.
func FormatAmount(amount uint64, decimals uint8) string {
	digits := strconv.FormatUint(amount, 10)
	if decimals == 0 {
		return digits
	}
	digits = strings.Repeat("0", max(0, int(decimals)+1-len(digits))) + digits
	pointIndex := len(digits) - int(decimals)
	return digits[:pointIndex] + "." + digits[pointIndex:]
}

// CountDecimals returns the number of decimals in amount, at most MaxDecimals.
func CountDecimals(amount string) uint8 {
	_, fraction, _ := strings.Cut(amount, ".")
	return uint8(min(len(fraction), MaxDecimals))
}

// FormatAmounts is FormatAmount for each of amounts.
func FormatAmounts(amounts []uint64, decimals uint8) []string {
	texts := slices.Repeat([]string{FormatAmount(0, decimals)}, len(amounts))
	for offset, amount := range amounts {
		if amount != 0 {
			texts[offset] = FormatAmount(amount, decimals)
		}
	}
	return texts
}
