package enforcer

import (
	"errors"

	"marlowe.example/marrow/internal/storage/voteindex"
)

// storageResult is what the slasher did with a verified submission.
type storageResult struct {
	isRefused bool
	// needsVoteCheck marks a stray vote that is new, or that a client shows again: its
	// first copy may wait behind the flood of another sender.
	needsVoteCheck bool
	// isQueued tells that the vote waits for a block.
	isQueued bool
	// isHeldCopy marks a peer's copy that is not known to wait for a block.
	isHeldCopy bool
	// logged is set if the vote needs a check, and is not queued.
	logged *loggedCheck
	// claims conflict with the vote.
	claims []voteindex.Claim
}

// storeSubmissions makes verified submissions durable, answers them and calls done.
func (e *Enforcer) storeSubmissions(submissions []*submission, done func()) {
	if len(submissions) == 0 {
		done()
		return
	}
	results := make([]storageResult, len(submissions))
	for _, submitted := range submissions {
		submitted.isCertificate = e.isPresumedCertificate(submitted)
		submitted.isRecorded = submitted.votes != nil && e.recorded.hasVotes(submitted.votes)
	}
	e.runSlasher(func(s *voteindex.Slasher) (err error) {
		for index, submitted := range submissions {
			if results[index], err = storeSubmission(s, submitted); err != nil {
				return err
			}
			if result := &results[index]; result.needsVoteCheck && !result.isQueued {
				result.logged = &loggedCheck{submitted.sender, *submitted.votes}
				if err := e.checkLog.appendCheck(result.logged); err != nil {
					return err
				}
			}
			if submitted.votes != nil && !submitted.hasVerifiedConflict {
				results[index].claims = e.voteCheckServer.claims.ListConflicts(submitted.votes)
			}
		}
		return errors.Join(s.Sync(), e.checkLog.file.Sync())
	}, func() {
		for index, submitted := range submissions {
			e.finishStoring(submitted, results[index])
		}
		done()
	})
}

// isPresumedCertificate reports whether submitted is a quorum's aggregate from a consensus message that a node
// without recent blocks cannot judge. Any other quorum's votes are stray votes until the node knows
// their permit, because a quorum can also sign for links that no block will record.
func (e *Enforcer) isPresumedCertificate(submitted *submission) bool {
	set := e.registry.Set
	return submitted.isObserved && !e.hasRecentBlock() && set.IsQuorum(set.SumStake(submitted.votes.Signers))
}

func storeSubmission(s *voteindex.Slasher, submitted *submission) (storageResult, error) {
	votes, client := submitted.votes, submitted.sender.client
	if votes == nil {
		return storageResult{}, s.AddEvidence(*submitted.evidence)
	}
	if submitted.isCertificate {
		return storageResult{}, s.AddVotes(*votes, voteindex.Permitted)
	}
	if submitted.isClaim {
		return storageResult{}, s.AddDisputedVotes(*votes)
	}
	if submitted.isRecorded {
		return storageResult{}, s.AddVotes(*votes, voteindex.Recorded)
	}
	if submitted.copied != nil {
		if err := s.AddCopiedVotes(*votes); err != nil {
			return storageResult{}, err
		}
		isUnqueued, err := s.HasUnqueuedSigner(votes)
		return storageResult{isHeldCopy: isUnqueued}, err
	}
	owner := voteindex.GetFirstSigner(votes)
	previousCount := s.CountStrayVotes(owner)
	switch err := s.AddClientVotes(*votes, client); {
	case errors.Is(err, voteindex.ErrQuotaExceeded):
		return storageResult{isRefused: true, needsVoteCheck: client != ""}, nil
	case err != nil:
		return storageResult{}, err
	case s.CountStrayVotes(owner) > previousCount, client != "" && s.HasStrayVotes(votes.Link):
		return storageResult{needsVoteCheck: true, isQueued: true}, nil
	}
	return storageResult{}, nil
}

func (e *Enforcer) finishStoring(submitted *submission, result storageResult) {
	for _, claim := range result.claims {
		e.verifyClaim(claim, true)
	}
	unsent := &e.voteChecks.unsent
	waitingCount := unsent.CountValues(submitted.sender)
	isBusy := result.needsVoteCheck && (waitingCount >= maxQueuedPerSender || (!result.isQueued && unsent.Len() >= maxUnsentVotes))
	switch {
	case result.isHeldCopy:
		e.holdCopy(submitted.copied)
	case result.needsVoteCheck && !isBusy:
		e.scheduleVoteCheck(submitted.sender, submitted.votes, result.logged)
	default:
		e.endVoteCheck(result.logged)
	}
	if submitted.votes != nil && !result.isRefused {
		e.known.addVotes(submitted.votes)
	}
	switch {
	case isBusy:
		submitted.sendVerdict(Verdict{Status: StatusBusy, Err: errQueueFull})
	case result.isRefused:
		submitted.sendVerdict(Verdict{Status: StatusQuotaExceeded, Err: voteindex.ErrQuotaExceeded})
	default:
		submitted.sendVerdict(e.buildSuccess(submitted))
	}
}
