// Package tomlfile decodes TOML strictly, with errors that name the line and key.
package tomlfile

import (
	"bytes"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/pelletier/go-toml/v2"
)

// Duration is text such as "1.5s". It is a struct so that a bare number, which
// has no unit, is an error.
type Duration struct{ time.Duration }

// MarshalText implements encoding.TextMarshaler.
func (d Duration) MarshalText() ([]byte, error) { return []byte(d.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (d *Duration) UnmarshalText(text []byte) (err error) {
	d.Duration, err = time.ParseDuration(string(text))
	return err
}

// Decode fills destination from data. Unknown keys are errors.
func Decode(data []byte, destination any) error {
	err := toml.NewDecoder(bytes.NewReader(data)).DisallowUnknownFields().Decode(destination)
	if unknown, isUnknown := errors.AsType[*toml.StrictMissingError](err); isUnknown {
		line, _ := unknown.Errors[0].Position()
		return fmt.Errorf("line %d: unknown key %q", line, strings.Join(unknown.Errors[0].Key(), "."))
	}
	if invalid, isInvalid := errors.AsType[*toml.DecodeError](err); isInvalid {
		line, _ := invalid.Position()
		return fmt.Errorf("line %d: %w", line, err)
	}
	return err
}
