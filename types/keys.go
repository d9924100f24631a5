package types

import "marlowe.example/marrow/internal/crypto/ed25519"

type (
	// PrivateKey is an Ed25519 signing key: an owner, payment or transport key.
	PrivateKey = ed25519.PrivateKey
	// PublicKey is an Ed25519 public key. Its text form is hexadecimal.
	PublicKey = ed25519.PublicKey
	// Signature is an Ed25519 signature. Its text form is hexadecimal.
	Signature = ed25519.Signature
)

// GenerateKey returns a new key from the operating system's random source.
func GenerateKey() (*PrivateKey, error) { return ed25519.GenerateKey(nil) }

// NewKeyFromSeed derives a key from an RFC 8032 seed.
func NewKeyFromSeed(seed [32]byte) *PrivateKey { return ed25519.NewKeyFromSeed(seed) }
