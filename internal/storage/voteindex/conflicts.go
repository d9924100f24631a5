package voteindex

import (
	"cmp"
	"slices"

	"marlowe.example/marrow/types"
)

// FindEvidence compares unverified votes with the index, and stores nothing. It
// returns up to limit records that each convict a new key if their votes are valid.
func (s *Slasher) FindEvidence(votes []types.Aggregate, limit int) (evidence []types.Evidence, err error) {
	var named types.Bitmap
	for index := 0; index < len(votes) && len(evidence) < limit && err == nil; index++ {
		if IsSubset(s.pool.filterUnconvicted(votes[index].Signers), named) {
			continue
		}
		err = s.retryAfterRebuild(func() error {
			found, err := s.index.inspectVotes(&votes[index])
			if err == nil && len(found.evidence) > 0 {
				evidence, named = SelectEvidence(append(evidence, found.evidence...), s.pool.isUnconvicted, limit)
			}
			return err
		})
	}
	return evidence, err
}

// AddConflicts pools the evidence that verified votes give against each other, and
// stores no other vote. It sorts votes.
func (s *Slasher) AddConflicts(votes []types.Aggregate) error {
	// If no two neighbours in this order conflict, no two votes of their key do.
	slices.SortStableFunc(votes, func(left, right types.Aggregate) int {
		return cmp.Compare(left.Link.Target.Round, right.Link.Target.Round)
	})
	previousVotes := map[types.NodeID]*types.Aggregate{}
	for index := range votes {
		current := &votes[index]
		for key := range current.Signers.All() {
			previous := previousVotes[key]
			previousVotes[key] = current
			if previous == nil || !s.pool.isUnconvicted(key) || types.FindConflict(previous.Link, current.Link) == types.NoConflict {
				continue
			}
			if err := s.AddEvidence(types.Evidence{First: *previous, Second: *current}); err != nil {
				return err
			}
		}
	}
	return nil
}
