package pkcs11

import (
	"bytes"
	"crypto"
	"crypto/ecdh"
	standard "crypto/ed25519"
	"crypto/rand"
	"errors"
	"fmt"
	"io"

	"marlowe.example/marrow/internal/base/crypto/ed25519"
)

// sharedSecretBytes is the length of an X25519 result.
const sharedSecretBytes = 32

// Signer is a crypto.Signer with an Ed25519 key in a token.
type Signer struct{ key *Key }

// NewSigner fails unless key is an Ed25519 key.
func NewSigner(key *Key) (*Signer, error) {
	if key.Curve() != CurveEd25519 {
		return nil, fmt.Errorf("%v is a decryption key, which cannot sign", key)
	}
	if err := ed25519.ValidateKey(key.description.PublicKey); err != nil {
		return nil, fmt.Errorf("%v: %w", key, err)
	}
	return &Signer{key}, nil
}

// PublicKey returns the key that verifies every result of Sign.
func (s *Signer) PublicKey() ed25519.PublicKey { return s.key.description.PublicKey }

// Public implements crypto.Signer.
func (s *Signer) Public() crypto.PublicKey {
	return standard.PublicKey(bytes.Clone(s.key.description.PublicKey[:]))
}

// Sign implements crypto.Signer. It withholds a wrong signature: that of a faulty token can reveal the private key.
func (s *Signer) Sign(_ io.Reader, message []byte, options crypto.SignerOpts) ([]byte, error) {
	if options != crypto.Hash(0) {
		return nil, errors.New("a token signs only with pure Ed25519")
	}
	return s.key.useKey("Sign", message, func(signature []byte) error {
		if len(signature) != len(ed25519.Signature{}) || !ed25519.Verify(s.PublicKey(), message, ed25519.Signature(signature)) {
			return fmt.Errorf("the token's signature is invalid for its public key %v", s.PublicKey())
		}
		return nil
	})
}

// Exchanger is an ecdh.KeyExchanger with an X25519 key in a token.
type Exchanger struct {
	key       *Key
	publicKey *ecdh.PublicKey
}

// NewExchanger fails unless key is an X25519 key whose results match its public key. Later results cannot be checked.
func NewExchanger(key *Key) (*Exchanger, error) {
	if key.Curve() != CurveX25519 {
		return nil, fmt.Errorf("%v is a signing key, with which a token cannot decrypt: use a key from 'marrow keys generate --decryption'", key)
	}
	publicKey, publicKeyErr := ecdh.X25519().NewPublicKey(key.description.PublicKey[:])
	ephemeral, err := ecdh.X25519().GenerateKey(rand.Reader)
	if err = errors.Join(err, publicKeyErr); err != nil {
		return nil, err
	}
	expected, err := ephemeral.ECDH(publicKey)
	if err != nil {
		return nil, fmt.Errorf("%v: %w", key, err)
	}
	exchanger := &Exchanger{key, publicKey}
	actual, err := exchanger.ECDH(ephemeral.PublicKey())
	if err != nil {
		return nil, err
	}
	if !bytes.Equal(actual, expected) {
		return nil, fmt.Errorf("%v: the token's private key does not match its public key", key)
	}
	return exchanger, nil
}

// PublicKey implements ecdh.KeyExchanger.
func (e *Exchanger) PublicKey() *ecdh.PublicKey { return e.publicKey }

// Curve implements ecdh.KeyExchanger.
func (e *Exchanger) Curve() ecdh.Curve { return ecdh.X25519() }

// ECDH implements ecdh.KeyExchanger.
func (e *Exchanger) ECDH(remote *ecdh.PublicKey) ([]byte, error) {
	return e.key.useKey("DeriveSecret", remote.Bytes(), func(secret []byte) error {
		if len(secret) != sharedSecretBytes {
			return fmt.Errorf("the token's shared secret has %d bytes, expected %d", len(secret), sharedSecretBytes)
		}
		return nil
	})
}
