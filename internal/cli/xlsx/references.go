package xlsx

import (
	"cmp"
	"fmt"
	"regexp"
	"strconv"
	"strings"

	"github.com/xuri/excelize/v2"
)

const (
	maxNameDepth = 8
	// maxResolvedBytes bounds one formula with its names expanded. A spreadsheet allows 8,192 characters.
	maxResolvedBytes = 32 << 10
)

var (
	// formulaTokenPattern matches a string, or captures a sheet name, a word or a range, and a following
	// parenthesis or table specifier. Any other character is a token of its own.
	formulaTokenPattern = regexp.MustCompile(`(?s)"(?:[^"]|"")*"|(?:('(?:[^']|'')+'|[\pL\d_.]+)!)?` +
		`([\pL\d_.$\\]+(?::[\pL\d$]+)?)(\(|\[(?:'.|[^\[\]']|\[(?:'.|[^\]'])*\])*\])?|.`)
	cornerPattern = regexp.MustCompile(`^(?:(\$?)([A-Za-z]{1,3}))?(?:(\$?)(\d{1,7}))?$`)
)

// sheetRange is a range of one sheet.
type sheetRange struct {
	sheet *Sheet
	cellRange
}

// sheetCell is a cell of one sheet.
type sheetCell struct {
	sheet *Sheet
	position
}

// nameKey has a lower-case defined name, and the index of the sheet that it is local to, or "".
type nameKey struct{ name, sheetIndex string }

// formulaResolver replaces the names and the table references of one cell's formula by ranges.
type formulaResolver struct {
	cell sheetCell
	// formatRange returns the text that replaces a reference.
	formatRange func(sheetRange) (string, error)
	tokenCount  int
}

// resolve fails for a formula whose inputs or whose cost its text does not show.
func (r *formulaResolver) resolve(formula string, offset position, depth int) (string, error) {
	writer := formulaWriter{cellName: FormatCellName(r.cell.column-1, r.cell.row)}
	for _, match := range formulaTokenPattern.FindAllStringSubmatch(formula, -1) {
		token, sheetName, word, suffix := match[0], match[1], match[2], match[3]
		var err error
		if word != "" && suffix != "(" {
			token, err = r.resolveWord(sheetName, word, suffix, offset, depth)
			writer.text = append(writer.text, token...)
		} else {
			err = writer.addToken(token)
		}
		if r.tokenCount++; err == nil && max(len(writer.text), r.tokenCount) > maxResolvedBytes {
			err = fmt.Errorf("it exceeds the limit of %d bytes with its names expanded", maxResolvedBytes)
		}
		if err != nil {
			return "", err
		}
	}
	return string(writer.text), nil
}

func (r *formulaResolver) resolveWord(sheetName, word, specifier string, offset position, depth int) (string, error) {
	w, sheet := r.cell.sheet.workbook, r.cell.sheet
	if sheetName != "" {
		if sheet = w.sheetByName[strings.ToLower(strings.ReplaceAll(strings.Trim(sheetName, "'"), "''", "'"))]; sheet == nil {
			return "", fmt.Errorf("it refers to the missing sheet %.40q", sheetName)
		}
	}
	if referenced, isRange := parseReference(word, offset); isRange && specifier == "" {
		return r.formatRange(sheetRange{sheet, referenced})
	}
	name := strings.ToLower(word)
	isNumber := strings.ContainsAny(name[:1], ".0123456789") && !strings.Contains(name, ":")
	if specifier == "" && (isNumber || name == "true" || name == "false") {
		return word, nil
	}
	formula := cmp.Or(w.formulaByName[nameKey{name, strconv.Itoa(sheet.index)}], w.formulaByName[nameKey{name, ""}])
	if formula == "" || specifier != "" {
		referenced, err := w.resolveTableReference(name, specifier, r.cell.row)
		if err != nil {
			return "", err
		}
		return r.formatRange(referenced)
	}
	if depth == maxNameDepth {
		return "", fmt.Errorf("the name %.40q exceeds the limit of %d nested names", word, maxNameDepth)
	}
	// A name's relative references are those of cell A1.
	resolved, err := r.resolve(formula, position{r.cell.column - 1, r.cell.row - 1}, depth+1)
	if formulaTokenPattern.FindString(resolved) != resolved {
		resolved = "(" + resolved + ")"
	}
	return resolved, err
}

// parseReference parses A1, A1:B2, A:B or 1:2, and moves each coordinate without $ by offset.
func parseReference(text string, offset position) (referenced cellRange, isValid bool) {
	firstText, lastText, isRange := strings.Cut(text, ":")
	first, isFirstValid := parseCorner(firstText, offset)
	last, isLastValid := parseCorner(cmp.Or(lastText, firstText), offset)
	if isRange && first.row == 0 && last.row == 0 {
		first.row, last.row = 1, maxRowNumber
	} else if isRange && first.column == 0 && last.column == 0 {
		first.column, last.column = 1, excelize.MaxColumns
	}
	referenced = newRange(first, last)
	return referenced, isFirstValid && isLastValid && referenced.firstColumn > 0 && referenced.firstRow > 0
}

// parseCorner returns 0 for a coordinate that text lacks.
func parseCorner(text string, offset position) (corner position, isValid bool) {
	match := cornerPattern.FindStringSubmatch(text)
	if match == nil {
		return corner, false
	}
	var err error
	if match[2] != "" {
		corner.column, err = excelize.ColumnNameToNumber(match[2])
	}
	corner.row, _ = strconv.Atoi(match[4])
	isValid = err == nil && corner.row <= maxRowNumber
	if corner.column > 0 && match[1] == "" {
		corner.column = (corner.column+offset.column+excelize.MaxColumns-1)%excelize.MaxColumns + 1
	}
	if corner.row > 0 && match[3] == "" {
		corner.row = (corner.row+offset.row+maxRowNumber-1)%maxRowNumber + 1
	}
	return corner, isValid
}
