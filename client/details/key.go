package details

import (
	"crypto/ecdh"
	"crypto/hpke"
	"errors"
	"fmt"

	"github.com/oasisprotocol/curve25519-voi/primitives/x25519"

	"marlowe.example/marrow/internal/base/crypto/ed25519"
	"marlowe.example/marrow/types"
)

// Key decrypts the details that are encrypted to its PublicKey.
type Key struct {
	publicKey types.PublicKey
	exchanger ecdh.KeyExchanger
	// signingKey is set for an owner's or a holder's key, which can open key handovers.
	signingKey *types.PrivateKey
}

// NewKey returns the decryption key for an X25519 key: an *ecdh.PrivateKey, or a key in a hardware module.
func NewKey(exchanger ecdh.KeyExchanger) (*Key, error) {
	publicKey, err := ed25519.ConvertX25519Key(exchanger.PublicKey())
	if err != nil {
		return nil, err
	}
	return &Key{publicKey: publicKey, exchanger: exchanger}, nil
}

// ConvertSigningKey returns the decryption key that an owner's or a holder's key implies.
func ConvertSigningKey(key *types.PrivateKey) *Key {
	// NewPrivateKey accepts any 32 bytes.
	exchanger, _ := ecdh.X25519().NewPrivateKey(x25519.EdPrivateKeyToX25519([]byte(key.Standard())))
	return &Key{publicKey: key.PublicKey(), exchanger: exchanger, signingKey: key}
}

// PublicKey returns the key that a member registers, and that NewEncrypter takes. Like every reader, it is an Edwards point.
func (k *Key) PublicKey() types.PublicKey { return k.publicKey }

// openContentKey returns ErrKeyUnavailable if the exchanger fails, and otherwise ErrUndecryptable.
func (k *Key) openContentKey(sealedKey []byte) ([]byte, error) {
	exchanger := k.exchanger
	if _, isInMemory := exchanger.(*ecdh.PrivateKey); !isInMemory {
		exchanger = externalExchanger{exchanger}
	}
	recipient, err := hpke.NewDHKEMPrivateKey(exchanger)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrKeyUnavailable, err)
	}
	contentKey, err := hpke.Open(recipient, hpke.HKDFSHA256(), hpke.AES256GCM(), hpkeInfo, sealedKey)
	if err != nil && !errors.Is(err, ErrKeyUnavailable) {
		return nil, ErrUndecryptable
	}
	return contentKey, err
}

// externalExchanger passes on only valid points, so that no payer can cause a failure that looks like the device's.
type externalExchanger struct{ ecdh.KeyExchanger }

func (e externalExchanger) ECDH(remote *ecdh.PublicKey) ([]byte, error) {
	if _, err := ed25519.ConvertX25519Key(remote); err != nil {
		return nil, err
	}
	secret, err := e.KeyExchanger.ECDH(remote)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrKeyUnavailable, err)
	}
	return secret, nil
}
