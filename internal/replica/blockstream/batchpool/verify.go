package batchpool

import (
	"slices"
	"sync/atomic"
	"time"

	"marlowe.example/marrow/internal/base/fairqueue"
	"marlowe.example/marrow/internal/ledger"
	"marlowe.example/marrow/internal/replica/loop"
	"marlowe.example/marrow/types"
)

// verificationJobsPerBlock bounds the part of a large block whose verification waits for the seal.
const verificationJobsPerBlock = 12

// verification feeds arriving batches to one equation, and concludes it only when a
// verdict is needed: a conclusion costs as much as a thousand signatures.
type verification struct {
	// verifier belongs to LaneSignatures.
	verifier *ledger.BatchVerifier
	// urgent batches are in the open block. Both queues may have submitted ones.
	urgent      []*PooledBatch
	queue       fairqueue.Queue[types.NodeID, *PooledBatch]
	queuedBytes int
	// deferred batches are in no queue yet.
	deferred    []*PooledBatch
	isDeferring atomic.Bool

	unconcluded      []*PooledBatch
	unconcludedBytes int
	waiters          []func()
	isRunning        bool
	// busySince is the elapsed time since which jobs have run back to back and a batch of the current one has waited, or zero.
	busySince atomic.Int64
}

// queueVerification defers a batch that arrives while the node is behind. Its block is likely to be
// final when the node gets there, and then needs no signature checks.
func (p *Pool) queueVerification(batch *PooledBatch) {
	p.verification.deferred = append(p.verification.deferred, batch)
	p.queueDeferredBatches()
}

func (p *Pool) queueDeferredBatches() {
	v := &p.verification
	if v.isDeferring.Store(p.IsBehind != nil && p.IsBehind()); len(v.deferred) == 0 || v.isDeferring.Load() {
		return
	}
	for _, batch := range v.deferred {
		v.queue.Push(batch.Sender, batch)
		v.queuedBytes += batch.CountBytes()
	}
	v.deferred = slices.Delete(v.deferred, 0, len(v.deferred))
	p.verifyNext()
}

// IsCatchingUp returns the result of IsBehind at the last batch or block. It is safe on any goroutine.
func (p *Pool) IsCatchingUp() bool { return p.verification.isDeferring.Load() }

// ConcludeVerification calls done once the batches of the open block have their verdict.
// So have all others, unless verification is behind.
func (p *Pool) ConcludeVerification(done func()) {
	p.verification.waiters = append(p.verification.waiters, done)
	p.verifyNext()
}

// CountUnverifiedBytes returns the size of the batches that wait for the verifier.
func (p *Pool) CountUnverifiedBytes() int { return p.verification.queuedBytes }

// GetVerificationDelay returns for how long the batches of the current job have waited for it and
// for earlier jobs. It is safe on any goroutine.
func (p *Pool) GetVerificationDelay() time.Duration {
	if since := p.verification.busySince.Load(); since != 0 {
		return p.ctx.Elapsed() - time.Duration(since)
	}
	return 0
}

func (v *verification) takeJob(maxJobBytes int) (job []*PooledBatch) {
	for sizeBytes := 0; sizeBytes < maxJobBytes && len(v.urgent)+v.queue.Len() > 0; {
		var batch *PooledBatch
		if len(v.urgent) > 0 {
			batch, v.urgent[0], v.urgent = v.urgent[0], nil, v.urgent[1:]
		} else {
			_, batch = v.queue.Pop()
			v.queuedBytes -= batch.CountBytes()
		}
		if !batch.isSubmitted && batch.IsPending() {
			batch.isSubmitted, job, sizeBytes = true, append(job, batch), sizeBytes+batch.CountBytes()
			v.unconcluded, v.unconcludedBytes = append(v.unconcluded, batch), v.unconcludedBytes+batch.CountBytes()
		}
	}
	return job
}

func (p *Pool) verifyNext() {
	v := &p.verification
	if v.isRunning {
		return
	}
	minJobBytes := min(max(p.ctx.LastBlockBytes/verificationJobsPerBlock, p.tuning.MinVerifiedBytes), p.tuning.MaxVerifiedBytes)
	if v.queuedBytes < minJobBytes && len(v.waiters) == 0 {
		v.busySince.Store(0)
		return
	}
	job, waitingSince := v.takeJob(p.tuning.MaxVerifiedBytes), p.ctx.Elapsed()
	for _, batch := range job {
		waitingSince = min(waitingSince, batch.arrivedAt)
	}
	if !v.busySince.CompareAndSwap(0, int64(p.ctx.Elapsed())) {
		v.busySince.Store(max(v.busySince.Load(), int64(waitingSince)))
	}
	contents := ListContents(job)
	var waiters []func()
	if len(v.urgent) == 0 {
		waiters, v.waiters = v.waiters, nil
	}
	var concluded []*PooledBatch
	if len(waiters) > 0 || v.unconcludedBytes >= p.tuning.MaxUnconcludedBytes {
		concluded, v.unconcluded, v.unconcludedBytes = v.unconcluded, nil, 0
	}
	finishJob := func() {
		p.rejectForged(concluded)
		for _, done := range waiters {
			done()
		}
		p.notifySubscribers()
		v.isRunning = false
		p.verifyNext()
	}
	if v.isRunning = true; len(contents)+len(concluded) == 0 {
		p.ctx.After(0, finishJob)
		return
	}
	verifier := v.verifier
	p.ctx.Run(loop.LaneSignatures, func() {
		if verifier.Add(contents...); len(concluded) > 0 {
			verifier.Conclude()
		}
	}, finishJob)
}

// rejectForged blocks each sender of an invalid signature. A correct one verifies what it signs.
func (p *Pool) rejectForged(concluded []*PooledBatch) {
	var forgers types.Bitmap
	for _, batch := range concluded {
		if !batch.IsVerified() {
			forgers.Add(batch.Sender)
			p.ctx.BlockNode(batch.Sender, ledger.ErrInvalidSignature)
		}
	}
	if len(forgers) == 0 {
		return
	}
	for _, batch := range p.batches {
		if forgers.Has(batch.Sender) && !batch.IsVerified() {
			p.setState(batch, stateRejected)
		}
	}
}
