package pipeline

import (
	"errors"
	"fmt"
	"time"

	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/internal/replica/blockstream/batchpool"
	"marlowe.example/marrow/internal/replica/blockstream/broadcast"
	"marlowe.example/marrow/internal/replica/chain"
	"marlowe.example/marrow/internal/replica/wire"
	"marlowe.example/marrow/types"
)

// reception turns another leader's stream into a block.
type reception struct {
	view     types.View
	leader   types.NodeID
	prologue *chain.Prologue
	// builder is nil, and parts wait, until the view is entered and the parent held.
	builder      *chain.Builder
	waitingParts []Part
	// orderedKeys is in the order of the stream.
	orderedKeys []broadcast.Key
	// A view that this validator leads has only announced and handovers.
	announced announcements
	handovers map[types.NodeID]*handover
	// The builder has got addedCount of the ordered batches, and has executed executedCount.
	addedCount, executedCount int
	// If isReportDue, a report is sent once reportedCount batches are executed.
	isReportDue   bool
	reportedCount int
	chargedBytes  int
	payloadCount  uint32
	// sealedCount is zero until the proposal arrives.
	sealedCount uint32
	// segmentAt is the arrival of the last segment, and progressAt also that of a batch.
	startedAt, segmentAt, progressAt time.Duration
	isFinishing, isDone              bool
}

func (p *Pipeline) getReception(view types.View) *reception {
	if p.receptions[view] == nil {
		p.receptions[view] = &reception{
			view: view, leader: p.turn.FindLeader(view), announced: newAnnouncements(), handovers: map[types.NodeID]*handover{},
		}
	}
	return p.receptions[view]
}

// HandleArrival implements broadcast.SegmentHandler.
func (p *Pipeline) HandleArrival(view types.View) {
	r := p.getReception(view)
	r.segmentAt, r.progressAt = p.ctx.Elapsed(), p.ctx.Elapsed()
	p.events.OnProgress(view)
}

// HandlePayload implements broadcast.SegmentHandler.
func (p *Pipeline) HandlePayload(sender wire.Peer, view types.View, payload []byte) {
	r := p.getReception(view)
	if r.isFinishing || r.isDone {
		return
	}
	if err := r.addPayload(payload); err != nil {
		p.endReception(r, err)
		return
	}
	if r.payloadCount == 1 {
		p.events.OnPrologue(sender, r.prologue)
	}
	p.resume(r)
}

func (r *reception) addPayload(payload []byte) error {
	r.payloadCount++
	if r.prologue != nil {
		r.waitingParts = append(r.waitingParts, Part{})
		return codec.Decode(payload, &r.waitingParts[len(r.waitingParts)-1])
	}
	r.prologue = new(chain.Prologue)
	if err := codec.Decode(payload, r.prologue); err != nil {
		return err
	}
	if r.prologue.View != r.view {
		return fmt.Errorf("prologue names view %d", r.prologue.View)
	}
	return nil
}

// Seal takes the seal of a proposal for a near view.
func (p *Pipeline) Seal(sender wire.Peer, view types.View, seal broadcast.Seal) {
	r := p.getReception(view)
	r.sealedCount, r.segmentAt, r.progressAt = seal.SegmentCount, p.ctx.Elapsed(), p.ctx.Elapsed()
	p.streams.HandleSeal(sender, view, seal)
	p.resume(r)
}

// IsReceiving reports whether the stream of view is about to give its block,
// which is cheaper than fetching the block whole.
func (p *Pipeline) IsReceiving(view types.View) bool {
	r := p.receptions[view]
	return r != nil && !r.isDone && (r.isFinishing || p.ctx.Elapsed()-r.progressAt < 2*p.tuning.HeartbeatInterval)
}

// ResumeReceptions continues the streams that waited for a parent or a view.
func (p *Pipeline) ResumeReceptions() {
	for view := p.turn.View; p.turn.IsInViewWindow(view); view-- {
		if r := p.receptions[view]; r != nil {
			p.resume(r)
		}
	}
}

func (p *Pipeline) resume(r *reception) {
	// Announced batches are still fetched after the seal, for the next leader's block.
	if (r.isFinishing || r.isDone) && p.checkNamedBytes(r) != nil {
		p.streams.Cancel(r.view)
	}
	if r.prologue == nil || r.isFinishing || r.isDone || r.view > p.turn.View {
		return
	}
	if r.builder == nil && p.isSynced != nil && p.isSynced(r.prologue.Parent.Header.Height+1) {
		// The stream would execute that block a second time, and check its signatures.
		p.streams.Cancel(r.view)
		r.isDone = true
		return
	}
	if r.builder == nil {
		var err error
		r.builder, err = p.beginBlock(r.prologue, func(header *types.Header, err error) {
			if p.endReception(r, err); err == nil {
				p.sendEraHandover(r, header)
			}
		})
		if err != nil {
			if !errors.Is(err, chain.ErrUnknownParent) {
				p.endReception(r, err)
			}
			return
		}
		r.startedAt = p.ctx.Elapsed()
		p.watchOrder(r)
	}
	if err := p.addParts(r); err != nil {
		p.endReception(r, err)
		return
	}
	p.addHeldBatches(r)
	p.sendReport(r)
	if r.sealedCount != 0 && r.payloadCount >= r.sealedCount && r.addedCount == len(r.orderedKeys) {
		r.isFinishing = true
		p.sendHandover(r, r.view+1)
		p.ctx.Timeline.FinishData(p.ctx.Elapsed(), r.view)
		p.batches.ConcludeVerification(func() {
			if err := p.checkOrderRate(r); err != nil {
				p.endReception(r, err)
			} else {
				r.builder.Finish()
			}
		})
	}
}

