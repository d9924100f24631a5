package iso20022

import (
	"cmp"
	"slices"
	"strings"
)

// FormatBareAccount returns the IBAN, the proxy, or the account number without its bank and qualifiers, which
// exporters spell in several ways. For a party without an account, it returns the first identifier of its bank.
func (p *Party) FormatBareAccount() string {
	text := cmp.Or(p.IBAN, p.UnqualifiedNumber)
	if strings.HasPrefix(p.AccountNumber, "PRXY:") {
		text = p.AccountNumber
	} else if banks := slices.Concat(p.Bank, p.Agent); !p.hasAccount() && len(banks) > 0 {
		text = "@" + strings.TrimSuffix(banks[0], "XXX")
	}
	return strings.ToUpper(strings.ReplaceAll(text, " ", ""))
}
