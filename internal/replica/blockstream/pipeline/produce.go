package pipeline

import (
	"slices"
	"time"

	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/internal/replica/blockstream/batchpool"
	"marlowe.example/marrow/internal/replica/blockstream/broadcast"
	"marlowe.example/marrow/internal/replica/chain"
	"marlowe.example/marrow/internal/replica/loop"
	"marlowe.example/marrow/internal/replica/peers"
	"marlowe.example/marrow/internal/replica/wire"
	"marlowe.example/marrow/types"
)

const (
	// Up to maxDirectBytes, a copy of the prologue costs less time than a hop.
	maxDirectBytes = 8 << 10
	// maxLateVoteOffers bounds the signature checks that peers can ask of a leader.
	maxLateVoteOffers = 8
	// A large block has about maxPartsPerBlock parts, because each concludes one equation per core.
	maxPartsPerBlock = 32
	// A block has the floors of the slots since its parent, but of at most maxFloorSlots.
	maxFloorSlots = 2
)

// production is the block that this validator builds as the current leader.
type production struct {
	builder  *chain.Builder
	offerers types.Bitmap
	// parentView is the view of the parent's last certificate.
	parentView types.View

	availability                *availability
	reportTimer, heartbeatTimer *loop.Trigger
	// firstReportDeadline is until when the seal waits for the reports on the first part.
	firstReportDeadline time.Duration

	// floorBytes of the block are free of the budget. lag is the last result of Claims.MeasureLag, which is complete from answersDueAt.
	floorBytes                   int
	lag                          peers.Lag
	answersDueAt, nextLagProbeAt time.Duration
	// hasSlack says that the parent was final here within half a slot, and at the slowest validators within another half.
	hasSlack bool

	batchCount                   int
	orderedBytes, executingBytes int
	senderBytes                  map[types.NodeID]int
	// waitingBytes were left unordered by the last part.
	waitingBytes int
	// isDue asks for a part, however small. isSealDue makes it the last.
	isDue, isSealDue bool
	// isUnblocked says that a report or the own execution lets the leader order waiting batches.
	isUnblocked, isExecutionBehind bool
	isVerifying, isFull, isSealed  bool
	isFinished                     bool
}

// Produce builds and streams a block until sealAt. onSealed is called once the
// block is held, unless the view has changed.
func (p *Pipeline) Produce(prologue *chain.Prologue, sealAt time.Duration, onSealed func(*types.Header, broadcast.Seal)) {
	current := &production{
		parentView:   prologue.Parent.LastLink().View(),
		isFull:       p.OrdersNothing || p.mayHaveStalledOnIDs(prologue),
		senderBytes:  map[types.NodeID]int{},
		floorBytes:   p.tuning.FloorBytesPerSlot * int(min(prologue.Slot-prologue.Parent.Header.Slot, maxFloorSlots)),
		answersDueAt: p.ctx.Elapsed() + p.tuning.HeartbeatInterval + p.peers.Timing.GetTypicalSlowRoundTrip(),
	}
	var err error
	current.builder, err = p.beginBlock(prologue, func(header *types.Header, err error) {
		if current.isFinished = true; err != nil {
			p.events.OnFailure(prologue.View, err)
		} else if p.production == current {
			onSealed(header, p.streams.BuildSeal())
			p.sendEraHandover(p.getReception(prologue.View), header)
		}
	})
	if err != nil {
		p.events.OnFailure(prologue.View, err)
		return
	}
	p.production = current
	current.availability = newAvailability(p.turn.Set, p.turn.Leader, p.batches)
	current.reportTimer = loop.NewTrigger(p.ctx, func() {
		current.isUnblocked, current.isDue = true, current.isDue || current.isSealDue
		p.orderIfReady()
	})
	// An empty segment shows that the leader is alive, also while its lanes are stalled.
	current.heartbeatTimer = loop.NewTrigger(p.ctx, func() {
		if p.production == current && !current.isFinished {
			p.publishPart(Part{})
		}
	})
	current.firstReportDeadline = p.ctx.Elapsed() + p.tuning.FirstReportTimeout
	if payload := codec.Encode(prologue); len(payload) <= maxDirectBytes {
		p.publishSegment(payload, broadcast.ShapeDirect)
	} else {
		p.publishSegment(payload, broadcast.ShapeShallow)
	}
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
	for delay := sealDelay - p.tuning.ProcessingDelay - p.peers.Timing.TypicalPropagation(); delay > 0; delay -= p.tuning.OrderInterval {
		runAfter(delay, func() { current.isDue = true })
	}
	// A leader that took over late announces the waiting batches at once.
	if sealDelay < p.tuning.FirstReportTimeout {
		current.isDue = true
		runAfter(p.tuning.FirstReportTimeout, func() { current.isDue = true })
	}
	// Probes and their answers are a third of a leader's messages, so it sends none that come too late.
	if !p.peers.Timing.IsCongested() || sealDelay > p.tuning.SealProbeMargin {
		p.probeValidators(current)
	}
	// The last batches have no time for repairs, so their trees need fresh probes.
	if delay := sealDelay - p.tuning.SealProbeMargin - 4*p.peers.Timing.TypicalPropagation(); delay > 0 {
		runAfter(delay, func() {
			if !p.peers.Timing.IsCongested() {
				p.probeValidators(current)
			}
		})
	}
	runAfter(sealDelay, func() { current.isDue, current.isSealDue = true, true })
}