func (p *Pipeline) addParts(r *reception) error {
	parts := r.waitingParts
	r.waitingParts = nil
	for _, next := range parts {
		r.orderedKeys = append(r.orderedKeys, next.Batches...)
		r.announced.addPart(&next)
		if count := max(len(r.orderedKeys), len(r.announced.keys)); count > types.MaxBatchesPerBlock {
			return fmt.Errorf("stream names %d batches, the limit is %d", count, types.MaxBatchesPerBlock)
		}
		if len(next.LateVotes) > 0 {
			r.builder.AddLateVotes(next.LateVotes)
		}
		p.expectBatches(r, next.Batches, broadcast.NeedOrdered)
		p.expectBatches(r, next.Announced, broadcast.NeedAnnounced)
		if next.NeedsReport && !r.isReportDue {
			r.isReportDue, r.reportedCount = true, r.addedCount
		}
	}
	return p.checkNamedBytes(r)
}

func (p *Pipeline) checkNamedBytes(r *reception) error {
	if namedBytes, _ := p.countNamedBytes(r); namedBytes > p.batches.GetMaxOrderedBytes() {
		return fmt.Errorf("stream names %d bytes, the limit is %d", namedBytes, p.batches.GetMaxOrderedBytes())
	}
	return nil
}

func (p *Pipeline) expectBatches(r *reception, keys []broadcast.Key, need broadcast.Need) {
	for _, key := range keys {
		p.streams.Expect(r.view, key, need)
	}
}

// countNamedBytes returns the size of the stream's batches that have arrived, and the number of the others.
func (p *Pipeline) countNamedBytes(r *reception) (heldBytes, missingCount int) {
	heldBytes = r.chargedBytes + r.announced.countHeldBytes(p.batches)
	missingCount = len(r.announced.missing)
	for _, key := range r.orderedKeys[r.addedCount:] {
		if batch := p.batches.Find(key); batch != nil {
			heldBytes += batch.GetChargedBytes()
		} else {
			missingCount++
		}
	}
	return heldBytes, missingCount
}

// addHeldBatches executes the ordered batches up to the first missing one.
func (p *Pipeline) addHeldBatches(r *reception) {
	var held []*batchpool.PooledBatch
	for _, key := range r.orderedKeys[r.addedCount:] {
		batch := p.batches.Find(key)
		if batch == nil {
			p.streams.Expect(r.view, key, broadcast.NeedOrdered) // The pool may have dropped it since it was named.
			if r.view == p.turn.View {
				p.batches.RecordMissingBatch()
			}
			break
		}
		held, r.chargedBytes = append(held, batch), r.chargedBytes+batch.GetChargedBytes()
	}
	if len(held) == 0 {
		return
	}
	r.addedCount, r.progressAt = r.addedCount+len(held), p.ctx.Elapsed()
	if r.view == p.turn.View {
		p.batches.MarkOrdered(held)
	}
	r.builder.AddBatches(batchpool.ListContents(held), func(bool) {
		r.executedCount += len(held)
		p.sendReport(r)
	})
}

func (p *Pipeline) endReception(r *reception, err error) {
	r.isDone = true
	if err != nil {
		p.streams.Cancel(r.view)
		p.events.OnFailure(r.view, err)
	}
}

// sendReport waits for the execution of the earlier parts, so that a busy core slows the order too.
func (p *Pipeline) sendReport(r *reception) {
	if !r.isReportDue || r.executedCount < r.reportedCount || r.view != p.turn.View || r.sealedCount != 0 {
		return
	}
	r.isReportDue = false
	message := &report{view: r.view, ordered: p.listHeld(r.orderedKeys), announced: p.listHeld(r.announced.keys)}
	p.peers.SendTo(r.leader, wire.KindOrderReport, codec.Encode(message))
}

func (p *Pipeline) listHeld(keys []broadcast.Key) (positions types.Bitmap) {
	for position, key := range keys {
		if p.batches.Find(key) != nil {
			positions.Add(types.NodeID(position))
		}
	}
	return positions
}
