package xlsx

import (
	"cmp"
	"fmt"
	"math"
	"strconv"
	"strings"

	"github.com/xuri/excelize/v2"
)

const (
	// Precision is the number of significant digits that a spreadsheet keeps.
	Precision = 15

	maxStyleCount      = 1 << 16
	maxUsedFormats     = 1 << 10
	maxFormatCodeBytes = 512
	// maxFormattedBytes bounds the format codes and numbers that excelize parses, which it does for each cell.
	maxFormattedBytes = 128 << 20

	generalFormatID           = 0
	generalCode               = "General"
	textSection               = 3
	scratchSheet, scratchCell = "Sheet1", "A1"
	// textPlaceholder is a private-use character.
	textPlaceholder = "\ue000"
)

// builtInCodes has the built-in formats that show a number the same way in every locale, apart from its separators.
var builtInCodes = map[int]string{
	generalFormatID: generalCode, 1: "0", 2: "0.00", 3: "#,##0", 4: "#,##0.00", 49: "@",
	37: "#,##0;(#,##0)", 38: "#,##0;(#,##0)", 39: "#,##0.00;(#,##0.00)", 40: "#,##0.00;(#,##0.00)",
	41: `#,##0;(#,##0);"-"`, 43: `#,##0.00;(#,##0.00);"-"`,
}

// Display is how a spreadsheet shows a cell.
type Display struct {
	Text string
	// IsDecimal is set for a number that Text has as decimal digits, between fixed texts. Text is
	// then exact. For any other number, such as a date or a fraction, it is excelize's approximation.
	IsDecimal bool
}

// numberFormat has a code, or else the ID of a built-in format.
type numberFormat struct {
	id   int
	code string
}

func parseNumberFormat(e *element) numberFormat {
	id, _ := strconv.Atoi(e.getAttribute("numFmtId")) // The default is generalFormatID.
	return numberFormat{id, cmp.Or(e.getAttribute("formatCode16"), e.getAttribute("formatCode"))}
}

// numberFormats applies number formats. excelize exports its formatter only through cells, so each
// value passes through one cell of a scratch workbook.
type numberFormats struct {
	isDate1904      bool
	formatIDByStyle []int
	codeByID        map[int]string
	// formatByDifferentialStyle has the styles of conditional formatting that have a number format, by index.
	formatByDifferentialStyle map[int]numberFormat
	differentialStyleCount    int
	used                      map[numberFormat]usedFormat
	scratch                   *excelize.File
	formattedBytes            int
}

type usedFormat struct {
	scratchStyle int
	sections     []formatSection
	// isTextUnchanged is false if the format hides a text or adds to it.
	isTextUnchanged bool
}

func newNumberFormats() numberFormats {
	return numberFormats{
		codeByID: map[int]string{}, formatByDifferentialStyle: map[int]numberFormat{},
		used: map[numberFormat]usedFormat{}, scratch: excelize.NewFile(),
	}
}

func (f *numberFormats) addElement(e *element) error {
	switch format := parseNumberFormat(e); {
	case e.name == "xf" && e.parentName == "cellXfs":
		f.formatIDByStyle = append(f.formatIDByStyle, format.id)
	case e.name == "numFmt" && e.parentName == "numFmts":
		f.codeByID[format.id] = format.code
	case e.name == "numFmt" && e.parentName == "dxf":
		format.code = cmp.Or(format.code, f.codeByID[format.id])
		f.formatByDifferentialStyle[f.differentialStyleCount] = format
	case e.name == "dxf" && e.parentName == "dxfs":
		f.differentialStyleCount++
	}
	if max(len(f.formatIDByStyle), len(f.codeByID), len(f.formatByDifferentialStyle)) > maxStyleCount {
		return fmt.Errorf("it exceeds the limit of %d cell styles", maxStyleCount)
	}
	return nil
}

func (f *numberFormats) getStyleFormat(styleIndex uint64) numberFormat {
	id := generalFormatID
	if styleIndex < uint64(len(f.formatIDByStyle)) {
		id = f.formatIDByStyle[styleIndex]
	}
	return numberFormat{id, f.codeByID[id]}
}

