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
		words := rapid.SliceOfN(word, 21, 21).Example(seed)
		sum, multiplier, value := scalarSum(words), words[11:13], encode(words[13+seed%2*4:])
		sum[len(sum)-1] >>= 1
		expected := new(big.Int).Mul(parseLittleEndian(encode(multiplier)), parseLittleEndian(value))
		expected.Add(expected, parseLittleEndian(encode(sum[:]))).Mod(expected, order)
		sum.addProduct(multiplier, value)
		if reduced := sum.reduce(); parseLittleEndian(reduced[:]).Cmp(expected) != 0 {
			t.Fatalf("seed %d: reduce = %x, expected %x", seed, parseLittleEndian(reduced[:]), expected)
		}
	}
}
