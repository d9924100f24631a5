package ed25519

import (
	"crypto"
	standard "crypto/ed25519"
	"crypto/rand"
	"fmt"
	"io"
	"slices"

	voi "github.com/oasisprotocol/curve25519-voi/primitives/ed25519"
)

// PrivateKey is a signing key. It is safe for concurrent use.
type PrivateKey struct {
	key voi.PrivateKey
}

// GenerateKey returns a key whose seed is read from random, or from crypto/rand if random is nil.
func GenerateKey(random io.Reader) (*PrivateKey, error) {
	if random == nil {
		random = rand.Reader
	}
	var seed [32]byte
	if _, err := io.ReadFull(random, seed[:]); err != nil {
		return nil, fmt.Errorf("ed25519: read seed: %w", err)
	}
	return NewKeyFromSeed(seed), nil
}

// NewKeyFromSeed derives a key from an RFC 8032 seed.
func NewKeyFromSeed(seed [32]byte) *PrivateKey {
	return &PrivateKey{key: voi.NewKeyFromSeed(seed[:])}
}

// Seed returns the RFC 8032 seed.
func (private *PrivateKey) Seed() [32]byte { return [32]byte(private.key[:32]) }

// PublicKey returns the key that verifies this key's signatures.
func (private *PrivateKey) PublicKey() PublicKey { return PublicKey(private.key[32:]) }

// SignMessage returns the deterministic RFC 8032 signature of message.
func (private *PrivateKey) SignMessage(message []byte) Signature {
	return Signature(voi.Sign(private.key, message))
}

// Public implements crypto.Signer.
func (private *PrivateKey) Public() crypto.PublicKey {
	return standard.PublicKey(slices.Clone(private.key[32:]))
}

// Sign implements crypto.Signer.
func (private *PrivateKey) Sign(_ io.Reader, message []byte, options crypto.SignerOpts) ([]byte, error) {
	if options != crypto.Hash(0) {
		return private.Standard().Sign(nil, message, options)
	}
	return voi.Sign(private.key, message), nil
}

// Standard returns a copy of the key for crypto/tls and crypto/x509.
func (private *PrivateKey) Standard() standard.PrivateKey {
	return standard.PrivateKey(slices.Clone(private.key))
}
