// Package pipeline overlaps a block's execution with its slot. The leader orders
// disseminated batches in a stream of segments, and every other validator turns that
// stream into the same block.
package pipeline

import (
	"maps"

	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/internal/replica/blockstream/batchpool"
	"marlowe.example/marrow/internal/replica/blockstream/broadcast"
	"marlowe.example/marrow/internal/replica/chain"
	"marlowe.example/marrow/internal/replica/loop"
	"marlowe.example/marrow/internal/replica/peers"
	"marlowe.example/marrow/internal/replica/schedule"
	"marlowe.example/marrow/internal/replica/wire"
	"marlowe.example/marrow/types"
)

// maxOrderedBytes bounds the batches of one block, the transactions that it skips included.
const maxOrderedBytes = types.MaxBlockBytesLimit + types.MaxBlockBytesLimit/4

// Part is the payload of every segment after the prologue. An empty part only
// shows that the leader is alive.
type Part struct {
	LateVotes []types.Aggregate
	Batches   []broadcast.Key
}

// Code defines the binary layout.
func (p *Part) Code(c *codec.Coder) {
	codec.Slice(c, &p.LateVotes, types.MaxLateVotesPerBlock)
	codec.Slice(c, &p.Batches, types.MaxBatchesPerBlock)
}

// Pipeline is used on the loop only.
type Pipeline struct {
	// OnProgress is called for each new segment of a view.
	OnProgress func(types.View)
	// OnPrologue is called with each stream's prologue, before it is verified.
	OnPrologue func(wire.Peer, *chain.Prologue)
	// OnFailure is called when a view's stream does not give an acceptable block.
	OnFailure func(types.View, error)
	// OrdersNothing makes this a faulty leader, for the simulator and the lab.
	OrdersNothing bool

	ctx         *loop.Context
	peers       *peers.Table
	chain       *chain.Chain
	batches     *batchpool.Pool
	broadcaster *broadcast.Broadcaster
	turn        schedule.Turn
	// landmarks change only with the validator set.
	landmarks  []types.NodeID
	receptions map[types.View]*reception
	production *production
}

// New returns a pipeline. It passes each turn on to broadcaster and batches.
func New(ctx *loop.Context, table *peers.Table, blocks *chain.Chain, broadcaster *broadcast.Broadcaster, batches *batchpool.Pool) *Pipeline {
	p := &Pipeline{ctx: ctx, peers: table, chain: blocks, broadcaster: broadcaster, batches: batches, receptions: map[types.View]*reception{}}
	broadcaster.Segments = p
	ctx.RunEvery(ctx.Slot, func() { table.UpdateLandmark(p.landmarks) })
	batches.OnChange = func() {
		p.ResumeReceptions()
		p.orderIfReady()
	}
	return p
}

// HandleTurn abandons the own block and the streams of views that have passed.
func (p *Pipeline) HandleTurn(turn schedule.Turn) {
	if p.turn.Schedule == nil || p.turn.Set != turn.Set {
		p.landmarks = turn.DrawDisseminators(0)
	}
	if turn.View != p.turn.View || turn.Leader != p.turn.Leader {
		p.production = nil
	}
	p.turn = turn
	p.broadcaster.HandleTurn(turn)
	p.batches.HandleTurn(turn)
	maps.DeleteFunc(p.receptions, func(view types.View, r *reception) bool {
		return !turn.IsNear(view) || turn.FindLeader(view) != r.leader
	})
	p.ResumeReceptions()
}

// beginBlock starts the block of prologue, and for the current view its order of batches.
func (p *Pipeline) beginBlock(prologue *chain.Prologue, done func(*types.Header, error)) (*chain.Builder, error) {
	builder, err := p.chain.Begin(prologue, done)
	if err == nil && prologue.View == p.turn.View {
		p.batches.OpenBlock(p.chain.ListUnfinalizedResults(prologue.Parent.Header.Hash()))
	}
	return builder, err
}
