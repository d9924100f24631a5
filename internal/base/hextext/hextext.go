// Package hextext implements the text form of fixed-size byte values.
package hextext

import (
	"encoding/hex"
	"fmt"
)

// Marshal returns value as lowercase hexadecimal text.
func Marshal(value []byte) ([]byte, error) {
	return hex.AppendEncode(nil, value), nil
}

// Unmarshal decodes text, which must fill destination exactly.
func Unmarshal(destination, text []byte) error {
	if expected := hex.EncodedLen(len(destination)); len(text) != expected {
		return fmt.Errorf("expected %d hexadecimal digits, got %d", expected, len(text))
	}
	_, err := hex.Decode(destination, text)
	return err
}
