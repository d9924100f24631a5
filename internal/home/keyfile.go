package home

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"

	"filippo.io/age"

	"marlowe.example/marrow/internal/base/strictjson"
	"marlowe.example/marrow/internal/crypto/bls"
	"marlowe.example/marrow/internal/crypto/ed25519"
	"marlowe.example/marrow/internal/hextext"
)

const keyFileVersion = 1

// scryptWorkFactor is age's default, which takes about a second. Tests lower it.
var scryptWorkFactor = 18

// The values of KeyFile.Scheme.
const (
	SchemeEd25519 = "ed25519"
	SchemeBLS     = "bls12-381"
)

// KeyFile is the JSON form of a key. Its public key is readable without the passphrase.
type KeyFile struct {
	Version   int    `json:"version"`
	Scheme    string `json:"scheme"`
	PublicKey string `json:"public_key"`
	// SecretKey is the Ed25519 seed or the BLS scalar, in hexadecimal.
	SecretKey string `json:"secret_key,omitempty"`
	// EncryptedSecretKey is SecretKey as an age file with a passphrase recipient.
	EncryptedSecretKey []byte `json:"encrypted_secret_key,omitempty"`
}

// ParseKeyFile decodes a key file without decrypting it.
func ParseKeyFile(data []byte) (*KeyFile, error) {
	file := new(KeyFile)
	if err := strictjson.Decode(data, file); err != nil {
		return nil, fmt.Errorf("not a key file: %w", err)
	}
	if file.Version != keyFileVersion {
		return nil, fmt.Errorf("key file version is %d, expected %d", file.Version, keyFileVersion)
	}
	if (file.SecretKey == "") == (len(file.EncryptedSecretKey) == 0) {
		return nil, errors.New("key file needs exactly one of secret_key and encrypted_secret_key")
	}
	return file, nil
}

// ReadSigningKey reads an Ed25519 key: an owner, payment or transport key.
func ReadSigningKey(path string) (*ed25519.PrivateKey, error) {
	return readKey(path, SchemeEd25519, func(seed [32]byte) (*ed25519.PrivateKey, error) {
		return ed25519.NewKeyFromSeed(seed), nil
	})
}

// ReadValidatorKey reads a BLS key.
func ReadValidatorKey(path string) (*bls.SecretKey, error) {
	return readKey(path, SchemeBLS, bls.ParseSecretKey)
}

// WriteSigningKey creates an Ed25519 key file, encrypted unless passphrase is empty.
func WriteSigningKey(path string, key *ed25519.PrivateKey, passphrase string) error {
	return writeKey(path, SchemeEd25519, key.PublicKey(), key.Seed(), passphrase)
}

// WriteValidatorKey creates a BLS key file, encrypted unless passphrase is empty.
func WriteValidatorKey(path string, key *bls.SecretKey, passphrase string) error {
	return writeKey(path, SchemeBLS, key.PublicKey(), key.Bytes(), passphrase)
}

func readKey[Key interface{ PublicKey() Public }, Public fmt.Stringer](path, scheme string, derive func([32]byte) (Key, error)) (Key, error) {
	var none Key
	if err := checkPrivate(path); err != nil {
		return none, err
	}
	return ParseFile(path, func(data []byte) (Key, error) {
		file, err := ParseKeyFile(data)
		if err != nil {
			return none, err
		}
		if file.Scheme != scheme {
			return none, fmt.Errorf("key scheme is %q, expected %q", file.Scheme, scheme)
		}
		secret, err := file.decodeSecret(path)
		if err != nil {
			return none, fmt.Errorf("secret key: %w", err)
		}
		key, err := derive(secret)
		if err == nil && key.PublicKey().String() != file.PublicKey {
			return none, errors.New("secret key does not match public_key")
		}
		return key, err
	})
}

func (f *KeyFile) decodeSecret(path string) (secret [32]byte, err error) {
	text := []byte(f.SecretKey)
	if len(text) == 0 {
		passphrase, err := ReadPassphrase("Passphrase for " + path)
		if err != nil {
			return secret, err
		}
		if text, err = decryptSecret(f.EncryptedSecretKey, passphrase); err != nil {
			return secret, err
		}
	}
	err = hextext.Unmarshal(secret[:], text)
	return secret, err
}

func writeKey(path, scheme string, publicKey fmt.Stringer, secret [32]byte, passphrase string) error {
	file := KeyFile{Version: keyFileVersion, Scheme: scheme, PublicKey: publicKey.String(), SecretKey: fmt.Sprintf("%x", secret)}
	if passphrase != "" {
		encrypted, err := encryptSecret(file.SecretKey, passphrase)
		if err != nil {
			return err
		}
		file.SecretKey, file.EncryptedSecretKey = "", encrypted
	}
	data, err := json.MarshalIndent(file, "", "  ")
	if err != nil {
		return err
	}
	return WritePrivateFile(path, append(data, '\n'))
}

func encryptSecret(secret, passphrase string) ([]byte, error) {
	recipient, err := age.NewScryptRecipient(passphrase)
	if err != nil {
		return nil, err
	}
	recipient.SetWorkFactor(scryptWorkFactor)
	encrypted, err := age.EncryptReader(bytes.NewBufferString(secret), recipient)
	if err != nil {
		return nil, err
	}
	return io.ReadAll(encrypted)
}

func decryptSecret(encrypted []byte, passphrase string) ([]byte, error) {
	identity, err := age.NewScryptIdentity(passphrase)
	if err != nil {
		return nil, err
	}
	secret, err := age.Decrypt(bytes.NewReader(encrypted), identity)
	if err != nil {
		return nil, fmt.Errorf("wrong passphrase or damaged file: %w", err)
	}
	return io.ReadAll(secret)
}
