package iso20022

import (
	"errors"
	"fmt"
	"io"
	"strings"
	"unicode/utf8"

	"golang.org/x/net/html/charset"
)

// decodeDeclared converts input from the encoding that the XML declaration names in label.
func decodeDeclared(label string, input io.Reader) (io.Reader, error) {
	// A declaration of UTF-16 is readable only in text that is already converted.
	if _, name := charset.Lookup(label); strings.HasPrefix(name, "utf-") {
		return input, nil
	}
	return charset.NewReaderLabel(label, &utf8Refuser{source: input, label: label})
}

// utf8Refuser fails at the end of a source that is UTF-8 and not ASCII. An editor that saves a file
// as UTF-8 keeps its declaration, under which each ID and text would be another one.
type utf8Refuser struct {
	source io.Reader
	label  string
	// partial is the start of an incomplete character.
	partial                       []byte
	hasMultibyte, hasInvalidBytes bool
}

func (r *utf8Refuser) Read(buffer []byte) (int, error) {
	count, err := r.source.Read(buffer)
	for _, value := range buffer[:count] {
		if r.hasInvalidBytes || (value < utf8.RuneSelf && len(r.partial) == 0) {
			continue
		}
		if r.partial = append(r.partial, value); utf8.FullRune(r.partial) {
			r.hasMultibyte, r.hasInvalidBytes, r.partial = true, !utf8.Valid(r.partial), r.partial[:0]
		}
	}
	if errors.Is(err, io.EOF) && r.hasMultibyte && !r.hasInvalidBytes {
		return count, fmt.Errorf(`the file is UTF-8, but its XML declaration has encoding=%.40q: change that to "UTF-8"`, r.label)
	}
	return count, err
}
