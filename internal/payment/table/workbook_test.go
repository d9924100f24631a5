package table

import (
	"archive/zip"
	"bytes"
	"cmp"
	"io/fs"
	"math"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/xuri/excelize/v2"

	"marlowe.example/marrow/internal/testing/testnet"
)

const (
	testSheet        = "Sheet1"
	accountingFormat = `_(* #,##0.00_);_(* \(#,##0.00\);_(* "-"??_);_(@_)`
)

// buildWorkbook returns expectedTransfers as a workbook, after edit.
func buildWorkbook(edit func(*excelize.File) error) *bytes.Buffer {
	workbook := excelize.NewFile()
	testnet.Must(workbook.NewSheet("Other"))
	for start, cells := range map[string][]any{
		"A1": {"Payroll"}, "A3": {"ID", "To", "Amount", "Memo"}, "A4": {"a", "birch/1", 1250.5000000000002, "Grüße"}, "A6": {"b", "cedar", "3,00"},
	} {
		testnet.Must(0, workbook.SetSheetRow(testSheet, start, &cells))
	}
	const excel365EngineID uint = 191029
	testnet.Must(0, workbook.SetCalcProps(&excelize.CalcPropsOptions{CalcID: new(excel365EngineID)}))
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
	for _, numberFormat := range []string{"General", "#,##0.00", "0.000", accountingFormat, `#,##0.00 "€"`} {
		file, err := Read(buildWorkbook(setCell(testSheet, "C4", 1250.5000000000002, numberFormat)), testOptions)
		if err != nil || !slices.Equal(file.Transfers, expectedTransfers) || !slices.Equal(file.RowNumbers, []int{4, 6}) {
			t.Errorf("%s: got %+v and error %v", numberFormat, file, err)
		}
	}
}

func TestOrdinaryFormatsLeaveTextUnchanged(t *testing.T) {
	for _, numberFormat := range []string{"@", "0.00", "dd.mm.yyyy", "d-mmm;@", "#,##0.00;[Red]-#,##0.00", accountingFormat} {
		file, err := Read(buildWorkbook(setCell(testSheet, "D4", "Grüße", numberFormat)), testOptions)
		if err != nil || !slices.Equal(file.Transfers, expectedTransfers) {
			t.Errorf("%s: got %+v and error %v", numberFormat, file, err)
		}
	}
}

func TestPivotTableThatIsRefreshedOnOpeningIsRefused(t *testing.T) {
	_, err := Read(buildWorkbook(func(workbook *excelize.File) error {
		return workbook.AddPivotTable(&excelize.PivotTableOptions{
			DataRange: testSheet + "!A3:D6", PivotTableRange: testSheet + "!G3:H6",
			Data: []excelize.PivotTableField{{Data: "Amount"}},
		})
	}), testOptions)
	requireError(t, err, "refreshed on opening")
}

func FuzzNumberFormat(f *testing.F) {
	for _, numberFormat := range []string{accountingFormat, "[$-409]d mmm yyyy h:mm AM/PM", "# ??/??", "0.0E+00"} {
		f.Add(numberFormat, 1250.5)
	}
	f.Fuzz(func(t *testing.T, numberFormat string, amount float64) {
		file, err := Read(buildWorkbook(setCell(testSheet, "C4", amount, cmp.Or(numberFormat, "0"))), testOptions)
		if err == nil && math.Abs(float64(file.Transfers[0].Amount)/100/amount-1) > 1e-14 {
			t.Errorf("%v pays %d minor units", amount, file.Transfers[0].Amount)
		}
	})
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
		`row 4: cell A4: id is shown as "000123"`:     setCell(testSheet, "A4", 123, "000000"),
		`row 6: cell C6: amount is shown as "01.05"`:  setCell(testSheet, "C6", 46508, "dd.mm"),
		`row 6: cell C6: amount is shown as "3"`:      setCell(testSheet, "C6", 3.25, "0"),
		`row 6: cell C6: amount is shown as "567.89"`: setCell(testSheet, "C6", 56789, `000"."00`),
		`row 6: cell C6: amount is shown as "567,89"`: setCell(testSheet, "C6", 56789, `000","00`),
		`row 6: cell C6: amount is shown as "1.5"`:    setCell(testSheet, "C6", 1500, "0.0,"),
		`row 6: cell C6: amount is shown as "5%"`:     setCell(testSheet, "C6", 0.05, "0%"),
		`row 6: cell C6: amount is shown as "¥300"`:   setCell(testSheet, "C6", 300, `"¥"0`),
		"cell C6: its number format hides":            setCell(testSheet, "C6", 3, ";;;"),
		"cell B6: the number format":                  setCell(testSheet, "B6", "cedar", `@"/7"`),
		`row 4: column "from" is empty`:               setCell(testSheet, "E3", "from", "@"),
		"row 6: the row has 6 cells":                  setCell(testSheet, "F6", "cancelled", "@"),
		`sheets ["Sheet1" "Other"]: select`:           setCell("Other", "B2", "id", "@"),
		"row 6: the row is hidden or filter":          func(workbook *excelize.File) error { return workbook.SetRowVisible(testSheet, 6, false) },
		"row 4: the row is hidden or filter":          func(workbook *excelize.File) error { return workbook.SetRowVisible(testSheet, 4, false) },
	} {
		_, err := Read(buildWorkbook(edit), testOptions)
		requireError(t, err, expected)
	}
}

