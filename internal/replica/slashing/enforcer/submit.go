package enforcer

import (
	"errors"
	"fmt"
	"slices"

	"marlowe.example/marrow/internal/base/crypto/bls"
	"marlowe.example/marrow/internal/replica/wire"
	"marlowe.example/marrow/internal/storage/voteindex"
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
	// StatusQuotaExceeded is a stray vote that is indexed, but does not wait for a block (rule 17).
	StatusQuotaExceeded Status = "quota_exceeded"
	// StatusBusy means that the sender's queue is full. A retry can succeed.
	StatusBusy Status = "busy"
	// StatusNotReady means that a signer may be registered in a block that the node lacks.
	StatusNotReady Status = "not_ready"
	// StatusUnreplicated means that this node's disk holds the submission, but no quorum is known to. A retry can succeed.
	StatusUnreplicated Status = "unreplicated"
	// StatusUndecided means that the evidence is durable, but may be too late for the payout. A retry can succeed.
	StatusUndecided Status = "undecided"
)

var (
	errQueueFull     = errors.New("the sender's queue of votes and evidence is full")
	errUnknownSigner = errors.New("a signer is not registered")
)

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
	// isObserved marks votes from a consensus message, and isCertificate those that are taken to have a permit.
	isObserved, isCertificate bool
	// isClaim marks votes from a vote check that conflict with others, and hasVerifiedConflict those for which the others
	// are verified already.
	isClaim, hasVerifiedConflict bool
	// isRecorded marks votes that a recent block has.
	isRecorded bool
	// copied is set for votes that a peer has accepted from a client.
	copied *loggedCheck
	sender sender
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

// listClaimedOffenders returns the keys that the submission can convict.
func (s *submission) listClaimedOffenders() types.Bitmap {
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
		if err := e.checkVotes(votes); err != nil {
			return err
		}
	}
	if record := submitted.evidence; record != nil &&
		(types.FindConflict(record.First.Link, record.Second.Link) == types.NoConflict || len(record.Offenders()) == 0) {
		return fmt.Errorf("links %v and %v do not conflict, or no validator signed both", record.First.Link, record.Second.Link)
	}
	return nil
}

func (e *Enforcer) checkVotes(votes *types.Aggregate) error {
	if len(votes.Signers) == 0 {
		return errors.New("signer set is empty")
	}
	if err := errors.Join(votes.Signers.Validate(), votes.Link.Validate()); err != nil || areRegistered(e.registry, votes.Signers) {
		return err
	}
	return fmt.Errorf("%w: block %d has validator indexes below %d", errUnknownSigner, e.registry.Height, len(e.registry.Keys))
}

// countSlotsSinceTip returns the slots that have ended since that of the finalized tip. A clock
// that is behind block time hides them, but not the time since the tip's arrival.
func (e *Enforcer) countSlotsSinceTip() uint64 {
	lastEndedSlot := max(e.ctx.Genesis.LastEndedSlot(e.ctx.Now()), e.registry.Slot)
	return max(lastEndedSlot-e.registry.Slot, uint64((e.ctx.Elapsed()-e.tipReceivedAt)/e.ctx.Slot))
}

// hasLatestBlock does not rely on countSlotsSinceTip alone: an old tip has a recent arrival after a start and during a sync.
func (e *Enforcer) hasLatestBlock() bool {
	return e.countSlotsSinceTip() == 0 && !e.isHalted && !e.peers.IsSyncing() && !e.hasPeerAbove(e.registry.Height)
}

// hasPeerAbove reports whether a connected peer claims a finalized block above height.
func (e *Enforcer) hasPeerAbove(height uint64) bool {
	return slices.ContainsFunc(e.peers.ListConnected(), func(peer wire.Peer) bool { return e.peers.GetHeight(peer) > height })
}

func (e *Enforcer) hasRecentBlock() bool { return e.countSlotsSinceTip() <= catchUpSlots }

// buildRefusal answers a submission that checkStructure has rejected.
func (e *Enforcer) buildRefusal(err error) Verdict {
	if errors.Is(err, errUnknownSigner) && !e.hasLatestBlock() {
		return Verdict{Status: StatusNotReady, Err: fmt.Errorf("the node may be behind, and %w", err)}
	}
	return Verdict{Status: StatusInvalid, Err: err}
}

// answerEarly answers a submission that can convict nobody new, before any
// signature check (rule 20), and reports whether it did.
func (e *Enforcer) answerEarly(submitted *submission) bool {
	if submitted.done == nil && submitted.votes != nil && e.known.hasVotes(submitted.votes) {
		return true
	}
	if !e.hasEvidenceAgainst(submitted.listClaimedOffenders()) {
		return false
	}
	submitted.sendVerdict(e.buildSuccess(submitted))
	return true
}

// hasEvidenceAgainst reports whether durable evidence convicts each of keys that has a deposit.
func (e *Enforcer) hasEvidenceAgainst(keys types.Bitmap) bool {
	return voteindex.IsSubset(voteindex.FilterSigners(keys, e.registry.HasDeposit), e.pending.Offenders)
}

func (e *Enforcer) buildSuccess(submitted *submission) Verdict {
	accused := submitted.listClaimedOffenders()
	withDeposit := voteindex.FilterSigners(accused, e.registry.HasDeposit)
	if len(withDeposit) == 0 {
		return Verdict{Status: StatusNoDeposit, Validators: accused}
	}
	if convicted := withDeposit.Intersect(e.pending.Offenders); len(convicted) > 0 {
		return Verdict{Status: StatusConvicted, Validators: convicted}
	}
	return Verdict{Status: StatusStored}
}
