package pipeline

import (
	"time"

	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/internal/replica/blockstream/batchpool"
	"marlowe.example/marrow/internal/replica/blockstream/broadcast"
	"marlowe.example/marrow/internal/replica/chain"
	"marlowe.example/marrow/types"
)

const (
	// A part orders at least minPartBytes unless its timer is due.
	minPartBytes = batchpool.WindowBytes / 2
	// maxExecutingBytes paces the order by the leader's own execution, so that a backlog
	// delays the seal only briefly.
	maxExecutingBytes = 8 << 20
	// Up to maxDirectBytes, a copy of the prologue costs less time than a hop.
	maxDirectBytes = 8 << 10
	// maxLateVoteOffers bounds the signature checks that peers can ask of a leader.
	maxLateVoteOffers = 8
)

// production is the block that this validator builds as the current leader.
type production struct {
	builder  *chain.Builder
	offerers types.Bitmap
	// parentView is the view of the parent's last certificate.
	parentView types.View

	segmentCount, batchCount     int
	orderedBytes, executingBytes int
	// isDue asks for a part, however small. isSealDue makes it the last.
	isDue, isSealDue              bool
	isVerifying, isFull, isSealed bool
	isFinished                    bool
}

// Produce builds and streams a block until sealAt. onSealed is called once the
// block is held, unless the view has changed.
func (p *Pipeline) Produce(prologue *chain.Prologue, sealAt time.Duration, onSealed func(*types.Header, broadcast.Seal)) {
	current := &production{parentView: prologue.Parent.LastLink().View(), isFull: p.OrdersNothing}
	var err error
	current.builder, err = p.beginBlock(prologue, func(header *types.Header, err error) {
		if current.isFinished = true; err != nil {
			p.OnFailure(prologue.View, err)
		} else if p.production == current {
			onSealed(header, p.broadcaster.BuildSeal())
		}
	})
	if err != nil {
		p.OnFailure(prologue.View, err)
		return
	}
	p.production = current
	if payload := codec.Encode(prologue); len(payload) <= maxDirectBytes {
		p.publishSegment(payload, broadcast.ShapeDirect)
	} else {
		p.publishSegment(payload, broadcast.ShapeShallow)
	}
	p.peers.ProbeValidators()
	p.scheduleParts(current, sealAt-p.ctx.Elapsed())
	p.orderIfReady()
}

// scheduleParts counts back from the seal, so that little is left for the last part.
func (p *Pipeline) scheduleParts(current *production, sealDelay time.Duration) {
	runAfter := func(delay time.Duration, callback func()) {
		p.ctx.After(delay, func() {
			if p.production == current {
				callback()
				p.orderIfReady()
			}
		})
	}
	for delay := sealDelay - p.ctx.Slot/40 - p.peers.TypicalPropagation(); delay > 0; delay -= p.ctx.Slot / 10 {
		runAfter(delay, func() { current.isDue = true })
	}
	// The last batches have no time for repairs, so their trees need fresh probes.
	if delay := sealDelay - p.ctx.Slot/4 - 4*p.peers.TypicalPropagation(); delay > 0 {
		runAfter(delay, p.peers.ProbeValidators)
	}
	runAfter(sealDelay, func() { current.isDue, current.isSealDue = true, true })
}

func (p *Pipeline) publishSegment(payload []byte, shape broadcast.Shape) {
	p.broadcaster.PublishSegment(payload, shape)
	p.OnProgress(p.turn.View)
	// An empty segment shows that the leader is alive, also while its lanes are stalled.
	current := p.production
	current.segmentCount++
	segmentCount := current.segmentCount
	p.ctx.After(p.ctx.Slot/8, func() {
		if p.production == current && current.segmentCount == segmentCount && !current.isFinished {
			p.publishPart(Part{})
		}
	})
}

func (p *Pipeline) publishPart(next Part) {
	p.publishSegment(codec.Encode(&next), broadcast.ShapeShallow)
}

// getCapacityBytes returns how much the next part may order.
func (current *production) getCapacityBytes() int {
	if current.isFull || current.batchCount == types.MaxBatchesPerBlock {
		return 0
	}
	return min(maxExecutingBytes-current.executingBytes, maxOrderedBytes-types.MaxBatchBytes-current.orderedBytes)
}

// orderIfReady starts the next part. A leader orders only batches that it has verified.
func (p *Pipeline) orderIfReady() {
	current := p.production
	if current == nil || current.isVerifying || current.isSealed || current.isFinished {
		return
	}
	if !current.isDue && min(current.getCapacityBytes(), p.batches.CountOrderableBytes()) < minPartBytes {
		return
	}
	current.isDue, current.isVerifying, current.isSealed = false, true, current.isSealDue
	p.batches.ConcludeVerification(func() {
		if p.production != current {
			return
		}
		current.isVerifying = false
		if ordered := p.batches.OrderVerified(current.getCapacityBytes(), types.MaxBatchesPerBlock-current.batchCount); len(ordered) > 0 {
			p.publishOrder(current, ordered)
		}
		if current.isSealed {
			current.builder.Finish()
		}
	})
}

func (p *Pipeline) publishOrder(current *production, ordered []*batchpool.Batch) {
	var next Part
	sizeBytes := 0
	for _, batch := range ordered {
		next.Batches, sizeBytes = append(next.Batches, batch.Key), sizeBytes+len(batch.Bytes)
	}
	current.batchCount += len(ordered)
	current.orderedBytes += sizeBytes
	current.executingBytes += sizeBytes
	current.builder.AddBatches(batchpool.ListContents(ordered), func(isFull bool) {
		current.executingBytes -= sizeBytes
		current.isFull = current.isFull || isFull
		p.orderIfReady()
	})
	p.publishPart(next)
}

// OfferLateVotes adds a validator's unverified late votes to the own block.
func (p *Pipeline) OfferLateVotes(sender types.NodeID, lateVotes []types.Aggregate) {
	current := p.production
	if current == nil || current.isSealed || p.turn.Set.Find(sender) == nil || current.offerers.Has(sender) || current.offerers.Count() == maxLateVoteOffers {
		return
	}
	// Another sender could fill the section with copies, and so deny the late voters
	// their rewards. The schedule does not cover the leaders of the previous era.
	if current.parentView.Era() == p.turn.View.Era() && sender != p.turn.FindLeader(current.parentView) {
		return
	}
	current.offerers.Add(sender)
	current.builder.OfferLateVotes(lateVotes, func(isAdded bool) {
		if isAdded && p.production == current {
			p.publishPart(Part{LateVotes: lateVotes})
		}
	})
}
