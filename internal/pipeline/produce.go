package pipeline

import (
	"time"

	"marlowe.example/marrow/internal/broadcast"
	"marlowe.example/marrow/internal/chain"
	"marlowe.example/marrow/internal/codec"
	"marlowe.example/marrow/types"
)

const (
	targetSegmentBytes = 64 << 10
	// A cut takes at least minCutBytes unless its timer is due. It takes at most
	// maxCutBytes, so that one in progress delays the seal only briefly.
	minCutBytes       = 3 * targetSegmentBytes
	maxConcurrentCuts = 2
	maxCutBytes       = 1 << 20
	// minEarlyCutBytes replaces minCutBytes while the seal is distant. Validators
	// execute a cut's segments back to back, and refill their caches once per cut.
	minEarlyCutBytes = maxCutBytes
	// Up to smallSegmentBytes, a copy costs less time than a hop.
	smallSegmentBytes = 8 << 10
	// Cuts within bulkRoundTrips of the seal, if below maxTailBytes, use segments that fit TCP's
	// initial window. A larger one costs an idle connection further round trips.
	bulkRoundTrips   = 8
	tailSegmentBytes = 12 << 10
	maxTailBytes     = 256 << 10
	// After stalledSlotCount slots without finality, validators are busy recovering.
	// A small block restores finality first, and its child takes the backlog.
	stalledSlotCount = 3
	// maxLateVoteOffers bounds the signature checks that peers can ask of a leader.
	maxLateVoteOffers = 8
)

var (
	directShape = broadcast.Shape{RootCount: types.MaxValidators}
	smallShape  = broadcast.Shape{RootCount: 32, FanOut: 32}
	// tailShape saves two hops for the segments that the votes wait for.
	tailShape = broadcast.Shape{RootCount: 8, FanOut: 12}
	// bulkShape has the leader send one copy, like every other validator.
	bulkShape = broadcast.Shape{RootCount: 1, FanOut: 8}
)

// production is the block that this validator builds as the current leader.
type production struct {
	builder        *chain.Builder
	segmentCount   uint32
	remainingBytes int
	sealAt         time.Duration
	offerers       types.Bitmap
	// parentView is the view of the parent's last certificate.
	parentView types.View
	// isDue asks for a cut, however small. isSealDue makes it the last.
	isDue, isSealDue      bool
	cutCount              int
	isVerifying, isSealed bool
}

// Produce builds and streams a block until sealAt. onSealed is called once the
// block is held, unless the view has changed.
func (p *Pipeline) Produce(prologue *chain.Prologue, sealAt time.Duration, onSealed func(header *types.Header, segmentCount uint32)) {
	current := &production{sealAt: sealAt, parentView: prologue.Parent.LastLink().View(), remainingBytes: int(p.ctx.Genesis.MaxBlockBytes)}
	if prologue.Slot > p.chain.Finality().Header.Slot+stalledSlotCount {
		current.remainingBytes = targetSegmentBytes
	}
	var err error
	current.builder, err = p.chain.Begin(prologue, func(header *types.Header, err error) {
		if err != nil {
			p.OnFailure(prologue.View, err)
		} else if p.production == current {
			onSealed(header, current.segmentCount)
		}
	})
	if err != nil {
		p.OnFailure(prologue.View, err)
		return
	}
	p.production = current
	if payload := codec.Encode(prologue); len(payload) <= smallSegmentBytes {
		p.publish(payload, directShape)
	} else {
		p.publish(payload, tailShape)
	}
	p.peers.ProbeValidators()
	p.scheduleCuts(current, sealAt-p.ctx.Elapsed())
	p.cutIfReady()
}

// scheduleCuts counts back from the seal, so that little is left for the last cut.
func (p *Pipeline) scheduleCuts(current *production, sealDelay time.Duration) {
	runAfter := func(delay time.Duration, callback func()) {
		p.ctx.After(delay, func() {
			if p.production == current {
				callback()
				p.cutIfReady()
			}
		})
	}
	for delay := sealDelay - p.ctx.Slot/40; delay > 0; delay -= p.ctx.Slot / 10 {
		runAfter(delay, func() { current.isDue = true })
	}
	// The last segments have no time for repairs, so their trees need fresh probes.
	if delay := sealDelay - p.ctx.Slot/4; delay > 0 {
		runAfter(delay, p.peers.ProbeValidators)
	}
	runAfter(sealDelay, func() { current.isDue, current.isSealDue = true, true })
}

