// Package xlsx streams the cells of an .xlsx workbook in bounded time and memory. It reports what makes a
// spreadsheet show something other than a stored value: formats, formulas, merged ranges, hidden cells
// and markup such as strikethrough.
package xlsx

import (
	"cmp"
	"errors"
	"fmt"
	"strings"
)

const (
	maxSharedStrings = 1 << 22
	// maxStringBytes holds the 32,767 characters that a spreadsheet allows in a cell.
	maxStringBytes = 128 << 10
)

// Workbook is a workbook whose sheets are well-formed.
type Workbook struct {
	Sheets []*Sheet

	parts                                   archive
	sharedStrings                           []formattedText
	appearances                             styleAppearances
	colors                                  *palette
	formats                                 numberFormats
	calculation                             calculation
	mergedRangeCount, conditionalRangeCount int
	// The names in these maps are in lower case. tableByName is nil before loadTables.
	sheetByName       map[string]*Sheet
	tableByName       map[string]*table
	formulaByName     map[nameKey]string
	isRefreshedOnLoad bool
}

// Open reads everything in data but the values of the cells.
func Open(data []byte) (*Workbook, error) {
	parts, err := openArchive(data)
	if err != nil {
		return nil, err
	}
	roots, rootErr := parts.readRelationships("/")
	workbookPart, err := findPart(roots, "officeDocument")
	if err = cmp.Or(rootErr, err); err != nil || workbookPart == "" {
		return nil, cmp.Or(err, errors.New("it has no part of the type officeDocument"))
	}
	relationships, err := parts.readRelationships(workbookPart)
	stringsPart, stringsErr := findPart(relationships, "sharedStrings")
	stylesPart, stylesErr := findPart(relationships, "styles")
	themePart, themeErr := findPart(relationships, "theme")
	w := &Workbook{
		parts: parts, colors: newPalette(), formats: newNumberFormats(), calculation: calculation{minReferencedRow: maxRowNumber},
		sheetByName: map[string]*Sheet{}, formulaByName: map[nameKey]string{},
		appearances: styleAppearances{byList: map[string][]appearance{}},
	}
	if err = cmp.Or(err, stringsErr, stylesErr, themeErr); err == nil {
		err = cmp.Or(w.readSheetList(workbookPart, relationships), w.readDataSources(relationships))
	}
	if err == nil && parts[themePart] != nil {
		err = w.colors.readTheme(parts, themePart)
	}
	if err == nil && parts[stylesPart] != nil {
		err = w.readStyles(stylesPart)
	}
	if err == nil && parts[stringsPart] != nil {
		err = w.readSharedStrings(stringsPart)
	}
	for index := 0; index < len(w.Sheets) && err == nil; index++ {
		err = parts.scanPart(w.Sheets[index].partName, maxUnzippedBytes, w.Sheets[index].addLayoutElement)
	}
	return w, err
}

// readStyles makes two passes, because the indexed colors follow the fonts and fills that use them.
func (w *Workbook) readStyles(partName string) error {
	if err := w.parts.scanPart(partName, maxMetadataBytes, w.colors.addStyleElement); err != nil {
		return err
	}
	return w.parts.scanPart(partName, maxMetadataBytes, func(e *element) error {
		return cmp.Or(w.formats.addElement(e), w.appearances.addElement(e, w.colors))
	})
}

func (w *Workbook) readSheetList(partName string, relationships map[string]relationship) error {
	isListed := map[string]bool{}
	return w.parts.scanPart(partName, maxMetadataBytes, func(e *element) error {
		switch e.name {
		case "sheet":
			sheet := &Sheet{
				Name: e.getAttribute("name"), IsHidden: cmp.Or(e.getAttribute("state"), "visible") != "visible",
				workbook: w, index: len(w.Sheets), partName: relationships[e.getAttribute("id")].partName,
				lastFormulaRowByColumn: map[int]int{},
			}
			if isListed[sheet.partName] {
				return fmt.Errorf("several sheets have the part %.100q", sheet.partName)
			}
			w.Sheets, isListed[sheet.partName] = append(w.Sheets, sheet), true
			w.sheetByName[strings.ToLower(sheet.Name)] = sheet
		case "workbookPr":
			w.formats.isDate1904 = w.formats.isDate1904 || e.isTrue("date1904")
		case "calcPr":
			w.calculation.setProperties(e)
		case "definedName":
			w.formulaByName[nameKey{strings.ToLower(e.getAttribute("name")), e.getAttribute("localSheetId")}] = string(e.text)
			return w.calculation.addDefinedName(e)
		}
		return nil
	})
}

func (w *Workbook) readDataSources(relationships map[string]relationship) (err error) {
	isRead := map[string]bool{}
	for _, related := range relationships {
		isDataSource := related.kind == "connections" || related.kind == "pivotCacheDefinition"
		if err == nil && isDataSource && !isRead[related.partName] {
			isRead[related.partName] = true
			err = w.parts.scanPart(related.partName, maxMetadataBytes, func(e *element) error {
				w.isRefreshedOnLoad = w.isRefreshedOnLoad || e.isTrue("refreshOnLoad")
				return nil
			})
		}
	}
	return err
}

func (w *Workbook) readSharedStrings(partName string) error {
	var text richText
	return w.parts.scanPart(partName, maxUnzippedBytes, func(e *element) error {
		if e.name != "si" {
			return text.addElement(e, w.colors)
		} else if len(w.sharedStrings) == maxSharedStrings {
			return fmt.Errorf("it exceeds the limit of %d shared strings", maxSharedStrings)
		}
		w.sharedStrings = append(w.sharedStrings, text.takeText())
		return nil
	})
}
