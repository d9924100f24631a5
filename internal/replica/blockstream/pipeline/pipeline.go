// Package pipeline overlaps a block's execution with its slot. The leader orders
// disseminated batches in a stream of segments, and every other validator turns that
// stream into the same block.
package pipeline

import (
	"maps"
	"time"

	"marlowe.example/marrow/internal/ledger"
	"marlowe.example/marrow/internal/replica/blockstream/batchpool"
	"marlowe.example/marrow/internal/replica/blockstream/broadcast"
	"marlowe.example/marrow/internal/replica/chain"
	"marlowe.example/marrow/internal/replica/loop"
	"marlowe.example/marrow/internal/replica/peers"
	"marlowe.example/marrow/internal/replica/schedule"
	"marlowe.example/marrow/internal/replica/tuning"
	"marlowe.example/marrow/internal/replica/wire"
	"marlowe.example/marrow/types"
)

// Events are the pipeline's calls to consensus.
type Events struct {
	// OnProgress is called for each new segment of a view.
	OnProgress func(types.View)
	// OnPrologue is called with each stream's prologue, before it is verified.
	OnPrologue func(wire.Peer, *chain.Prologue)
	// OnFailure is called when a view's stream does not give an acceptable block.
	OnFailure func(types.View, error)
}

// Dependencies are the other parts of the replica.
type Dependencies struct {
	Events
	Peers    *peers.Table
	Chain    *chain.Chain
	Repairer *broadcast.Repairer
	Batches  *batchpool.Pool
	// IsSynced, unless nil, reports whether sync fetches a final block at height.
	IsSynced func(height uint64) bool
}

// Pipeline is used on the loop only.
type Pipeline struct {
	// OrdersNothing makes this a faulty leader, for the simulator and the lab.
	OrdersNothing bool

	ctx        *loop.Context
	tuning     *tuning.Batches
	events     Events
	peers      *peers.Table
	chain      *chain.Chain
	batches    *batchpool.Pool
	isSynced   func(height uint64) bool
	streams    *broadcast.StreamReceiver
	turn       schedule.Turn
	receptions map[types.View]*reception
	production *production
	// missingIDViews has the view of the last notice of each validator that lacks old IDs.
	missingIDViews map[types.NodeID]types.View
	// finalizedAt is the monotonic time of the last finalization.
	finalizedAt time.Duration
}

// New returns a pipeline. It passes each turn on to the repairer and the batches.
func New(ctx *loop.Context, dependencies Dependencies) *Pipeline {
	p := &Pipeline{
		ctx: ctx, tuning: &ctx.Tuning().Batches, events: dependencies.Events, peers: dependencies.Peers,
		chain: dependencies.Chain, batches: dependencies.Batches, receptions: map[types.View]*reception{},
		missingIDViews: map[types.NodeID]types.View{}, isSynced: dependencies.IsSynced,
	}
	p.streams = broadcast.NewStreamReceiver(dependencies.Repairer, p)
	loop.Handle(ctx, wire.KindOrderReport, p.handleReport)
	loop.Handle(ctx, wire.KindHandover, p.handleHandover)
	loop.Handle(ctx, wire.KindIDNotice, p.handleIDNotice)
	p.batches.Subscribe(func() {
		p.ResumeReceptions()
		p.orderIfReady()
	})
	return p
}

// HandleFinalized must be called for each finalized block.
func (p *Pipeline) HandleFinalized(*ledger.Finalized) { p.finalizedAt = p.ctx.Elapsed() }

// HandleTurn abandons the own block and the streams of views that have passed.
func (p *Pipeline) HandleTurn(turn schedule.Turn) {
	if p.turn.Schedule == nil || p.turn.Set != turn.Set {
		p.peers.Sites.SetLandmarks(turn.DrawDisseminators(0))
	}
	if turn.View != p.turn.View || turn.Leader != p.turn.Leader {
		p.production = nil
		for _, r := range p.receptions {
			p.applyHandovers(r)
		}
	}
	isNewView := turn.View != p.turn.View
	if p.turn = turn; isNewView {
		p.exchangeIDNotices()
	}
	p.streams.HandleTurn(turn)
	p.batches.HandleTurn(turn)
	maps.DeleteFunc(p.receptions, func(view types.View, r *reception) bool {
		return !turn.IsInViewWindow(view) || turn.FindLeader(view) != r.leader
	})
	p.ResumeReceptions()
}

// beginBlock starts the block of prologue, and for the current view its order of batches.
func (p *Pipeline) beginBlock(prologue *chain.Prologue, done func(*types.Header, error)) (*chain.Builder, error) {
	builder, err := p.chain.Begin(prologue, done)
	if err == nil && prologue.View == p.turn.View {
		height, slot := prologue.Parent.Header.Height+1, prologue.Slot
		p.batches.SetIDCheckHeights(p.chain.ComputeIDCheckHeight(height, slot),
			p.chain.ComputeIDCheckHeight(height+batchpool.IDCheckLeadBlocks, slot+batchpool.IDCheckLeadBlocks))
		p.batches.OpenBlock(p.chain.ListUnfinalizedResults(prologue.Parent.Header.Hash()))
	}
	return builder, err
}
