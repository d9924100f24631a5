package schedule

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/types"
)

func newRandomSet(random *rand.Rand, count int) *types.ValidatorSet {
	validators := make([]types.Validator, count)
	for index := range validators {
		validators[index] = types.Validator{Index: types.NodeID(index), Stake: 1e6 + random.Uint64N(1e8)}
	}
	return testnet.Must(types.NewValidatorSet(0, validators))
}

func TestExponentialVariateMatchesFloatingPoint(t *testing.T) {
	random, inputs := rand.New(rand.NewPCG(1, 2)), []uint64{0, 1, 1 << 63, math.MaxUint64}
	for range 10_000 {
		inputs = append(inputs, random.Uint64()>>random.IntN(64), ^(random.Uint64() >> random.IntN(64)))
	}
	for _, uniform := range inputs {
		variate, expected := computeExponentialVariate(uniform), 64-math.Log2(float64(^uniform|1))
		if actual := float64(variate) / (1 << fractionBits); math.Abs(actual-expected) > 1e-12 {
			t.Fatalf("the variate of %#x is %v, expected %v", uniform, actual, expected)
		}
		if bound := uniform >> (64 - fractionBits); variate < bound {
			t.Fatalf("the variate of %#x is %d, expected at least %d", uniform, variate, bound)
		}
	}
}

func TestChangeOfOneStakeKeepsTheOrderOfTheOthers(t *testing.T) {
	const validatorCount = 40
	random := rand.New(rand.NewPCG(3, 4))
	for iteration := range 200 {
		set, seed := newRandomSet(random, validatorCount), types.Hash{byte(iteration)}
		// A stake of 0 removes the validator.
		change := types.Validator{Index: types.NodeID(random.IntN(validatorCount)), Stake: random.Uint64N(3) * 1e8}
		expected := DrawByStake(set, seed, validatorCount, types.NewBitmap(change.Index))
		changed := testnet.Must(set.ApplyChanges([]types.Validator{change}))
		order := DrawByStake(changed, seed, validatorCount, nil)
		if first := DrawByStake(changed, seed, 3, nil); !slices.Equal(first, order[:3]) {
			t.Fatalf("a draw of 3 gives %v, expected the start of %v", first, order)
		}
		order = slices.DeleteFunc(order, func(node types.NodeID) bool { return node == change.Index })
		if !slices.Equal(order, expected) {
			t.Fatalf("after %+v the others' order is %v, expected %v", change, order, expected)
		}
	}
}

func BenchmarkDrawLeader(b *testing.B) {
	set := newRandomSet(rand.New(rand.NewPCG(5, 6)), 1000)
	for index := 0; b.Loop(); index++ {
		DrawByStake(set, types.Hash{byte(index)}, 1, nil)
	}
}
