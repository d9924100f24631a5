// Package types defines Marrow's data: links and the conflict rule, quorums,
// blocks, transactions, evidence, proofs, and their canonical encodings.
package types

import (
	"crypto/sha256"
	"encoding/hex"

	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/internal/base/hextext"
)

// Hash is a SHA-256 digest. Its text form is hexadecimal.
type Hash [32]byte

func (h Hash) String() string { return hex.EncodeToString(h[:]) }

// MarshalText implements encoding.TextMarshaler.
func (h Hash) MarshalText() ([]byte, error) { return hextext.Marshal(h[:]) }

// UnmarshalText implements encoding.TextUnmarshaler.
func (h *Hash) UnmarshalText(text []byte) error { return hextext.Unmarshal(h[:], text) }

// Code defines the binary layout.
func (h *Hash) Code(c *codec.Coder) { c.Fixed(h[:]) }

// EncodeInDomain returns "marrow/1/" + domain + "\x00" followed by the encoded
// values. Hashed and signed messages use it, so that no two kinds collide.
func EncodeInDomain(domain string, values ...codec.Value) []byte {
	const typicalMessageBytes = 384
	output := append(make([]byte, 0, typicalMessageBytes), "marrow/1/"...)
	return codec.Append(append(append(output, domain...), 0), values...)
}

// HashInDomain returns the SHA-256 digest of EncodeInDomain.
func HashInDomain(domain string, values ...codec.Value) Hash {
	return sha256.Sum256(EncodeInDomain(domain, values...))
}
