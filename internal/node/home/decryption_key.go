package home

import (
	"crypto/ecdh"

	"marlowe.example/marrow/internal/base/crypto/ed25519"
)

// ReadDecryptionKey reads an X25519 key, or else an Ed25519 key, which implies one. It reads path once, so that may be a pipe.
func ReadDecryptionKey(path string) (exchanger *ecdh.PrivateKey, signingKey *ed25519.PrivateKey, _ error) {
	err := readSecret(path, []string{SchemeX25519, SchemeEd25519}, func(scheme string, secret [32]byte) (string, error) {
		if scheme == SchemeEd25519 {
			signingKey = ed25519.NewKeyFromSeed(secret)
			return signingKey.PublicKey().String(), nil
		}
		var err error
		if exchanger, err = ecdh.X25519().NewPrivateKey(secret[:]); err != nil {
			return "", err
		}
		publicKey, err := ed25519.ConvertX25519Key(exchanger.PublicKey())
		return publicKey.String(), err
	})
	if err != nil {
		return nil, nil, err
	}
	return exchanger, signingKey, nil
}

// WriteDecryptionKey creates an X25519 key file, encrypted unless passphrase is empty.
func WriteDecryptionKey(path string, key *ecdh.PrivateKey, passphrase string) error {
	publicKey, err := ed25519.ConvertX25519Key(key.PublicKey())
	if err != nil {
		return err
	}
	return writeKey(path, SchemeX25519, publicKey.String(), [32]byte(key.Bytes()), passphrase)
}
