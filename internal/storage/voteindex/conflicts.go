package voteindex

import "marlowe.example/marrow/types"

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
