package pipeline

import (
	"errors"
	"fmt"
	"slices"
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
	// waitingKeys are the ordered batches from the first one that has not arrived.
	waitingKeys []broadcast.Key
	// batchCount batches are ordered, and executedCount of them executed.
	batchCount, executedCount int
	// announcedKeys are in the order of the stream, and so are dueReports.
	announcedKeys []broadcast.Key
	dueReports    []dueReport
	requestCount  uint32
	orderedKeys   map[broadcast.Key]bool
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
		p.receptions[view] = &reception{view: view, leader: p.turn.FindLeader(view), orderedKeys: map[broadcast.Key]bool{}}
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
	return r != nil && !r.isDone && (r.isFinishing || p.ctx.Elapsed()-r.progressAt < p.ctx.Slot/4)
}

// ResumeReceptions continues the streams that waited for a parent or a view.
func (p *Pipeline) ResumeReceptions() {
	for view := p.turn.View; p.turn.IsNear(view); view-- {
		if r := p.receptions[view]; r != nil {
			p.resume(r)
		}
	}
}

func (p *Pipeline) resume(r *reception) {
	if r.prologue == nil || r.isFinishing || r.isDone || r.view > p.turn.View {
		return
	}
	if r.builder == nil {
		var err error
		r.builder, err = p.beginBlock(r.prologue, func(_ *types.Header, err error) { p.endReception(r, err) })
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
	if r.sealedCount != 0 && r.payloadCount >= r.sealedCount && len(r.waitingKeys) == 0 {
		r.isFinishing = true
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
		r.batchCount, r.announcedKeys = r.batchCount+len(next.Batches), append(r.announcedKeys, next.Announced...)
		if count := max(r.batchCount, len(r.announcedKeys)); count > types.MaxBatchesPerBlock {
			return fmt.Errorf("stream names %d batches, the limit is %d", count, types.MaxBatchesPerBlock)
		}
		if len(next.LateVotes) > 0 {
			r.builder.AddLateVotes(next.LateVotes)
		}
		r.waitingKeys = append(r.waitingKeys, next.Batches...)
		p.expectBatches(r, next.Batches, broadcast.NeedOrdered)
		p.expectBatches(r, next.Announced, broadcast.NeedAnnounced)
		if next.NeedsReport {
			r.requestCount++
			r.dueReports = append(r.dueReports, dueReport{requestCount: r.requestCount, batchCount: r.batchCount})
		}
	}
	if namedBytes := p.countNamedBytes(r); namedBytes > batchpool.MaxOrderedBytes {
		return fmt.Errorf("stream names %d bytes, the limit is %d", namedBytes, batchpool.MaxOrderedBytes)
	}
	return nil
}

func (p *Pipeline) expectBatches(r *reception, keys []broadcast.Key, need broadcast.Need) {
	for _, key := range keys {
		r.orderedKeys[key] = need == broadcast.NeedOrdered || r.orderedKeys[key]
		p.streams.Expect(r.view, key, need)
	}
}

// countNamedBytes omits the batches that have not arrived.
func (p *Pipeline) countNamedBytes(r *reception) int {
	sizeBytes := r.chargedBytes
	for index, key := range slices.Concat(r.waitingKeys, r.announcedKeys) {
		if batch := p.batches.Find(key); batch != nil && (index < len(r.waitingKeys) || !r.orderedKeys[key]) {
			sizeBytes += batch.GetChargedBytes()
		}
	}
	return sizeBytes
}

// addHeldBatches executes the ordered batches up to the first missing one.
func (p *Pipeline) addHeldBatches(r *reception) {
	var held []*batchpool.Batch
	for _, key := range r.waitingKeys {
		batch := p.batches.Find(key)
		if batch == nil {
			p.streams.Expect(r.view, key, broadcast.NeedOrdered) // The pool may have dropped it since it was named.
			break
		}
		held, r.chargedBytes = append(held, batch), r.chargedBytes+batch.GetChargedBytes()
	}
	if len(held) == 0 {
		return
	}
	r.waitingKeys, r.progressAt = r.waitingKeys[len(held):], p.ctx.Elapsed()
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

// dueReport is a report that is sent once batchCount batches are executed.
type dueReport struct {
	requestCount uint32
	batchCount   int
}

// sendReport answers the latest request that execution has reached.
func (p *Pipeline) sendReport(r *reception) {
	message := report{view: r.view}
	for len(r.dueReports) > 0 && r.dueReports[0].batchCount <= r.executedCount {
		message.requestCount, r.dueReports = r.dueReports[0].requestCount, r.dueReports[1:]
	}
	if message.requestCount == 0 || r.view != p.turn.View || r.sealedCount != 0 {
		return
	}
	for position, key := range r.announcedKeys {
		if p.batches.Find(key) != nil {
			message.held.Add(types.NodeID(position))
		}
	}
	p.peers.SendTo(r.leader, wire.KindOrderReport, codec.Encode(&message))
}
