package types

import (
	"crypto"
	standard "crypto/ed25519"
	"crypto/rand"
	"fmt"

	"marlowe.example/marrow/internal/base/crypto/ed25519"
)

type (
	// PrivateKey is an Ed25519 signing key: an owner, payment or transport key. It is a crypto.Signer.
	PrivateKey = ed25519.PrivateKey
	// PublicKey is an Ed25519 public key. Its text form is hexadecimal.
	PublicKey = ed25519.PublicKey
	// Signature is an Ed25519 signature. Its text form is hexadecimal.
	Signature = ed25519.Signature
)

// Signer is an Ed25519 key that is safe for concurrent use: a *PrivateKey, or a key in a hardware module, whose Sign can fail.
type Signer interface {
	crypto.Signer
	PublicKey() PublicKey
}

// GenerateKey returns a new key from the operating system's random source.
func GenerateKey() (*PrivateKey, error) { return ed25519.GenerateKey(nil) }

// NewKeyFromSeed derives a key from an RFC 8032 seed.
func NewKeyFromSeed(seed [32]byte) *PrivateKey { return ed25519.NewKeyFromSeed(seed) }

// GetPublicKey returns the key of signer, which must be an Ed25519 key.
func GetPublicKey(signer crypto.Signer) (PublicKey, error) {
	if key, _ := signer.Public().(standard.PublicKey); len(key) == len(PublicKey{}) {
		return PublicKey(key), nil
	}
	return PublicKey{}, fmt.Errorf("signer has a public key of type %T, expected an ed25519.PublicKey of %d bytes", signer.Public(), len(PublicKey{}))
}

// SignMessage returns the Ed25519 signature of message.
func SignMessage(signer crypto.Signer, message []byte) (Signature, error) {
	signature, err := signer.Sign(rand.Reader, message, crypto.Hash(0))
	if err != nil {
		return Signature{}, fmt.Errorf("sign: %w", err)
	}
	if len(signature) != len(Signature{}) {
		return Signature{}, fmt.Errorf("signer returned %d bytes, expected an Ed25519 signature of %d", len(signature), len(Signature{}))
	}
	return Signature(signature), nil
}
