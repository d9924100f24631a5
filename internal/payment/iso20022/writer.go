package iso20022

import (
	"cmp"
	"crypto/rand"
	"encoding/xml"
	"io"
	"slices"
	"time"
)

const namespacePrefix = "urn:iso:std:iso:20022:tech:xsd:"

// documentWriter streams one message, and keeps its first error.
type documentWriter struct {
	encoder      *xml.Encoder
	openElements []xml.EndElement
	err          error
}

type groupHeader struct {
	MessageID    string    `xml:"MsgId"`
	CreationTime time.Time `xml:"CreDtTm"`
}

// startDocument writes everything up to the end of the group header.
func startDocument(output io.Writer, messageName, rootElement string) *documentWriter {
	w := &documentWriter{encoder: xml.NewEncoder(output)}
	w.encoder.Indent("", " ")
	_, w.err = io.WriteString(output, xml.Header)
	w.openElement("Document", xml.Attr{Name: xml.Name{Local: "xmlns"}, Value: namespacePrefix + messageName})
	w.openElement(rootElement)
	w.writeElement("GrpHdr", groupHeader{MessageID: rand.Text(), CreationTime: time.Now().UTC().Truncate(time.Second)})
	return w
}

func (w *documentWriter) openElement(name string, attributes ...xml.Attr) {
	start := xml.StartElement{Name: xml.Name{Local: name}, Attr: attributes}
	w.openElements = append(w.openElements, start.End())
	w.err = cmp.Or(w.err, w.encoder.EncodeToken(start))
}

func (w *documentWriter) closeElement() {
	last := len(w.openElements) - 1
	w.err = cmp.Or(w.err, w.encoder.EncodeToken(w.openElements[last]))
	w.openElements = w.openElements[:last]
}

func (w *documentWriter) writeElement(name string, value any) {
	w.err = cmp.Or(w.err, w.encoder.EncodeElement(value, xml.StartElement{Name: xml.Name{Local: name}}))
}

func (w *documentWriter) closeDocument() error {
	for len(w.openElements) > 0 {
		w.closeElement()
	}
	return cmp.Or(w.err, w.encoder.EncodeToken(xml.CharData("\n")), w.encoder.Close())
}

// splitText returns text in parts of at most maxCharacters.
func splitText(text string, maxCharacters int) (parts []string) {
	for part := range slices.Chunk([]rune(text), maxCharacters) {
		parts = append(parts, string(part))
	}
	return parts
}

// NotProvided is the conventional value of a required reference that does not exist.
const NotProvided = "NOTPROVIDED"

// formatReference returns text as a Max35Text.
func formatReference(text string) string {
	return splitText(cmp.Or(text, NotProvided), maxReferenceCharacters)[0]
}
