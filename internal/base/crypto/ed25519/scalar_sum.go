package ed25519

import (
	"encoding/binary"
	"math/bits"

	"github.com/oasisprotocol/curve25519-voi/curve/scalar"
)

// scalarSum is an unreduced little-endian integer. It holds 2^64 products of a 128-bit coefficient
// and a 256-bit value, so the reduction modulo the group order is paid per key instead of per signature.
type scalarSum [7]uint64

// addProduct adds coefficient*value. Both are little-endian.
func (sum *scalarSum) addProduct(coefficient *[2]uint64, value *[32]byte) {
	for offset, factor := range coefficient {
		high0, word0 := bits.Mul64(factor, binary.LittleEndian.Uint64(value[0:]))
		high1, low1 := bits.Mul64(factor, binary.LittleEndian.Uint64(value[8:]))
		high2, low2 := bits.Mul64(factor, binary.LittleEndian.Uint64(value[16:]))
		high3, low3 := bits.Mul64(factor, binary.LittleEndian.Uint64(value[24:]))
		word1, carry := bits.Add64(low1, high0, 0)
		word2, carry := bits.Add64(low2, high1, carry)
		word3, carry := bits.Add64(low3, high2, carry)
		word4, _ := bits.Add64(high3, 0, carry)

		words := (*[6]uint64)(sum[offset:])
		words[0], carry = bits.Add64(words[0], word0, 0)
		words[1], carry = bits.Add64(words[1], word1, carry)
		words[2], carry = bits.Add64(words[2], word2, carry)
		words[3], carry = bits.Add64(words[3], word3, carry)
		words[4], carry = bits.Add64(words[4], word4, carry)
		words[5], carry = bits.Add64(words[5], 0, carry)
		sum[6] += carry // At offset 1, words[5] is sum[6] and carry is zero.
	}
}

// wideScalarSum is a scalarSum of 512-bit values: low + high*2^256.
type wideScalarSum struct{ low, high scalarSum }

// highWeights[i] is the weight of word 2i of high, modulo the group order.
var highWeights = func() (weights [4][32]byte) {
	weights[0] = reduceWide(&[64]byte{32: 1})
	for index := 1; index < len(weights); index++ {
		var shifted [64]byte
		copy(shifted[16:], weights[index-1][:])
		weights[index] = reduceWide(&shifted)
	}
	return weights
}()

func (sum *wideScalarSum) addProduct(coefficient *[2]uint64, value *[64]byte) {
	sum.low.addProduct(coefficient, (*[32]byte)(value[:32]))
	sum.high.addProduct(coefficient, (*[32]byte)(value[32:]))
}

// reduce returns the canonical encoding of the sum modulo the group order.
func (sum *wideScalarSum) reduce() [32]byte {
	folded := sum.low
	for index := range highWeights {
		var words [2]uint64
		copy(words[:], sum.high[2*index:])
		folded.addProduct(&words, &highWeights[index])
	}
	var wide [64]byte
	encodeWords(wide[:], folded[:])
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
