package table

import (
	"errors"
	"fmt"
)

const maxListedRows = 50

// RowErrors collects the errors of a file's rows in bounded memory.
type RowErrors struct {
	// IsMessage says that a row number is the position of a payment in a message.
	IsMessage bool
	listed    []error
	count     int
}

func (e *RowErrors) formatRow(rowNumber int) string {
	if e.IsMessage {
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
	if e.count == 0 {
		return nil
	}
	return fmt.Errorf("invalid rows:\n%w", e.joinLines())
}

// FormatLines returns the lines of Err without their heading.
func (e *RowErrors) FormatLines() string {
	if e.count == 0 {
		return ""
	}
	return e.joinLines().Error()
}

func (e *RowErrors) joinLines() error {
	if e.count > maxListedRows {
		return fmt.Errorf("%w\n  and %d more", errors.Join(e.listed...), e.count-maxListedRows)
	}
	return errors.Join(e.listed...)
}
