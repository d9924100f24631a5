package iso20022

import (
	"cmp"
	"strings"
)

// getBareAccount returns the IBAN, the proxy, or the account number without its bank and qualifiers. It returns "" if p has none.
func (p *Party) getBareAccount() string {
	if strings.HasPrefix(p.AccountNumber, "PRXY:") {
		return p.AccountNumber
	} else if !p.hasAccount() {
		return ""
	}
	return strings.ToUpper(strings.ReplaceAll(cmp.Or(p.IBAN, p.UnqualifiedNumber), " ", ""))
}

// GetBareAccounts returns the accounts of the debtor and the creditor without their banks. An omitted account is "".
func (s *Summary) GetBareAccounts() [2]string {
	return [2]string{s.debtor.getBareAccount(), s.Creditor.getBareAccount()}
}
