package slasher

import (
	"slices"

	"marlowe.example/marrow/types"
)

// StrayVoteQuota bounds a key's stray votes for rounds without a certificate.
const StrayVoteQuota = 64

// strayVotes is the state of rule 17.
type strayVotes struct {
	// queues hold the votes that no block records yet, by first signer.
	queues map[types.NodeID][]types.Aggregate
	// queuesByLink names the queues that may hold votes for a link.
	queuesByLink map[types.Link]types.Bitmap
	// quotaRounds are the target rounds that count against each key's quota.
	quotaRounds map[types.NodeID][]uint64
}

func newStrayVotes() strayVotes {
	return strayVotes{map[types.NodeID][]types.Aggregate{}, map[types.Link]types.Bitmap{}, map[types.NodeID][]uint64{}}
}

func (v *strayVotes) enqueueVotes(votes *types.Aggregate, chargedKeys types.Bitmap) {
	owner := GetFirstSigner(votes)
	v.queues[owner] = append(v.queues[owner], *votes)
	v.queuesByLink[votes.Link] = addSigners(v.queuesByLink[votes.Link], types.NewBitmap(owner))
	for key := range chargedKeys.All() {
		v.quotaRounds[key] = append(v.quotaRounds[key], votes.Link.Target.Round)
	}
}

// removeVotes dequeues the votes of owner that pass isObsolete.
func (v *strayVotes) removeVotes(owner types.NodeID, isObsolete func(*types.Aggregate) bool) {
	removedLinks := map[types.Link]bool{}
	v.queues[owner] = slices.DeleteFunc(v.queues[owner], func(queued types.Aggregate) bool {
		if !isObsolete(&queued) {
			return false
		}
		removedLinks[queued.Link] = true
		return true
	})
	for index := range v.queues[owner] {
		delete(removedLinks, v.queues[owner][index].Link)
	}
	for link := range removedLinks {
		if v.queuesByLink[link] = v.queuesByLink[link].Subtract(types.NewBitmap(owner)); len(v.queuesByLink[link]) == 0 {
			delete(v.queuesByLink, link)
		}
	}
	if len(v.queues[owner]) == 0 {
		delete(v.queues, owner)
	}
}

// admitStrayVotes applies the quota, after the conflict check, and queues the
// votes for forwarding. It reports whether they are to be stored.
func (s *Slasher) admitStrayVotes(found *finding) (bool, error) {
	unconvicted := s.pool.filterUnconvicted(found.newSigners)
	isOffense := HasOverlap(unconvicted, found.offenders)
	innocent := unconvicted.Subtract(found.offenders)
	if len(innocent) == 0 {
		return isOffense, nil
	}
	record := pendingRecord{kind: strayQueued, votes: *found.votes}
	if !found.isRoundCertified {
		for key := range innocent.All() {
			hasQuota, err := s.checkQuota(key)
			if err != nil {
				return false, err
			}
			if hasQuota {
				record.chargedKeys.Add(key)
			}
		}
		if len(record.chargedKeys) == 0 && !isOffense {
			return false, ErrQuotaExceeded
		}
	}
	err := s.appendPending(&record)
	return err == nil, err
}

// checkQuota reports whether key is below its quota. Rounds that got a
// certificate since they were charged no longer count.
func (s *Slasher) checkQuota(key types.NodeID) (bool, error) {
	if len(s.strays.quotaRounds[key]) < StrayVoteQuota {
		return true, nil
	}
	var uncertified []uint64
	for _, round := range s.strays.quotaRounds[key] {
		certified, err := s.index.certified.findTarget(rounds{target: round})
		if err != nil {
			return false, err
		}
		if certified == nil {
			uncertified = append(uncertified, round)
		}
	}
	s.strays.quotaRounds[key] = uncertified
	return len(uncertified) < StrayVoteQuota, nil
}

// retireStrayVotes ends the forwarding of votes that are now recorded, or whose
// link turned out to have a permit.
func (s *Slasher) retireStrayVotes(votes *types.Aggregate, origin Origin) error {
	switch {
	case origin == Unsolicited || len(s.strays.queuesByLink[votes.Link]) == 0:
		return nil
	case origin == Permitted:
		return s.appendPending(&pendingRecord{kind: strayPermitted, votes: *votes})
	default:
		return s.appendPending(&pendingRecord{kind: strayRecorded, votes: *votes})
	}
}
