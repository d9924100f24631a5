package table

import (
	"fmt"
	"slices"
	"testing"

	"github.com/xuri/excelize/v2"

	"marlowe.example/marrow/internal/testing/testnet"
)

// misleadingFormats show 1250.5 as another value or currency.
var misleadingFormats = []string{
	`General" USD"`, `"$"General`, `[$JPY]\ General`, `General\%`, `-General`, `"1"General`, `[<100]0.00;#,##0`, `[<1000]0;0.0,"K"`,
	`[<1000]0.00;"over limit"`, `[<1000]0.00;[<1100]0.00`, `[<1000]0.00;0.00;0.00" USD"`, `[>1000]0.00" USD";0.00`, `[>1000];0.00`,
	`#,##0,.00`, `0.00*0`, `#,##0.00\ [$JPY]`, `[White]0.00`, `[$-F800]0.00`, `0.00E+00`, `;;;`,
}

var exactFormats = []string{
	`General" EUR"`, `[$€-407]\ General`, `[<100]0;0.00`, `[>=1000]#,##0.00;0`, `[Blue]0.00;[Red]\-0.00`, `#,##0.00\ [$€-de-DE]`,
	`[>=10000000]##\,##\,##\,##0.00;[>=100000]##\,##\,##0.00;##,##0.00`, `#\ ##0.00`, `#'##0.00`, `0.00;@`, `[$EUR]\ #,##0.00`,
	`_-* #,##0.00\ "€"_-;\-* #,##0.00\ "€"_-;_-* "-"??\ "€"_-;_-@_-`, `[$-409]#,##0.00`, `[$-10409]#,##0.00`, `[$-1010409]#,##0.00`, `#,##0.00 €`, "GENERAL", "@",
}

func addConditionalFormat(cells, numberFormat string) func(*excelize.File) error {
	return func(workbook *excelize.File) error {
		style := testnet.Must(workbook.NewConditionalStyle(&excelize.Style{CustomNumFmt: &numberFormat}))
		return workbook.SetConditionalFormat(testSheet, cells,
			[]excelize.ConditionalFormatOptions{{Type: "cell", Criteria: ">", Value: "1000", Format: &style}})
	}
}

func TestAmountThatAFormatShowsAsAnotherIsRefused(t *testing.T) {
	for _, numberFormat := range misleadingFormats {
		t.Run(numberFormat, func(t *testing.T) {
			_, err := Read(buildWorkbook(setCell(testSheet, "C4", 1250.5, numberFormat)), testOptions)
			requireError(t, err, "row 4: cell C4: ")
			_, err = Read(buildWorkbook(addConditionalFormat("C4:C5", numberFormat)), testOptions)
			requireError(t, err, "row 4: cell C4: with its conditional formatting")
		})
	}
	// The IDs 5 to 8 have the currency of the reader's locale, and 27 to 36 are dates.
	for _, formatID := range []int{7, 31, 44, 300} {
		_, err := Read(editWorkbookXML(replacePatterns(`</cellXfs>`, fmt.Sprintf(`<xf numFmtId="%d"/></cellXfs>`, formatID),
			`<c r="C4"`, `<c r="C4" s="1"`)), testOptions)
		requireError(t, err, "row 4: cell C4: ")
	}
}

func TestFormatsThatShowTheAmountAreAccepted(t *testing.T) {
	edits := map[string]func(*excelize.File) error{"rule for other cells": addConditionalFormat("C7:C9", ";;;")}
	for _, numberFormat := range exactFormats {
		edits[numberFormat] = setCell(testSheet, "C4", 1250.5, numberFormat)
		edits["conditional "+numberFormat] = addConditionalFormat("C4", numberFormat)
	}
	for name, edit := range edits {
		if file, err := Read(buildWorkbook(edit), testOptions); err != nil || !slices.Equal(file.Transfers, expectedTransfers) {
			t.Errorf("%s: got %+v and error %v", name, file, err)
		}
	}
}

func TestFormatsOfOtherColumnsAreApplied(t *testing.T) {
	_, err := Read(buildWorkbook(setCell(testSheet, "A4", 123, `"INV-"General`)), testOptions)
	requireError(t, err, `id is shown as "INV-123"`)
	_, err = Read(buildWorkbook(addConditionalFormat("B:B", `@"/7"`)), testOptions)
	requireError(t, err, "cell B3: with its conditional formatting")
	file, err := Read(buildWorkbook(setCell(testSheet, "D4", 123, `"INV-"General`)), testOptions)
	if err != nil || file.Transfers[0].Memo != "INV-123" {
		t.Errorf("got %+v and error %v, expected the memo INV-123", file, err)
	}
}

func TestConditionalFormattingOfExcel2010IsApplied(t *testing.T) {
	for _, rule := range []string{`<dxf><numFmt numFmtId="165" formatCode="0.00&quot; JPY&quot;"/></dxf>`, `<iconSet showValue="0"/>`} {
		_, err := Read(editWorkbookXML(replacePatterns("</row></sheetData>", "</row></sheetData><extLst><ext><conditionalFormatting><cfRule>"+
			rule+"</cfRule><sqref>A9 C4:C5</sqref></conditionalFormatting></ext></extLst>")), testOptions)
		requireError(t, err, "cell C4: with its conditional formatting")
	}
}
