package xlsx

import (
	"cmp"
	"fmt"
	"regexp"
	"strconv"
	"strings"
)

var (
	specifierItemPattern   = regexp.MustCompile(`\[((?:'.|[^\[\]'])*)\]`)
	specifierEscapePattern = regexp.MustCompile(`'(.)`)
)

// table is a range with named columns, to which a formula refers as Name[[#This Row],[Column]].
type table struct {
	sheetRange
	headerRowCount, totalsRowCount int
	// indexByColumn has lower-case names.
	indexByColumn map[string]int
}

// loadTables reads the tables of all sheets, unless it has done so.
func (w *Workbook) loadTables() error {
	if w.tableByName != nil {
		return nil
	}
	w.tableByName = map[string]*table{}
	isRead := map[string]bool{}
	for _, sheet := range w.Sheets {
		if w.parts[formatRelationshipsName(sheet.partName)] == nil {
			continue
		}
		relationships, err := w.parts.readRelationships(sheet.partName)
		for _, related := range relationships {
			if err == nil && related.kind == "table" && !isRead[related.partName] {
				isRead[related.partName], err = true, w.readTable(sheet, related.partName)
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (w *Workbook) readTable(sheet *Sheet, partName string) error {
	t, columnCount := &table{sheetRange: sheetRange{sheet: sheet}, indexByColumn: map[string]int{}}, 0
	return w.parts.scanPart(partName, maxMetadataBytes, func(e *element) (err error) {
		switch {
		case e.name == "tableColumn":
			t.indexByColumn[strings.ToLower(unescapeText(e.getAttribute("name")))] = columnCount
			columnCount++
		case e.name == "table" && e.parentName == "":
			t.headerRowCount, _ = strconv.Atoi(cmp.Or(e.getAttribute("headerRowCount"), "1"))
			t.totalsRowCount, _ = strconv.Atoi(e.getAttribute("totalsRowCount"))
			t.cellRange, err = parseRange(e.getAttribute("ref"))
			w.tableByName[strings.ToLower(e.getAttribute("displayName"))] = t
		}
		return err
	})
}

// resolveTableReference returns the range of name and specifier in a formula of row rowNumber.
func (w *Workbook) resolveTableReference(name, specifier string, rowNumber int) (sheetRange, error) {
	if err := w.loadTables(); err != nil {
		return sheetRange{}, err
	}
	t := w.tableByName[name]
	if t == nil {
		return sheetRange{}, fmt.Errorf("it has the unknown name %.40q", name)
	}
	firstDataRow, lastDataRow := t.firstRow+t.headerRowCount, t.lastRow-t.totalsRowCount
	rowsByItem := map[string][]int{
		"#all": {t.firstRow, t.lastRow}, "#data": {firstDataRow, lastDataRow}, "#this row": {rowNumber},
		"#headers": {t.firstRow}, "#totals": {t.lastRow}, "": {},
	}
	var rows, columns []int
	for _, match := range specifierItemPattern.FindAllStringSubmatch(strings.ToLower(specifier), -1) {
		if itemRows, isKnown := rowsByItem[match[1]]; isKnown {
			rows = append(rows, itemRows...)
		} else if index, isKnown := t.indexByColumn[specifierEscapePattern.ReplaceAllString(match[1], "$1")]; isKnown {
			columns = append(columns, t.firstColumn+index)
		} else {
			return sheetRange{}, fmt.Errorf("the table %.40q has no column %.40q", name, match[1])
		}
	}
	if len(rows) == 0 {
		rows = rowsByItem["#data"]
	}
	if len(columns) == 0 {
		columns = []int{t.firstColumn, t.lastColumn}
	}
	return sheetRange{t.sheet, newRange(
		position{columns[0], rows[0]}, position{columns[len(columns)-1], rows[len(rows)-1]})}, nil
}
