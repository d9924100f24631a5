package enforcer

import (
	"errors"
	"slices"
	"time"

	"marlowe.example/marrow/internal/crypto/bls"
	"marlowe.example/marrow/internal/fairqueue"
	"marlowe.example/marrow/internal/loop"
	"marlowe.example/marrow/internal/slasher"
	"marlowe.example/marrow/types"
)

const (
	maxSenders = 4096
	// Any sender may queue reservedPerSender submissions. It may queue up to
	// maxQueuedPerSender while all senders together have fewer than maxSharedQueued.
	reservedPerSender  = 32
	maxQueuedPerSender = 16384
	maxSharedQueued    = 2 * maxQueuedPerSender
	// maxBatchSubmissions keeps a job short, because a lane yields only between jobs.
	maxBatchSubmissions = 16
	maxRequeuesPerBatch = 256

	// Verification may use 1/cpuShareDivisor of a core, after a burst of cpuBurst.
	cpuShareDivisor = 4
	cpuBurst        = time.Second
	// maxCheckCost caps what a job is charged per signature check, so that the
	// time that its lane spent yielding does not count.
	maxCheckCost = 2 * time.Millisecond
)

// inbox holds unverified submissions, and serves their senders in round-robin
// order (rule 20).
type inbox struct {
	queue     fairqueue.Queue[string, *submission]
	isRunning bool
	// hadInvalidSignature turns batching off while it would only add work.
	hadInvalidSignature bool
	// budgetRestoredAt is when the CPU time used so far is paid off.
	budgetRestoredAt time.Duration
}

func (b *inbox) pushSubmission(sender string, submitted *submission) bool {
	count := b.queue.CountValues(sender)
	if count == 0 && b.queue.CountKeys() == maxSenders || count == maxQueuedPerSender ||
		count >= reservedPerSender && b.queue.Len() >= maxSharedQueued {
		return false
	}
	b.queue.Push(sender, submitted)
	return true
}

func (e *Enforcer) isBlocked(sender string) bool {
	node, isPeer := parsePeerSender(sender)
	return isPeer && e.ctx.IsBlocked(node)
}

func (e *Enforcer) enqueueSubmissions(sender string, submissions []*submission) {
	if e.isBlocked(sender) {
		return
	}
	for _, submitted := range submissions {
		submitted.sender = sender
		if err := e.checkStructure(submitted); err != nil {
			submitted.sendVerdict(Verdict{Status: StatusInvalid, Err: err})
		} else if !e.answerEarly(submitted) && !e.inbox.pushSubmission(sender, submitted) {
			submitted.sendVerdict(Verdict{Status: StatusBusy, Err: errQueueFull})
		}
	}
	if !e.inbox.isRunning {
		e.runNextBatch()
	}
}

// runNextBatch verifies and stores one batch at a time, so that the next one is
// filtered by the offenders of this one.
func (e *Enforcer) runNextBatch() {
	startedAt := e.ctx.Elapsed()
	e.inbox.isRunning = true
	if delay := e.inbox.budgetRestoredAt - startedAt - cpuShareDivisor*cpuBurst; delay > 0 {
		e.ctx.After(delay, e.runNextBatch)
		return
	}
	batch := e.takeBatch()
	if e.inbox.isRunning = len(batch) > 0; !e.inbox.isRunning {
		return
	}
	job := &verification{submissions: batch, keys: e.registry.Keys, isBatched: !e.inbox.hadInvalidSignature}
	e.ctx.Run(loop.LaneUnsolicited, func() { job.verifySubmissions(e.ctx.Scheme, e.ctx.GenesisHash) }, func() {
		cost := min(e.ctx.Elapsed()-startedAt, time.Duration(job.checkCount)*maxCheckCost)
		e.inbox.budgetRestoredAt = max(e.inbox.budgetRestoredAt, startedAt) + cpuShareDivisor*cost
		e.finishVerification(job)
	})
}

