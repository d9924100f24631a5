package cli

import (
	"bufio"
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"strings"
	"text/tabwriter"
	"time"

	"marlowe.example/marrow/client"
	"marlowe.example/marrow/internal/base/safetext"
	"marlowe.example/marrow/internal/format/statementcsv"
)

const (
	timeLayout = statementcsv.TimeLayout
	// disputedLabel marks an answer at or above the height of a fork.
	disputedLabel = "DISPUTED"
)

// printer writes results to standard output and notes to standard error. All
// text passes through safetext, because nodes and members choose much of it.
type printer struct {
	stdout, stderr io.Writer
	isJSON         bool
	// isTerminal is set if standard output is a terminal.
	isTerminal bool
	// hasResult is set once standard output has a JSON result or a part of one.
	hasResult bool
	// writeErr is the first failure to write to standard output.
	writeErr error
}

// Write implements io.Writer for standard output.
func (p *printer) Write(data []byte) (int, error) {
	count, err := p.stdout.Write(data)
	p.hasResult, p.writeErr = true, cmp.Or(p.writeErr, err)
	return count, err
}

// printResult writes value with --json, and otherwise calls printText.
func (p *printer) printResult(value any, printText func()) error {
	if p.isJSON {
		return p.printJSON(value)
	}
	printText()
	return p.writeErr
}

func (p *printer) printJSON(value any) error { return encodeJSON(p, value) }

func encodeJSON(output io.Writer, value any) error {
	encoder := json.NewEncoder(output)
	encoder.SetIndent("", "  ")
	return encoder.Encode(value)
}

// printLine writes a line of text: to standard error if standard output is JSON.
func (p *printer) printLine(format string, arguments ...any) {
	if p.isJSON {
		p.printNote(format, arguments...)
	} else {
		_ = writeTextLine(p, format, arguments...) // Write records the error.
	}
}

// printNote writes a line to standard error. It is safe for concurrent use.
func (p *printer) printNote(format string, arguments ...any) {
	_ = writeTextLine(p.stderr, format, arguments...) // A lost note does not change the result.
}

func writeTextLine(output io.Writer, format string, arguments ...any) error {
	_, err := fmt.Fprintln(output, safetext.EscapeTerminal(strings.TrimRight(fmt.Sprintf(format, arguments...), " ")))
	return err
}

// row is one line of a table.
type row []any

func (p *printer) printTable(rows ...row) {
	buffer := bufio.NewWriter(p)
	table := tabwriter.NewWriter(buffer, 0, 0, 2, ' ', 0)
	for _, values := range rows {
		cells := make([]string, len(values))
		for index, value := range values {
			cells[index] = safetext.EscapeTerminal(fmt.Sprint(value))
		}
		fmt.Fprintln(table, strings.Join(cells, "\t"))
	}
	p.writeErr = cmp.Or(table.Flush(), buffer.Flush(), p.writeErr)
}

// printList writes a table with one row per element, and the block that it was read at.
func printList[T any](p *printer, at client.AtBlock, header row, elements []T, buildRow func(T) row) {
	rows := []row{header}
	for _, element := range elements {
		rows = append(rows, buildRow(element))
	}
	p.printTable(rows...)
	p.printLine("As of %s", formatBlock(at))
}

func formatBlock(at client.AtBlock) string {
	if at.IsDisputed {
		return fmt.Sprintf("height %d (%s, %s)", at.Height, formatTime(at.BlockTime), disputedLabel)
	}
	return fmt.Sprintf("height %d (%s)", at.Height, formatTime(at.BlockTime))
}

func formatTime(instant time.Time) string { return formatTimeIn(instant, time.UTC) }

// formatTimeIn uses UTC if zone is nil.
func formatTimeIn(instant time.Time, zone *time.Location) string {
	return instant.In(cmp.Or(zone, time.UTC)).Format(timeLayout)
}

func formatPercent(ratio float64) string { return fmt.Sprintf("%.1f%%", 100*ratio) }
