// Package fastjson encodes and decodes submissions, where encoding/json would
// cost more than everything but signatures (journal/submit-path.md). It ignores
// the omitzero option.
package fastjson

import (
	"bytes"
	"errors"
	"fmt"

	"github.com/segmentio/encoding/json"
)

// Append appends value to output. It copies a RawMessage without validating it.
func Append(output []byte, value any) ([]byte, error) {
	return json.Append(output, value, json.TrustRawMessage)
}

// Options configure Decode.
type Options struct {
	// MaxOpeningBrackets bounds the nesting depth, and so the stack, which the
	// library does not. Brackets inside strings count too.
	MaxOpeningBrackets   int
	RefusesUnknownFields bool
}

// Decode fills destination from all of data, which a RawMessage then aliases.
func Decode(data []byte, destination any, options Options) error {
	if count := bytes.Count(data, []byte{'['}) + bytes.Count(data, []byte{'{'}); count > options.MaxOpeningBrackets {
		return fmt.Errorf("JSON has %d opening brackets, the limit is %d", count, options.MaxOpeningBrackets)
	}
	flags := json.DontCopyRawMessage
	if options.RefusesUnknownFields {
		flags |= json.DisallowUnknownFields
	}
	rest, err := json.Parse(data, destination, flags)
	if err == nil && len(rest) > 0 {
		return errors.New("data follows the JSON value")
	}
	return err
}
