package successor

import (
	"cmp"
	"fmt"
	"maps"
	"path/filepath"
	"slices"

	"marlowe.example/marrow/internal/base/crypto/bls"
	"marlowe.example/marrow/internal/ledger"
	"marlowe.example/marrow/internal/replica"
	"marlowe.example/marrow/internal/replica/slashing/enforcer"
	"marlowe.example/marrow/internal/storage/voteindex"
	"marlowe.example/marrow/types"
)

// keyedVotes is an aggregate with the keys of its branch. Two branches can give one new index to different keys.
type keyedVotes struct {
	types.Aggregate
	keys types.RegisteredKeys
}

// attachKeys returns aggregates with the keys of the source's branch, or without a branch with exportedKeys.
func (s *Source) attachKeys(exportedKeys types.RegisteredKeys, aggregates ...types.Aggregate) (votes []keyedVotes) {
	keys := s.keys
	if keys == nil {
		keys = exportedKeys
	}
	for _, aggregate := range aggregates {
		votes = append(votes, keyedVotes{aggregate, keys})
	}
	return votes
}

// collectVotes returns the aggregates of reports, and those that the sources record after
// their last common block. keys are those of the exported state.
func (b *Branches) collectVotes(reports []*types.ForkReport, keys types.RegisteredKeys) (votes []keyedVotes, _ error) {
	addVotes := func(source *Source, aggregates ...types.Aggregate) {
		votes = append(votes, source.attachKeys(keys, aggregates...)...)
	}
	for _, report := range reports {
		addVotes(b.sources[0], slices.Concat(report.Branches[0].Certificates, report.Branches[1].Certificates)...)
		for _, record := range report.Evidence {
			addVotes(b.sources[0], record.First, record.Second)
		}
	}
	for _, source := range b.sources {
		for height := b.baseHeight + 1; height <= source.GetTipHeight(); height++ {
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

func (s *Source) getSlasherDirectory() string {
	return filepath.Join(s.home.DataDirectory(), replica.SlasherDirectory)
}

// readSlasherVotes returns the halves of the evidence that the source's node has pooled, and all other votes that it
// holds, except those with a permit for a target below minRound.
func (s *Source) readSlasherVotes(keys types.RegisteredKeys, minRound uint64) (evidence, logged []keyedVotes, _ error) {
	directory := s.getSlasherDirectory()
	records, strayVotes, pendingErr := voteindex.ReadPending(s.FS, directory)
	for _, record := range records {
		evidence = append(evidence, s.attachKeys(keys, record.First, record.Second)...)
	}
	checkedVotes, checkErr := enforcer.ReadCheckedVotes(s.FS, directory)
	logged = s.attachKeys(keys, slices.Concat(strayVotes, checkedVotes)...)
	logErr := voteindex.VisitLoggedVotes(s.FS, directory, func(votes types.Aggregate, hasPermit bool) {
		if !hasPermit || votes.Link.Target.Round >= minRound {
			logged = append(logged, s.attachKeys(keys, votes)...)
		}
	})
	return evidence, logged, cmp.Or(pendingErr, checkErr, logErr)
}

// findAllOffenders compares votes with each other, and with the votes of sources that readSlasherVotes has omitted.
// Those are as many as the blocks, so it holds only a chunk of them at a time.
func (b *Branches) findAllOffenders(
	votes []keyedVotes, sources []*Source, keys types.RegisteredKeys, minRound uint64,
) (map[bls.PublicKey]bool, error) {
	const chunkSize = 1 << 16
	offenders := findOffenders(b.sources[0], votes)
	earlyVotes := slices.DeleteFunc(slices.Clone(votes), func(v keyedVotes) bool { return v.Link.Source.Round >= minRound })
	var chunk []keyedVotes
	compareChunk := func() {
		maps.Copy(offenders, findOffenders(b.sources[0], append(chunk, earlyVotes...)))
		chunk = chunk[:0]
	}
	for _, source := range sources {
		if err := voteindex.VisitLoggedVotes(source.FS, source.getSlasherDirectory(), func(logged types.Aggregate, hasPermit bool) {
			if hasPermit && logged.Link.Target.Round < minRound && len(earlyVotes) > 0 {
				if chunk = append(chunk, source.attachKeys(keys, logged)...); len(chunk) == chunkSize {
					compareChunk()
				}
			}
		}); err != nil {
			return nil, fmt.Errorf("read the slasher of %s: %w", source.home.Directory, err)
		}
	}
	compareChunk()
	return offenders, nil
}

// hasCopyOfOwnTip reports whether another home has the last block of the first source.
func (b *Branches) hasCopyOfOwnTip() bool {
	return slices.ContainsFunc(b.sources[1:], b.sources[0].isPrefixOf)
}

// findOffenders returns the vote keys that have validly signed two conflicting votes.
func findOffenders(source *Source, votes []keyedVotes) map[bls.PublicKey]bool {
	offenders := map[bls.PublicKey]bool{}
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
			signers := voteindex.FilterSigners(outer.Signers.Intersect(inner.Signers), func(signer types.NodeID) bool {
				isRegistered := int(signer) < min(len(outer.keys), len(inner.keys))
				return isRegistered && outer.keys[signer] == inner.keys[signer] && !offenders[outer.keys[signer]]
			})
			if len(signers) == 0 || !isValid(outer) || !isValid(inner) {
				continue
			}
			for signer := range signers.All() {
				offenders[outer.keys[signer]] = true
			}
		}
	}
	return offenders
}

// excludeOffenders completes the exclusions of options. Only conflicting votes cost a deposit. They
// are derived here, because a report stays valid after anybody has deleted evidence from it.
func (b *Branches) excludeOffenders(options *Options, registry *ledger.Registry) error {
	votes, votesErr := b.collectVotes(options.Reports, registry.Keys)
	base, baseErr := b.sources[0].store.ReadHeader(b.baseHeight)
	if err := cmp.Or(votesErr, baseErr); err != nil {
		return err
	}
	// Each member has another first source, so only the slashers of the other sources count.
	var ownEvidence, ownLogged []keyedVotes
	for index, source := range b.sources {
		evidence, logged, err := source.readSlasherVotes(registry.Keys, base.SourceRound)
		if err != nil {
			return fmt.Errorf("read the slasher of %s: %w", source.home.Directory, err)
		}
		if index == 0 {
			ownEvidence, ownLogged = evidence, logged
		} else {
			votes = slices.Concat(votes, evidence, logged)
		}
	}
	offenderKeys, err := b.findAllOffenders(votes, b.sources[1:], registry.Keys, base.SourceRound)
	if err != nil {
		return err
	}
	options.Penalized, options.ConvictedKeys = b.revocations.FindLiableValidators(registry, offenderKeys), slices.Collect(maps.Keys(offenderKeys))
	for _, report := range options.Reports {
		if offenders := types.NewBitmap(report.Offenders...); report.LacksEvidence {
			options.Removed = options.Removed.Union(offenders)
		} else {
			options.Penalized = options.Penalized.Union(offenders)
		}
	}
	options.AddRevocations(registry, b.revocations)
	var ownSources []*Source
	if !b.hasCopyOfOwnTip() {
		// No other slasher has logged the latest votes of this branch.
		ownEvidence, ownSources = slices.Concat(votes, ownEvidence, ownLogged), b.sources
	}
	ownKeys, err := b.findAllOffenders(ownEvidence, ownSources, registry.Keys, base.SourceRound)
	if err != nil {
		return err
	}
	// A penalty that only this member can derive would give it another genesis than the others.
	convicted := b.revocations.FindLiableValidators(registry, ownKeys)
	if missing := convicted.Subtract(options.Penalized); len(missing) > 0 {
		return fmt.Errorf("only %s has the evidence against the validators %v: give every member a copy of its genesis* and data, "+
			"and pass that as a further --other-home", b.sources[0].home.Directory, slices.Collect(missing.All()))
	}
	return nil
}
