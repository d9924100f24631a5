// Package ed25519 signs and verifies Ed25519 signatures under the ZIP-215 rules, which make single
// verification (Verify) and batch verification (Batch, Stream) accept exactly the same signatures.
package ed25519

import (
	"encoding/hex"
	"errors"

	"github.com/oasisprotocol/curve25519-voi/curve"
	voi "github.com/oasisprotocol/curve25519-voi/primitives/ed25519"

	"marlowe.example/marrow/internal/base/hextext"
)

// PublicKey is the encoding of a curve point. Its text form is hexadecimal.
type PublicKey [32]byte

// Signature is the encoding of the point R followed by the scalar S. Its text form is hexadecimal.
type Signature [64]byte

// String returns the key in hexadecimal.
func (key PublicKey) String() string { return hex.EncodeToString(key[:]) }

// MarshalText implements encoding.TextMarshaler.
func (key PublicKey) MarshalText() ([]byte, error) { return hextext.Marshal(key[:]) }

// UnmarshalText implements encoding.TextUnmarshaler.
func (key *PublicKey) UnmarshalText(text []byte) error { return hextext.Unmarshal(key[:], text) }

// String returns the signature in hexadecimal.
func (signature Signature) String() string { return hex.EncodeToString(signature[:]) }

// MarshalText implements encoding.TextMarshaler.
func (signature Signature) MarshalText() ([]byte, error) { return hextext.Marshal(signature[:]) }

// UnmarshalText implements encoding.TextUnmarshaler.
func (signature *Signature) UnmarshalText(text []byte) error {
	return hextext.Unmarshal(signature[:], text)
}

var zip215Options = &voi.Options{Verify: voi.VerifyOptionsZIP_215}

// Verify reports whether signature is valid for message under key.
func Verify(key PublicKey, message []byte, signature Signature) bool {
	return voi.VerifyWithOptions(key[:], message, signature[:], zip215Options)
}

// HasPrimeOrder reports whether key is a multiple of the base point, as the public key of every private key is.
func HasPrimeOrder(key PublicKey) bool {
	var point curve.EdwardsPoint
	return decodePoint(&point, key) && point.IsTorsionFree()
}

// ValidateKey returns an error if key must not be registered. Verification accepts small-order keys,
// for which anybody can sign, and non-canonical encodings, which give one point two names.
func ValidateKey(key PublicKey) error {
	var point curve.EdwardsPoint
	if !decodePoint(&point, key) {
		return errors.New("ed25519: public key is not a point on the curve")
	}
	if point.IsSmallOrder() {
		return errors.New("ed25519: public key has small order")
	}
	if encoding := curve.CompressedEdwardsY(key); !encoding.IsCanonicalVartime() {
		return errors.New("ed25519: public key encoding is not canonical")
	}
	return nil
}
