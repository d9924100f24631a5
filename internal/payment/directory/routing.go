package directory

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"marlowe.example/marrow/internal/payment/iso20022"
	"marlowe.example/marrow/types"
)

var errNotListed = errors.New("is not in the directory")

// route is the account that pays or is paid for a party of a message. The zero value means that none is listed.
type route struct {
	types.Account
	// isBank is set if the row is that of a bank, and not of its customers.
	isBank bool
}

func (r route) isListed() bool { return r.Member != "" }

// findRoute looks identifier up at each of the identifiers of one bank, or with "" the bank itself.
// All that are listed must agree.
func (d Directory) findRoute(banks []string, identifier string) (found route, err error) {
	for _, bank := range banks {
		key := newDirectoryKey(bank, identifier)
		if _, hasRow := d.accounts[key]; !hasRow {
			key.bank = d.selectListedBank(bank)
		}
		if identifier == "" {
			key = directoryKey{identifier: key.bank}
		}
		account, isListed := d.accounts[key]
		if !isListed || (identifier == "" && !isBankIdentifier(key.identifier)) {
			continue
		} else if found.isListed() && found.Account != account {
			return route{}, fmt.Errorf("the directory maps the bank %.64q to both %v and %v", banks, found, account)
		}
		found = route{account, identifier == ""}
	}
	return found, nil
}

// findBank returns the bank's own account, or else the one that covers its customers.
func (d Directory) findBank(banks []string) (route, error) {
	own, ownErr := d.findRoute(banks, "")
	covering, coveringErr := d.findRoute(banks, anyAccount)
	return cmp.Or(own, covering), cmp.Or(ownErr, coveringErr)
}

// resolveParty returns the account of party, or that of the agent that settles for it.
func (d Directory) resolveParty(party *iso20022.Party, isInterbank bool) (route, error) {
	own, ownErr := d.resolveAccount(party, isInterbank)
	if party.AgentElement == "" {
		return own, ownErr
	}
	isOwnBank := slices.ContainsFunc(party.Agent, func(agent string) bool {
		listed := d.selectListedBank(agent)
		return slices.ContainsFunc(party.Bank, func(bank string) bool { return d.selectListedBank(bank) == listed })
	})
	switch agent, err := d.findBank(party.Agent); {
	case err != nil:
		return route{}, err
	case isOwnBank && ownErr == nil && agent.isListed() && agent.Member != own.Member:
		return route{}, fmt.Errorf("%s %.64q is member %q, but the %s's account is %v",
			party.AgentElement, party.Agent, agent.Member, party.Role, own)
	case isOwnBank || (ownErr == nil && agent.Member == own.Member && !own.isBank):
		return own, ownErr
	case !agent.isListed():
		return route{}, fmt.Errorf("%s %.64q settles for the %s, but is not in the directory: add a row for that bank",
			party.AgentElement, party.Agent, party.Role)
	default:
		return agent, nil
	}
}

// resolveAccount returns the most specific row that covers the account of party.
func (d Directory) resolveAccount(party *iso20022.Party, isInterbank bool) (route, error) {
	identifier := cmp.Or(party.IBAN, party.AccountNumber)
	if identifier != "" {
		if scoped, err := d.findRoute(party.Bank, identifier); err != nil || scoped.isListed() {
			return scoped, err
		}
	}
	key := newDirectoryKey("", identifier)
	if account, isListed := d.accounts[key]; isListed {
		if party.IBAN == "" || !ibanPattern.MatchString(key.identifier) || isBankIdentifier(key.identifier) {
			return route{}, fmt.Errorf("the %s's account number %.64q is at the bank %.64q, but its directory row has no "+
				"bank: fill in the column bank, or write a clearing member ID as SYSTEM:ID", party.Role, identifier, party.Bank)
		}
		return route{Account: account}, nil
	}
	bank, err := d.findBank(party.Bank)
	if err != nil {
		return route{}, err
	}
	// In upper case, it may also be a domestic number, unless it names the bank's own member.
	number := strings.ToLower(party.UnqualifiedNumber)
	if account, isValid := parseLedgerAccount(number); isValid && (number == party.UnqualifiedNumber || account.Member == bank.Member) {
		if bank.isListed() && bank.Member != account.Member {
			return route{}, fmt.Errorf("the %s's account is %v, but its bank %.64q is member %q",
				party.Role, account, party.Bank, bank.Member)
		}
		return route{Account: account}, nil
	}
	if covering, err := d.findRoute(party.Bank, anyAccount); err != nil || covering.isListed() {
		return covering, err
	}
	// An interbank message settles between banks, unless the directory routes the member's accounts one by one.
	if isInterbank && bank.isListed() && (identifier == "" || !d.hasAccountRows[bank.Member]) {
		return bank, nil
	}
	return route{}, fmt.Errorf("the %s %.64q at the bank %.64q %w: add a row for it to --directory, or a row with the "+
		"identifier %s and that bank for all its accounts", party.Role, identifier, party.Bank, errNotListed, anyAccount)
}

// parseLedgerAccount accepts the form MEMBER/NUMBER, but not a domestic account number such as 123456/2010.
func parseLedgerAccount(text string) (account types.Account, isValid bool) {
	if !strings.Contains(text, "/") {
		return account, false
	}
	account, err := types.ParseAccount(text)
	return account, err == nil && strings.Trim(account.Member, "0123456789-") != ""
}

// FindBankMember returns the member that settles for the bank with identifiers, or "" unless d lists exactly one account for it.
func (d Directory) FindBankMember(identifiers []string) string {
	if bank, err := d.findBank(identifiers); err == nil {
		return bank.Member
	}
	return ""
}

// FindPartyAccount returns the account that covers party as a customer, or the zero value.
func (d Directory) FindPartyAccount(party *iso20022.Party) types.Account {
	found, _ := d.resolveAccount(party, false) // An error comes with the zero value.
	return found.Account
}

// ResolveCreditor returns the account that payment credits.
func (d Directory) ResolveCreditor(payment *iso20022.Payment) (types.Account, error) {
	creditor, err := d.resolveParty(&payment.Creditor, payment.IsInterbank)
	return creditor.Account, err
}

// ResolveDebtor returns the account that payment debits. statedSource, unless zero, pays for a debtor
// that the directory does not assign to another member.
func (d Directory) ResolveDebtor(payment *iso20022.Payment, statedSource types.Account) (types.Account, error) {
	debtor, err := d.resolveParty(&payment.Debtor, payment.IsInterbank)
	if statedSource.Member != "" && errors.Is(err, errNotListed) {
		// resolveParty has returned any error of findBank.
		if bank, _ := d.findBank(payment.Debtor.Bank); !bank.isListed() || bank.Member == statedSource.Member {
			return statedSource, nil
		}
	}
	return debtor.Account, err
}