func (f *numberFormats) formatCell(cell Cell, format numberFormat) (Display, error) {
	format.code = cmp.Or(format.code, builtInCodes[format.id])
	if cell.Value == "" || format.code == "@" || strings.EqualFold(format.code, generalCode) {
		if cell.IsNumber {
			return Display{RoundNumber(cell.Value), true}, nil
		}
		return Display{Text: cell.Value}, nil
	}
	used, err := f.loadFormat(format)
	switch {
	case err != nil:
		return Display{}, err
	case !cell.IsNumber && !used.isTextUnchanged:
		return Display{}, fmt.Errorf("the number format %.40q hides or changes its text: format the cell as text", format.code)
	case !cell.IsNumber:
		return Display{Text: cell.Value}, nil
	}
	if f.formattedBytes += len(format.code) + len(RoundNumber(cell.Value)); f.formattedBytes > maxFormattedBytes {
		return Display{}, fmt.Errorf("the formatted numbers exceed the limit of %d MiB", maxFormattedBytes>>20)
	}
	display, err := f.formatNumber(cell.Value, used)
	if err != nil {
		return display, fmt.Errorf("the number format %.40q does not show %.48s, because %w: change the format", format.code, cell.Value, err)
	}
	return display, nil
}

// formatNumber does not pass a decimal section or a condition to excelize, which drops or moves some of their texts.
func (f *numberFormats) formatNumber(stored string, used usedFormat) (display Display, err error) {
	value, err := strconv.ParseFloat(stored, 64)
	if err != nil || math.IsNaN(value) || math.IsInf(value, 0) || value <= 0 || len(used.sections) == 0 {
		display.Text, err = f.applyStyle(used.scratchStyle, stored)
		return display, err
	}
	section, err := selectSection(used.sections, value)
	if err != nil {
		return display, err
	}
	if !section.isDecimal {
		if used, err = f.loadFormat(numberFormat{code: section.code}); err == nil {
			display.Text, err = f.applyStyle(used.scratchStyle, stored)
		}
		return display, err
	}
	return Display{section.prefix + section.formatDigits(RoundNumber(stored)) + section.suffix, section.digitsCode != ""}, nil
}

func (f *numberFormats) loadFormat(format numberFormat) (used usedFormat, err error) {
	used, isLoaded := f.used[format]
	if isLoaded {
		return used, nil
	}
	style := &excelize.Style{NumFmt: format.id}
	if len(format.code) > maxFormatCodeBytes || len(f.used) == maxUsedFormats {
		return used, fmt.Errorf("its number format exceeds the limit of %d bytes, or of %d formats in a sheet",
			maxFormatCodeBytes, maxUsedFormats)
	} else if format.code != "" {
		style, used.sections = &excelize.Style{CustomNumFmt: &format.code}, parseSections(format.code)
	}
	if used.scratchStyle, err = f.scratch.NewStyle(style); err != nil {
		return used, err
	}
	shown, err := f.applyStyle(used.scratchStyle, textPlaceholder)
	used.isTextUnchanged = strings.TrimSpace(shown) == textPlaceholder && !hasEmptySection(format.code, textSection)
	f.used[format] = used
	return used, cmp.Or(err, f.scratch.SetWorkbookProps(&excelize.WorkbookPropsOptions{Date1904: &f.isDate1904}))
}

// hasEmptySection reports whether a format code hides the values of one of its sections, which excelize shows.
func hasEmptySection(code string, sectionIndex int) bool {
	sections := strings.Split(code, ";")
	return len(sections) > max(sectionIndex, 1) && strings.Trim(sections[sectionIndex], `" `) == ""
}

func (f *numberFormats) applyStyle(style int, value string) (string, error) {
	valueErr := f.scratch.SetCellDefault(scratchSheet, scratchCell, value)
	styleErr := f.scratch.SetCellStyle(scratchSheet, scratchCell, scratchCell, style)
	shown, err := f.scratch.GetCellValue(scratchSheet, scratchCell)
	return shown, cmp.Or(valueErr, styleErr, err)
}

// RoundNumber removes the binary rounding error from a stored number, such as 0.30000000000000004.
func RoundNumber(text string) string {
	value, err := strconv.ParseFloat(text, 64)
	if err == nil {
		value, err = strconv.ParseFloat(strconv.FormatFloat(value, 'g', Precision, 64), 64)
	}
	if err != nil {
		return text
	}
	return strconv.FormatFloat(value, 'f', -1, 64)
}