// editWorkbookXML returns the result of buildWorkbook, with edit applied to each part.
func editWorkbookXML(edit func(string) string) *bytes.Buffer {
	data := buildWorkbook(func(*excelize.File) error { return nil }).Bytes()
	original, edited := testnet.Must(zip.NewReader(bytes.NewReader(data), int64(len(data)))), new(bytes.Buffer)
	archive := zip.NewWriter(edited)
	for _, part := range original.File {
		content := edit(string(testnet.Must(fs.ReadFile(original, part.Name))))
		testnet.Must(testnet.Must(archive.Create(part.Name)).Write([]byte(content)))
	}
	return testnet.Must(edited, archive.Close())
}

// replacePatterns returns an edit for pairs of a regular expression and its replacement.
func replacePatterns(pairs ...string) func(string) string {
	return func(content string) string {
		for pair := range slices.Chunk(pairs, 2) {
			content = regexp.MustCompile(pair[0]).ReplaceAllLiteralString(content, pair[1])
		}
		return content
	}
}

const (
	amountCellPattern = `<c r="C6".*?</c>`
	cachedFormulaCell = `<c r="C6"><f>ROUND(C4/400,0)</f><v>3</v></c>`
	titleCellPattern  = `<c r="A1".*?</c>`
	volatileTitleCell = `<c r="A1"><f>TODAY()</f><v>46395</v></c>`
)

func TestWorkbookThatShowsOtherValuesIsRefused(t *testing.T) {
	for expected, pairs := range map[string][]string{
		"cell C6: its formula has no calculated": {amountCellPattern, `<c r="C6"><f>C4</f><v></v></c>`},
		"cell C6: its formula may have a stale":  {amountCellPattern, cachedFormulaCell, "<calcPr", `<calcPr fullCalcOnLoad="1"`},
		"is due for recalculation":               {amountCellPattern, cachedFormulaCell, "191029", "122211"},
		"recalculated on each opening":           {amountCellPattern, `<c r="C6"><f ca="1">Rate()</f><v>3</v></c>`},
		"is calculated manually":                 {amountCellPattern, cachedFormulaCell, "<calcPr", `<calcPr calcMode="manual"`},
		`cell C6: its formula has "RAND("`:       {amountCellPattern, `<c r="C6"><f>RAND()</f><v>3</v></c>`},
		`cell C6: its formula has "[1]"`:         {amountCellPattern, `<c r="C6"><f>[1]Rates!A1</f><v>3</v></c>`},
		`may depend on "TODAY(" in cell A1`: {
			amountCellPattern, `<c r="C6"><f>DAY(A1)</f><v>3</v></c>`, titleCellPattern, volatileTitleCell,
		},
		`the unknown column "5"`: {`</row><row r="4"`, `<c r="E3" t="str"><v>5</v></c></row><row r="4"`,
			amountCellPattern, `<c r="C6"><v>3</v></c><c r="E6"><f>"HOLD"</f></c>`},
		"cell D6: it has the error value": {amountCellPattern, `<c r="C6"><v>3</v></c><c t="e"><v>#N/A</v></c>`},
		"cell D6: memo is the number":     {amountCellPattern, `<c r="C6"><v>3</v></c><c><v>1234567890123456</v></c>`},
		"cell C3: its column is hidden":   {"<sheetData>", `<cols><col min="3" max="3" hidden="1"/></cols><sheetData>`},
		"row 6: the row is hidden":        {`<row r="6"`, `<row r="6" ht="0"`},
		`the sheet "Sheet1" is hidden`:    {`<sheet name="Sheet1"`, `<sheet name="Sheet1" state="veryHidden"`},
		`the cell "C6" after row`:         {amountCellPattern, cachedFormulaCell + cachedFormulaCell},
		"not an intact .xlsx workbook":    {`(?s)<row r="6".*`, ""},
	} {
		_, err := Read(editWorkbookXML(replacePatterns(pairs...)), testOptions)
		requireError(t, err, expected)
	}
}

func TestCalculatedFormulasAndMergedTitlesAreAccepted(t *testing.T) {
	file, err := Read(editWorkbookXML(replacePatterns(amountCellPattern, cachedFormulaCell,
		titleCellPattern, volatileTitleCell,
		"</row></sheetData>", `</row></sheetData><mergeCells><mergeCell ref="A1:D2"/></mergeCells>`)), testOptions)
	if err != nil || !slices.Equal(file.Transfers, expectedTransfers) {
		t.Errorf("got %+v and error %v", file, err)
	}
}

func TestWorkbookBeyondALimitIsRefused(t *testing.T) {
	const sheetEnd = "</row></sheetData>"
	for expected, pairs := range map[string][]string{
		"times the file's size": {"</sst>", strings.Repeat("<si/>", 2<<20) + "</sst>"},
		"65536 cell styles":     {"</cellXfs>", strings.Repeat("<xf/>", 1<<16) + "</cellXfs>"},
		"64 nested elements":    {"</sst>", strings.Repeat("<r>", 64) + strings.Repeat("</r>", 64) + "</sst>"},
		"a string exceeds":      {"</sst>", "<si>" + strings.Repeat("<r><t>0123456789</t></r>", 1<<14) + "</si></sst>"},
		"out of range":          {sheetEnd, strings.Repeat("<c/>", 1<<14) + sheetEnd},
	} {
		_, err := Read(editWorkbookXML(replacePatterns(pairs...)), testOptions)
		requireError(t, err, expected)
	}
}
