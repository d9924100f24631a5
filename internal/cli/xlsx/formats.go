package xlsx

import (
	"cmp"
	"fmt"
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

	generalFormatID              = 0
	positiveSection, textSection = 0, 3
	scratchSheet, scratchCell    = "Sheet1", "A1"
	// textPlaceholder is a private-use character.
	textPlaceholder = "\ue000"
)

// numberFormats applies number formats. excelize exports its formatter only through cells, so each
// value passes through one cell of a scratch workbook.
type numberFormats struct {
	isDate1904      bool
	formatIDByStyle []int
	codeByID        map[int]string
	usedByID        map[int]usedFormat
	scratch         *excelize.File
	formattedBytes  int
}

type usedFormat struct {
	scratchStyle int
	// isTextUnchanged is false if the format hides a text or adds to it.
	isTextUnchanged bool
}

func newNumberFormats() numberFormats {
	return numberFormats{codeByID: map[int]string{}, usedByID: map[int]usedFormat{}, scratch: excelize.NewFile()}
}

func (f *numberFormats) addElement(e *element) error {
	id, _ := strconv.Atoi(e.getAttribute("numFmtId")) // The default is generalFormatID.
	switch {
	case e.name == "xf" && e.parentName == "cellXfs":
		f.formatIDByStyle = append(f.formatIDByStyle, id)
	case e.name == "numFmt" && e.parentName == "numFmts":
		f.codeByID[id] = cmp.Or(e.getAttribute("formatCode16"), e.getAttribute("formatCode"))
	}
	if max(len(f.formatIDByStyle), len(f.codeByID)) > maxStyleCount {
		return fmt.Errorf("it exceeds the limit of %d cell styles", maxStyleCount)
	}
	return nil
}

// FormatCell returns the text that a spreadsheet shows for cell.
func (w *Workbook) FormatCell(cell Cell) (string, error) {
	f, id := &w.formats, generalFormatID
	if cell.styleIndex < uint64(len(f.formatIDByStyle)) {
		id = f.formatIDByStyle[cell.styleIndex]
	}
	code := f.codeByID[id]
	if cell.Value == "" || (id == generalFormatID && code == "") || strings.EqualFold(code, "General") {
		if cell.IsNumber {
			return RoundNumber(cell.Value), nil
		}
		return cell.Value, nil
	}
	format, err := f.loadFormat(id)
	switch {
	case err != nil:
		return "", err
	case !cell.IsNumber && !format.isTextUnchanged:
		return "", fmt.Errorf("the number format %.40q hides or changes its text: format the cell as text", code)
	case cell.IsNumber && hasEmptySection(code, positiveSection):
		return "", nil
	case !cell.IsNumber:
		return cell.Value, nil
	}
	if f.formattedBytes += len(code) + len(RoundNumber(cell.Value)); f.formattedBytes > maxFormattedBytes {
		return "", fmt.Errorf("the formatted numbers exceed the limit of %d MiB", maxFormattedBytes>>20)
	}
	return f.applyStyle(format.scratchStyle, cell.Value)
}

func (f *numberFormats) loadFormat(id int) (format usedFormat, err error) {
	format, isLoaded := f.usedByID[id]
	if isLoaded {
		return format, nil
	}
	style := &excelize.Style{NumFmt: id}
	if code := f.codeByID[id]; len(code) > maxFormatCodeBytes || len(f.usedByID) == maxUsedFormats {
		return format, fmt.Errorf("its number format exceeds the limit of %d bytes, or of %d formats in a sheet",
			maxFormatCodeBytes, maxUsedFormats)
	} else if code != "" {
		style = &excelize.Style{CustomNumFmt: &code}
	}
	if format.scratchStyle, err = f.scratch.NewStyle(style); err != nil {
		return format, err
	}
	shown, err := f.applyStyle(format.scratchStyle, textPlaceholder)
	format.isTextUnchanged = strings.TrimSpace(shown) == textPlaceholder && !hasEmptySection(f.codeByID[id], textSection)
	f.usedByID[id] = format
	return format, cmp.Or(err, f.scratch.SetWorkbookProps(&excelize.WorkbookPropsOptions{Date1904: &f.isDate1904}))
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
