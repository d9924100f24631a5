package enforcer

import (
	"errors"
	"fmt"
	"strconv"
	"strings"

	"marlowe.example/marrow/internal/crypto/bls"
	"marlowe.example/marrow/internal/slasher"
	"marlowe.example/marrow/types"
)

// Status is the outcome of one submitted vote or evidence record.
type Status string

// The statuses. The first three are successes.
const (
	// StatusStored is a durable vote that conflicts with no known vote.
	StatusStored Status = "stored"
	// StatusConvicted means that evidence is durable and waits for a block.
	StatusConvicted Status = "convicted"
	// StatusNoDeposit means that the keys are already penalized or paid out.
	StatusNoDeposit Status = "no_deposit"
	// StatusInvalid is a malformed submission, or one with a bad signature.
	StatusInvalid Status = "invalid"
	// StatusQuotaExceeded is a stray vote that rule 17 refuses.
	StatusQuotaExceeded Status = "quota_exceeded"
	// StatusBusy means that the sender's queue is full. A retry can succeed.
	StatusBusy Status = "busy"
)

var errQueueFull = errors.New("the sender's queue of unverified votes and evidence is full")

// Verdict answers one submitted vote or evidence record.
type Verdict struct {
	Status Status
	// Validators are the keys that StatusConvicted or StatusNoDeposit is about.
	Validators types.Bitmap
	// Err is nil exactly for a success.
	Err error
}

// submission is one unverified aggregate or evidence record.
type submission struct {
	// Exactly one of votes and evidence is set.
	votes    *types.Aggregate
	evidence *types.Evidence
	// done, unless nil, gets the verdict after an fsync.
	done       func(Verdict)
	isVerified bool
	sender     string
}

// Submit verifies and stores what an API client shows. done is called once, on
// the loop and after the fsync, with a verdict for each of votes and then each
// of evidence. sender names the client, for fair queueing.
func (e *Enforcer) Submit(sender string, votes []types.Aggregate, evidence []types.Evidence, done func([]Verdict)) {
	submissions := newSubmissions(votes, evidence)
	verdicts, remainingCount := make([]Verdict, len(submissions)), len(submissions)
	if remainingCount == 0 {
		done(nil)
	}
	for index, submitted := range submissions {
		submitted.done = func(verdict Verdict) {
			verdicts[index] = verdict
			if remainingCount--; remainingCount == 0 {
				done(verdicts)
			}
		}
	}
	e.enqueueSubmissions("client "+sender, submissions)
}

const peerSenderPrefix = "peer "

func formatPeerSender(node types.NodeID) string { return fmt.Sprint(peerSenderPrefix, node) }

func parsePeerSender(sender string) (node types.NodeID, isPeer bool) {
	text, hasPrefix := strings.CutPrefix(sender, peerSenderPrefix)
	index, err := strconv.ParseUint(text, 10, 32)
	return types.NodeID(index), hasPrefix && err == nil
}

func newSubmissions(votes []types.Aggregate, evidence []types.Evidence) (submissions []*submission) {
	for _, aggregate := range votes {
		submissions = append(submissions, &submission{votes: &aggregate})
	}
	for _, record := range evidence {
		submissions = append(submissions, &submission{evidence: &record})
	}
	return submissions
}

func (s *submission) sendVerdict(verdict Verdict) {
	if s.done != nil {
		s.done(verdict)
	}
}

// listAccused returns the keys that the submission can convict.
func (s *submission) listAccused() types.Bitmap {
	if s.votes != nil {
		return s.votes.Signers
	}
	return s.evidence.Offenders()
}

func (s *submission) listAggregates() []*types.Aggregate {
	if s.votes != nil {
		return []*types.Aggregate{s.votes}
	}
	return []*types.Aggregate{&s.evidence.First, &s.evidence.Second}
}

func (s *submission) buildChecks(genesisHash types.Hash, keys types.RegisteredKeys) ([]bls.Check, error) {
	if s.evidence != nil {
		return s.evidence.BuildChecks(genesisHash, keys)
	}
	check, err := keys.BuildVoteCheck(genesisHash, s.votes)
	return []bls.Check{check}, err
}

// checkStructure rejects, in time linear in its size, a submission that no
// signature could make valid.
func (e *Enforcer) checkStructure(submitted *submission) error {
	for _, votes := range submitted.listAggregates() {
		if !areRegistered(e.registry, votes.Signers) {
			return fmt.Errorf("signer set is empty or has an index that is not below %d", len(e.registry.Keys))
		}
		if err := errors.Join(votes.Signers.Validate(), votes.Link.Validate()); err != nil {
			return err
		}
	}
	if record := submitted.evidence; record != nil &&
		(types.FindConflict(record.First.Link, record.Second.Link) == types.NoConflict || len(record.Offenders()) == 0) {
		return fmt.Errorf("links %v and %v do not conflict, or no validator signed both", record.First.Link, record.Second.Link)
	}
	return nil
}

// answerEarly answers a submission that can convict nobody new, before any
// signature check (rule 20), and reports whether it did.
func (e *Enforcer) answerEarly(submitted *submission) bool {
	if submitted.done == nil && submitted.votes != nil && e.known.hasVotes(submitted.votes) {
		return true
	}
	if !slasher.IsSubset(slasher.FilterSigners(submitted.listAccused(), e.registry.HasDeposit), e.pending.Offenders) {
		return false
	}
	submitted.sendVerdict(e.buildSuccess(submitted))
	return true
}

func (e *Enforcer) buildSuccess(submitted *submission) Verdict {
	accused := submitted.listAccused()
	withDeposit := slasher.FilterSigners(accused, e.registry.HasDeposit)
	if len(withDeposit) == 0 {
		return Verdict{Status: StatusNoDeposit, Validators: accused}
	}
	if convicted := withDeposit.Intersect(e.pending.Offenders); len(convicted) > 0 {
		return Verdict{Status: StatusConvicted, Validators: convicted}
	}
	return Verdict{Status: StatusStored}
}
