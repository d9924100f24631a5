package pipeline

import (
	"errors"
	"fmt"
	"time"

	"marlowe.example/marrow/internal/chain"
	"marlowe.example/marrow/internal/codec"
	"marlowe.example/marrow/internal/wire"
	"marlowe.example/marrow/types"
)

// reception turns another leader's stream into a block.
type reception struct {
	view     types.View
	prologue *chain.Prologue
	// builder is nil, and parts wait, until the view is entered and the parent held.
	builder      *chain.Builder
	waitingParts []Part
	payloadCount uint32
	// sealedCount is zero until the proposal arrives.
	sealedCount         uint32
	progressAt          time.Duration
	isFinishing, isDone bool
}

func (p *Pipeline) getReception(view types.View) *reception {
	if p.receptions[view] == nil {
		p.receptions[view] = &reception{view: view}
	}
	return p.receptions[view]
}

// HandleArrival implements broadcast.Handler.
func (p *Pipeline) HandleArrival(view types.View) {
	p.getReception(view).progressAt = p.ctx.Elapsed()
	p.OnProgress(view)
}

// HandlePayload implements broadcast.Handler.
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
		p.OnPrologue(sender, r.prologue)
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

// Seal records the segment count of a proposal for a near view.
func (p *Pipeline) Seal(view types.View, segmentCount uint32) {
	r := p.getReception(view)
	r.sealedCount, r.progressAt = segmentCount, p.ctx.Elapsed()
	p.broadcaster.Seal(view, segmentCount)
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
		r.builder, err = p.chain.Begin(r.prologue, func(_ *types.Header, err error) { p.endReception(r, err) })
		if err != nil {
			if !errors.Is(err, chain.ErrUnknownParent) {
				p.endReception(r, err)
			}
			return
		}
	}
	for _, next := range r.waitingParts {
		if len(next.LateVotes) > 0 {
			r.builder.AddLateVotes(next.LateVotes)
		}
		if len(next.Batch) > 0 {
			r.builder.AddBatch(next.Batch)
		}
	}
	r.waitingParts = nil
	if r.sealedCount != 0 && r.payloadCount >= r.sealedCount {
		r.isFinishing = true
		r.builder.Finish()
	}
}

func (p *Pipeline) endReception(r *reception, err error) {
	r.isDone = true
	if err != nil {
		p.OnFailure(r.view, err)
	}
}
