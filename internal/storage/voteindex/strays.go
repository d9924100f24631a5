package voteindex

import (
	"slices"

	"marlowe.example/marrow/types"
)

// queuedVotes count against QueuedVoteQuota of their first signer.
type queuedVotes struct {
	types.Aggregate
	charge
}

// strayVotes is the state of rule 17.
type strayVotes struct {
	// queues hold the votes that no block records yet, by first signer.
	queues map[types.NodeID][]queuedVotes
	// queuesByLink names the queues that may hold votes for a link.
	queuesByLink map[types.Link]types.Bitmap
	// charges count against each key's StrayVoteQuota.
	charges map[types.NodeID][]charge
}

func newStrayVotes() strayVotes {
	return strayVotes{map[types.NodeID][]queuedVotes{}, map[types.Link]types.Bitmap{}, map[types.NodeID][]charge{}}
}

func (v *strayVotes) enqueueVotes(votes *types.Aggregate, chargedKeys types.Bitmap, client string) {
	owner, charged := GetFirstSigner(votes), charge{votes.Link.Target.Round, client}
	v.queues[owner] = append(v.queues[owner], queuedVotes{*votes, charged})
	v.queuesByLink[votes.Link] = addSigners(v.queuesByLink[votes.Link], types.NewBitmap(owner))
	for key := range chargedKeys.All() {
		v.charges[key] = append(v.charges[key], charged)
	}
}

// listQueuedSigners returns the signers of all queued aggregates for link.
func (v *strayVotes) listQueuedSigners(link types.Link) (signers types.Bitmap) {
	for owner := range v.queuesByLink[link].All() {
		for index := range v.queues[owner] {
			if queued := &v.queues[owner][index]; queued.Link == link {
				signers = addSigners(signers, queued.Signers)
			}
		}
	}
	return signers
}

// listUnqueuedSigners returns the signers of votes that are in no queued aggregate, and in none with a permit.
func (s *Slasher) listUnqueuedSigners(votes *types.Aggregate) (types.Bitmap, error) {
	permitted, err := s.index.readPermittedSigners(&votes.Link)
	return votes.Signers.Subtract(permitted).Subtract(s.strays.listQueuedSigners(votes.Link)), err
}

// ListStrayVotes returns up to limit of the votes that wait for a block: the oldest of
// each validator, in round-robin order.
func (s *Slasher) ListStrayVotes(limit int) (votes []types.Aggregate) {
	for _, queued := range TakeRoundRobin(s.strays.queues, s.blocks.tip*MaxForwardedVotes, limit) {
		votes = append(votes, queued.Aggregate)
	}
	return votes
}

// HasStrayVotes reports whether a vote for link waits for a block.
func (s *Slasher) HasStrayVotes(link types.Link) bool { return len(s.strays.queuesByLink[link]) > 0 }

// CountStrayVotes returns the number of waiting votes whose first signer is key.
func (s *Slasher) CountStrayVotes(key types.NodeID) int { return len(s.strays.queues[key]) }

// removeVotes dequeues the votes of owner that pass isObsolete.
func (v *strayVotes) removeVotes(owner types.NodeID, isObsolete func(*types.Aggregate) bool) {
	removedLinks := map[types.Link]bool{}
	v.queues[owner] = slices.DeleteFunc(v.queues[owner], func(queued queuedVotes) bool {
		if !isObsolete(&queued.Aggregate) {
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
func (s *Slasher) admitStrayVotes(found *finding, client string) (bool, error) {
	signers := found.newSigners
	if client != "" {
		unqueued, err := s.listUnqueuedSigners(found.votes)
		if err != nil {
			return false, err
		}
		signers = signers.Union(unqueued)
	}
	unconvicted := s.pool.filterUnconvicted(signers)
	isOffense := HasOverlap(unconvicted, found.offenders)
	nonOffenders := unconvicted.Subtract(found.offenders)
	if len(nonOffenders) == 0 {
		return isOffense, nil
	}
	record := pendingRecord{kind: strayQueued, votes: *found.votes, client: client}
	hasCapacity := found.isRoundCertified && isBelowQuota(s.strays.queues[GetFirstSigner(found.votes)], client, QueuedVoteQuota)
	if !found.isRoundCertified {
		for key := range nonOffenders.All() {
			hasQuota, err := s.checkQuota(key, client)
			if err != nil {
				return false, err
			}
			if hasQuota {
				record.chargedKeys.Add(key)
			}
		}
	}
	if !hasCapacity && len(record.chargedKeys) == 0 && !isOffense {
		return false, ErrQuotaExceeded
	}
	err := s.appendPending(&record)
	return err == nil, err
}

// retireStrayVotes ends the forwarding of votes that are now recorded, or whose
// link turned out to have a permit.
func (s *Slasher) retireStrayVotes(votes *types.Aggregate, origin Origin) error {
	switch {
	case origin == Unsolicited || origin == disputed || len(s.strays.queuesByLink[votes.Link]) == 0:
		return nil
	case origin == Permitted:
		return s.retirePermittedVotes(votes)
	default:
		return s.appendPending(&pendingRecord{kind: strayRecorded, votes: *votes})
	}
}

// retirePermittedVotes dequeues the votes for the link of permitted, except those of clients that it lacks.
func (s *Slasher) retirePermittedVotes(permitted *types.Aggregate) error {
	records := []*pendingRecord{{kind: strayPermitted, votes: *permitted}}
	for owner := range s.strays.queuesByLink[permitted.Link].All() {
		for _, queued := range s.strays.queues[owner] {
			if queued.Link == permitted.Link && queued.client != "" && !IsSubset(queued.Signers, permitted.Signers) {
				records = append(records, &pendingRecord{kind: strayQueued, votes: queued.Aggregate, client: queued.client})
			}
		}
	}
	for _, record := range records {
		if err := s.appendPending(record); err != nil {
			return err
		}
	}
	return nil
}
