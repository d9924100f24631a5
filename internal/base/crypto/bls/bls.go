// Package bls implements BLS12-381 signatures with Ethereum's proof-of-possession
// ciphersuite: public keys in G1 and signatures in G2.
package bls

import (
	"encoding/hex"

	"marlowe.example/marrow/internal/base/hextext"
)

// PublicKey is a compressed G1 point.
type PublicKey [48]byte

// Signature is a compressed G2 point: one signature or an aggregate.
type Signature [96]byte

// Share is one uncompressed signature, which can be aggregated without computing a square root.
type Share [192]byte

// Signer signs with one secret key.
type Signer interface {
	// PublicKey returns the key that verifies this signer's signatures.
	PublicKey() PublicKey
	// Sign returns the deterministic signature of message.
	Sign(message []byte) Share
	// ProvePossession signs the public key in the proof-of-possession domain.
	ProvePossession() Signature
}

// Check claims that Signature aggregates one signature of Message by each of Keys.
// Every key must have passed VerifyPossession, which excludes rogue-key attacks.
type Check struct {
	Keys      []PublicKey
	Message   []byte
	Signature Signature
}

// Scheme verifies and aggregates signatures. It is safe for concurrent use.
type Scheme interface {
	// Verify reports whether every check passes FastAggregateVerify. It is true for no checks.
	Verify(checks ...Check) bool
	// Aggregate sums one or more shares. It checks only that each share is on the
	// curve; Verify checks that the sum is in the prime-order subgroup.
	Aggregate(shares []Share) (Signature, error)
	// Combine sums one or more signatures. Like Aggregate, it omits the subgroup check.
	Combine(signatures ...Signature) (Signature, error)
	// VerifyPossession reports whether key is valid and proof is its proof of possession.
	VerifyPossession(key PublicKey, proof Signature) bool
	// VerifyPossessions is VerifyPossession for each keys[i] and proofs[i], in one batch.
	VerifyPossessions(keys []PublicKey, proofs []Signature) bool
}

// String returns the key in hexadecimal.
func (k PublicKey) String() string { return hex.EncodeToString(k[:]) }

// MarshalText encodes the key in hexadecimal.
func (k PublicKey) MarshalText() ([]byte, error) { return hextext.Marshal(k[:]) }

// UnmarshalText decodes hexadecimal text. It does not validate the point.
func (k *PublicKey) UnmarshalText(text []byte) error { return hextext.Unmarshal(k[:], text) }

// String returns the signature in hexadecimal.
func (s Signature) String() string { return hex.EncodeToString(s[:]) }

// MarshalText encodes the signature in hexadecimal.
func (s Signature) MarshalText() ([]byte, error) { return hextext.Marshal(s[:]) }

// UnmarshalText decodes hexadecimal text. It does not validate the point.
func (s *Signature) UnmarshalText(text []byte) error { return hextext.Unmarshal(s[:], text) }
