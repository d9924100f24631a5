// Package strictjson decodes the JSON that users supply, and drops none of it.
package strictjson

import (
	"bytes"
	"errors"
	"fmt"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	jsonv1 "github.com/go-json-experiment/json/v1"
)

var options = json.JoinOptions(json.RejectUnknownMembers(true), jsonv1.FormatDurationAsNano(true))

// Decode fills destination from data. Unlike encoding/json, it refuses duplicate,
// unknown and differently-cased keys and invalid UTF-8. Its errors name the line.
func Decode(data []byte, destination any) error {
	err := json.Unmarshal(data, destination, options)
	if err == nil {
		return nil
	}
	var offset int64
	var pointer jsontext.Pointer
	if semantic, ok := errors.AsType[*json.SemanticError](err); ok {
		offset, pointer = semantic.ByteOffset, semantic.JSONPointer
	} else if syntactic, ok := errors.AsType[*jsontext.SyntacticError](err); ok {
		offset, pointer = syntactic.ByteOffset, syntactic.JSONPointer
	}
	switch {
	case errors.Is(err, jsontext.ErrDuplicateName):
		err = fmt.Errorf("duplicate field %.64q", pointer.LastToken())
	case errors.Is(err, json.ErrUnknownName):
		err = fmt.Errorf("unknown field %.64q", pointer.LastToken())
	}
	lineNumber := 1 + bytes.Count(data[:min(offset, int64(len(data)))], []byte("\n"))
	return fmt.Errorf("line %d: %w", lineNumber, err)
}
