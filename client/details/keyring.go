package details

import (
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/hpke"
	"crypto/sha256"
	"errors"
	"slices"

	"github.com/oasisprotocol/curve25519-voi/primitives/x25519"
	"golang.org/x/crypto/chacha20poly1305"

	"marlowe.example/marrow/types"
)

const maxCachedCiphers = 4096

// The errors of Keyring.DecryptDetails.
var (
	ErrNoKey         = errors.New("the details are encrypted to other keys")
	ErrUndecryptable = errors.New("the details are malformed or belong to another transfer")
)

// Keyring decrypts details with a member's present and earlier keys. It is not safe for concurrent use.
type Keyring struct {
	keys               []*types.PrivateKey
	ciphersBySealedKey map[string]cipher.AEAD
}

// NewKeyring returns a keyring with keys, and with each earlier owner key that they
// recover from handovers, which are in ledger order.
func NewKeyring(keys []*types.PrivateKey, handovers []types.Ciphertext) *Keyring {
	keys = slices.Clone(keys)
	for _, handover := range slices.Backward(handovers) {
		for _, key := range keys {
			if previous := openKeyHandover(handover, key); previous != nil {
				keys = append(keys, previous)
				break
			}
		}
	}
	return &Keyring{keys: keys, ciphersBySealedKey: map[string]cipher.AEAD{}}
}

// DecryptDetails returns the plaintext of transfer.Details. The payer chose it, so it may be any bytes.
func (k *Keyring) DecryptDetails(transfer *types.Transfer) ([]byte, error) {
	failure := ErrNoKey
	for _, key := range k.keys {
		sealedKey, content := findStanza(transfer.Details, key.PublicKey())
		if sealedKey == "" {
			continue
		}
		failure = ErrUndecryptable
		nonce, sealed := []byte(content[:nonceBytes]), []byte(content[nonceBytes:])
		if contentCipher, err := k.openContentKey(key, sealedKey); err == nil {
			if plaintext, err := contentCipher.Open(nil, nonce, sealed, buildAssociatedData(transfer)); err == nil {
				return plaintext, nil
			}
		}
	}
	return nil, failure
}

func (k *Keyring) openContentKey(key *types.PrivateKey, sealedKey string) (cipher.AEAD, error) {
	if cached := k.ciphersBySealedKey[sealedKey]; cached != nil {
		return cached, nil
	}
	converted, err := kem.NewPrivateKey(x25519.EdPrivateKeyToX25519([]byte(key.Standard())))
	if err != nil {
		return nil, err
	}
	sealed := []byte(sealedKey)
	contentKey, err := hpke.Open(converted, hpke.HKDFSHA256(), hpke.AES256GCM(), hpkeInfo, sealed)
	if err != nil {
		return nil, err
	}
	if len(k.ciphersBySealedKey) == maxCachedCiphers {
		clear(k.ciphersBySealedKey)
	}
	contentCipher, err := newContentCipher(contentKey)
	k.ciphersBySealedKey[string(sealed)] = contentCipher // sealedKey would retain the whole details.
	return contentCipher, err
}

// newHandoverCipher derives a key that encrypts only the seed of previous, so a zero nonce is safe.
func newHandoverCipher(previous types.PublicKey, next *types.PrivateKey) (cipher.AEAD, error) {
	seed, info := next.Seed(), string(types.EncodeInDomain("key-handover"))
	key, err := hkdf.Key(sha256.New, seed[:], previous[:], info, chacha20poly1305.KeySize)
	if err != nil {
		return nil, err
	}
	return chacha20poly1305.New(key)
}

// NewKeyHandover returns the types.Operation.KeyHandover from which next recovers previous.
// It is deterministic, so a repeated operation has the same content.
func NewKeyHandover(previous, next *types.PrivateKey) (types.Ciphertext, error) {
	publicKey, seed := previous.PublicKey(), previous.Seed()
	aead, err := newHandoverCipher(publicKey, next)
	if err != nil {
		return "", err
	}
	return types.Ciphertext(aead.Seal(publicKey[:], make([]byte, nonceBytes), seed[:], nil)), nil
}

// GetHandedOverKey returns the key whose secret handover holds.
func GetHandedOverKey(handover types.Ciphertext) (previous types.PublicKey) {
	copy(previous[:], handover)
	return previous
}

// openKeyHandover returns nil unless handover is for next.
func openKeyHandover(handover types.Ciphertext, next *types.PrivateKey) *types.PrivateKey {
	previous := GetHandedOverKey(handover)
	sealed := []byte(handover[min(len(previous), len(handover)):])
	aead, err := newHandoverCipher(previous, next)
	if err != nil || len(handover) != types.KeyHandoverBytes {
		return nil
	}
	seed, err := aead.Open(nil, make([]byte, nonceBytes), sealed, nil)
	if err != nil {
		return nil
	}
	return types.NewKeyFromSeed([32]byte(seed))
}
