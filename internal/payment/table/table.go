package table

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"marlowe.example/marrow/internal/payment/identity"
	"marlowe.example/marrow/types"
)

// The column names.
const (
	columnID       = "id"
	columnTo       = "to"
	columnAmount   = "amount"
	columnFrom     = "from"
	columnMemo     = "memo"
	columnCurrency = "currency"
)

// maxTitleRows bounds the rows above the header.
const maxTitleRows = 50

var (
	requiredColumns = []string{columnID, columnTo, columnAmount}
	knownColumns    = []string{columnID, columnTo, columnAmount, columnFrom, columnMemo, columnCurrency}
)

// table interprets the rows of CSV or of a sheet.
type table struct {
	*parser
	isWorkbook bool
	titles     []row
	// header is nil until its row is found.
	header []string
	// indexByColumn has the known columns that are not ignored.
	indexByColumn map[string]int
	// isUnknown has the indexes of the other columns that are not ignored, until they have a value.
	isUnknown map[int]bool
	// earlierDecimalSeparator is that of the latest amount in the last column of CSV that has decimals.
	earlierDecimalSeparator string
}

func (t *table) addRow(r *row) error {
	switch {
	case t.header == nil && len(listMissingColumns(r.cells, requiredColumns)) == 0:
		return t.setHeader(r)
	case t.header == nil && r.number > maxTitleRows:
		return t.checkHasHeader()
	case t.header == nil:
		t.titles = append(t.titles, row{number: r.number, cells: slices.Clone(r.cells), text: r.text, delimiter: r.delimiter})
		return nil
	case len(t.rowNumberByID) == MaxRows || t.problems.count >= MaxRows:
		return fmt.Errorf("the file has more than %d rows: split it", MaxRows)
	}
	transfer, err := t.parseTransfer(r)
	t.reportUnknownColumns(r)
	if !t.isWorkbook {
		err = cmp.Or(err, t.checkLastCell(r, transfer.Amount))
	}
	t.addTransfer(r.number, transfer, cmp.Or(r.err, r.checkMergedLines(1, t.isPaymentLine), t.checkCellCount(r), t.checkSplitAmount(r), err))
	return nil
}

func (t *table) checkHasHeader() error {
	if t.header != nil {
		return nil
	}
	fewestMissing := requiredColumns
	for _, title := range t.titles {
		if missing := listMissingColumns(title.cells, requiredColumns); len(missing) < len(fewestMissing) {
			fewestMissing = missing
		}
	}
	return fmt.Errorf("found no header row with the columns %q: expected id, to, amount, and optionally from, memo and currency", fewestMissing)
}

func (t *table) setHeader(r *row) error {
	t.header, t.indexByColumn, t.isUnknown = make([]string, len(r.cells)), map[string]int{}, map[int]bool{}
	for index, cell := range r.cells {
		if err := t.addColumn(index, strings.ToLower(cell)); err != nil {
			return fmt.Errorf("the header in row %d: %w", r.number, err)
		}
	}
	t.problems.Add(r.number, r.checkMergedLines(0, t.isPaymentLine))
	for _, title := range t.titles {
		t.problems.Add(title.number, title.checkMergedLines(0, t.isPaymentLine))
		// Sorting can move a payment above the header.
		_, err := t.parseAccount(title.cells, columnTo)
		amount := t.getColumn(title.cells, columnAmount)
		hasPayee := err == nil || t.getColumn(title.cells, columnTo) == unknownValue
		hasAmount := strings.ContainsAny(amount, digits) || amount == unknownValue
		if hasPayee && hasAmount && t.getColumn(title.cells, columnID) != "" {
			t.problems.Add(title.number, errors.New("a payment precedes the header: move the header above it"))
		}
	}
	return nil
}

// addColumn names a column without a name by its number, from 1.
func (t *table) addColumn(index int, name string) error {
	name = cmp.Or(name, strconv.Itoa(index+1))
	t.header[index] = name
	_, isRepeated := t.indexByColumn[name]
	switch isIgnored := findColumn(t.IgnoredColumns, name) >= 0; {
	case isIgnored && slices.Contains(requiredColumns, name):
		return fmt.Errorf("the column %q is required, and cannot be ignored", name)
	case isIgnored:
	case isRepeated:
		return fmt.Errorf("it has the column %q twice", name)
	case slices.Contains(knownColumns, name):
		t.indexByColumn[name] = index
	default:
		t.isUnknown[index] = true
	}
	return nil
}

// getColumn returns the cell in the named column, or "" if there is none.
func (t *table) getColumn(cells []string, name string) string {
	if index, isPresent := t.indexByColumn[name]; isPresent {
		return getCell(cells, index)
	}
	return ""
}

// reportUnknownColumns reports each unknown column at its first value, which may cancel, date or redirect the payment.
func (t *table) reportUnknownColumns(r *row) {
	for index, cell := range r.cells {
		if cell != "" && t.isUnknown[index] {
			delete(t.isUnknown, index)
			name := t.header[index]
			t.problems.Add(r.number, fmt.Errorf("the unknown column %.40q has %.40q, which may change the payment: "+
				"rename it to from, memo or currency, or pass --ignore-column %.40q", name, cell, name))
		}
	}
}

// checkCellCount refuses a row whose cells may not be in the intended columns.
func (t *table) checkCellCount(r *row) error {
	cellCount, columnCount := len(r.cells), len(t.header)
	switch {
	case cellCount < columnCount && r.isUnterminated:
		return fmt.Errorf("the last row has %d of %d cells and no line break: the file may be truncated", cellCount, columnCount)
	case cellCount <= columnCount || isBlank(r.cells[columnCount:]):
		return nil
	case t.isWorkbook:
		return fmt.Errorf("the row has %d cells, but the header has %d: name the further columns, or clear them", cellCount, columnCount)
	}
	return fmt.Errorf("the row has %d cells, but the header has %d: quote each amount or memo that contains %q", cellCount, columnCount, r.delimiter)
}

func (t *table) parseTransfer(r *row) (types.Transfer, error) {
	cells := r.cells
	transfer := types.Transfer{ID: t.getColumn(cells, columnID), From: t.Source, Memo: t.getColumn(cells, columnMemo)}
	var fromErr, toErr, amountErr, currencyErr error
	if _, hasFrom := t.indexByColumn[columnFrom]; t.getColumn(cells, columnFrom) != "" {
		transfer.From, fromErr = t.parseAccount(cells, columnFrom)
	} else if hasFrom && t.isWorkbook && !t.IsSourceStated {
		fromErr = errors.New(`column "from" is empty: fill it in, or pass --from`)
	}
	if _, hasCurrency := t.indexByColumn[columnCurrency]; hasCurrency {
		currencyErr = t.CheckCurrency(t.getColumn(cells, columnCurrency))
	}
	transfer.To, toErr = t.parseAccount(cells, columnTo)
	transfer.Amount, amountErr = t.parseAmountCell(t.getColumn(cells, columnAmount))
	return transfer, cmp.Or(identity.CheckIntact(transfer.ID), toErr, amountErr, fromErr, currencyErr)
}

func (t *table) parseAccount(cells []string, column string) (types.Account, error) {
	cell := t.getColumn(cells, column)
	if cell == "" {
		return types.Account{}, fmt.Errorf("column %q is empty: complete the row, or remove it if it is a total or a note", column)
	}
	if account, isListed := t.Directory.FindAccount(cell); isListed {
		return account, nil
	}
	account, err := types.ParseAccount(strings.ToLower(cell))
	if err != nil {
		return account, fmt.Errorf("column %q is neither an account nor listed in --directory: %w", column, err)
	}
	return account, nil
}
