package table

import (
	"errors"
	"slices"
	"testing"

	"github.com/xuri/excelize/v2"

	"marlowe.example/marrow/internal/testing/testnet"
)

type workbookEdit = func(*excelize.File) error

func setStyle(first, last string, style excelize.Style) workbookEdit {
	return func(workbook *excelize.File) error {
		return workbook.SetCellStyle(testSheet, first, last, testnet.Must(workbook.NewStyle(&style)))
	}
}

// setRuns gives cell a run of markedText in font, followed by plainText.
func setRuns(cell, markedText string, font excelize.Font, plainText string) workbookEdit {
	return func(workbook *excelize.File) error {
		return workbook.SetCellRichText(testSheet, cell, []excelize.RichTextRun{{Text: markedText, Font: &font}, {Text: plainText}})
	}
}

func setConditionalStyle(reference string, style excelize.Style) workbookEdit {
	return func(workbook *excelize.File) error {
		return workbook.SetConditionalFormat(testSheet, reference, []excelize.ConditionalFormatOptions{
			{Type: "formula", Criteria: `$G4="canceled"`, Format: new(testnet.Must(workbook.NewConditionalStyle(&style)))},
		})
	}
}

func addLine(cell string, widthPixels uint) workbookEdit {
	return func(workbook *excelize.File) error {
		return workbook.AddShape(testSheet, &excelize.Shape{Cell: cell, Type: "line", Width: widthPixels, Height: 5})
	}
}

// addComment places a comment on B6, in a part that also has the caption of a button as Excel writes it.
func addComment(visibility string) workbookEdit {
	return func(workbook *excelize.File) error {
		err := workbook.AddComment(testSheet, excelize.Comment{Cell: "A4", Text: "Canceled"})
		clear(workbook.VMLDrawing)
		workbook.Pkg.Store("xl/drawings/vmlDrawing1.vml", []byte(`<xml><v:shape><div>Pay<br>all&nbsp;</div></v:shape>
			<v:shape><x:ClientData><x:Anchor>1, 15, 5, 2, 3, 15, 8, 4</x:Anchor>`+visibility+`</x:ClientData></v:shape></xml>`))
		return err
	}
}

func newSolidFill(color string) excelize.Fill {
	return excelize.Fill{Type: "pattern", Pattern: 1, Color: []string{color}}
}

func TestCanceledOrAlteredCellIsRefusedByName(t *testing.T) {
	struck, white := excelize.Font{Strike: true}, excelize.Font{Color: "FFFFFF"}
	for expected, edit := range map[string]workbookEdit{
		"row 6: cell A6: it has strikethrough": setStyle("A6", "D6", excelize.Style{Font: &struck}),
		"row 4: cell C4: it has strikethrough": setStyle("C4", "C4", excelize.Style{Font: &struck}),
		"row 6: cell C6: it has strikethrough": setRuns("C6", "80", struck, "75.00"),
		"cell C3: it has strikethrough":        setStyle("C3", "C3", excelize.Style{Font: &struck}),
		"cell B6: a diagonal border": setStyle("B6", "B6", excelize.Style{
			Border: []excelize.Border{{Type: "diagonalUp", Style: 1, Color: "000000"}},
		}),
		"cell A6: it has text in the color": setStyle("A6", "D6", excelize.Style{Font: &excelize.Font{ColorTheme: new(0)}}),
		"cell C4: it has text in the color": setStyle("C4", "C4", excelize.Style{
			Font: &excelize.Font{Color: "FF0000"}, Fill: newSolidFill("FF0000"),
		}),
		"cell C6: it has text in the color": setRuns("C6", "80", white, "75.00"),
		"cell C6: it has superscript":       setRuns("C6", "1", excelize.Font{VertAlign: "superscript"}, "75.00"),
		"cell A6: a line, shape":            addLine("A6", 250),
		"cell B6: it has text in the color": setStyle("B6", "B6", excelize.Style{Font: &excelize.Font{Color: "FEFEFE"}}),
		"cell B4: it has text in the color": setStyle("B4", "B4", excelize.Style{
			Font: &excelize.Font{ColorTheme: new(0), ColorTint: -0.05},
		}),
		"cell C4: its font is too small":                    setStyle("C4", "C4", excelize.Style{Font: &excelize.Font{Size: 1}}),
		"cell C6: its font is too small":                    setRuns("C6", "80", excelize.Font{Size: 1}, "75.00"),
		"row 6: the row is hidden":                          func(workbook *excelize.File) error { return workbook.SetRowHeight(testSheet, 6, 0.75) },
		"cell B6: a line, shape, chart, picture or comment": addComment("<x:Visible/>"),

		"cell A4: with its conditional formatting, it has text in": setConditionalStyle("A4:D6", excelize.Style{
			Fill: newSolidFill("000000"),
		}),

		"cell A6: with its conditional formatting, it has strikethrough": setConditionalStyle("A5:D9", excelize.Style{Font: &struck}),
		"cell B4: with its conditional formatting, it has text in":       setConditionalStyle("B4:B4", excelize.Style{Font: &white}),
	} {
		_, err := Read(buildWorkbook(edit), testOptions)
		requireError(t, err, expected)
	}
}

