package statement

import (
	"encoding/json"
	"fmt"
	"io"

	"marlowe.example/marrow/client"
	"marlowe.example/marrow/internal/payment/iso20022"
)

// JSON is the Format of one object: the fields of Opening, entries, and the fields of Closing.
type JSON struct {
	// Details, unless nil, adds the decrypted details to each entry.
	Details   *DetailsReader
	separator string
}

// Opening is a part of a statement in JSON.
type Opening struct {
	*client.StatementOpening
	IsOpeningProven bool `json:"opening_proven"`
}

// Entry is an entry with its details in plaintext.
type Entry struct {
	*client.Entry
	DecryptedDetails iso20022.Details `json:"decrypted_details,omitempty"`
}

// Closing is a part of a statement in JSON.
type Closing struct {
	*client.StatementClosing
	IsClosingProven bool `json:"closing_proven"`
}

// WriteOpening implements Format.
func (*JSON) WriteOpening(output io.Writer, opening *client.StatementOpening) error {
	return WriteJSONFields(output, "{", Opening{opening, opening.IsProven}, `,"entries":[`)
}

// WriteEntry implements Format.
func (s *JSON) WriteEntry(output io.Writer, entry *client.Entry) (err error) {
	fields := Entry{Entry: entry}
	if s.Details != nil {
		if fields.DecryptedDetails, err = s.Details.ReadDetails(entry); err != nil {
			return err
		}
	}
	prefix := s.separator + "\n{"
	s.separator = ","
	return WriteJSONFields(output, prefix, fields, "}")
}

// WriteClosing implements Format.
func (*JSON) WriteClosing(output io.Writer, closing *client.StatementClosing) error {
	return WriteJSONFields(output, "\n],", Closing{closing, closing.IsProven}, "}\n")
}

// WriteJSONFields writes object with prefix and suffix in place of its braces.
func WriteJSONFields(output io.Writer, prefix string, object any, suffix string) error {
	encoded, err := json.Marshal(object)
	if err == nil {
		_, err = fmt.Fprintf(output, "%s%s%s", prefix, encoded[1:len(encoded)-1], suffix)
	}
	return err
}
