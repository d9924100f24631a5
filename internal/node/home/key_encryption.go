package home

import (
	"bytes"
	"crypto/cipher"
	"crypto/rand"
	"errors"
	"io"
	"runtime/debug"

	"filippo.io/age"
	"golang.org/x/crypto/argon2"
	"golang.org/x/crypto/chacha20poly1305"
)

// The Argon2id parameters are the second recommended option of RFC 9106.
const (
	argonPassCount = 3
	argonMemoryKiB = 64 << 10
	argonLaneCount = 4
	saltBytes      = 16
)

// zeroNonce is safe because each salt gives a key that encrypts one message.
var zeroNonce [chacha20poly1305.NonceSize]byte

func deriveCipher(passphrase string, salt []byte) (cipher.AEAD, error) {
	// Otherwise the next key's memory adds to this one's, and the heap's goal stays as high.
	defer debug.FreeOSMemory()
	return chacha20poly1305.New(argon2.IDKey([]byte(passphrase), salt, argonPassCount, argonMemoryKiB, argonLaneCount, chacha20poly1305.KeySize))
}

// encryptSecret returns the salt, followed by the ciphertext.
func encryptSecret(secret, passphrase string) ([]byte, error) {
	salt := make([]byte, saltBytes)
	_, _ = rand.Read(salt) // It never fails.
	aead, err := deriveCipher(passphrase, salt)
	if err != nil {
		return nil, err
	}
	return aead.Seal(salt, zeroNonce[:], []byte(secret), nil), nil
}

func decryptSecret(encrypted []byte, passphrase string) ([]byte, error) {
	if len(encrypted) < saltBytes {
		return nil, errors.New("encrypted_secret_key has no salt")
	}
	aead, err := deriveCipher(passphrase, encrypted[:saltBytes])
	if err != nil {
		return nil, err
	}
	return aead.Open(nil, zeroNonce[:], encrypted[saltBytes:], nil)
}

// decryptVersion1Secret opens an age file, whose scrypt takes 256 MiB.
func decryptVersion1Secret(encrypted []byte, passphrase string) ([]byte, error) {
	defer debug.FreeOSMemory()
	identity, err := age.NewScryptIdentity(passphrase)
	if err != nil {
		return nil, err
	}
	secret, err := age.Decrypt(bytes.NewReader(encrypted), identity)
	if err != nil {
		return nil, err
	}
	return io.ReadAll(secret)
}
