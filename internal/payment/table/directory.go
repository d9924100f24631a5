package table

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"marlowe.example/marrow/internal/payment/directory"
	"marlowe.example/marrow/types"
)

const (
	columnIdentifier = "identifier"
	columnAccount    = "account"
	columnBank       = "bank"
	columnName       = "name"
)

var (
	requiredDirectoryColumns = []string{columnIdentifier, columnAccount}
	knownDirectoryColumns    = []string{columnIdentifier, columnAccount, columnBank, columnName}
)

// ReadDirectory reads CSV with the columns identifier, account and optionally bank.
// Comma-separated rows in that order need no header.
func ReadDirectory(input io.Reader) (directory.Directory, error) {
	var result directory.Directory
	header := []string{columnIdentifier, columnAccount, columnBank}
	var problems RowErrors
	isEntryLine := func(cells []string) bool {
		_, err := types.ParseAccount(strings.ToLower(getCell(cells, findColumn(header, columnAccount))))
		return err == nil && getCell(cells, findColumn(header, columnIdentifier)) != ""
	}
	err := readCSV(DecodeText(input, nil), requiredDirectoryColumns, func(r *row) error {
		if result.IsEmpty() && len(listMissingColumns(r.cells, requiredDirectoryColumns)) == 0 {
			// No earlier row was an entry, so they were titles.
			header, problems = slices.Clone(r.cells), RowErrors{}
			return r.checkMergedLines(0, isEntryLine)
		}
		err := cmp.Or(r.checkMergedLines(1, isEntryLine), addDirectoryRow(&result, header, r.cells))
		isNameLast := len(r.cells) == len(header) && strings.EqualFold(header[len(header)-1], columnName)
		if err == nil && r.mayEndInsideCell() && !isNameLast {
			err = newTruncationError(r)
		}
		problems.Add(r.number, err)
		return nil
	})
	if err = errors.Join(problems.Err(), err); err == nil && result.IsEmpty() {
		err = errors.New("the directory has no entry")
	}
	return result, err
}

func addDirectoryRow(d *directory.Directory, header, cells []string) error {
	for index, cell := range cells {
		if cell != "" && findColumn(knownDirectoryColumns, getCell(header, index)) < 0 {
			return fmt.Errorf("column %d has %.40q: expected only the columns %q", index+1, cell, knownDirectoryColumns)
		}
	}
	getColumn := func(name string) string { return getCell(cells, findColumn(header, name)) }
	return d.AddRow(getColumn(columnIdentifier), getColumn(columnBank), getColumn(columnAccount))
}
