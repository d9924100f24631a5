package collector

import (
	"cmp"
	"slices"

	"marlowe.example/marrow/internal/base/crypto/bls"
	"marlowe.example/marrow/types"
)

// contribution is one validator's share.
type contribution struct {
	validator   *types.Validator
	share       *bls.Share
	isCandidate bool
}

// Job aggregates and verifies shares. The caller runs it off the loop, and passes jobs
// to Collector.Finish in the order in which it got them.
type Job struct {
	tally         *tally
	contributions []contribution
	// isLast marks the job that aggregates all of a closed tally.
	isLast bool

	valid []contribution
	// signature has the valid shares that are not those of candidates.
	signature, candidates types.Multisignature
}

// Run finds the valid shares and their aggregates.
func (j *Job) Run(scheme bls.Scheme, genesisHash types.Hash) {
	j.signature = j.checkShares(scheme, genesisHash, false)
	if j.tally.subject.Terms.Kind != types.PermitOrdinary {
		j.candidates = j.checkShares(scheme, genesisHash, true)
	}
}

// checkShares adds the valid shares of one domain to j.valid, and returns their aggregate.
func (j *Job) checkShares(scheme bls.Scheme, genesisHash types.Hash, isCandidate bool) types.Multisignature {
	subject := j.tally.subject
	subject.IsCandidate = isCandidate
	message := subject.BuildMessage(genesisHash)
	valid := slices.DeleteFunc(slices.Clone(j.contributions), func(c contribution) bool { return c.isCandidate != isCandidate })
	signature, isValid := aggregateShares(scheme, message, valid)
	if !isValid {
		valid = bisectShares(scheme, message, valid)
		signature, isValid = aggregateShares(scheme, message, valid)
	}
	if !isValid {
		return types.Multisignature{}
	}
	j.valid = append(j.valid, valid...)
	return signature
}

// aggregateShares verifies only the aggregate, which costs as much as one share.
func aggregateShares(scheme bls.Scheme, message []byte, contributions []contribution) (types.Multisignature, bool) {
	if len(contributions) == 0 {
		return types.Multisignature{}, true
	}
	// Keys in index order make this the check that the finished proof will need,
	// so that the scheme's cache answers that one.
	slices.SortFunc(contributions, func(left, right contribution) int {
		return cmp.Compare(left.validator.Index, right.validator.Index)
	})
	var aggregate types.Multisignature
	shares, keys := make([]bls.Share, len(contributions)), make([]bls.PublicKey, len(contributions))
	for index, next := range contributions {
		aggregate.Signers.Add(next.validator.Index)
		shares[index], keys[index] = *next.share, next.validator.Key
	}
	var err error
	aggregate.Signature, err = scheme.Aggregate(shares)
	return aggregate, err == nil && scheme.Verify(bls.Check{Keys: keys, Message: message, Signature: aggregate.Signature})
}

// bisectShares returns the valid ones of contributions, whose aggregate is not.
func bisectShares(scheme bls.Scheme, message []byte, contributions []contribution) []contribution {
	if len(contributions) == 1 {
		return nil
	}
	var valid []contribution
	for half := range slices.Chunk(contributions, (len(contributions)+1)/2) {
		if _, isValid := aggregateShares(scheme, message, half); !isValid {
			half = bisectShares(scheme, message, half)
		}
		valid = append(valid, half...)
	}
	return valid
}
