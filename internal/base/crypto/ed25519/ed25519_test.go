package ed25519

import (
	"bytes"
	standard "crypto/ed25519"
	"encoding/json"
	"strings"
	"testing"
)

func TestKeysAndSignaturesMatchStandardLibrary(t *testing.T) {
	for index, signed := range signMessages(20, func(index int) int { return index }) {
		private := deriveKey(index)
		seed := private.Seed()
		expected := standard.NewKeyFromSeed(seed[:])
		if !expected.Equal(private.Standard()) || !standard.PublicKey(signed.key[:]).Equal(expected.Public()) {
			t.Fatalf("key %d differs from the standard library's", index)
		}
		if !bytes.Equal(signed.signature[:], standard.Sign(expected, signed.message)) {
			t.Fatalf("signature %d differs from the standard library's", index)
		}
	}
}

func TestGenerateKeyReadsTheSeed(t *testing.T) {
	seed := [32]byte{1, 2, 3}
	if private, err := GenerateKey(bytes.NewReader(seed[:])); err != nil || private.Seed() != seed {
		t.Errorf("GenerateKey did not use the seed from its reader: %v", err)
	}
	if _, err := GenerateKey(bytes.NewReader(seed[:31])); err == nil {
		t.Error("GenerateKey accepted a 31-byte seed")
	}
	first, second := mustSucceed(GenerateKey(nil)), mustSucceed(GenerateKey(nil))
	if first.Seed() == second.Seed() {
		t.Error("GenerateKey(nil) returned the same key twice")
	}
}

func TestTextRoundTrip(t *testing.T) {
	type document struct {
		Key       PublicKey
		Signature Signature
	}
	expected := document{deriveKey(0).PublicKey(), deriveKey(0).SignMessage(nil)}
	text := mustSucceed(json.Marshal(expected))
	if string(text) != `{"Key":"`+expected.Key.String()+`","Signature":"`+expected.Signature.String()+`"}` {
		t.Errorf("unexpected JSON %s", text)
	}
	var actual document
	if err := json.Unmarshal(text, &actual); err != nil || actual != expected {
		t.Errorf("decoded %v, expected %v: %v", actual, expected, err)
	}
	if actual.Key.UnmarshalText([]byte("00")) == nil || actual.Signature.UnmarshalText([]byte("00")) == nil {
		t.Error("UnmarshalText accepted one byte")
	}
}

func TestValidateKey(t *testing.T) {
	if err := ValidateKey(deriveKey(0).PublicKey()); err != nil {
		t.Error(err)
	}
	nonCanonical := PublicKey(bytes.Repeat([]byte{0xff}, 32))
	nonCanonical[0] = 0xed + 3 // y = p + 3
	for key, expected := range map[PublicKey]string{
		notAPoint:    "not a point",
		{}:           "small order",
		{1}:          "small order",
		nonCanonical: "not canonical",
	} {
		if err := ValidateKey(key); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("ValidateKey(%s) = %v, expected %q", key, err, expected)
		}
	}
}
