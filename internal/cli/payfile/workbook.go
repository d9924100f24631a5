package payfile

import (
	"archive/zip"
	"bytes"
	"cmp"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"iter"
	"regexp"
	"strconv"
	"strings"
	"unicode"

	"github.com/xuri/excelize/v2"
	"golang.org/x/sync/errgroup"
	"golang.org/x/text/currency"

	"marlowe.example/marrow/internal/base/prefetch"
)

// These limits bound what a small archive makes excelize allocate.
const (
	// maxUnzippedBytes holds a full sheet of 1,048,576 payments.
	maxUnzippedBytes = 512 << 20
	maxTokenBytes    = 1 << 20
	// maxItemElements bounds the elements of a row, of a string, or of a part that has neither.
	maxItemElements = 1 << 19
	maxItems        = 1 << 22
)

// cellNumberPattern matches a number as a workbook stores it.
var cellNumberPattern = regexp.MustCompile(`^(0|[1-9]\d*)(\.\d*[1-9])?([eE][+-]?\d{1,3})?$`)

func (p *parser) readWorkbook(input io.Reader) error {
	if p.Encoding != nil || p.DecimalSeparator == "," || p.IDElement != "" {
		return errors.New("the file is a workbook, to which --encoding, --decimal-separator , and --id-element do not apply")
	}
	data, err := readBounded(input)
	if err != nil {
		return err
	}
	workbook, err := openWorkbook(data)
	if err != nil {
		return fmt.Errorf("the file is not an intact .xlsx workbook: %w", err)
	}
	sheet, err := selectSheet(workbook, p.Sheet)
	if err != nil {
		return err
	}
	t := &table{parser: p, isWorkbook: true}
	if err := t.readSheet(workbook, sheet); err != nil {
		return err
	}
	return t.checkHasHeader()
}

