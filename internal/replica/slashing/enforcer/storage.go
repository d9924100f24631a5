package enforcer

import (
	"errors"

	"marlowe.example/marrow/internal/storage/voteindex"
	"marlowe.example/marrow/types"
)

// storageResult is what the slasher did with a verified submission.
type storageResult struct {
	isRefused bool
	// needsVoteCheck marks a stray vote that is new, or that a client shows again: its
	// first copy may wait behind the flood of another sender.
	needsVoteCheck bool
}

// storeSubmissions makes verified submissions durable, answers them and calls done.
func (e *Enforcer) storeSubmissions(submissions []*submission, done func()) {
	if len(submissions) == 0 {
		done()
		return
	}
	results, set := make([]storageResult, len(submissions)), e.registry.Set
	e.runSlasher(func(s *voteindex.Slasher) (err error) {
		for index, submitted := range submissions {
			if results[index], err = storeSubmission(s, set, submitted); err != nil {
				return err
			}
		}
		return s.Sync()
	}, func() {
		for index, submitted := range submissions {
			e.finishStoring(submitted, results[index])
		}
		done()
	})
}

func storeSubmission(s *voteindex.Slasher, set *types.ValidatorSet, submitted *submission) (storageResult, error) {
	votes, client := submitted.votes, submitted.sender.client
	if votes == nil {
		return storageResult{}, s.AddEvidence(*submitted.evidence)
	}
	if set.IsQuorum(set.SumStake(votes.Signers)) {
		return storageResult{}, s.AddVotes(*votes, voteindex.Permitted)
	}
	owner := voteindex.GetFirstSigner(votes)
	previousCount := s.CountStrayVotes(owner)
	err := s.AddClientVotes(*votes, client)
	if errors.Is(err, voteindex.ErrQuotaExceeded) {
		return storageResult{isRefused: true}, nil
	}
	return storageResult{needsVoteCheck: s.CountStrayVotes(owner) > previousCount || (client != "" && s.HasStrayVotes(votes.Link))}, err
}

func (e *Enforcer) finishStoring(submitted *submission, result storageResult) {
	if result.isRefused {
		submitted.sendVerdict(Verdict{Status: StatusQuotaExceeded, Err: voteindex.ErrQuotaExceeded})
		return
	}
	if submitted.votes != nil {
		e.known.addVotes(submitted.votes)
	}
	if result.needsVoteCheck {
		if e.voteChecks.unsent.CountValues(submitted.sender) >= maxQueuedPerSender {
			submitted.sendVerdict(Verdict{Status: StatusBusy, Err: errQueueFull})
			return
		}
		e.scheduleVoteCheck(submitted.sender, submitted.votes)
	}
	submitted.sendVerdict(e.buildSuccess(submitted))
}
