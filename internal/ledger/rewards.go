package ledger

import (
	"math/bits"
	"slices"

	"marlowe.example/marrow/types"
)

// treasuryIndex is the balance index of the account "treasury".
const treasuryIndex = 0

// accrueRewards credits each validator of the set whose vote the block records with
// its stake's share of the block reward (rule 24).
func (e *Execution) accrueRewards(votes *types.Votes) {
	registry, set := e.state.registry, e.base.registry.Set
	registry.Participation = slices.Clone(registry.Participation)
	var voters types.Bitmap
	for _, aggregate := range slices.Concat(votes.Certificates, votes.LateVotes) {
		voters = voters.Union(aggregate.Signers)
	}
	for index := range voters.All() {
		voter := set.Find(index)
		if voter == nil {
			continue
		}
		record := &registry.Participation[index]
		record.VoteCount++
		record.LastVoteHeight = registry.Height
		// Fractions carry over, so that rounding does not starve a small stake.
		whole, remainder := multiplyRatio(e.base.registry.Parameters.BlockReward, voter.Stake, set.TotalStake())
		fraction, _ := bits.Div64(remainder, 0, set.TotalStake())
		var carry uint64
		record.accruedFraction, carry = bits.Add64(record.accruedFraction, fraction, 0)
		record.AccruedReward += whole + carry
	}
}

// payRewards pays the accrued rewards once per interval, except to slashed
// validators. A treasury that cannot cover them pays pro rata, and the rest lapses.
func (e *Execution) payRewards() {
	registry := e.state.registry
	if e.rules.ForfeitsReplacedKeyRewards && len(e.results.Penalties) > 0 {
		registry.forfeitRewards()
	}
	// A change of the interval ends the current one, which bounds the accrued sum.
	if interval := e.base.registry.Parameters.RewardIntervalBlocks; registry.Height%interval != 0 && registry.Parameters.RewardIntervalBlocks == interval {
		return
	}
	registry.forfeitRewards()
	var owed uint64
	for index := range registry.Participation {
		owed += registry.Participation[index].AccruedReward
	}
	if owed == 0 {
		return
	}
	available := min(owed, e.view.getValue(treasuryIndex))
	for index := range registry.Participation {
		amount, _ := multiplyRatio(registry.Participation[index].AccruedReward, available, owed)
		registry.Participation[index].AccruedReward = 0
		if amount > 0 {
			e.overlay.addDelta(treasuryIndex, -amount)
			e.results.Rewards = append(e.results.Rewards, e.creditMember(registry.Validators[index].Member, types.NodeID(index), amount))
		}
	}
}

// forfeitRewards clears the unpaid rewards of slashed validators. Participation must be editable.
func (r *Registry) forfeitRewards() {
	for index := range r.Participation {
		holder := &r.Validators[index]
		if r.Rules().ForfeitsReplacedKeyRewards {
			holder = r.FindDepositHolder(holder.Index)
		}
		if holder.Status == StatusSlashed {
			r.Participation[index].AccruedReward = 0
		}
	}
}

// multiplyRatio returns amount*numerator/denominator for numerator <= denominator.
func multiplyRatio(amount, numerator, denominator uint64) (quotient, remainder uint64) {
	high, low := bits.Mul64(amount, numerator)
	return bits.Div64(high, low, denominator)
}
