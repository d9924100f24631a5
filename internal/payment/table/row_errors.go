package table

import (
	"errors"
	"fmt"
)

const maxListedRows = 50

// RowErrors collects the errors of a file's rows in bounded memory.
type RowErrors struct {
	listed []error
	count  int
	isXML  bool
}

func (e *RowErrors) formatRow(rowNumber int) string {
	if e.isXML {
		return fmt.Sprintf("payment %d", rowNumber)
	}
	return fmt.Sprintf("row %d", rowNumber)
}

// Add records err, unless it is nil.
func (e *RowErrors) Add(rowNumber int, err error) {
	if err == nil {
		return
	}
	if e.count++; e.count <= maxListedRows {
		e.listed = append(e.listed, fmt.Errorf("  %s: %w", e.formatRow(rowNumber), err))
	}
}

// Err returns an error with one line per row, or nil if Add has recorded none.
func (e *RowErrors) Err() error {
	switch {
	case e.count == 0:
		return nil
	case e.count > maxListedRows:
		return fmt.Errorf("invalid rows:\n%w\n  and %d more", errors.Join(e.listed...), e.count-maxListedRows)
	}
	return fmt.Errorf("invalid rows:\n%w", errors.Join(e.listed...))
}
