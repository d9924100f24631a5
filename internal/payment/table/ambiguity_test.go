package table

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/xuri/excelize/v2"

	"marlowe.example/marrow/internal/testing/testnet"
)

func TestFileThatEndsInsideAnAmountIsRefused(t *testing.T) {
	const text = "id,to,amount\na,birch,1250.00\nb,birch,9800.00\n"
	if file, err := readText(strings.TrimSuffix(text, "00.00\n"), testOptions); err == nil {
		t.Errorf("the truncated row pays %d minor units, expected an error", file.Transfers[1].Amount)
	}
}

func TestEveryPrefixOfAFilePaysWholeRowsOrNothing(t *testing.T) {
	for _, text := range []string{
		"id,to,amount\na,birch,1250.00\nb,birch,9800.75", "id;to;amount\na;birch;1,250.00\nb;birch;9,800.00",
		"id,amount,to\na,5.00,birch/41\nb,7.00,birch/42", "to;amount;id\nbirch;5;wage-11\nbirch;7;wage-12",
		"id,to,amount,from\na,birch,5,acme/11\nb,birch,7,acme/12", "id,to,amount\na,birch,5\nb,birch,7",
		"id,amount,to\na,5.00,birch/4\nb,7.00,birch/47", "id,to,amount\na,birch,100\nb,birch,1250",
		"id,to,amount\na,birch,1.5\nb,birch,12.55", "to,amount,id\nbirch,5,wage-9\nbirch,7,wage-10",
		"id,to,amount,memo\na,birch,5.00,Invoice 4710\nb,birch,7.00,Invoice 4711",
		"id,to,amount,memo\r\na,birch,5.00,\r\nb,birch,7.00,\"Invoice \"\"4711\"\", Müller\"\r",
	} {
		whole := testnet.Must(readText(text+"\n", testOptions)).Transfers
		for length := range len(text) + 1 {
			file, err := readText(text[:length], testOptions)
			if err == nil && !slices.Equal(file.Transfers, whole[:len(file.Transfers)]) {
				t.Errorf("%q pays %+v, expected a prefix of %+v or an error", text[:length], file.Transfers, whole)
			}
		}
	}
}

// A library that does not evaluate formulas saves them without cached values.
func TestRowOfFormulasWithoutValuesIsRefused(t *testing.T) {
	file, err := Read(buildWorkbook(func(workbook *excelize.File) error {
		return errors.Join(
			workbook.SetCellFormula(testSheet, "A7", `A6&"-fee"`),
			workbook.SetCellFormula(testSheet, "B7", "B6"), workbook.SetCellFormula(testSheet, "C7", "C4*2"))
	}), testOptions)
	if err == nil && len(file.Transfers) != 3 {
		t.Errorf("the transfers are those of the rows %v, expected also row 7 or an error", file.RowNumbers)
	}
}

// A merged range shows its first cell. The other cells can keep their values.
func TestValueCoveredByAMergedCellIsRefused(t *testing.T) {
	merged := editWorkbookXML(replacePatterns(
		"</row></sheetData>", `</row></sheetData><mergeCells><mergeCell ref="B4:B6"/></mergeCells>`))
	if file, err := Read(merged, testOptions); err == nil && file.Transfers[1].To != file.Transfers[0].To {
		t.Errorf("row 6 shows the payee %v, but pays %v", file.Transfers[0].To, file.Transfers[1].To)
	}
}
