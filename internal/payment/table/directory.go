package table

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strings"

	"marlowe.example/marrow/internal/payment/iso20022"
	"marlowe.example/marrow/types"
)

const (
	columnIdentifier = "identifier"
	columnAccount    = "account"
	columnBank       = "bank"
	columnName       = "name"
	// anyAccount is the identifier of a row that covers all accounts at its bank.
	anyAccount = "*"
)

var (
	requiredDirectoryColumns = []string{columnIdentifier, columnAccount}
	knownDirectoryColumns    = []string{columnIdentifier, columnAccount, columnBank, columnName}

	bicPattern  = regexp.MustCompile(`^[A-Z0-9]{4}[A-Z]{2}[A-Z0-9]{2}([A-Z0-9]{3})?$`)
	ibanPattern = regexp.MustCompile(`^[A-Z]{2}\d{2}[A-Z0-9]+$`)
)

// Directory maps the identifiers of accounts and banks to accounts. The zero value is empty.
type Directory struct {
	accounts map[directoryKey]types.Account
	// rowCounts counts the rows of each account that do not identify a bank, and hasAccountRows has their members.
	rowCounts      map[types.Account]int
	hasAccountRows map[string]bool
}

// directoryKey is normalized. bank is the scope of an account number, and empty for an IBAN or a bank's identifier.
type directoryKey struct{ bank, identifier string }

// ReadDirectory reads CSV with the columns identifier, account and optionally bank.
// Comma-separated rows in that order need no header.
func ReadDirectory(input io.Reader) (Directory, error) {
	directory := Directory{map[directoryKey]types.Account{}, map[types.Account]int{}, map[string]bool{}}
	header := []string{columnIdentifier, columnAccount, columnBank}
	var problems RowErrors
	isEntryLine := func(cells []string) bool {
		_, err := types.ParseAccount(strings.ToLower(getCell(cells, findColumn(header, columnAccount))))
		return err == nil && getCell(cells, findColumn(header, columnIdentifier)) != ""
	}
	err := readCSV(decodeText(input, nil), requiredDirectoryColumns, func(r *row) error {
		if len(directory.accounts) == 0 && len(listMissingColumns(r.cells, requiredDirectoryColumns)) == 0 {
			// No earlier row was an entry, so they were titles.
			header, problems = slices.Clone(r.cells), RowErrors{}
			return r.checkMergedLines(0, isEntryLine)
		}
		err := cmp.Or(r.checkMergedLines(1, isEntryLine), directory.addRow(header, r.cells))
		isNameLast := len(r.cells) == len(header) && strings.EqualFold(header[len(header)-1], columnName)
		if err == nil && r.mayEndInsideCell() && !isNameLast {
			err = newTruncationError(r)
		}
		problems.Add(r.number, err)
		return nil
	})
	if err = errors.Join(problems.Err(), err); err == nil && len(directory.accounts) == 0 {
		err = errors.New("the directory has no entry")
	}
	return directory, err
}

func (d Directory) addRow(header, cells []string) error {
	for index, cell := range cells {
		if cell != "" && findColumn(knownDirectoryColumns, getCell(header, index)) < 0 {
			return fmt.Errorf("column %d has %.40q: expected only the columns %q", index+1, cell, knownDirectoryColumns)
		}
	}
	getColumn := func(name string) string { return getCell(cells, findColumn(header, name)) }
	key := newDirectoryKey(getColumn(columnBank), getColumn(columnIdentifier))
	switch {
	case key.identifier == "" || getColumn(columnAccount) == "":
		return errors.New("expected an identifier and an account, under the header identifier,account")
	case key.identifier == anyAccount && !isBankIdentifier(key.bank),
		key.bank != "" && key.bank != iso20022.NotProvided && !isBankIdentifier(key.bank):
		return fmt.Errorf("bank is %.40q, expected a BIC or a clearing member ID such as USABA:021000021", key.bank)
	}
	account, err := types.ParseAccount(strings.ToLower(getColumn(columnAccount)))
	if err != nil {
		return err
	}
	previous, isListed := d.accounts[key]
	if isListed && previous != account {
		return fmt.Errorf("identifier %.64q maps to both %v and %v", key.identifier, previous, account)
	}
	if d.accounts[key] = account; !isListed && (key.bank != "" || !isBankIdentifier(key.identifier)) {
		d.rowCounts[account]++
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
		const branchBICBytes = 11
		if text = strings.ToUpper(strings.Join(strings.Fields(text), "")); mayBeBIC && len(text) == branchBICBytes {
			return strings.TrimSuffix(text, "XXX")
		}
		return text
	}
	return directoryKey{normalizeText(bank, true), normalizeText(identifier, bank == "")}
}

// findAccount looks identifier up in the rows without a bank.
func (d Directory) findAccount(identifier string) (account types.Account, isListed bool) {
	if len(d.accounts) > 0 {
		account, isListed = d.accounts[newDirectoryKey("", identifier)]
	}
	return account, isListed
}
