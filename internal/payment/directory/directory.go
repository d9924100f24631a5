// Package directory maps the identifiers of accounts and banks to accounts of the ledger.
package directory

import (
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"strings"
	"unicode"

	"marlowe.example/marrow/internal/payment/iso20022"
	"marlowe.example/marrow/types"
)

// anyAccount is the identifier of a row that covers all accounts at its bank.
const anyAccount = "*"

// A BIC identifies an institution, and may end with the code of a branch.
const institutionBICBytes, branchBICBytes = 8, 11

var (
	bicPattern  = regexp.MustCompile(`^[A-Z0-9]{4}[A-Z]{2}[A-Z0-9]{2}([A-Z0-9]{3})?$`)
	ibanPattern = regexp.MustCompile(`^[A-Z]{2}\d{2}[A-Z0-9]+$`)
)

// Directory is a set of rows. The zero value is empty.
type Directory struct {
	accounts map[directoryKey]types.Account
	// hasAccountRows has the members with a row that does not identify a bank.
	hasAccountRows map[string]bool
	// hasBankRows has the banks with a row for themselves, or for all their accounts.
	hasBankRows map[string]bool
}

// directoryKey is normalized. bank is the scope of an account number, and empty for an IBAN or a bank's identifier.
type directoryKey struct{ bank, identifier string }

// IsEmpty reports whether d has no row.
func (d Directory) IsEmpty() bool { return len(d.accounts) == 0 }

// AddRow maps identifier, at bank unless that is empty, to the account that accountText names.
func (d *Directory) AddRow(identifier, bank, accountText string) error {
	key := newDirectoryKey(bank, identifier)
	switch {
	case key.identifier == "" || accountText == "":
		return errors.New("expected an identifier and an account, under the header identifier,account")
	case key.identifier == anyAccount && !isBankIdentifier(key.bank),
		key.bank != "" && key.bank != iso20022.NotProvided && !isBankIdentifier(key.bank):
		return fmt.Errorf("bank is %.40q, expected a BIC or a clearing member ID such as USABA:021000021", key.bank)
	}
	account, err := types.ParseAccount(strings.ToLower(accountText))
	if err != nil {
		return err
	}
	if previous, isListed := d.accounts[key]; isListed && previous != account {
		return fmt.Errorf("identifier %.64q maps to both %v and %v", key.identifier, previous, account)
	}
	if d.IsEmpty() {
		*d = Directory{map[directoryKey]types.Account{}, map[string]bool{}, map[string]bool{}}
	}
	if key.identifier == anyAccount || (key.bank == "" && isBankIdentifier(key.identifier)) {
		d.hasBankRows[cmp.Or(key.bank, key.identifier)] = true
	}
	if d.accounts[key] = account; key.bank != "" || !isBankIdentifier(key.identifier) {
		d.hasAccountRows[account.Member] = true
	}
	return nil
}

func isBankIdentifier(text string) bool {
	return strings.Contains(text, ":") || bicPattern.MatchString(text)
}

// newDirectoryKey removes spaces, case, and the branch code XXX of a BIC's head office.
func newDirectoryKey(bank, identifier string) directoryKey {
	normalizeText := func(text string, mayBeBIC bool) string {
		if strings.ContainsFunc(text, unicode.IsSpace) {
			text = strings.Join(strings.Fields(text), "")
		}
		if text = strings.ToUpper(text); mayBeBIC && len(text) == branchBICBytes {
			return strings.TrimSuffix(text, "XXX")
		}
		return text
	}
	return directoryKey{normalizeText(bank, true), normalizeText(identifier, bank == "")}
}

// selectListedBank returns the identifier under which d lists bank. That of an unlisted branch is its institution's.
func (d Directory) selectListedBank(bank string) string {
	bank = newDirectoryKey(bank, "").bank
	if len(bank) == branchBICBytes && !d.hasBankRows[bank] && bicPattern.MatchString(bank) {
		return bank[:institutionBICBytes]
	}
	return bank
}

// FindAccount looks identifier up in the rows without a bank.
func (d Directory) FindAccount(identifier string) (account types.Account, isListed bool) {
	if len(d.accounts) > 0 {
		account, isListed = d.accounts[newDirectoryKey("", d.selectListedBank(identifier))]
	}
	return account, isListed
}