func (p *Pipeline) publish(payload []byte, shape broadcast.Shape) {
	p.production.segmentCount = p.broadcaster.Publish(payload, shape)
	p.OnProgress(p.turn.View)
	// An empty segment shows that the leader is alive. It does not wait for a cut,
	// since a view change would discard all that a briefly stalled leader has built.
	current, segmentCount := p.production, p.production.segmentCount
	p.ctx.After(p.ctx.Slot/8, func() {
		if p.production == current && current.segmentCount == segmentCount && (!current.isSealed || current.cutCount > 0) {
			p.publishPart(Part{}, smallShape)
		}
	})
}

func (p *Pipeline) publishPart(next Part, largeShape broadcast.Shape) {
	if len(next.Batch) <= smallSegmentBytes {
		largeShape = smallShape
	}
	p.publish(codec.Encode(&next), largeShape)
}

// getTimeUntilTail returns the time until cuts become those that the votes wait for.
func (p *Pipeline) getTimeUntilTail() time.Duration {
	return p.production.sealAt - p.ctx.Elapsed() - p.ctx.Slot/20 - bulkRoundTrips*p.peers.TypicalRoundTrip()
}

func (p *Pipeline) getMinCutBytes() int {
	if p.getTimeUntilTail() > p.ctx.Slot/10 {
		return minEarlyCutBytes
	}
	return minCutBytes
}

// cutIfReady starts a cut. Each is verified, executed and published in turn, and
// those three stages run at once for consecutive cuts.
func (p *Pipeline) cutIfReady() {
	current := p.production
	if current == nil || current.isVerifying || current.isSealed || current.cutCount == maxConcurrentCuts {
		return
	}
	limitBytes := min(maxCutBytes, max(current.remainingBytes, 0))
	if !current.isDue && min(p.inbox.SizeBytes(), limitBytes) < p.getMinCutBytes() {
		return
	}
	next := cut{isLast: current.isSealDue, shape: bulkShape}
	segmentBytes := targetSegmentBytes
	if p.getTimeUntilTail() < 0 && p.inbox.SizeBytes() <= maxTailBytes {
		next.shape, segmentBytes = tailShape, tailSegmentBytes
	}
	candidates := p.inbox.Take(limitBytes)
	for index := range candidates {
		next.reservedBytes += len(candidates[index].Bytes)
	}
	current.isDue, current.isVerifying, current.isSealed = false, true, next.isLast
	current.cutCount++
	current.remainingBytes -= next.reservedBytes
	current.builder.VerifyTransactions(candidates, func() {
		p.inbox.BlockForgers(candidates)
		if p.production != current {
			return
		}
		current.isVerifying = false
		current.builder.BuildBatches(candidates, segmentBytes, func(batches [][]byte, isFull bool) {
			if p.production == current {
				p.publishCut(next, batches, isFull)
			}
		})
		p.cutIfReady()
	})
}

// cut is one group of forwarded transactions on its way into the block.
type cut struct {
	isLast        bool
	shape         broadcast.Shape
	reservedBytes int
}

func (p *Pipeline) publishCut(built cut, batches [][]byte, isFull bool) {
	current := p.production
	current.cutCount--
	current.remainingBytes += built.reservedBytes
	for _, batch := range batches {
		current.remainingBytes -= len(batch)
	}
	if isFull {
		current.remainingBytes = 0
	}
	if built.isLast {
		current.builder.Finish()
	}
	p.cutIfReady()
	for _, batch := range batches {
		p.publishPart(Part{Batch: batch}, built.shape)
	}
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
			p.publishPart(Part{LateVotes: lateVotes}, smallShape)
		}
	})
}
