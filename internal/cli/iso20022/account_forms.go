package iso20022

import (
	"cmp"
	"slices"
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

// listIdentityForms returns the results of formatIdentity for p with and without its account, and with
// each identifier of its bank or none.
func (p *Party) listIdentityForms(name string) (forms []string) {
	const primaryBranchCode = "XXX"
	banks := []string{NotProvided}
	for _, bank := range p.Bank {
		if isBIC := bank != NotProvided && !strings.Contains(bank, ":"); isBIC {
			bank = strings.TrimSuffix(bank, primaryBranchCode)
			banks = append(banks, bank+primaryBranchCode)
		}
		banks = append(banks, bank)
	}
	for _, party := range []Party{*p, {}} {
		for _, bank := range banks {
			party.Bank = []string{bank}
			forms = append(forms, party.formatIdentity(name))
		}
	}
	slices.Sort(forms)
	return slices.Compact(forms)
}

// ListAccountForms returns the values of Accounts in an export that identifies a bank in another way, or omits a bank or an account.
func (s *Summary) ListAccountForms() (forms [][2]string) {
	creditors := s.Creditor.listIdentityForms(s.names[1])
	for _, debtor := range s.debtor.listIdentityForms(s.names[0]) {
		for _, creditor := range creditors {
			forms = append(forms, [2]string{debtor, creditor})
		}
	}
	return forms
}

// GetBareAccounts returns the accounts of the debtor and the creditor without their banks. An omitted account is "".
func (s *Summary) GetBareAccounts() [2]string {
	return [2]string{s.debtor.getBareAccount(), s.Creditor.getBareAccount()}
}