// openWorkbook checks every part first, because excelize takes a damaged sheet for a shorter one.
func openWorkbook(data []byte) (*excelize.File, error) {
	archive, err := zip.NewReader(bytes.NewReader(data), int64(len(data)))
	if err != nil {
		return nil, err
	}
	var unzippedBytes uint64
	for _, part := range archive.File {
		if unzippedBytes += min(part.UncompressedSize64, maxUnzippedBytes+1); unzippedBytes > maxUnzippedBytes {
			return nil, fmt.Errorf("its content exceeds the limit of %d MiB", maxUnzippedBytes>>20)
		}
	}
	var group errgroup.Group
	group.SetLimit(2) // The large parts are the sheet and its strings.
	for _, part := range archive.File {
		if strings.HasSuffix(part.Name, ".xml") && strings.HasPrefix(part.Name, "xl") {
			group.Go(func() error { return checkPart(part) })
		}
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	// Without temporary files, two goroutines can read one sheet, and there is nothing to close.
	return excelize.OpenReader(bytes.NewReader(data), excelize.Options{UnzipXMLSizeLimit: maxUnzippedBytes})
}

// checkPart verifies the checksum, the syntax and the limits of an XML part.
func checkPart(part *zip.File) error {
	content, err := part.Open()
	if err != nil {
		return err
	}
	defer content.Close()
	limited, itemCount, elementCount := &io.LimitedReader{R: content}, 0, 0
	for decoder := xml.NewDecoder(limited); err == nil; {
		limited.N = maxTokenBytes
		var token xml.Token
		token, err = decoder.Token()
		if start, isStart := token.(xml.StartElement); start.Name.Local == "row" || start.Name.Local == "si" {
			itemCount, elementCount = itemCount+1, 0
		} else if isStart {
			elementCount++
		}
		if itemCount > maxItems || elementCount > maxItemElements {
			err = fmt.Errorf("it exceeds the limit of %d rows or strings, or of %d other elements", maxItems, maxItemElements)
		}
	}
	if !errors.Is(err, io.EOF) {
		return fmt.Errorf("%.100s: %w", part.Name, err)
	}
	return nil
}

// selectSheet returns name, or else the only sheet that is not empty.
func selectSheet(workbook *excelize.File, name string) (string, error) {
	var names []string
	for _, sheet := range workbook.GetSheetList() {
		if strings.EqualFold(sheet, name) {
			return sheet, nil
		}
		if !isEmptySheet(workbook, sheet) {
			names = append(names, sheet)
		}
	}
	switch {
	case len(names) == 0:
		return "", errors.New("the file has no sheet with content: expected an .xlsx workbook")
	case len(names) > 1 || name != "":
		return "", fmt.Errorf("the workbook has the sheets %q: select one with --sheet", names)
	}
	return names[0], nil
}

// sheetRow is a row, or the error that ends its sheet.
type sheetRow struct {
	cells    []string
	isHidden bool
	err      error
}

// scanSheet yields every row from the first, with its stored values if isRaw is set.
func scanSheet(workbook *excelize.File, sheet string, isRaw bool) iter.Seq[sheetRow] {
	return func(yield func(sheetRow) bool) {
		rows, err := workbook.Rows(sheet)
		for err == nil && rows.Next() {
			current := sheetRow{isHidden: rows.GetRowOpts().Hidden}
			if current.cells, err = rows.Columns(excelize.Options{RawCellValue: isRaw}); err == nil && !yield(current) {
				return
			}
		}
		if err == nil {
			err = rows.Close()
		}
		if err != nil {
			yield(sheetRow{err: err})
		}
	}
}

// isEmptySheet returns false for a sheet that it cannot read.
func isEmptySheet(workbook *excelize.File, sheet string) bool {
	for current := range scanSheet(workbook, sheet, true) {
		if current.err != nil || !isBlank(current.cells) {
			return false
		}
	}
	return true
}

// readSheet reads each row twice: as its stored values, and as the text that a spreadsheet shows.
func (t *table) readSheet(workbook *excelize.File, sheet string) error {
	const batchRows = 64
	nextShown, stop := prefetch.Pull(scanSheet(workbook, sheet, false), batchRows)
	defer stop()
	number := 0
	for storedRow := range scanSheet(workbook, sheet, true) {
		number++
		shownRow, _ := nextShown()
		if err := cmp.Or(storedRow.err, shownRow.err); err != nil {
			return fmt.Errorf("row %d: %w", number, err)
		}
		stored, shown := storedRow.cells, shownRow.cells
		current := &row{number: number, cells: make([]string, len(stored))}
		for index := range stored {
			stored[index] = trimCell(stored[index])
			current.cells[index] = cmp.Or(trimCell(getCell(shown, index)), stored[index])
		}
		if isBlank(current.cells) {
			continue
		}
		if current.err = t.applyStoredValues(current.cells, stored); storedRow.isHidden {
			current.err = errors.New("the row is hidden or filtered out: show it to pay it, or delete it")
		}
		if err := t.addRow(current); err != nil {
			return err
		}
	}
	return nil
}

// applyStoredValues replaces the shown amount by the stored one. It fails if a
// number format makes the ID or the amount look like another.
func (t *table) applyStoredValues(shown, stored []string) error {
	if shownID, storedID := t.getColumn(shown, columnID), t.getColumn(stored, columnID); shownID != storedID {
		return fmt.Errorf("id is shown as %.64q, but stored as the number %.64s: format the column as text, and restore the ids", shownID, storedID)
	}
	shownAmount, storedAmount := t.getColumn(shown, columnAmount), t.getColumn(stored, columnAmount)
	if shownAmount == storedAmount {
		return nil
	}
	storedAmount = roundCellValue(storedAmount)
	if unit := strings.TrimFunc(shownAmount, isNumberCharacter); unit != "" && !t.isCurrencySymbol(unit) {
		return fmt.Errorf("amount is shown as %.48q, and %.16q is not the network's currency: change its number format", shownAmount, unit)
	}
	if normalizeDecimal(shownAmount) != normalizeDecimal(storedAmount) || hasIrregularGroups(shownAmount) {
		return fmt.Errorf("amount is shown as %.48q, but stored as %.48s: round it, or change its number format", shownAmount, storedAmount)
	}
	if strings.Contains(storedAmount, ".") {
		storedAmount += "000" // The point of a stored 1.234 is not a group separator.
	}
	shown[t.indexByColumn[columnAmount]] = storedAmount
	return nil
}

func isNumberCharacter(character rune) bool {
	return strings.ContainsRune(digits+".,'", character) || unicode.IsSpace(character)
}

func (t *table) isCurrencySymbol(symbol string) bool {
	unit, err := currency.ParseISO(t.Currency)
	return strings.EqualFold(symbol, t.Currency) || (err == nil && symbol == fmt.Sprint(currency.NarrowSymbol(unit)))
}

// roundCellValue removes the binary rounding error from a stored number, such as 0.30000000000000004.
func roundCellValue(text string) string {
	value, err := strconv.ParseFloat(text, 64)
	if err == nil {
		value, err = strconv.ParseFloat(strconv.FormatFloat(value, 'g', spreadsheetPrecision, 64), 64)
	}
	if err != nil {
		return text
	}
	return strconv.FormatFloat(value, 'f', -1, 64)
}

// hasIrregularGroups reports whether a separator before the point of text is not that of
// a digit group, like the decimal comma of 567,89.
func hasIrregularGroups(text string) bool {
	whole, _, _ := strings.Cut(text, ".")
	groups := strings.FieldsFunc(whole, func(character rune) bool { return !strings.ContainsRune(digits, character) })
	return len(groups) > 1 && !groupedPattern.MatchString(strings.Join(groups, " "))
}

// normalizeDecimal keeps the digits and the point of text, without leading or trailing zeros.
func normalizeDecimal(text string) string {
	groups := strings.FieldsFunc(text, func(character rune) bool { return !strings.ContainsRune(digits+".", character) })
	whole, fraction, _ := strings.Cut(strings.Join(groups, ""), ".")
	return strings.Trim(whole+"."+fraction, "0")
}
