package xlsx

import (
	"strconv"
	"strings"
)

// commentAnchorNames is the order of the values in a comment's anchor.
var commentAnchorNames = strings.Split(
	"from col,from colOff,from row,from rowOff,to col,to colOff,to row,to rowOff", ",")

// drawingScanner collects the ranges that a sheet's lines, shapes, charts, pictures and open comments cover.
type drawingScanner struct {
	ranges []cellRange
	// anchorValues has the children of the current anchor's corners, such as "from row". Indexes count from 0.
	anchorValues map[string]int
	isHidden     bool
	// isCommentVisible is set if the current comment is shown without the pointer on its cell.
	isCommentVisible bool
}

func (d *drawingScanner) addElement(e *element) error {
	switch {
	case e.parentName == "from" || e.parentName == "to":
		switch e.name {
		case "col", "colOff", "row", "rowOff":
			d.anchorValues[e.parentName+" "+e.name], _ = strconv.Atoi(strings.TrimSpace(string(e.text)))
		}
	case e.name == "cNvPr":
		d.isHidden = e.isTrue("hidden")
	case e.name == "twoCellAnchor" || e.name == "oneCellAnchor":
		d.finishAnchor(!d.isHidden)
	case e.name == "Anchor":
		values := strings.Split(string(e.text), ",")
		for index, name := range commentAnchorNames[:min(len(values), len(commentAnchorNames))] {
			d.anchorValues[name], _ = strconv.Atoi(strings.TrimSpace(values[index]))
		}
	case e.name == "Visible":
		d.isCommentVisible = !strings.EqualFold(strings.TrimSpace(string(e.text)), "false")
	case e.name == "ClientData":
		d.finishAnchor(d.isCommentVisible)
	}
	return nil
}

func (d *drawingScanner) finishAnchor(isVisible bool) {
	if isVisible {
		first := position{d.anchorValues["from col"] + 1, d.anchorValues["from row"] + 1}
		d.ranges = append(d.ranges, newRange(first, position{d.getLastNumber("col"), d.getLastNumber("row")}))
	}
	clear(d.anchorValues)
	d.isHidden, d.isCommentVisible = false, false
}

// getLastNumber returns the last "col" or "row" that the current anchor covers, from 1.
func (d *drawingScanner) getLastNumber(dimension string) int {
	number := d.anchorValues["to "+dimension]
	if d.anchorValues["to "+dimension+"Off"] > 0 {
		number++
	}
	return max(number, d.anchorValues["from "+dimension]+1)
}

// loadDrawings sets s.drawingRanges.
func (s *Sheet) loadDrawings() error {
	parts := s.workbook.parts
	if parts[formatRelationshipsName(s.partName)] == nil {
		return nil
	}
	relationships, err := parts.readRelationships(s.partName)
	scanner := drawingScanner{anchorValues: map[string]int{}}
	partNames := map[string]bool{}
	for _, related := range relationships {
		if (related.kind == "drawing" || related.kind == "vmlDrawing") && parts[related.partName] != nil {
			partNames[related.partName] = true
		}
	}
	for partName := range partNames {
		if err == nil {
			err = parts.scanPart(partName, maxMetadataBytes, scanner.addElement)
		}
	}
	s.drawingRanges = scanner.ranges
	return err
}
