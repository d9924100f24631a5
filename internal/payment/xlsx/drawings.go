package xlsx

import (
	"strconv"
	"strings"
)

// drawingScanner collects the ranges that a sheet's lines, shapes, charts and pictures cover.
type drawingScanner struct {
	ranges []cellRange
	// anchorValues has the children of the current anchor's corners, such as "from row". Indexes count from 0.
	anchorValues map[string]int
	isHidden     bool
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
		if !d.isHidden {
			first := position{d.anchorValues["from col"] + 1, d.anchorValues["from row"] + 1}
			d.ranges = append(d.ranges, newRange(first, position{d.getLastNumber("col"), d.getLastNumber("row")}))
		}
		clear(d.anchorValues)
		d.isHidden = false
	}
	return nil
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
	if err != nil {
		return err
	}
	partName, err := findPart(relationships, "drawing")
	if err != nil || parts[partName] == nil {
		return err
	}
	scanner := drawingScanner{anchorValues: map[string]int{}}
	err = parts.scanPart(partName, maxMetadataBytes, scanner.addElement)
	s.drawingRanges = scanner.ranges
	return err
}