// takeBatch requeues a record whose offenders the batch already names, because a
// leader gets the same evidence from hundreds of peers. It does not after an
// invalid signature, so forged records cannot postpone a valid one for long.
func (e *Enforcer) takeBatch() (batch []*submission) {
	named := e.pending.Offenders
	for requeueCount := 0; len(batch) < maxBatchSubmissions && requeueCount < min(e.inbox.queue.Len(), maxRequeuesPerBatch); {
		sender, submitted := e.inbox.queue.Pop()
		switch {
		case e.isBlocked(sender), e.answerEarly(submitted):
		case submitted.evidence == nil || e.inbox.hadInvalidSignature:
			batch = append(batch, submitted)
		case slasher.IsSubset(submitted.listAccused(), named):
			e.inbox.queue.Push(sender, submitted)
			requeueCount++
		default:
			batch, named = append(batch, submitted), named.Union(submitted.listAccused())
		}
	}
	return batch
}

// verification is one job of LaneUnsolicited.
type verification struct {
	submissions []*submission
	keys        types.RegisteredKeys
	isBatched   bool

	errs       []error
	checkCount int
}

func (v *verification) verifySubmissions(scheme bls.Scheme, genesisHash types.Hash) {
	v.errs = make([]error, len(v.submissions))
	checks := make([][]bls.Check, len(v.submissions))
	for index, submitted := range v.submissions {
		checks[index], v.errs[index] = submitted.buildChecks(genesisHash, v.keys)
	}
	verifyChecks := func(checks []bls.Check) bool {
		v.checkCount += len(checks)
		return scheme.Verify(checks...)
	}
	if v.isBatched && len(checks) > 1 && verifyChecks(slices.Concat(checks...)) {
		return
	}
	for index := range checks {
		if v.errs[index] == nil && !verifyChecks(checks[index]) {
			v.errs[index] = types.ErrInvalidSignature
		}
	}
}

func (e *Enforcer) finishVerification(job *verification) {
	var valid []*submission
	for index, submitted := range job.submissions {
		if err := job.errs[index]; err != nil {
			if node, isPeer := parsePeerSender(submitted.sender); isPeer && errors.Is(err, types.ErrInvalidSignature) {
				e.ctx.BlockNode(node, err)
			}
			submitted.sendVerdict(Verdict{Status: StatusInvalid, Err: err})
		} else {
			submitted.isVerified, valid = true, append(valid, submitted)
		}
	}
	e.inbox.hadInvalidSignature = len(valid) < len(job.submissions)
	if len(valid) == 0 {
		e.runNextBatch()
		return
	}
	var isRefused []bool
	set := e.registry.Set
	e.runSlasher(func(s *slasher.Slasher) (err error) {
		isRefused, err = storeSubmissions(s, set, valid)
		return err
	}, func() { e.finishStoring(valid, isRefused) })
}

func storeSubmissions(s *slasher.Slasher, set *types.ValidatorSet, submissions []*submission) (isRefused []bool, err error) {
	for _, submitted := range submissions {
		switch {
		case submitted.evidence != nil:
			err = s.AddEvidence(*submitted.evidence)
		case set.IsQuorum(set.SumStake(submitted.votes.Signers)):
			err = s.AddVotes(*submitted.votes, slasher.Permitted)
		default:
			err = s.AddVotes(*submitted.votes, slasher.Unsolicited)
		}
		if err != nil && !errors.Is(err, slasher.ErrQuotaExceeded) {
			return nil, err
		}
		isRefused = append(isRefused, err != nil)
	}
	return isRefused, s.Sync()
}

func (e *Enforcer) finishStoring(submissions []*submission, isRefused []bool) {
	for index, submitted := range submissions {
		if isRefused[index] {
			submitted.sendVerdict(Verdict{Status: StatusQuotaExceeded, Err: slasher.ErrQuotaExceeded})
			continue
		}
		if submitted.votes != nil {
			e.known.addVotes(submitted.votes)
		}
		submitted.sendVerdict(e.buildSuccess(submitted))
	}
	e.runNextBatch()
}
