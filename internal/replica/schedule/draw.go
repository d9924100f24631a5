package schedule

import (
	"cmp"
	"math/bits"
	"math/rand/v2"
	"slices"

	"marlowe.example/marrow/types"
)

// fractionBits is the precision of a variate. Floating point could differ between processors.
const fractionBits = 48

// score is the fraction variate/stake of one validator in one draw.
type score struct {
	node           types.NodeID
	variate, stake uint64
}

func compareScores(left, right score) int {
	leftHigh, leftLow := bits.Mul64(left.variate, right.stake)
	rightHigh, rightLow := bits.Mul64(right.variate, left.stake)
	if leftHigh != rightHigh {
		return cmp.Compare(leftHigh, rightHigh)
	}
	return cmp.Or(cmp.Compare(leftLow, rightLow), cmp.Compare(left.node, right.node))
}

// DrawByStake returns up to count distinct validators of set that are not in excluded, each
// drawn from the rest in proportion to stake. It is weighted rendezvous hashing: seed gives
// each index an exponential variate, and the lowest variates per stake win. A change of one
// stake moves only that validator, so the amount of a deposit does not select a new draw.
func DrawByStake(set *types.ValidatorSet, seed types.Hash, count int, excluded types.Bitmap) []types.NodeID {
	source, nextIndex := rand.NewChaCha8(seed), types.NodeID(0)
	validators, lowest := set.Validators(), make([]score, 0, count+1)
	for position := range validators {
		validator := &validators[position]
		var uniform uint64
		for ; nextIndex <= validator.Index; nextIndex++ {
			uniform = source.Uint64()
		}
		// uniform is a lower bound of its variate, which saves most logarithms.
		candidate := score{node: validator.Index, variate: uniform >> (64 - fractionBits), stake: validator.Stake}
		if (len(lowest) == count && compareScores(candidate, lowest[count-1]) > 0) || excluded.Has(candidate.node) {
			continue
		}
		candidate.variate = computeExponentialVariate(uniform)
		rank, _ := slices.BinarySearchFunc(lowest, candidate, compareScores)
		lowest = slices.Insert(lowest, rank, candidate)
		lowest = lowest[:min(len(lowest), count)]
	}
	drawn := make([]types.NodeID, len(lowest))
	for rank := range lowest {
		drawn[rank] = lowest[rank].node
	}
	return drawn
}

// computeExponentialVariate returns -log2(1 - uniform/2^64) with fractionBits, rounded up.
// Each squaring of the mantissa gives one bit of its logarithm.
func computeExponentialVariate(uniform uint64) uint64 {
	complement := ^uniform | 1
	shift := bits.LeadingZeros64(complement)
	mantissa, fraction := complement<<shift, uint64(0)
	for range fractionBits {
		square, _ := bits.Mul64(mantissa, mantissa)
		bit := square >> 63
		mantissa, fraction = square<<(1-bit), fraction<<1|bit
	}
	return uint64(shift+1)<<fractionBits - fraction
}
