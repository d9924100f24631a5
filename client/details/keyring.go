package details

import (
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/sha256"
	"errors"
	"slices"
	"sync"

	"golang.org/x/crypto/chacha20poly1305"

	"marlowe.example/marrow/types"
)

const maxCachedCiphers = 4096

// The errors of Keyring.DecryptDetails.
var (
	ErrNoKey         = errors.New("the details are encrypted to other keys")
	ErrUndecryptable = errors.New("the details are malformed or belong to another transfer")
	// ErrKeyUnavailable wraps a failure of a hardware module. It says nothing about the details, so try again.
	ErrKeyUnavailable = errors.New("the decryption key is unavailable")
)

// Keyring decrypts details with a member's present and earlier keys. It is safe for concurrent use.
type Keyring struct {
	keys []*Key

	mutex              sync.RWMutex
	ciphersBySealedKey map[string]cipher.AEAD
}

// NewKeyring is NewKeyringWithKeys for owners' and holders' keys.
func NewKeyring(keys []*types.PrivateKey, handovers []types.Ciphertext) *Keyring {
	converted := make([]*Key, len(keys))
	for index, key := range keys {
		converted[index] = ConvertSigningKey(key)
	}
	return NewKeyringWithKeys(converted, handovers)
}

// NewKeyringWithKeys returns a keyring with keys, and with each earlier owner key that they
// recover from handovers, which are in ledger order.
func NewKeyringWithKeys(keys []*Key, handovers []types.Ciphertext) *Keyring {
	keys = slices.Clone(keys)
	for _, handover := range slices.Backward(handovers) {
		for _, key := range keys {
			if key.signingKey == nil {
				continue
			}
			if previous := openKeyHandover(handover, key.signingKey); previous != nil {
				keys = append(keys, ConvertSigningKey(previous))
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
		sealedKey, content := findStanza(transfer.Details, key.publicKey)
		if sealedKey == "" {
			continue
		}
		nonce, sealed := []byte(content[:nonceBytes]), []byte(content[nonceBytes:])
		contentCipher, err := k.getContentCipher(key, sealedKey)
		if err == nil {
			if plaintext, err := contentCipher.Open(nil, nonce, sealed, buildAssociatedData(transfer)); err == nil {
				return plaintext, nil
			}
		}
		if errors.Is(err, ErrKeyUnavailable) {
			failure = err
		} else if !errors.Is(failure, ErrKeyUnavailable) {
			failure = ErrUndecryptable
		}
	}
	return nil, failure
}

func (k *Keyring) getContentCipher(key *Key, sealedKey string) (cipher.AEAD, error) {
	k.mutex.RLock()
	cached := k.ciphersBySealedKey[sealedKey]
	k.mutex.RUnlock()
	if cached != nil {
		return cached, nil
	}
	sealed := []byte(sealedKey)
	contentKey, err := key.openContentKey(sealed)
	if err != nil {
		return nil, err
	}
	contentCipher, err := newContentCipher(contentKey)
	k.mutex.Lock()
	defer k.mutex.Unlock()
	if len(k.ciphersBySealedKey) == maxCachedCiphers {
		clear(k.ciphersBySealedKey)
	}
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
