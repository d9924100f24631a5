// Package details encrypts and decrypts types.Transfer.Details, as docs/formats-details.md specifies.
package details

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/ecdh"
	"crypto/hpke"
	"crypto/rand"
	"fmt"
	"slices"

	"github.com/oasisprotocol/curve25519-voi/primitives/x25519"

	"marlowe.example/marrow/types"
)

const (
	contentKeyBytes = 32
	// hintBytes is the length of the prefix of a reader's key that starts its stanza.
	hintBytes  = 8
	nonceBytes = 12
	tagBytes   = 16
	// stanzaBytes covers the hint, the encapsulated X25519 key and the encrypted content key.
	stanzaBytes = hintBytes + 32 + contentKeyBytes + tagBytes
	// maxReaders covers the holders and the decryption key of a payer and a payee.
	maxReaders = 2 * (types.MaxKeyHolders + 1)

	// MaxPlaintextBytes fits in types.MaxDetailsBytes with any number of readers.
	MaxPlaintextBytes = 32 << 10
)

var (
	kem      = hpke.DHKEM(ecdh.X25519())
	hpkeInfo = types.EncodeInDomain("details")
)

// Encrypter encrypts the details of many transfers to the same readers with one content key,
// so that neither side needs a curve operation per transfer.
type Encrypter struct {
	header []byte
	cipher cipher.AEAD
}

// NewEncrypter returns an Encrypter whose output each of readers can decrypt alone.
func NewEncrypter(readers []types.PublicKey) (*Encrypter, error) {
	if len(readers) == 0 || len(readers) > maxReaders {
		return nil, fmt.Errorf("reader count is %d, expected 1 to %d", len(readers), maxReaders)
	}
	contentKey, header := make([]byte, contentKeyBytes), []byte{byte(len(readers))}
	rand.Read(contentKey)
	for _, reader := range readers {
		sealed, err := sealContentKey(reader, contentKey)
		if err != nil {
			return nil, fmt.Errorf("reader %v: %w", reader, err)
		}
		header = slices.Concat(header, reader[:hintBytes], sealed)
	}
	contentCipher, err := newContentCipher(contentKey)
	return &Encrypter{header: slices.Clip(header), cipher: contentCipher}, err
}

func sealContentKey(reader types.PublicKey, contentKey []byte) ([]byte, error) {
	// NewPublicKey refuses the empty result of a failed conversion.
	converted, _ := x25519.EdPublicKeyToX25519(reader[:])
	key, err := kem.NewPublicKey(converted)
	if err != nil {
		return nil, err
	}
	return hpke.Seal(key, hpke.HKDFSHA256(), hpke.AES256GCM(), hpkeInfo, contentKey)
}

func newContentCipher(contentKey []byte) (cipher.AEAD, error) {
	block, err := aes.NewCipher(contentKey)
	if err != nil {
		return nil, err
	}
	return cipher.NewGCM(block)
}

// EncryptDetails sets transfer.Details. A later change of any other field makes them undecryptable.
func (e *Encrypter) EncryptDetails(transfer *types.Transfer, plaintext []byte) {
	nonce := make([]byte, nonceBytes)
	rand.Read(nonce)
	transfer.Details = types.Ciphertext(e.cipher.Seal(slices.Concat(e.header, nonce), nonce, plaintext, buildAssociatedData(transfer)))
}

func buildAssociatedData(transfer *types.Transfer) []byte {
	return transfer.AppendItem(append([]byte{byte(len(transfer.From.Member))}, transfer.From.Member...))
}

// findHeaderEnd returns the offset of the nonce, and false if details are too short to have a nonce and a tag.
func findHeaderEnd(details types.Ciphertext) (offset int, isValid bool) {
	if details == "" {
		return 0, false
	}
	offset = 1 + int(details[0])*stanzaBytes
	return offset, len(details) >= offset+nonceBytes+tagBytes
}

// findStanza returns the encrypted content key of reader, or "", and the encrypted content.
func findStanza(details types.Ciphertext, reader types.PublicKey) (sealedKey, content string) {
	headerEnd, isValid := findHeaderEnd(details)
	if !isValid {
		return "", ""
	}
	for rest := string(details[1:headerEnd]); rest != ""; rest = rest[stanzaBytes:] {
		if rest[:hintBytes] == string(reader[:hintBytes]) {
			return rest[hintBytes:stanzaBytes], string(details[headerEnd:])
		}
	}
	return "", ""
}

// HasExactReaders reports whether details name all of readers, which are distinct, and no other key.
func HasExactReaders(details types.Ciphertext, readers []types.PublicKey) bool {
	for _, reader := range readers {
		if sealedKey, _ := findStanza(details, reader); sealedKey == "" {
			return false
		}
	}
	stanzaCount := len(readers)
	if HasLabel(details) {
		stanzaCount++
	}
	return details != "" && int(details[0]) == stanzaCount
}