// probeValidators spreads the probes of a large set over HeartbeatInterval, the largest validators first. In one
// burst they would delay the segments and each other, and the leader would take its own queue for congestion.
func (p *Pipeline) probeValidators(current *production) {
	const minChunkSize, maxChunkCount = 16, 16
	byStake, delay := p.peers.ListByStake(), time.Duration(0)
	for chunk := range slices.Chunk(byStake, max(len(byStake)/maxChunkCount+1, minChunkSize)) {
		p.ctx.After(delay, func() {
			if p.production == current && !current.isSealed {
				p.peers.Probes.Probe(chunk...)
			}
		})
		delay += p.tuning.HeartbeatInterval / maxChunkCount
	}
}

func (p *Pipeline) publishSegment(payload []byte, shape broadcast.Shape) {
	p.streams.PublishSegment(payload, shape)
	p.events.OnProgress(p.turn.View)
	p.production.heartbeatTimer.RunAt(p.ctx.Elapsed() + p.tuning.HeartbeatInterval)
}

func (p *Pipeline) publishPart(next Part) {
	p.getReception(p.turn.View).announced.addPart(&next)
	p.publishSegment(codec.Encode(&next), broadcast.ShapeShallow)
}

// orderIfReady starts the next part. A leader orders only batches that it has verified.
func (p *Pipeline) orderIfReady() {
	current := p.production
	if current == nil || current.isVerifying || current.isSealed || current.isFinished {
		return
	}
	minBytes := max(p.tuning.MinOrderBytes, p.ctx.LastBlockBytes/maxPartsPerBlock)
	isRoundDue := current.isDue || (!current.isFull && p.batches.CountOrderableBytes()-current.waitingBytes >= minBytes)
	if !isRoundDue {
		if current.isUnblocked {
			p.orderBatches(current, false)
		}
		return
	}
	current.isDue, current.isVerifying = false, true
	isLast := current.isSealDue
	p.batches.ConcludeVerification(func() {
		if p.production != current {
			return
		}
		current.isVerifying = false
		awaitsReports := current.availability.IsAwaitingReports() && p.ctx.Elapsed() < current.firstReportDeadline
		current.isSealed = isLast && !awaitsReports
		if p.orderBatches(current, !isLast); current.isSealed {
			p.logSeal(current)
			p.sendHandover(p.getReception(p.turn.View), p.turn.View+1)
			current.builder.Finish()
		}
	})
}

// logSeal tells what the block omits, and which limit has kept it out.
func (p *Pipeline) logSeal(current *production) {
	p.ctx.Logger.Debug("sealed block", "view", p.turn.View, "delay", p.ctx.Elapsed()-p.turn.SealAt, "batch_count", current.batchCount,
		"verified_waiting_bytes", current.waitingBytes, "unverified_bytes", p.batches.CountUnverifiedBytes(),
		"unreported_batch_count", current.availability.openCount, "executing_bytes", current.executingBytes,
		"ordered_bytes", current.orderedBytes, "lag", current.lag)
}

// orderBatches publishes a part with the verified batches that the limits admit.
func (p *Pipeline) orderBatches(current *production, mayRequestReports bool) {
	var next Part
	sizeBytes := 0
	current.isUnblocked, current.isExecutionBehind = false, false
	isWaitingForIDs, budgetBytes := p.isWaitingForIDs(), p.findBudgetBytes(current)
	ordered := p.batches.OrderVerified(types.MaxBatchesPerBlock-current.batchCount, func(batch *batchpool.PooledBatch) bool {
		current.isExecutionBehind = current.executingBytes+sizeBytes >= p.tuning.MaxExecutingBytes
		fitsBudget := p.batches.FitsBudget(budgetBytes, current.orderedBytes+sizeBytes, current.senderBytes[batch.Sender]+batch.GetChargedBytes())
		if current.isFull || isWaitingForIDs || !fitsBudget || current.isExecutionBehind || !current.availability.TryOrder(batch) {
			return false
		}
		next.Batches, sizeBytes = append(next.Batches, batch.Key), sizeBytes+len(batch.Bytes)
		current.senderBytes[batch.Sender] += batch.GetChargedBytes()
		return true
	})
	current.waitingBytes = p.batches.CountOrderableBytes()
	if mayRequestReports {
		next.Announced, next.NeedsReport = current.availability.BuildRequest()
	}
	if len(ordered) > 0 {
		current.batchCount += len(ordered)
		current.orderedBytes += sizeBytes
		current.executingBytes += sizeBytes
		current.builder.AddBatches(batchpool.ListContents(ordered), func(isFull bool) {
			current.executingBytes -= sizeBytes
			current.isFull, current.isUnblocked = current.isFull || isFull, current.isUnblocked || current.isExecutionBehind
			p.orderIfReady()
		})
	}
	if len(ordered) > 0 || next.NeedsReport {
		p.publishPart(next)
	}
}

func (p *Pipeline) handleReport(sender wire.Peer, received *report) {
	current := p.production
	if current == nil || received.view != p.turn.View {
		return
	}
	if current.availability.HandleReport(sender.Node, received) {
		// The next reports complete further quorums, and one part takes them all.
		current.reportTimer.RunBy(p.ctx.Elapsed() + p.tuning.PublishMargin/2)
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
			p.publishPart(Part{LateVotes: lateVotes})
		}
	})
}
