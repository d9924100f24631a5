package ed25519

import (
	"math"
	"math/big"
	"slices"
	"testing"

	"github.com/oasisprotocol/curve25519-voi/curve/scalar"
	"pgregory.net/rapid"
)

func parseLittleEndian(encoding []byte) *big.Int {
	reversed := slices.Clone(encoding)
	slices.Reverse(reversed)
	return new(big.Int).SetBytes(reversed)
}

func TestScalarSumMatchesBigIntegers(t *testing.T) {
	order := parseLittleEndian(mustSucceed(scalar.BASEPOINT_ORDER.MarshalBinary()))
	encode := func(words []uint64) []byte {
		encoding := make([]byte, 8*len(words))
		encodeWords(encoding, words)
		return encoding
	}
	word := rapid.OneOf(rapid.Just[uint64](math.MaxUint64), rapid.Uint64())
	for seed := range 2000 {
		words := rapid.SliceOfN(word, 24, 24).Example(seed)
		sum, coefficient, value := wideScalarSum{scalarSum(words), scalarSum(words[7:])}, [2]uint64(words[14:]), [64]byte(encode(words[16:]))
		sum.low[len(sum.low)-1] >>= 1
		sum.high[len(sum.high)-1] >>= 1
		expected := new(big.Int).Mul(parseLittleEndian(encode(coefficient[:])), parseLittleEndian(value[:]))
		expected.Add(expected, new(big.Int).Lsh(parseLittleEndian(encode(sum.high[:])), 256))
		expected.Add(expected, parseLittleEndian(encode(sum.low[:]))).Mod(expected, order)
		sum.addProduct(&coefficient, &value)
		if reduced := sum.reduce(); parseLittleEndian(reduced[:]).Cmp(expected) != 0 {
			t.Fatalf("seed %d: reduce = %x, expected %x", seed, parseLittleEndian(reduced[:]), expected)
		}
	}
}
