package check

import (
	"errors"
	"maps"
	"math/big"
	"slices"

	"marlowe.example/marrow/types"
)

const fullTurnover = 1_000_000_000

func getNextEra(header *types.Header) uint64 {
	if header.EndsEra {
		return getEra(header) + 1
	}
	return getEra(header)
}

func getTurnover(header *types.Header) uint64 {
	if header.Version == 0 {
		return getNextEra(header) * fullTurnover
	}
	return header.Turnover
}

// addSteps adds the sets to which steps lead from genesis.
func (v *verifier) addSteps(steps []types.ProofStep) error {
	set, turnover := v.sets[0][0], uint64(0)
	for index := range steps {
		step := &steps[index]
		if err := v.verifyStepVotes(step, set, getTurnover(&step.Header)-turnover); err != nil {
			return err
		}
		next := buildNextSet(step, set)
		if next.computeHash() != step.Header.NextSetHash {
			return errors.New("the validators of a step do not match its header")
		}
		v.addSet(next)
		set, turnover = v.findSet(next.era, next.hash), getTurnover(&step.Header)
	}
	return nil
}

func (v *verifier) verifyStepVotes(step *types.ProofStep, set *validatorSet, margin uint64) error {
	if getEra(&step.Header) == set.era {
		margin = 0
	}
	for _, added := range step.Keys {
		v.addKey(added.Index, added.Key)
	}
	signers, link, hash := listSigners(step.Votes.Signers), step.Votes.Link, hashHeader(&step.Header)
	stake := set.sumStake(func(validator types.NodeID) bool { return slices.Contains(signers, validator) })
	switch required := newRatio(margin, fullTurnover); {
	case link.Source.Hash != hash || link.Target.Hash != hash || link.Source.Round%2 != 0 || link.Target.Round != link.Source.Round+1:
		return errors.New("the votes of a step do not finalize its header")
	case newRatio(stake, set.totalStake).Cmp(required.Add(required, newRatio(2, 3))) < 0:
		return errors.New("the signers of a step hold less than two thirds plus the turnover")
	case !v.isValidAggregate(&step.Votes):
		return errors.New("a step has an invalid signature")
	}
	return nil
}

func newRatio(numerator, denominator uint64) *big.Rat {
	return new(big.Rat).SetFrac(new(big.Int).SetUint64(numerator), new(big.Int).SetUint64(denominator))
}

func buildNextSet(step *types.ProofStep, set *validatorSet) *validatorSet {
	known := maps.Clone(set.members)
	for _, change := range step.Changes {
		if known[change.Index] = change; change.Stake == 0 {
			delete(known, change.Index)
		}
	}
	next := &validatorSet{era: getNextEra(&step.Header), members: known}
	if len(step.Stakes) == 0 {
		return next
	}
	for _, added := range step.Keys {
		known[added.Index] = types.Validator{Key: added.Key}
	}
	next.members = map[types.NodeID]types.Validator{}
	for _, stake := range step.Stakes {
		next.members[stake.Index] = types.Validator{Index: stake.Index, Key: known[stake.Index].Key, Stake: stake.Amount}
	}
	return next
}
