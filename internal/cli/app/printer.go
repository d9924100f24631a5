package app

import (
	"bufio"
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"marlowe.example/marrow/client"
	"marlowe.example/marrow/internal/base/safetext"
	"marlowe.example/marrow/internal/format/statementcsv"
)

// PrintUnprovenNote tells the user that no proof covers subject.
func (a *App) PrintUnprovenNote(subject string) {
	reason := "proofs need a node of this release, and before the last 18 undisputed blocks at most 1,024 entries since protocol version 4, all at that node"
	if a.GenesisPath == "" {
		reason = "proofs need --genesis FILE"
	}
	a.PrintNote("%s is the node's unproven claim: %s.", subject, reason)
}

const (
	TimeLayout = statementcsv.TimeLayout
	// DisputedLabel marks an answer at or above the height of a fork.
	DisputedLabel = "DISPUTED"
)

// Printer writes results to standard output and notes to standard error. All
// text passes through safetext, because nodes and members choose much of it.
type Printer struct {
	Stdout, Stderr io.Writer
	IsJSON         bool
	// IsTerminal is set if standard output is a terminal.
	IsTerminal bool
	// hasResult is set once standard output has a JSON result or a part of one.
	hasResult bool
	// writeErr is the first failure to write to standard output.
	writeErr error
}

// Write implements io.Writer for standard output.
func (p *Printer) Write(data []byte) (int, error) {
	count, err := p.Stdout.Write(data)
	p.hasResult, p.writeErr = true, cmp.Or(p.writeErr, err)
	return count, err
}

// PrintResult writes value with --json, and otherwise calls printText.
func (p *Printer) PrintResult(value any, printText func()) error {
	if p.IsJSON {
		return p.PrintJSON(value)
	}
	printText()
	return p.writeErr
}

func (p *Printer) PrintJSON(value any) error { return EncodeJSON(p, value) }

func EncodeJSON(output io.Writer, value any) error {
	encoder := json.NewEncoder(output)
	encoder.SetIndent("", "  ")
	return encoder.Encode(value)
}

// PrintLine writes a line of text: to standard error if standard output is JSON.
func (p *Printer) PrintLine(format string, arguments ...any) {
	if p.IsJSON {
		p.PrintNote(format, arguments...)
	} else {
		_ = WriteTextLine(p, format, arguments...) // Write records the error.
	}
}

// PrintNote writes a line to standard error. It is safe for concurrent use.
func (p *Printer) PrintNote(format string, arguments ...any) {
	_ = WriteTextLine(p.Stderr, format, arguments...) // A lost note does not change the result.
}

func WriteTextLine(output io.Writer, format string, arguments ...any) error {
	_, err := fmt.Fprintln(output, safetext.EscapeTerminal(strings.TrimRight(fmt.Sprintf(format, arguments...), " ")))
	return err
}

// Row is one line of a table.
type Row []any

func (p *Printer) PrintTable(rows ...Row) {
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

// PrintList writes a table with one row per element, and the block that it was read at.
func PrintList[T any](p *Printer, at client.AtBlock, header Row, elements []T, buildRow func(T) Row) {
	rows := []Row{header}
	for _, element := range elements {
		rows = append(rows, buildRow(element))
	}
	p.PrintTable(rows...)
	p.PrintLine("As of %s", FormatBlock(at))
}

func FormatBlock(at client.AtBlock) string {
	if at.IsDisputed {
		return fmt.Sprintf("height %d (%s, %s)", at.Height, FormatTime(at.BlockTime), DisputedLabel)
	}
	return fmt.Sprintf("height %d (%s)", at.Height, FormatTime(at.BlockTime))
}

func FormatTime(instant time.Time) string { return FormatTimeIn(instant, time.UTC) }

// FormatTimeIn uses UTC if zone is nil.
func FormatTimeIn(instant time.Time, zone *time.Location) string {
	return instant.In(cmp.Or(zone, time.UTC)).Format(TimeLayout)
}

func FormatPercent(ratio float64) string { return fmt.Sprintf("%.1f%%", 100*ratio) }

// FindElement returns the first element that matches, or nil.
func FindElement[T any](elements []T, matches func(T) bool) *T {
	if index := slices.IndexFunc(elements, matches); index >= 0 {
		return &elements[index]
	}
	return nil
}
