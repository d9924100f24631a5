// Package payfile reads payment files: CSV as spreadsheets save it.
package payfile

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"unicode/utf8"

	"marlowe.example/marrow/internal/safetext"
	"marlowe.example/marrow/types"
)

// MaxRows bounds the payments of one file.
const MaxRows = 2_000_000

// Options say how to interpret a file.
type Options struct {
	// Source pays the rows without a from cell. Its member must own every source account.
	Source   types.Account
	Decimals uint8
	// DecimalSeparator is ".", "," or, to accept only unambiguous amounts, empty.
	DecimalSeparator string
}

// File is a payment file in which every row is valid.
type File struct {
	Transfers []types.Transfer
	// RowNumbers has the row of each transfer, as a spreadsheet numbers it.
	RowNumbers     []int
	IgnoredColumns []string
}

type parser struct {
	*header
	options       Options
	file          File
	rowNumberByID map[string]int
}

// Parse reads UTF-8 text. Its error lists the invalid rows and their causes.
func Parse(data []byte, options Options) (*File, error) {
	if bytes.HasPrefix(data, []byte("PK\x03\x04")) {
		return nil, errors.New("the file is a workbook or a ZIP archive: save the sheet as CSV UTF-8")
	}
	if !bytes.ContainsRune(data, '\n') {
		data = bytes.ReplaceAll(data, []byte("\r"), []byte("\n"))
	}
	h, err := findHeader(data)
	if err != nil {
		return nil, err
	}
	p := &parser{header: h, options: options, file: File{IgnoredColumns: h.listIgnoredColumns()}, rowNumberByID: map[string]int{}}
	if err := p.readRows(data); err != nil {
		return nil, err
	}
	if len(p.file.Transfers) == 0 {
		return nil, errors.New("the file has no payment below its header")
	}
	return &p.file, nil
}

func (p *parser) readRows(data []byte) error {
	var problems RowErrors
	reader, embeddedLineCount := newCSVReader(data, p.delimiter), 0
	for len(p.file.Transfers)+problems.count <= MaxRows {
		record, err := reader.Read()
		if errors.Is(err, io.EOF) {
			return problems.Err()
		} else if err != nil {
			return errors.Join(problems.Err(), fmt.Errorf(`%w: enclose the cell in " and double each " inside it`, err))
		}
		lineNumber, _ := reader.FieldPos(0)
		rowNumber := lineNumber - embeddedLineCount
		for index, cell := range record {
			embeddedLineCount += strings.Count(cell, "\n")
			record[index] = trimCell(cell)
		}
		switch {
		case lineNumber < p.lineNumber:
			problems.Add(rowNumber, p.checkTitle(record))
		case lineNumber > p.lineNumber && !isBlank(record):
			isUnterminated := reader.InputOffset() == int64(len(data)) && !bytes.HasSuffix(data, []byte("\n"))
			if err = p.checkShape(record, isUnterminated); err == nil {
				err = p.addRow(record, rowNumber)
			}
			problems.Add(rowNumber, err)
		}
	}
	return fmt.Errorf("the file has more than %d rows: split it", MaxRows)
}

func isBlank(cells []string) bool {
	return !slices.ContainsFunc(cells, func(cell string) bool { return cell != "" })
}

// checkTitle refuses a payment that sorting has moved above the header.
func (p *parser) checkTitle(record []string) error {
	if _, err := p.parseTransfer(record); err == nil {
		return errors.New("a payment precedes the header: move the header above it")
	}
	return nil
}

// checkShape refuses a row whose cells may not be in the intended columns.
func (p *parser) checkShape(record []string, isUnterminated bool) error {
	columnCount := len(p.names)
	if len(record) < columnCount && isUnterminated {
		return fmt.Errorf("the last row has %d of %d cells and no line break: the file may be truncated", len(record), columnCount)
	}
	if len(record) > columnCount {
		// An unquoted 12,50 before an empty last cell differs from a trailing delimiter only in these digits.
		afterAmount := record[slices.Index(p.names, columnAmount)+1]
		if !isBlank(record[columnCount:]) || p.delimiter == ',' && isDigits(strings.ReplaceAll(afterAmount, ".", "")) {
			return fmt.Errorf("the row has %d cells, but the header has %d: quote each amount or memo that contains %q", len(record), columnCount, p.delimiter)
		}
	}
	if slices.Contains(p.names, columnFrom) {
		return nil
	}
	for index, cell := range record[:min(len(record), columnCount)] {
		if member, number, _ := strings.Cut(cell, "/"); strings.EqualFold(member, p.options.Source.Member) && isDigits(number) && !slices.Contains(knownColumns, p.names[index]) {
			return fmt.Errorf("the unknown column %.32q has the source account %q: rename the column to %q, or remove it", p.names[index], cell, columnFrom)
		}
	}
	return nil
}

func (p *parser) addRow(record []string, rowNumber int) error {
	transfer, err := p.parseTransfer(record)
	if firstRowNumber, isUsed := p.rowNumberByID[transfer.ID]; isUsed && checkID(transfer.ID) == nil {
		return fmt.Errorf("duplicate id %.64q, first used in row %d: each payment needs its own", transfer.ID, firstRowNumber)
	}
	p.rowNumberByID[transfer.ID] = rowNumber
	if err != nil {
		return err
	}
	p.file.Transfers, p.file.RowNumbers = append(p.file.Transfers, transfer), append(p.file.RowNumbers, rowNumber)
	return nil
}

func (p *parser) parseTransfer(record []string) (types.Transfer, error) {
	transfer := types.Transfer{ID: p.getCell(record, columnID), From: p.options.Source, Memo: p.getCell(record, columnMemo)}
	if !utf8.ValidString(transfer.ID) || !utf8.ValidString(transfer.Memo) {
		return transfer, errors.New("id or memo is not UTF-8 text: save the file as CSV UTF-8")
	}
	var fromErr, toErr, amountErr error
	if p.getCell(record, columnFrom) != "" {
		if transfer.From, fromErr = p.parseAccount(record, columnFrom); fromErr == nil && transfer.From.Member != p.options.Source.Member {
			fromErr = fmt.Errorf("from is %v, but the key signs for member %q", transfer.From, p.options.Source.Member)
		}
	}
	transfer.To, toErr = p.parseAccount(record, columnTo)
	transfer.Amount, amountErr = parseAmount(p.getCell(record, columnAmount), p.options.DecimalSeparator, p.options.Decimals)
	return transfer, cmp.Or(checkID(transfer.ID), toErr, amountErr, fromErr, transfer.Validate())
}

func (p *parser) parseAccount(record []string, column string) (types.Account, error) {
	cell := p.getCell(record, column)
	if cell == "" {
		return types.Account{}, fmt.Errorf("column %q is empty: complete the row, or remove it if it is a total or a note", column)
	}
	account, err := types.ParseAccount(strings.ToLower(cell))
	if err != nil {
		return account, fmt.Errorf("column %q: %w", column, err)
	}
	return account, nil
}

// checkID refuses an ID that a program has rewritten, under which a settled row would be paid again.
func checkID(id string) error {
	switch {
	case id == "":
		return errors.New("id is empty: give each payment a unique id, and remove totals and notes")
	case id[0] == '\'' && safetext.EscapeCell(id[1:]) == id:
		return fmt.Errorf("id %q has the apostrophe that a results file adds: remove it", id)
	case strings.Contains(id, "+") && exponentPattern.MatchString(id):
		return fmt.Errorf("id %q is a number that a spreadsheet has rounded: format the column as text, and restore the ids", id)
	}
	return nil
}
