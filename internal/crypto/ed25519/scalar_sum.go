package ed25519

import (
	"encoding/binary"
	"math/bits"

	"github.com/oasisprotocol/curve25519-voi/curve/scalar"
)

// scalarSum is an unreduced little-endian integer. It holds 2^64 products of a 127-bit coefficient
// and a 512-bit digest, so the reduction modulo the group order is paid per key instead of per signature.
type scalarSum [11]uint64

// foldWordIndex is the first word that reduce folds into the lower words.
const foldWordIndex = 7

// foldMultiplier is 2^(64*foldWordIndex) modulo the group order.
var foldMultiplier = reduceWide(&[64]byte{8 * foldWordIndex: 1})

// addProduct adds multiplier*value. Both are little-endian, and len(value) is a multiple of 8.
func (sum *scalarSum) addProduct(multiplier []uint64, value []byte) {
	wordCount := len(value) / 8
	for offset, factor := range multiplier {
		var carry uint64
		words := sum[offset:][:wordCount]
		for index, word := range words {
			high, low := bits.Mul64(factor, binary.LittleEndian.Uint64(value[8*index:8*index+8]))
			low, overflow := bits.Add64(low, word, 0)
			high, _ = bits.Add64(high, 0, overflow)
			words[index], overflow = bits.Add64(low, carry, 0)
			carry, _ = bits.Add64(high, 0, overflow)
		}
		for index := offset + wordCount; index < len(sum); index++ {
			sum[index], carry = bits.Add64(sum[index], carry, 0)
		}
	}
}

// reduce returns the canonical encoding of the sum modulo the group order.
func (sum *scalarSum) reduce() [32]byte {
	// The folded value is below 2^448 + 2^256 * 2^253, so it fits the library's 512-bit reduction.
	var folded scalarSum
	copy(folded[:], sum[:foldWordIndex])
	folded.addProduct(sum[foldWordIndex:], foldMultiplier[:])
	var wide [64]byte
	encodeWords(wide[:], folded[:8])
	return reduceWide(&wide)
}

func encodeWords(destination []byte, words []uint64) {
	for index, word := range words {
		binary.LittleEndian.PutUint64(destination[8*index:], word)
	}
}

// reduceWide returns the canonical encoding of the little-endian integer wide modulo the group order.
func reduceWide(wide *[64]byte) (encoding [32]byte) {
	var reduced scalar.Scalar
	if err := mustSucceed(reduced.SetBytesModOrderWide(wide[:])).ToBytes(encoding[:]); err != nil {
		panic(err)
	}
	return encoding
}

// mustSucceed unwraps the result of a library call that fails only on a wrong constant size.
func mustSucceed[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}
