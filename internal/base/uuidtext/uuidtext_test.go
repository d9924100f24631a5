package uuidtext

import (
	"bytes"
	"encoding/hex"
	"regexp"
	"strings"
	"testing"
)

// The groups are valid text in lowercase and in uppercase.
var validPattern = regexp.MustCompile(`^(?:([0-9a-f]{32}|[0-9a-f]{8}(?:-[0-9a-f]{4}){3}-[0-9a-f]{12})|` +
	`([0-9A-F]{32}|[0-9A-F]{8}(?:-[0-9A-F]{4}){3}-[0-9A-F]{12}))$`)

func checkText(t *testing.T, text []byte) {
	var packed [PackedBytes]byte
	form, isValid := Pack(&packed, text)
	match := validPattern.FindSubmatch(text)
	if isValid != (match != nil) {
		t.Fatalf("validity of %q is %t, expected the opposite", text, isValid)
	} else if !isValid {
		return
	}
	expected, _ := hex.DecodeString(strings.ReplaceAll(string(text), "-", ""))
	if !bytes.Equal(packed[:], expected) || (form&UpperCase != 0) != (match[2] != nil) {
		t.Fatalf("%q is packed to %x in form %d", text, packed, form)
	}
	if restored := Append([]byte("x"), &packed, form); string(restored) != "x"+string(text) {
		t.Fatalf("%q is restored to %q after an x", text, restored)
	}
}

func TestEveryByteAtEveryOffset(t *testing.T) {
	const uuid = "0123abcd-ef45-6789-fedc-ba9876543210"
	for _, grouped := range []string{uuid, strings.ToUpper(uuid), "01234567-8901-2345-6789-012345678901"} {
		for _, original := range []string{grouped, strings.ReplaceAll(grouped, "-", "")} {
			for offset := range original {
				text := []byte(original)
				checkText(t, text[:offset])
				for value := range 256 {
					text[offset] = byte(value)
					checkText(t, text)
				}
			}
		}
	}
}
