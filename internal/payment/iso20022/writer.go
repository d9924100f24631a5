package iso20022

import (
	"cmp"
	"crypto/rand"
	"encoding/xml"
	"io"
	"slices"
	"strings"
	"time"
)

const (
	namespacePrefix = "urn:iso:std:iso:20022:tech:xsd:"
	// timeLayout has the milliseconds that SEPA Instant requires.
	timeLayout = "2006-01-02T15:04:05.000Z07:00"
)

// documentWriter streams one message, and keeps its first error. A path names nested elements, such as Rsn/Cd.
type documentWriter struct {
	// detailsWriter has the bytes that output has not received yet.
	detailsWriter
	output       io.Writer
	openElements []string
	err          error
}

// startDocument opens the root element.
func startDocument(output io.Writer, messageName, rootElement string) *documentWriter {
	const typicalBytes, typicalDepth = 1024, 8
	w := &documentWriter{output: output, openElements: append(make([]string, 0, typicalDepth), documentElement)}
	w.Grow(typicalBytes)
	w.WriteString(xml.Header + `<Document xmlns="` + namespacePrefix)
	w.WriteString(messageName)
	w.WriteString(`">`)
	w.openElement(rootElement)
	return w
}

// startMessage opens the root element of the written version of kind.
func startMessage(output io.Writer, kind Kind) *documentWriter {
	return startDocument(output, kind.formatWrittenName(), kindSchemas[kind].rootElement)
}

// writeNewGroupHeader writes a header with a random MsgId and the current time.
func (w *documentWriter) writeNewGroupHeader() {
	w.openGroupHeader(rand.Text(), time.Now())
	w.closeElement()
}

func (w *documentWriter) openGroupHeader(messageID string, creationTime time.Time) {
	w.openElement("GrpHdr")
	w.writeElement("MsgId", formatReference(messageID))
	w.writeTime("CreDtTm", creationTime)
}

// startLine indents by one space for each open element.
func (w *documentWriter) startLine() {
	w.WriteByte('\n')
	for range w.openElements {
		w.WriteByte(' ')
	}
}

func (w *documentWriter) writeTag(prefix, name string) {
	w.WriteString(prefix)
	w.WriteString(name)
	w.WriteByte('>')
}

func (w *documentWriter) openElement(name string) {
	w.startLine()
	w.writeTag("<", name)
	w.openElements = append(w.openElements, name)
}

func (w *documentWriter) closeElement() {
	const flushBytes = 32 << 10
	name := w.openElements[len(w.openElements)-1]
	w.openElements = w.openElements[:len(w.openElements)-1]
	w.startLine()
	if w.writeTag("</", name); w.Len() >= flushBytes {
		w.flushBuffer()
	}
}

// writeElement omits an element whose text is empty.
func (w *documentWriter) writeElement(path, text string) {
	if text == "" {
		return
	}
	if parent, rest, isNested := strings.Cut(path, "/"); isNested {
		w.openElement(parent)
		w.writeElement(rest, text)
		w.closeElement()
		return
	}
	w.startLine()
	w.writeTag("<", path)
	w.writeText("", text, "")
	w.writeTag("</", path)
}

// writeTime writes instant in UTC, unless it is zero.
func (w *documentWriter) writeTime(path string, instant time.Time) {
	if !instant.IsZero() {
		w.writeElement(path, instant.UTC().Format(timeLayout))
	}
}

// writeAmount writes value, which is in the syntax of types.FormatAmount.
func (w *documentWriter) writeAmount(name, currency, value string) {
	_, err := newAmount(currency, value)
	w.err = cmp.Or(w.err, err)
	w.startLine()
	w.writeText("<"+name+` Ccy="`, currency, `">`)
	w.writeText("", value, "</"+name+">")
}

// writeNode writes the elements of node from w.details, on one line.
func (w *documentWriter) writeNode(node schemaNode) {
	offset := w.Len()
	if w.startLine(); !node(&w.detailsWriter) {
		w.Truncate(offset)
	}
}

func (w *documentWriter) flushBuffer() {
	if w.err == nil {
		_, w.err = w.output.Write(w.Bytes())
	}
	w.Reset()
}

func (w *documentWriter) closeDocument() error {
	for len(w.openElements) > 0 {
		w.closeElement()
	}
	w.WriteByte('\n')
	w.flushBuffer()
	return w.err
}

// splitText returns text in parts of at most maxCharacters.
func splitText(text string, maxCharacters int) (parts []string) {
	for part := range slices.Chunk([]rune(text), maxCharacters) {
		parts = append(parts, string(part))
	}
	return parts
}

// truncateText returns the first maxCharacters of text.
func truncateText(text string, maxCharacters int) string {
	if len(text) <= maxCharacters {
		return text
	}
	return splitText(text, maxCharacters)[0]
}

// NotProvided is the conventional value of a required reference that does not exist.
const NotProvided = "NOTPROVIDED"

// formatReference returns text as a Max35Text.
func formatReference(text string) string {
	return truncateText(cmp.Or(text, NotProvided), maxReferenceCharacters)
}
