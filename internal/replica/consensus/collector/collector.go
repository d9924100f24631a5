// Package collector turns validators' shares into permits, certificates and timeout
// certificates. It is a state machine with no effects: signature checks leave it as
// jobs, and Finish returns what they have proven.
package collector

import (
	"cmp"
	"slices"

	"marlowe.example/marrow/internal/base/crypto/bls"
	"marlowe.example/marrow/internal/replica/consensus/protocol"
	"marlowe.example/marrow/types"
)

// Result is what a finished job leads to. Any of its fields may be set.
type Result struct {
	// Jobs must be run next.
	Jobs []*Job
	// Forgers have sent invalid shares.
	Forgers []types.NodeID
	// Proofs are the steps of a view that have become complete, in order.
	Proofs   []*protocol.Proof
	TimedOut *protocol.TimeoutCertificate
	// Votes are all the valid votes of a closed tally, for a link that has a permit.
	Votes *types.Aggregate
	// FinalVotes repeats Votes for each link of a view, once CloseView has finished.
	FinalVotes protocol.LateVotes
}

// tally gathers the shares of one subject.
type tally struct {
	subject protocol.Subject
	// view is the view in which the tally was last needed.
	view       types.View
	thresholds types.PermitThresholds
	// path is nil for timeouts.
	path *path

	contributors types.Bitmap
	// pending shares are in no job and not in quorum, which has the shares in counted.
	pending, counted []contribution
	// pendingStake does not include pendingCandidateStake.
	pendingStake, pendingCandidateStake uint64
	// quorum has terms and candidates only if the subject is an approval.
	quorum      *protocol.Permit
	isVerifying bool
}

// Collector holds the open tallies. The zero value has none.
type Collector struct {
	tallies []*tally
}

// isComplete reports whether the given stakes make a proof. Anything but an approval needs an ordinary quorum.
func (t *tally) isComplete(stake, candidateStake uint64) bool {
	return t.thresholds.IsPermit(t.subject.Terms.Kind, stake, candidateStake)
}

// findTally returns the same tally for the approvals of registered incarnations and of candidates.
func (c *Collector) findTally(subject protocol.Subject) *tally {
	subject.IsCandidate = false
	for _, candidate := range c.tallies {
		if candidate.subject == subject {
			return candidate
		}
	}
	return nil
}

// IsCollecting reports whether shares of subject are accepted.
func (c *Collector) IsCollecting(subject protocol.Subject) bool { return c.findTally(subject) != nil }

// NeedsShare reports whether a share of subject by node would be new.
func (c *Collector) NeedsShare(subject protocol.Subject, node types.NodeID) bool {
	t := c.findTally(subject)
	return t != nil && !t.contributors.Has(node)
}

// AddTimeout is like AddShare for a timeout of the current view, whose validators are set.
func (c *Collector) AddTimeout(view types.View, set *types.ValidatorSet, node types.NodeID, share *bls.Share) []*Job {
	subject := protocol.Subject{Timeout: view}
	if !c.IsCollecting(subject) {
		c.tallies = append(c.tallies, &tally{subject: subject, view: view, thresholds: types.PermitThresholds{Set: set}})
	}
	return c.AddShare(subject, node, share)
}

// AddShare takes a share that came from node itself, so that an
// invalid one is the fault of node. Shares are verified together, once they are a quorum.
func (c *Collector) AddShare(subject protocol.Subject, node types.NodeID, share *bls.Share) []*Job {
	t := c.findTally(subject)
	if t == nil || t.thresholds.Set.Find(node) == nil || t.contributors.Has(node) {
		return nil
	}
	t.contributors.Add(node)
	return t.addContributions(contribution{validator: t.thresholds.Set.Find(node), share: share, isCandidate: subject.IsCandidate})
}

func (t *tally) addContributions(contributions ...contribution) []*Job {
	for _, added := range contributions {
		t.pending = append(t.pending, added)
		if added.isCandidate {
			t.pendingCandidateStake += added.validator.Stake
		} else {
			t.pendingStake += added.validator.Stake
		}
	}
	if t.quorum != nil || t.isVerifying || !t.isComplete(t.pendingStake, t.pendingCandidateStake) {
		return nil
	}
	job := &Job{tally: t, contributions: t.pending}
	t.pending, t.pendingStake, t.pendingCandidateStake, t.isVerifying = nil, 0, 0, true
	return []*Job{job}
}

// Finish takes a job that has run.
func (c *Collector) Finish(job *Job) (result Result) {
	t := job.tally
	for _, checked := range job.contributions {
		if index := checked.validator.Index; !job.signature.Signers.Has(index) && !job.candidates.Signers.Has(index) {
			result.Forgers = append(result.Forgers, checked.validator.Index)
		}
	}
	if job.isLast {
		result.Votes, result.FinalVotes = t.path.addClosedVotes(t, job.signature)
		return result
	}
	t.isVerifying = false
	if set := t.thresholds.Set; !t.isComplete(set.SumStake(job.signature.Signers), set.SumStake(job.candidates.Signers)) {
		result.Jobs = t.addContributions(job.valid...)
		return result
	}
	aggregate := types.Aggregate{Link: cmp.Or(t.subject.Vote, t.subject.Approval), Multisignature: job.signature}
	t.counted, t.quorum = job.valid, &protocol.Permit{Aggregate: aggregate, Terms: t.subject.Terms}
	if len(job.candidates.Signers) > 0 {
		t.quorum.Candidates = &job.candidates
	}
	if t.path == nil {
		result.TimedOut = &protocol.TimeoutCertificate{View: t.subject.Timeout, Multisignature: job.signature}
	} else {
		result.Proofs = t.path.listNewProofs(t)
	}
	return result
}

// DropViews closes the tallies of the views for which isKept is false, except those
// that wait for CloseView.
func (c *Collector) DropViews(isKept func(types.View) bool) []*Job {
	return c.closeTallies(func(t *tally) bool { return !isKept(t.view) && (t.path == nil || !t.path.isFinal) })
}

// CloseView closes the tallies that have finalized a block with link. Until then they
// collect late votes.
func (c *Collector) CloseView(link types.Link) []*Job {
	finalizing := c.findTally(protocol.Subject{Vote: link})
	if finalizing == nil {
		return nil
	}
	return c.closeTallies(func(t *tally) bool { return t.path == finalizing.path })
}

// closeTallies returns jobs for the votes that are in no certificate (rules 9 and 15).
func (c *Collector) closeTallies(isClosed func(*tally) bool) (jobs []*Job) {
	c.tallies = slices.DeleteFunc(c.tallies, func(t *tally) bool {
		if isClosed(t) && t.isPermitted() && (len(t.pending) > 0 || t.path.isFinal) {
			jobs = append(jobs, &Job{tally: t, contributions: slices.Concat(t.counted, t.pending), isLast: true})
		}
		return isClosed(t)
	})
	return jobs
}
