package successor

import (
	"cmp"
	"slices"

	"marlowe.example/marrow/types"
)

// keyedVotes is an aggregate with the keys of its branch. Two branches can give one new index to different keys.
type keyedVotes struct {
	types.Aggregate
	keys types.RegisteredKeys
}

// collectVotes returns the aggregates of reports, and those that the sources record after
// their last common block. keys are those of the exported state.
func (b *Branches) collectVotes(reports []*types.ForkReport, keys types.RegisteredKeys) (votes []keyedVotes, _ error) {
	addVotes := func(source *Source, aggregates ...types.Aggregate) {
		branchKeys := source.keys
		if branchKeys == nil {
			branchKeys = keys
		}
		for _, aggregate := range aggregates {
			votes = append(votes, keyedVotes{aggregate, branchKeys})
		}
	}
	for _, report := range reports {
		addVotes(b.sources[0], slices.Concat(report.Branches[0].Certificates, report.Branches[1].Certificates)...)
		for _, record := range report.Evidence {
			addVotes(b.sources[0], record.First, record.Second)
		}
	}
	for _, source := range b.sources {
		for height := slices.Min(b.commonHeights) + 1; height <= source.GetTipHeight(); height++ {
			recorded, err := source.store.ReadVotes(height)
			if err != nil {
				return nil, err
			}
			addVotes(source, slices.Concat(recorded.Certificates, recorded.LateVotes, recorded.StrayVotes)...)
		}
		addVotes(source, source.store.Tip().Certificates...)
	}
	return votes, nil
}

// findOffenders returns the validators of keys that have validly signed two conflicting votes.
func findOffenders(source *Source, votes []keyedVotes, keys types.RegisteredKeys) (offenders types.Bitmap) {
	genesisHash := source.Genesis.Hash()
	isValid := func(v *keyedVotes) bool {
		check, err := v.keys.BuildVoteCheck(genesisHash, &v.Aggregate)
		return err == nil && source.Scheme.Verify(check)
	}
	slices.SortFunc(votes, func(left, right keyedVotes) int {
		return cmp.Compare(left.Link.Target.Round, right.Link.Target.Round)
	})
	for outerIndex := range votes {
		outer := &votes[outerIndex]
		// A link conflicts with an earlier one only if that one's target is after its source.
		for index := outerIndex - 1; index >= 0 && votes[index].Link.Target.Round > outer.Link.Source.Round; index-- {
			inner := &votes[index]
			if types.FindConflict(outer.Link, inner.Link) == types.NoConflict {
				continue
			}
			signers := outer.Signers.Intersect(inner.Signers).Subtract(offenders)
			if len(signers) == 0 || !isValid(outer) || !isValid(inner) {
				continue
			}
			for signer := range signers.All() {
				if int(signer) < len(keys) && outer.keys[signer] == keys[signer] && inner.keys[signer] == keys[signer] {
					offenders.Add(signer)
				}
			}
		}
	}
	return offenders
}

// excludeOffenders completes the exclusions of options. Only conflicting votes cost a deposit. They
// are derived here, because a report stays valid after anybody has deleted evidence from it.
func (b *Branches) excludeOffenders(options *Options, keys types.RegisteredKeys) error {
	votes, err := b.collectVotes(options.Reports, keys)
	options.Penalized = findOffenders(b.sources[0], votes, keys)
	for _, report := range options.Reports {
		if offenders := types.NewBitmap(report.Offenders...); report.LacksEvidence {
			options.Removed = options.Removed.Union(offenders)
		} else {
			options.Penalized = options.Penalized.Union(offenders)
		}
	}
	return err
}
