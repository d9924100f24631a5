package xlsx

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
)

const (
	maxConditionalFormats = 256
	maxConditionalRanges  = 1 << 20
	// hiddenFormatCode stands for a data bar or an icon that replaces the value.
	hiddenFormatCode = ";;;"
)

// conditionalFormat is either a number format, or else a style that is not zero.
type conditionalFormat struct {
	numberFormat
	style appearance
}

// conditionalFormats has the ranges that conditional formatting may give each format. It does not
// evaluate the conditions, so a cell must have one meaning under all of its formats.
type conditionalFormats struct {
	// formats[i] applies to ranges[i].
	formats    []conditionalFormat
	ranges     [][]cellRange
	rangeCount int
	// pendingIndexes and pendingReferences describe the conditionalFormatting element that has not ended yet.
	pendingIndexes    []int
	pendingReferences string
	pendingStyle      appearanceScanner
}

// addElement takes the elements of a sheet, including those of Excel 2010's extension.
func (c *conditionalFormats) addElement(e *element, w *Workbook) error {
	c.pendingStyle.addElement(e, w.colors)
	switch {
	case e.name == "cfRule":
		if index, err := strconv.Atoi(e.getAttribute("dxfId")); err == nil {
			return c.addDifferentialStyle(w, index)
		}
	case e.name == "dxf":
		return c.addStyle(c.pendingStyle.takeAppearance())
	case e.name == "numFmt" && e.parentName == "dxf":
		return c.addFormat(conditionalFormat{numberFormat: parseNumberFormat(e)})
	case (e.name == "dataBar" || e.name == "iconSet") && e.isFalse("showValue"):
		return c.addFormat(conditionalFormat{numberFormat: numberFormat{code: hiddenFormatCode}})
	case e.name == "sqref" && e.parentName == "conditionalFormatting":
		c.pendingReferences = string(e.text)
	case e.name == "conditionalFormatting":
		err := c.addRanges(c.pendingReferences + " " + e.getAttribute("sqref"))
		c.pendingIndexes, c.pendingReferences = nil, ""
		return err
	}
	return nil
}

func (c *conditionalFormats) addDifferentialStyle(w *Workbook, index int) error {
	err := c.addStyle(w.appearances.getAppearance("dxfs", uint64(index)))
	if format, hasFormat := w.formats.formatByDifferentialStyle[index]; err == nil && hasFormat {
		return c.addFormat(conditionalFormat{numberFormat: format})
	}
	return err
}

func (c *conditionalFormats) addStyle(style appearance) error {
	if style.markup &^= MarkupSuperscript; style != (appearance{}) {
		return c.addFormat(conditionalFormat{style: style})
	}
	return nil
}

func (c *conditionalFormats) addFormat(format conditionalFormat) error {
	if format.code != "" {
		format.id = generalFormatID // Spreadsheets repeat one code under many IDs.
	}
	index := slices.Index(c.formats, format)
	if index < 0 {
		index, c.formats, c.ranges = len(c.formats), append(c.formats, format), append(c.ranges, nil)
	}
	if index >= maxConditionalFormats {
		return fmt.Errorf("a sheet exceeds the limit of %d conditional formats", maxConditionalFormats)
	}
	if !slices.Contains(c.pendingIndexes, index) {
		c.pendingIndexes = append(c.pendingIndexes, index)
	}
	return nil
}

func (c *conditionalFormats) addRanges(references string) error {
	for _, index := range c.pendingIndexes {
		for reference := range strings.FieldsSeq(references) {
			covered, err := parseRange(reference)
			if err != nil {
				return err
			}
			c.ranges[index] = append(c.ranges[index], covered)
			c.rangeCount++
		}
	}
	return nil
}
