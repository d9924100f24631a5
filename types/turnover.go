package types

import "math/big"

// FullTurnover is the turnover of replacing all stake. Turnover is in billionths.
const FullTurnover = 1_000_000_000

// NextTurnover returns the turnover from genesis to the set that votes on the
// block's child. An era that ended without Header.Turnover counts as FullTurnover.
func (h *Header) NextTurnover() uint64 {
	if h.Rules().HasHistoryRoot {
		return h.Turnover
	}
	return h.NextEra() * FullTurnover
}

// MeasureTurnover returns the most that any group of validators loses of its share
// of the stake from s to next, rounded up: the total variation distance.
func (s *ValidatorSet) MeasureTurnover(next *ValidatorSet) uint64 {
	// The group that loses most consists of the validators whose shares fall.
	var stake, nextStake uint64
	for _, validator := range s.validators {
		var remaining uint64
		if successor := next.Find(validator.Index); successor != nil && successor.Key == validator.Key {
			remaining = successor.Stake
		}
		if (Fraction{validator.Stake, s.totalStake}).Compare(Fraction{remaining, next.totalStake}) > 0 {
			stake, nextStake = stake+validator.Stake, nextStake+remaining
		}
	}
	loss := multiplyIntegers(FullTurnover, stake, next.totalStake)
	loss.Sub(loss, multiplyIntegers(FullTurnover, nextStake, s.totalStake))
	quotient, remainder := loss.QuoRem(loss, multiplyIntegers(s.totalStake, next.totalStake), new(big.Int))
	return quotient.Uint64() + uint64(remainder.Sign())
}

// IsQuorumAfter reports whether validators with stake in s are a quorum of every
// set within turnover of s: their share is at least two thirds plus turnover.
func (s *ValidatorSet) IsQuorumAfter(stake, turnover uint64) bool {
	return turnover < FullTurnover && (Fraction{stake, 2*FullTurnover + 3*turnover}).Compare(Fraction{s.totalStake, 3 * FullTurnover}) >= 0
}

func multiplyIntegers(factors ...uint64) *big.Int {
	product := big.NewInt(1)
	for _, factor := range factors {
		product.Mul(product, new(big.Int).SetUint64(factor))
	}
	return product
}