func TestColorsAreComparedByTheirRGBValues(t *testing.T) {
	const expected = "cell C6: it has text in the color"
	requireInvisible := func(font excelize.Font, fill string, editWorkbook workbookEdit) {
		t.Helper()
		for _, setFont := range []workbookEdit{
			setStyle("C6", "C6", excelize.Style{Font: &font, Fill: newSolidFill(fill)}),
			func(workbook *excelize.File) error {
				plain := excelize.Style{Font: &excelize.Font{Color: "7F1F7F"}, Fill: newSolidFill(fill)}
				return errors.Join(setStyle("C6", "C6", plain)(workbook), setRuns("C6", "80", font, "75.00")(workbook))
			},
		} {
			_, err := Read(buildWorkbook(func(workbook *excelize.File) error {
				return errors.Join(editWorkbook(workbook), setFont(workbook))
			}), testOptions)
			requireError(t, err, expected)
		}
	}
	keepWorkbook := func(*excelize.File) error { return nil }
	for _, index := range []int{2, 3, 4, 9} {
		for _, tint := range []float64{0, -0.5, 0.6} {
			// The result of ThemeColor starts with an alpha channel.
			fill := excelize.ThemeColor(excelize.NewFile().GetBaseColor("", 0, &index), tint)[2:]
			requireInvisible(excelize.Font{ColorTheme: &index, ColorTint: tint}, fill, keepWorkbook)
		}
	}
	for index := 3; index < 64; index += 10 {
		requireInvisible(excelize.Font{ColorIndexed: index}, excelize.IndexedColorMapping[index], keepWorkbook)
	}
	requireInvisible(excelize.Font{ColorTheme: new(4)}, "123456", func(workbook *excelize.File) error {
		workbook.Theme.ThemeElements.ClrScheme.Accent1.SrgbClr.Val = new("123456")
		return nil
	})
	_, err := Read(editWorkbookXML(replacePatterns(
		amountCellPattern, `<c r="C6" t="inlineStr"><is><r><rPr><color indexed="0"/></rPr><t>75.00</t></r></is></c>`,
		"</styleSheet>", `<colors><indexedColors><rgbColor rgb="00FFFFFF"/></indexedColors></colors></styleSheet>`,
	)), testOptions)
	requireError(t, err, expected)
}

func TestStrikethroughInInlineStringsAndExtensionsIsRefused(t *testing.T) {
	for expected, pairs := range map[string][]string{
		"cell C6: it has strikethrough": {
			amountCellPattern, `<c r="C6" t="inlineStr"><is><r><rPr><strike/></rPr><t>80</t></r><r><t>75.00</t></r></is></c>`,
		},
		"cell C6: with its conditional formatting, it has strikethrough": {
			"</worksheet>", `<extLst><ext><conditionalFormattings><conditionalFormatting><cfRule type="expression">` +
				`<dxf><font><strike/></font></dxf></cfRule><sqref>C6</sqref></conditionalFormatting>` +
				`</conditionalFormattings></ext></extLst></worksheet>`,
		},
	} {
		_, err := Read(editWorkbookXML(replacePatterns(pairs...)), testOptions)
		requireError(t, err, expected)
	}
}

func TestStrikethroughInAnIgnoredColumnIsRefused(t *testing.T) {
	options := testOptions
	options.IgnoredColumns = []string{"name"}
	_, err := Read(buildWorkbook(func(workbook *excelize.File) error {
		return errors.Join(workbook.SetCellValue(testSheet, "E3", "name"),
			setRuns("E6", "Cedar Ltd", excelize.Font{Strike: true}, "")(workbook))
	}), options)
	requireError(t, err, "cell E6: it has strikethrough")
}

func TestOrdinaryStylesDoNotChangePayments(t *testing.T) {
	struck, white := excelize.Font{Strike: true}, excelize.Font{Color: "FFFFFF"}
	for name, edit := range map[string]workbookEdit{
		"bold red rows":       setStyle("A4", "D6", excelize.Style{Font: &excelize.Font{Bold: true, Color: "FF0000"}}),
		"white on blue":       setStyle("A4", "D6", excelize.Style{Font: &white, Fill: newSolidFill("000080")}),
		"white headings":      setStyle("A3", "D3", excelize.Style{Font: &white}),
		"borders":             setStyle("A4", "D6", excelize.Style{Border: []excelize.Border{{Type: "top", Style: 1, Color: "000000"}}}),
		"struck title":        setStyle("A1", "A1", excelize.Style{Font: &struck}),
		"struck empty cells":  setStyle("A5", "D5", excelize.Style{Font: &struck}),
		"struck space":        setRuns("C6", " ", struck, "3,00"),
		"superscript memo":    setRuns("D4", "Grü", excelize.Font{VertAlign: "superscript"}, "ße"),
		"line below a title":  addLine("A2", 250),
		"line beside a table": addLine("F4", 100),
		"rule for other rows": setConditionalStyle("A7:D9", excelize.Style{Font: &struck}),
		"closed comment":      addComment(""),
		"gray rows":           setStyle("A4", "D6", excelize.Style{Font: &excelize.Font{Color: "BFBFBF", Size: 6}}),
		"yellow rule":         setConditionalStyle("A4:D6", excelize.Style{Fill: newSolidFill("FFFF00")}),
		"white on red rule":   setConditionalStyle("A4:D6", excelize.Style{Font: &white, Fill: newSolidFill("FF0000")}),
	} {
		if file, err := Read(buildWorkbook(edit), testOptions); err != nil || !slices.Equal(file.Transfers, expectedTransfers) {
			t.Errorf("%s: got %+v and error %v", name, file, err)
		}
	}
	disabled := `<c r="C6" t="inlineStr"><is><r><rPr><strike val="0"/><vertAlign val="baseline"/></rPr><t>3,00</t></r></is></c>`
	file, err := Read(editWorkbookXML(replacePatterns(amountCellPattern, disabled)), testOptions)
	if err != nil || !slices.Equal(file.Transfers, expectedTransfers) {
		t.Errorf("disabled attributes: got %+v and error %v", file, err)
	}
}
