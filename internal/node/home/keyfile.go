package home

import (
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"marlowe.example/marrow/internal/base/crypto/bls"
	"marlowe.example/marrow/internal/base/crypto/ed25519"
	"marlowe.example/marrow/internal/base/hextext"
	"marlowe.example/marrow/internal/base/strictjson"
)

// The versions of a key file differ only in their encryption. An unencrypted key has version 1.
const (
	keyFileVersion1 = 1
	keyFileVersion2 = 2
)

var decryptersByVersion = map[int]func(encrypted []byte, passphrase string) ([]byte, error){
	keyFileVersion1: decryptVersion1Secret,
	keyFileVersion2: decryptSecret,
}

// The values of KeyFile.Scheme.
const (
	SchemeEd25519 = "ed25519"
	SchemeX25519  = "x25519"
	SchemeBLS     = "bls12-381"
)

// KeyFile is the JSON form of a key. Its public key is readable without the passphrase.
type KeyFile struct {
	Version   int    `json:"version"`
	Scheme    string `json:"scheme"`
	PublicKey string `json:"public_key"`
	// SecretKey is the Ed25519 seed, the X25519 private key or the BLS scalar, in hexadecimal.
	SecretKey string `json:"secret_key,omitempty"`
	// EncryptedSecretKey is SecretKey under a passphrase.
	EncryptedSecretKey []byte `json:"encrypted_secret_key,omitempty"`
}

// ParseKeyFile decodes a key file without decrypting it.
func ParseKeyFile(data []byte) (*KeyFile, error) {
	file := new(KeyFile)
	if err := strictjson.Decode(data, file); err != nil {
		return nil, fmt.Errorf("not a key file: %w", err)
	}
	if decryptersByVersion[file.Version] == nil {
		return nil, fmt.Errorf("key file version is %d, expected %d or %d", file.Version, keyFileVersion1, keyFileVersion2)
	}
	if (file.SecretKey == "") == (len(file.EncryptedSecretKey) == 0) {
		return nil, errors.New("key file needs exactly one of secret_key and encrypted_secret_key")
	}
	return file, nil
}

// CheckKeyFile returns the public key of the Ed25519 or BLS key file at path. It needs no passphrase,
// so it compares only an unencrypted secret with that key.
func CheckKeyFile(path, scheme string) (publicKey string, _ error) {
	file, err := ParseFile(path, ParseKeyFile)
	switch {
	case err != nil:
		return "", err
	case file.Scheme != scheme:
		err = fmt.Errorf("%s: key scheme is %q, expected %q", path, file.Scheme, scheme)
	case file.SecretKey == "":
	case scheme == SchemeBLS:
		_, err = ReadValidatorKey(path)
	default:
		_, err = ReadSigningKey(path)
	}
	return file.PublicKey, err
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
	return writeKey(path, SchemeEd25519, key.PublicKey().String(), key.Seed(), passphrase)
}

// WriteValidatorKey creates a BLS key file, encrypted unless passphrase is empty.
func WriteValidatorKey(path string, key *bls.SecretKey, passphrase string) error {
	return writeKey(path, SchemeBLS, key.PublicKey().String(), key.Bytes(), passphrase)
}

func readKey[Key interface{ PublicKey() Public }, Public fmt.Stringer](path, scheme string, derive func([32]byte) (Key, error)) (Key, error) {
	var key, none Key
	err := readSecret(path, []string{scheme}, func(_ string, secret [32]byte) (_ string, err error) {
		if key, err = derive(secret); err != nil {
			return "", err
		}
		return key.PublicKey().String(), nil
	})
	if err != nil {
		return none, err
	}
	return key, nil
}

// readSecret passes the secret of a file with one of schemes to derive, which returns its public key.
func readSecret(path string, schemes []string, derive func(scheme string, secret [32]byte) (string, error)) error {
	if err := checkPrivate(path); err != nil {
		return err
	}
	_, err := ParseFile(path, func(data []byte) (*KeyFile, error) {
		file, err := ParseKeyFile(data)
		switch {
		case err != nil:
			return nil, err
		case slices.Contains(schemes, file.Scheme):
		case file.Scheme == SchemeX25519:
			return nil, errors.New("it is a decryption key, which cannot sign")
		default:
			return nil, fmt.Errorf("key scheme is %q, expected %q", file.Scheme, schemes[0])
		}
		secret, err := file.decodeSecret(path)
		if err != nil {
			return nil, fmt.Errorf("secret key: %w", err)
		}
		publicKey, err := derive(file.Scheme, secret)
		if err == nil && publicKey != file.PublicKey {
			err = errors.New("secret key does not match public_key")
		}
		return file, err
	})
	return err
}

func (f *KeyFile) decodeSecret(path string) (secret [32]byte, err error) {
	text := []byte(f.SecretKey)
	if len(text) == 0 {
		passphrase, err := ReadPassphrase("Passphrase for " + path)
		if err != nil {
			return secret, err
		}
		if text, err = decryptersByVersion[f.Version](f.EncryptedSecretKey, passphrase); err != nil {
			return secret, fmt.Errorf("wrong passphrase or damaged file: %w", err)
		}
	}
	err = hextext.Unmarshal(secret[:], text)
	return secret, err
}

func writeKey(path, scheme, publicKey string, secret [32]byte, passphrase string) error {
	file := KeyFile{Version: keyFileVersion1, Scheme: scheme, PublicKey: publicKey, SecretKey: fmt.Sprintf("%x", secret)}
	if passphrase != "" {
		encrypted, err := encryptSecret(file.SecretKey, passphrase)
		if err != nil {
			return err
		}
		file.Version, file.SecretKey, file.EncryptedSecretKey = keyFileVersion2, "", encrypted
	}
	data, err := json.MarshalIndent(file, "", "  ")
	if err != nil {
		return err
	}
	return WritePrivateFile(path, append(data, '\n'))
}

// EncryptKeyFile creates newPath with the key in path, encrypted in the current format.
func EncryptKeyFile(path, newPath string, readNewPassphrase func() (string, error)) error {
	file, err := ParseFile(path, ParseKeyFile)
	if err != nil {
		return err
	}
	secret, err := file.decodeSecret(path)
	if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	passphrase, err := readNewPassphrase()
	if err != nil {
		return err
	}
	return writeKey(newPath, file.Scheme, file.PublicKey, secret, passphrase)
}
