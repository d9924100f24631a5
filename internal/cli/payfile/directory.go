package payfile

import (
	"errors"
	"fmt"
	"io"
	"strings"

	"marlowe.example/marrow/types"
)

var directoryColumns = []string{"identifier", "account"}

// Directory maps normalized IBANs, BICs and other identifiers to accounts.
type Directory map[string]types.Account

// ReadDirectory reads CSV with the columns identifier and account. Comma-separated
// rows in that order need no header.
func ReadDirectory(input io.Reader) (Directory, error) {
	directory, header := Directory{}, directoryColumns
	var problems RowErrors
	err := readCSV(decodeText(input, nil), directoryColumns, func(r *row) error {
		if len(directory) == 0 && len(listMissingColumns(r.cells, directoryColumns)) == 0 {
			// No earlier row was an entry, so they were titles.
			header, problems = append([]string(nil), r.cells...), RowErrors{}
		} else {
			problems.Add(r.number, directory.addRow(header, r.cells))
		}
		return nil
	})
	if err = errors.Join(problems.Err(), err); err == nil && len(directory) == 0 {
		err = errors.New("the directory has no entry")
	}
	return directory, err
}

func (d Directory) addRow(header, cells []string) error {
	identifierIndex, accountIndex := findColumn(header, directoryColumns[0]), findColumn(header, directoryColumns[1])
	for index, cell := range cells {
		if cell != "" && index != identifierIndex && index != accountIndex && !strings.EqualFold(getCell(header, index), "name") {
			return fmt.Errorf("column %d has %.40q: expected only the columns identifier, account and name", index+1, cell)
		}
	}
	identifier, accountText := normalizeIdentifier(getCell(cells, identifierIndex)), getCell(cells, accountIndex)
	if identifier == "" || accountText == "" {
		return errors.New("expected an identifier and an account, under the header identifier,account")
	}
	account, err := types.ParseAccount(strings.ToLower(accountText))
	if err != nil {
		return err
	}
	if previous, isListed := d[identifier]; isListed && previous != account {
		return fmt.Errorf("identifier %.64q maps to both %v and %v", identifier, previous, account)
	}
	d[identifier] = account
	return nil
}

// normalizeIdentifier removes spaces, case, and the branch code XXX of a BIC's head office.
func normalizeIdentifier(text string) string {
	const branchBICBytes = 11
	if text = strings.ToUpper(strings.Join(strings.Fields(text), "")); len(text) == branchBICBytes {
		return strings.TrimSuffix(text, "XXX")
	}
	return text
}

func (d Directory) findAccount(identifier string) (account types.Account, isListed bool) {
	if len(d) > 0 {
		account, isListed = d[normalizeIdentifier(identifier)]
	}
	return account, isListed
}

// resolveParty returns the account of the first identifier that is listed or has the form MEMBER/NUMBER.
func (d Directory) resolveParty(role string, identifiers []string) (types.Account, error) {
	for _, identifier := range identifiers {
		if account, isListed := d.findAccount(identifier); isListed {
			return account, nil
		}
		// A domestic account number such as 123456/2010 is not an account of a member.
		account, err := types.ParseAccount(identifier)
		if err == nil && strings.Contains(identifier, "/") && strings.Trim(account.Member, digits+"-") != "" {
			return account, nil
		}
	}
	return types.Account{}, fmt.Errorf("the %s %.64q is not in the directory: map its account or its bank with --directory", role, identifiers)
}
