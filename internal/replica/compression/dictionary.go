// Package compression compresses transactions for the peer network.
package compression

import (
	"crypto/sha256"
	"sync"

	"github.com/klauspost/compress/zstd"

	"marlowe.example/marrow/internal/base/assert"
	"marlowe.example/marrow/internal/ledger"
	"marlowe.example/marrow/types"
)

const (
	// MaxBytes bounds the decompressed size of a frame.
	MaxBytes = types.MaxBatchBytes
	// maxDictionaryBytes holds three keys of each of 1,000 members.
	maxDictionaryBytes = 128 << 10
	// windowBytes keeps the whole dictionary in reach of an ordinary batch.
	windowBytes = 2 * maxDictionaryBytes
	// frameDictionaryID is constant, because 32 bits are too few to name a dictionary: a
	// member could choose a key that gives two dictionaries one ID.
	frameDictionaryID = 1
)

// DictionaryID is a prefix of the SHA-256 of a dictionary's content.
type DictionaryID [16]byte

// Dictionary has the members' keys and names, which are over a quarter of a transfer. It is safe
// for concurrent use.
type Dictionary struct {
	ID         DictionaryID
	getEncoder func() *zstd.Encoder
	getDecoder func() *zstd.Decoder
}

// NewDictionary returns the dictionary for the transactions of members.
func NewDictionary(members []ledger.Member) *Dictionary {
	content := buildContent(members)
	digest := sha256.Sum256(content)
	return &Dictionary{
		ID: DictionaryID(digest[:]),
		getEncoder: sync.OnceValue(func() *zstd.Encoder {
			encoder, err := zstd.NewWriter(nil, zstd.WithEncoderDictRaw(frameDictionaryID, content),
				zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithNoEntropyCompression(true),
				zstd.WithEncoderCRC(false), zstd.WithEncoderConcurrency(1), zstd.WithWindowSize(windowBytes))
			assert.That(err == nil, "create the encoder: %v", err)
			return encoder
		}),
		getDecoder: sync.OnceValue(func() *zstd.Decoder {
			decoder, err := zstd.NewReader(nil, zstd.WithDecoderDictRaw(frameDictionaryID, content),
				zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxMemory(MaxBytes))
			assert.That(err == nil, "create the decoder: %v", err)
			return decoder
		}),
	}
}

// Cache rebuilds a dictionary only when the registry changes. The zero value is empty.
type Cache struct {
	dictionary *Dictionary
	revision   uint64
}

// GetDictionary returns the dictionary of registry's members. It keeps the previous one, with its
// encoder and decoder, if the content is the same.
func (c *Cache) GetDictionary(registry *ledger.Registry) *Dictionary {
	if c.dictionary == nil || registry.Revision != c.revision {
		if built := NewDictionary(registry.Members); c.dictionary == nil || built.ID != c.dictionary.ID {
			c.dictionary = built
		}
		c.revision = registry.Revision
	}
	return c.dictionary
}

func buildContent(members []ledger.Member) (content []byte) {
	const transferFormat = 1
	// Each member's first keys are included before any member's later ones.
	for rank, hasKey := 0, true; hasKey && len(content) < maxDictionaryBytes; rank++ {
		hasKey = false
		for index := range members {
			member, key := &members[index], &members[index].OwnerKey
			if rank > len(member.PaymentKeys) {
				continue
			} else if rank < len(member.PaymentKeys) {
				key = &member.PaymentKeys[rank]
			}
			content = append(append(content, transferFormat), key[:]...)
			content, hasKey = append(append(content, byte(len(member.Name))), member.Name...), true
		}
	}
	return content[:min(len(content), maxDictionaryBytes)]
}

// AppendFrame appends transactions, of at most MaxBytes, to output as one Zstandard frame.
func (d *Dictionary) AppendFrame(output, transactions []byte) []byte {
	return d.getEncoder().EncodeAll(transactions, output)
}

// DecompressFrame reverses AppendFrame.
func (d *Dictionary) DecompressFrame(frame []byte) ([]byte, error) {
	return d.getDecoder().DecodeAll(frame, nil)
}
