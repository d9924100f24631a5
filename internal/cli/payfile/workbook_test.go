package payfile

import (
	"archive/zip"
	"bytes"
	"io/fs"
	"slices"
	"testing"

	"github.com/xuri/excelize/v2"

	"marlowe.example/marrow/internal/testing/testnet"
)

const testSheet = "Sheet1"

// buildWorkbook returns expectedTransfers as a workbook, after edit.
func buildWorkbook(edit func(*excelize.File) error) *bytes.Buffer {
	workbook := excelize.NewFile()
	testnet.Must(workbook.NewSheet("Other"))
	for start, cells := range map[string][]any{
		"A1": {"Payroll"}, "A3": {"ID", "To", "Amount", "Memo"}, "A4": {"a", "birch/1", 1250.5000000000002, "Grüße"}, "A6": {"b", "cedar", "3,00"},
	} {
		testnet.Must(0, workbook.SetSheetRow(testSheet, start, &cells))
	}
	testnet.Must(0, edit(workbook))
	return testnet.Must(workbook.WriteToBuffer())
}

func setCell(sheet, cell string, value any, numberFormat string) func(*excelize.File) error {
	return func(workbook *excelize.File) error {
		testnet.Must(0, workbook.SetCellValue(sheet, cell, value))
		return workbook.SetCellStyle(sheet, cell, cell, testnet.Must(workbook.NewStyle(&excelize.Style{CustomNumFmt: &numberFormat})))
	}
}

func TestWorkbookGivesTheSameTransfersAsCSV(t *testing.T) {
	for _, numberFormat := range []string{"General", "#,##0.00", "0.000", `#,##0.00 "€"`} {
		file, err := Read(buildWorkbook(setCell(testSheet, "C4", 1250.5000000000002, numberFormat)), testOptions)
		if err != nil || !slices.Equal(file.Transfers, expectedTransfers) || !slices.Equal(file.RowNumbers, []int{4, 6}) {
			t.Errorf("%s: got %+v and error %v", numberFormat, file, err)
		}
	}
}

func TestWorkbookKeepsTextIDs(t *testing.T) {
	for _, id := range []string{"000123", "2027.10", "2027-01", "1234567890123456789"} {
		if file, err := Read(buildWorkbook(setCell(testSheet, "A4", id, "@")), testOptions); err != nil || file.Transfers[0].ID != id {
			t.Errorf("%s: got %+v and error %v", id, file, err)
		}
	}
}

func TestWorkbookErrorsNameRowAndCause(t *testing.T) {
	for expected, edit := range map[string]func(*excelize.File) error{
		`row 4: id is shown as "000123"`:     setCell(testSheet, "A4", 123, "000000"),
		`row 4: id "2027.1" is a number`:     setCell(testSheet, "A4", 2027.1, "General"),
		`row 6: amount is shown as "01.05"`:  setCell(testSheet, "C6", 46508, "dd.mm"),
		`row 6: amount is shown as "3"`:      setCell(testSheet, "C6", 3.25, "0"),
		`row 6: amount is shown as "567.89"`: setCell(testSheet, "C6", 56789, `000"."00`),
		`row 6: amount is shown as "567,89"`: setCell(testSheet, "C6", 56789, `000","00`),
		`row 6: amount is shown as "1.5"`:    setCell(testSheet, "C6", 1500, "0.0,"),
		`row 6: amount is shown as "5%"`:     setCell(testSheet, "C6", 0.05, "0%"),
		`row 6: amount is shown as "¥300"`:   setCell(testSheet, "C6", 300, `"¥"0`),
		`row 4: column "from" is empty`:      setCell(testSheet, "E3", "from", "@"),
		"row 6: the row has 6 cells":         setCell(testSheet, "F6", "cancelled", "@"),
		`sheets ["Sheet1" "Other"]: select`:  setCell("Other", "B2", "id", "@"),
		"row 6: the row is hidden or filter": func(workbook *excelize.File) error { return workbook.SetRowVisible(testSheet, 6, false) },
		"row 4: the row is hidden or filter": func(workbook *excelize.File) error { return workbook.SetRowVisible(testSheet, 4, false) },
	} {
		_, err := Read(buildWorkbook(edit), testOptions)
		requireError(t, err, expected)
	}
}

func TestTruncatedSheetIsRefused(t *testing.T) {
	data := buildWorkbook(func(*excelize.File) error { return nil }).Bytes()
	original := testnet.Must(zip.NewReader(bytes.NewReader(data), int64(len(data))))
	var damaged bytes.Buffer
	archive := zip.NewWriter(&damaged)
	for _, part := range original.File {
		content, _, _ := bytes.Cut(testnet.Must(fs.ReadFile(original, part.Name)), []byte(`<row r="6"`))
		testnet.Must(testnet.Must(archive.Create(part.Name)).Write(content))
	}
	testnet.Must(0, archive.Close())
	_, err := Read(&damaged, testOptions)
	requireError(t, err, "not an intact .xlsx workbook")
}
