package enforcer

import (
	"cmp"
	"errors"
	"time"

	"marlowe.example/marrow/internal/base/fairqueue"
	"marlowe.example/marrow/internal/base/ratelimit"
	"marlowe.example/marrow/internal/replica/loop"
	"marlowe.example/marrow/internal/storage/voteindex"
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

	// An inbox may use 1/cpuDivisor of a core. It can spend its share of cpuBurst at once.
	defaultCPUDivisor  = 4
	peerVoteCPUDivisor = 8
	cpuBurst           = 4 * time.Second
	// maxCheckCost caps what a job is charged per signature check, so that the
	// time that its lane spent yielding does not count.
	maxCheckCost = 2 * time.Millisecond
)

// sender is an API client, or a peer if client is empty.
type sender struct {
	client string
	node   types.NodeID
}

func compareSenders(left, right sender) int {
	return cmp.Or(cmp.Compare(left.client, right.client), cmp.Compare(left.node, right.node))
}

// inbox holds one class of unverified submissions, and serves their senders in
// round-robin order (rule 20).
type inbox struct {
	queue     fairqueue.Queue[sender, *submission]
	isRunning bool
	// hadInvalidSignature turns batching off while it would only add work.
	hadInvalidSignature bool
	cpuDivisor          time.Duration
	budget              ratelimit.Budget
}

// inboxes have separate queues and budgets. Correct peers forward any number of valid
// votes for an offender, and those must not delay evidence or a vote that is shown.
type inboxes struct {
	peerEvidence, clientEvidence, clientVotes, observedVotes, forwardedVotes, copiedVotes inbox
}

func newInboxes() inboxes {
	large, small := inbox{cpuDivisor: defaultCPUDivisor}, inbox{cpuDivisor: peerVoteCPUDivisor}
	return inboxes{peerEvidence: large, clientEvidence: large, clientVotes: large, observedVotes: small, forwardedVotes: small, copiedVotes: small}
}

func (b *inbox) pushSubmission(submitted *submission) bool {
	count := b.queue.CountValues(submitted.sender)
	if (count == 0 && b.queue.CountKeys() == maxSenders) || count == maxQueuedPerSender ||
		(count >= reservedPerSender && b.queue.Len() >= maxSharedQueued) {
		return false
	}
	b.queue.Push(submitted.sender, submitted)
	return true
}

func (e *Enforcer) isBlocked(from sender) bool {
	return from.client == "" && e.ctx.IsBlocked(from.node)
}

func (e *Enforcer) enqueueSubmissions(b *inbox, from sender, submissions []*submission) {
	if e.isBlocked(from) {
		return
	}
	for _, submitted := range submissions {
		submitted.sender = from
		if err := e.checkStructure(submitted); err != nil {
			submitted.sendVerdict(e.buildRefusal(err))
		} else if !e.answerEarly(submitted) && !b.pushSubmission(submitted) {
			submitted.sendVerdict(Verdict{Status: StatusBusy, Err: errQueueFull})
		}
	}
	if !b.isRunning {
		e.runNextBatch(b)
	}
}

// runNextBatch verifies and stores one batch at a time, so that the next one is
// filtered by the offenders of this one.
func (e *Enforcer) runNextBatch(b *inbox) {
	startedAt := e.ctx.Elapsed()
	b.isRunning = true
	if delay := b.budget.GetDelay(startedAt, cpuBurst); delay > 0 {
		e.ctx.After(delay, func() { e.runNextBatch(b) })
		return
	}
	batch := e.takeBatch(b)
	if b.isRunning = len(batch) > 0; !b.isRunning {
		return
	}
	job := &verification{submissions: batch, keys: e.registry.Keys, isBatched: !b.hadInvalidSignature}
	e.ctx.Run(loop.LaneUnsolicited, func() { job.verifySubmissions(e.ctx.Scheme, e.ctx.GenesisHash) }, func() {
		b.budget.Charge(startedAt, b.cpuDivisor*min(e.ctx.Elapsed()-startedAt, time.Duration(job.checkCount)*maxCheckCost))
		valid := e.finishVerification(job)
		b.hadInvalidSignature = len(valid) < len(batch)
		e.storeSubmissions(valid, func() { e.runNextBatch(b) })
	})
}

// takeBatch requeues a record whose offenders the batch already names, because a
// leader gets the same evidence from hundreds of peers. It does not after an
// invalid signature, so forged records cannot postpone a valid one for long.
func (e *Enforcer) takeBatch(b *inbox) (batch []*submission) {
	named := e.pending.Offenders
	for requeueCount := 0; len(batch) < maxBatchSubmissions && requeueCount < min(b.queue.Len(), maxRequeuesPerBatch); {
		from, submitted := b.queue.Pop()
		switch {
		case e.isBlocked(from):
			e.endVoteCheck(submitted.copied)
		case e.answerEarly(submitted):
		case submitted.evidence == nil || b.hadInvalidSignature:
			batch = append(batch, submitted)
		case voteindex.IsSubset(submitted.listClaimedOffenders(), named):
			b.queue.Push(from, submitted)
			requeueCount++
		default:
			batch, named = append(batch, submitted), named.Union(submitted.listClaimedOffenders())
		}
	}
	return batch
}

// finishVerification answers the invalid submissions of job, and returns the others.
func (e *Enforcer) finishVerification(job *verification) (valid []*submission) {
	for index, submitted := range job.submissions {
		if job.errs[index] == nil {
			submitted.isVerified, valid = true, append(valid, submitted)
			continue
		}
		if submitted.sender.client == "" && errors.Is(job.errs[index], types.ErrInvalidSignature) {
			// A correct peer sends only votes that it has verified.
			e.ctx.BlockNode(submitted.sender.node, job.errs[index])
		}
		submitted.sendVerdict(Verdict{Status: StatusInvalid, Err: job.errs[index]})
	}
	return valid
}
