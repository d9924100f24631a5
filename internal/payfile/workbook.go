package payfile

import (
	"archive/zip"
	"bytes"
	"cmp"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"regexp"
	"strconv"
	"strings"
	"unicode"

	"github.com/xuri/excelize/v2"
	"golang.org/x/sync/errgroup"
	"golang.org/x/text/currency"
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
	defer workbook.Close()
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
	return excelize.OpenReader(bytes.NewReader(data))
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

// isEmptySheet returns false for a sheet that it cannot read.
func isEmptySheet(workbook *excelize.File, sheet string) bool {
	rows, err := workbook.Rows(sheet)
	if err != nil {
		return false
	}
	defer rows.Close()
	for rows.Next() {
		if cells, err := rows.Columns(); err != nil || !isBlank(cells) {
			return false
		}
	}
	return rows.Error() == nil
}

// readSheet reads each row twice: as its stored values, and as the text that a spreadsheet shows.
func (t *table) readSheet(workbook *excelize.File, sheet string) error {
	storedRows, storedErr := workbook.Rows(sheet)
	shownRows, shownErr := workbook.Rows(sheet)
	if err := cmp.Or(storedErr, shownErr); err != nil {
		return err
	}
	defer storedRows.Close()
	defer shownRows.Close()
	for number := 1; storedRows.Next() && shownRows.Next(); number++ {
		isHidden := shownRows.GetRowOpts().Hidden
		stored, storedErr := storedRows.Columns(excelize.Options{RawCellValue: true})
		shown, shownErr := shownRows.Columns()
		if err := cmp.Or(storedErr, shownErr); err != nil {
			return fmt.Errorf("row %d: %w", number, err)
		}
		current := &row{number: number, cells: make([]string, len(stored))}
		for index := range stored {
			stored[index] = trimCell(stored[index])
			current.cells[index] = cmp.Or(trimCell(getCell(shown, index)), stored[index])
		}
		if isBlank(current.cells) {
			continue
		}
		if current.err = t.applyStoredValues(current.cells, stored); isHidden {
			current.err = errors.New("the row is hidden or filtered out: show it to pay it, or delete it")
		}
		if err := t.addRow(current); err != nil {
			return err
		}
	}
	return cmp.Or(storedRows.Error(), shownRows.Error())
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
	if getSignificantDigits(shownAmount) != getSignificantDigits(storedAmount) {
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

func getSignificantDigits(text string) string {
	groups := strings.FieldsFunc(text, func(character rune) bool { return character < '0' || character > '9' })
	return strings.Trim(strings.Join(groups, ""), "0")
}
