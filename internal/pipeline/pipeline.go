// Package pipeline overlaps a block's transfer and execution with its slot. The
// leader turns forwarded transactions into a stream of segments, and every
// other validator turns that stream into the same block.
package pipeline

import (
	"maps"

	"marlowe.example/marrow/internal/broadcast"
	"marlowe.example/marrow/internal/chain"
	"marlowe.example/marrow/internal/codec"
	"marlowe.example/marrow/internal/crypto/ed25519"
	"marlowe.example/marrow/internal/loop"
	"marlowe.example/marrow/internal/mempool"
	"marlowe.example/marrow/internal/peers"
	"marlowe.example/marrow/internal/schedule"
	"marlowe.example/marrow/internal/wire"
	"marlowe.example/marrow/types"
)

// Part is the payload of every segment after the prologue. An empty part only
// shows that the leader is alive.
type Part struct {
	LateVotes []types.Aggregate
	Batch     []byte
}

func (p *Part) Code(c *codec.Coder) {
	codec.Slice(c, &p.LateVotes, types.MaxLateVotesPerBlock)
	c.Rest(&p.Batch)
}

// Pipeline is used on the loop only.
type Pipeline struct {
	// OnProgress is called for each new segment of a view.
	OnProgress func(types.View)
	// OnPrologue is called with each stream's prologue, before it is verified.
	OnPrologue func(wire.Peer, *chain.Prologue)
	// OnFailure is called when a view's stream does not give a valid block.
	OnFailure func(types.View, error)

	ctx         *loop.Context
	peers       *peers.Table
	chain       *chain.Chain
	inbox       *mempool.Inbox
	broadcaster *broadcast.Broadcaster
	turn        schedule.Turn
	receptions  map[types.View]*reception
	production  *production
}

// New returns a pipeline that signs segments with the transport key.
func New(ctx *loop.Context, table *peers.Table, blocks *chain.Chain, key *ed25519.PrivateKey) *Pipeline {
	p := &Pipeline{ctx: ctx, peers: table, chain: blocks, receptions: map[types.View]*reception{}}
	p.broadcaster = broadcast.New(ctx, table, key, p)
	p.inbox = mempool.NewInbox(ctx, table, p.cutIfReady)
	return p
}

// HandleTurn abandons the own block and the streams of views that have passed.
func (p *Pipeline) HandleTurn(turn schedule.Turn) {
	p.turn, p.production = turn, nil
	p.broadcaster.HandleTurn(turn)
	p.inbox.HandleTurn(turn)
	maps.DeleteFunc(p.receptions, func(view types.View, _ *reception) bool { return !turn.IsNear(view) })
	p.ResumeReceptions()
}
