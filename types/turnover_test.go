package types_test

import (
	"math/rand/v2"
	"testing"

	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/types"
)

func TestQuorumAfterTurnoverIsAQuorumOfEverySetOnTheWay(t *testing.T) {
	const validatorCount = 6
	random, acceptedCount := rand.New(rand.NewPCG(1, 0)), 0
	for range 300 {
		unit := uint64(1) << random.IntN(54)
		stakes := make([]uint64, validatorCount)
		for index := range stakes {
			stakes[index] = 20*unit + random.Uint64N(20*unit)
		}
		sets, turnover := []*types.ValidatorSet{buildSetWithStakes(stakes)}, uint64(0)
		for range 1 + random.IntN(4) {
			stakes[random.IntN(validatorCount)] = random.Uint64N(5) * 10 * unit
			sets = append(sets, buildSetWithStakes(stakes))
			turnover += sets[len(sets)-2].MeasureTurnover(sets[len(sets)-1])
		}
		for mask := range byte(1 << validatorCount) {
			if signers := (types.Bitmap{mask}); sets[0].IsQuorumAfter(sets[0].SumStake(signers), turnover) {
				acceptedCount++
				for _, set := range sets {
					if !set.IsQuorum(set.SumStake(signers)) {
						t.Fatalf("signers %06b pass with turnover %d under %v, but are no quorum of %v", mask, turnover, sets[0].ListStakes(), set.ListStakes())
					}
				}
			}
		}
	}
	if acceptedCount < 300 {
		t.Errorf("only %d signer sets passed", acceptedCount)
	}
}

func buildSetWithStakes(stakes []uint64) *types.ValidatorSet {
	var validators []types.Validator
	for index, stake := range stakes {
		if stake > 0 {
			validators = append(validators, types.Validator{Index: types.NodeID(index), Stake: stake})
		}
	}
	return testnet.Must(types.NewValidatorSet(0, validators))
}
