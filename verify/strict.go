package verify

import (
	"bytes"
	"encoding/json"
	"fmt"
	"maps"
	"slices"

	"github.com/go-json-experiment/json/jsontext"

	"marlowe.example/marrow/internal/base/strictjson"
)

// MaxDocumentBytes bounds a document. It holds about 30,000 era proofs.
const MaxDocumentBytes = 128 << 20

// DecodeStrict decodes data into document, and fails unless data shows exactly
// the decoded value. encoding/json alone accepts unknown, missing, duplicate
// and differently-cased keys, with which a file could show a reader one value
// and the verifier another. Whitespace, key order and string escapes are free.
func DecodeStrict(data []byte, document any) error {
	if err := checkSize(data); err != nil {
		return err
	}
	if err := strictjson.CheckShape(data, document); err != nil {
		return fmt.Errorf("decode document: %w", err)
	}
	if err := json.Unmarshal(data, document); err != nil {
		return fmt.Errorf("decode document: %w", err)
	}
	canonical, err := json.Marshal(document)
	if err != nil {
		return err
	}
	if compact := jsontext.Value(bytes.Clone(data)); compact.Compact() == nil && bytes.Equal(compact, canonical) {
		return nil
	}
	var expected any
	if err := newNumberDecoder(canonical).Decode(&expected); err != nil {
		return err
	}
	return matchValue(newNumberDecoder(data), expected, "$")
}

func checkSize(data []byte) error {
	if len(data) > MaxDocumentBytes {
		return fmt.Errorf("document has %d bytes, the limit is %d", len(data), MaxDocumentBytes)
	}
	return nil
}

func newNumberDecoder(data []byte) *json.Decoder {
	decoder := json.NewDecoder(bytes.NewReader(data))
	decoder.UseNumber()
	return decoder
}

// matchValue consumes one value from input and compares it with expected.
func matchValue(input *json.Decoder, expected any, path string) error {
	token, err := input.Token()
	if err != nil {
		return err
	}
	switch expected := expected.(type) {
	case map[string]any:
		if token == json.Delim('{') {
			return matchMembers(input, expected, path)
		}
	case []any:
		if token == json.Delim('[') {
			return matchElements(input, expected, path)
		}
	default:
		if token == expected {
			return nil
		}
	}
	return fmt.Errorf("value at %s is repeated or not in canonical form", path)
}

func matchMembers(input *json.Decoder, expected map[string]any, path string) error {
	for input.More() {
		token, err := input.Token()
		if err != nil {
			return err
		}
		key, _ := token.(string)
		value, isExpected := expected[key]
		if !isExpected {
			return fmt.Errorf("key %.64q at %s is unknown, repeated, or has an empty value that must be omitted", key, path)
		}
		delete(expected, key)
		if err := matchValue(input, value, path+"."+key); err != nil {
			return err
		}
	}
	if len(expected) > 0 {
		return fmt.Errorf("keys %q are missing at %s", slices.Sorted(maps.Keys(expected)), path)
	}
	return matchValue(input, json.Delim('}'), path)
}

func matchElements(input *json.Decoder, expected []any, path string) error {
	for index, element := range expected {
		if err := matchValue(input, element, fmt.Sprintf("%s[%d]", path, index)); err != nil {
			return err
		}
	}
	return matchValue(input, json.Delim(']'), path)
}
