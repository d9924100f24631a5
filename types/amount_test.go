package types_test

import (
	"math"
	"testing"

	"marlowe.example/marrow/types"
)

func TestParseAmount(t *testing.T) {
	for input, expected := range map[string]uint64{"0": 0, "12.5": 1250, "0.01": 1, "7": 700, "184467440737095516.15": math.MaxUint64} {
		if amount, err := types.ParseAmount(input, 2); err != nil || amount != expected {
			t.Errorf("%q parses as %d with error %v, expected %d", input, amount, err, expected)
		}
	}
	for expected, inputs := range map[string][]string{
		"not an unsigned decimal": {"", ".5", "5.", "-1", "+1", "1e3", "1,000", "1_0", " 1", "1.2.3", "0x10", "１"},
		"more than 2 decimals":    {"1.000", "0.001"},
		"exceeds the maximum":     {"184467440737095516.16", "184467440737095517"},
	} {
		for _, input := range inputs {
			_, err := types.ParseAmount(input, 2)
			assertErrorContains(t, err, expected)
		}
	}
}

func FuzzAmountRoundTrip(f *testing.F) {
	f.Add(uint64(0), uint8(0))
	f.Add(uint64(5), uint8(2))
	f.Add(uint64(math.MaxUint64), uint8(types.MaxDecimals))
	f.Fuzz(func(t *testing.T, amount uint64, decimals uint8) {
		formatted := types.FormatAmount(amount, decimals)
		if parsed, err := types.ParseAmount(formatted, decimals); err != nil || parsed != amount {
			t.Fatalf("%d formats as %q, which parses as %d with error %v", amount, formatted, parsed, err)
		}
	})
}

func TestParseAccount(t *testing.T) {
	for input, expected := range map[string]string{"acme": "acme/0", "a-1_b/17": "a-1_b/17", "acme/4294967295": "acme/4294967295"} {
		if account, err := types.ParseAccount(input); err != nil || account.String() != expected {
			t.Errorf("%q parses as %v with error %v, expected %s", input, account, err, expected)
		}
	}
	for _, input := range []string{"", "/1", "acme/", "acme/01", "acme/-1", "acme/4294967296", "acme/1/2", "Acme", "-acme", "ac me"} {
		if account, err := types.ParseAccount(input); err == nil {
			t.Errorf("%q parses as %v, expected an error", input, account)
		}
	}
}
