package simd

import (
	"crypto/sha512"
	"encoding/binary"
	"slices"
)

const (
	// MaxHashedMessages is the capacity of a Hasher.
	MaxHashedMessages = laneCount
	// minPaddingBytes is the size of the 0x80 marker and the 128-bit length.
	minPaddingBytes = 17
)

type (
	hashState [8][laneCount]uint64
	hashBlock [sha512.BlockSize]byte
)

var hashPadding = [minPaddingBytes + sha512.BlockSize]byte{0x80}

// initialHashState holds the initial value of FIPS 180-4, section 5.3.5, in every lane.
var initialHashState = func() (state hashState) {
	for index, word := range [8]uint64{
		0x6a09e667f3bcc908, 0xbb67ae8584caa73b, 0x3c6ef372fe94f82b, 0xa54ff53a5f1d36f1,
		0x510e527fade682d1, 0x9b05688c2b3e6c1f, 0x1f83d9abfb41bd6b, 0x5be0cd19137e2179,
	} {
		for lane := range laneCount {
			state[index][lane] = word
		}
	}
	return state
}()

// Hasher computes the SHA-512 digests of up to MaxHashedMessages messages in the time of the longest.
// The zero value is empty.
type Hasher struct {
	// padded holds the padded messages; message i spans offsets[i] to offsets[i+1].
	padded  []byte
	offsets [MaxHashedMessages + 1]int
	count   int
}

// Len returns the number of queued messages.
func (hasher *Hasher) Len() int { return hasher.count }

// Reset discards the queued messages.
func (hasher *Hasher) Reset() { hasher.padded, hasher.count = hasher.padded[:0], 0 }

// Add queues a copy of the concatenation of parts as one message.
func (hasher *Hasher) Add(parts ...[]byte) {
	// A typical message has two blocks; reserving them spares a new Hasher one allocation per part.
	padded := slices.Grow(hasher.padded, 2*sha512.BlockSize)
	for _, part := range parts {
		padded = append(padded, part...)
	}
	messageBytes := len(padded) - len(hasher.padded)
	zeroBytes := -(messageBytes + minPaddingBytes) & (sha512.BlockSize - 1)
	padded = append(padded, hashPadding[:minPaddingBytes+zeroBytes]...)
	binary.BigEndian.PutUint64(padded[len(padded)-8:], 8*uint64(messageBytes))
	hasher.count++
	hasher.padded, hasher.offsets[hasher.count] = padded, len(padded)
}

// Sum writes the digest of message i to digests[i] for each queued message.
func (hasher *Hasher) Sum(digests *[MaxHashedMessages]*[sha512.Size]byte) {
	state := initialHashState
	for blockOffset := 0; ; blockOffset += sha512.BlockSize {
		var blocks [laneCount]*hashBlock
		var activeLanes uint8
		for lane := range blocks {
			blocks[lane] = (*hashBlock)(hashPadding[:]) // An inactive lane needs any readable block.
			if offset := hasher.offsets[lane] + blockOffset; lane < hasher.count && offset < hasher.offsets[lane+1] {
				blocks[lane] = (*hashBlock)(hasher.padded[offset:])
				activeLanes |= 1 << lane
			}
		}
		if activeLanes == 0 {
			break
		}
		compressBlocks(&state, &blocks, activeLanes)
	}
	for lane, digest := range digests[:hasher.count] {
		for index := range state {
			binary.BigEndian.PutUint64(digest[8*index:], state[index][lane])
		}
	}
}
