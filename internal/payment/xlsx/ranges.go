package xlsx

import (
	"cmp"
	"fmt"
	"slices"
)

// cellRange has inclusive bounds, which count from 1.
type cellRange struct{ firstColumn, firstRow, lastColumn, lastRow int }

func newRange(a, b position) cellRange {
	return cellRange{min(a.column, b.column), min(a.row, b.row), max(a.column, b.column), max(a.row, b.row)}
}

func parseRange(reference string) (cellRange, error) {
	parsed, isValid := parseReference(reference, position{})
	if !isValid {
		return cellRange{}, fmt.Errorf("the cell reference %.40q is invalid", reference)
	}
	return parsed, nil
}

func (r cellRange) countCells() int {
	return (r.lastColumn - r.firstColumn + 1) * (r.lastRow - r.firstRow + 1)
}

func (r cellRange) hasColumn(number int) bool {
	return r.firstColumn <= number && number <= r.lastColumn
}

// listPositions iterates by row.
func (r cellRange) listPositions(yield func(position) bool) {
	for row := r.firstRow; row <= r.lastRow; row++ {
		for column := r.firstColumn; column <= r.lastColumn; column++ {
			if !yield(position{column, row}) {
				return
			}
		}
	}
}

// rowSet has the rows of one column that some ranges cover.
type rowSet struct {
	// ranges are sorted by firstRow. hasRow moves them into lastRow.
	ranges  []cellRange
	lastRow int
}

func newRowSet(ranges []cellRange, columnNumber int) *rowSet {
	ranges = slices.DeleteFunc(slices.Clone(ranges), func(r cellRange) bool { return !r.hasColumn(columnNumber) })
	slices.SortFunc(ranges, func(a, b cellRange) int { return cmp.Compare(a.firstRow, b.firstRow) })
	return &rowSet{ranges: ranges}
}

// hasRow needs a rowNumber that does not decrease between calls.
func (s *rowSet) hasRow(rowNumber int) bool {
	for len(s.ranges) > 0 && s.ranges[0].firstRow <= rowNumber {
		s.lastRow, s.ranges = max(s.lastRow, s.ranges[0].lastRow), s.ranges[1:]
	}
	return rowNumber <= s.lastRow
}
