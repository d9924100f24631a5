package pipeline

import (
	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/internal/replica/blockstream/broadcast"
	"marlowe.example/marrow/types"
)

// Part is the payload of every segment after the prologue. An empty part only
// shows that the leader is alive.
type Part struct {
	LateVotes []types.Aggregate
	// Batches are the next ones of the block.
	Batches []broadcast.Key
	// Announced are batches that the leader will order once a quorum holds them.
	Announced []broadcast.Key
	// NeedsReport asks each validator for a report.
	NeedsReport bool
}

// Code defines the binary layout.
func (p *Part) Code(c *codec.Coder) {
	codec.Slice(c, &p.LateVotes, types.MaxLateVotesPerBlock)
	codec.Slice(c, &p.Batches, types.MaxBatchesPerBlock)
	codec.Slice(c, &p.Announced, types.MaxBatchesPerBlock)
	c.Bool(&p.NeedsReport)
}

// report tells the leader of view what a validator has. It is not signed, because a false one
// can only make the leader order more than the others can execute in time.
type report struct {
	view types.View
	// ordered and announced have the positions, in the stream, of the batches that the validator holds.
	ordered, announced types.Bitmap
}

func (r *report) Code(c *codec.Coder) {
	r.view.Code(c)
	r.ordered.Code(c)
	r.announced.Code(c)
}

// handover tells a later leader which announced batches a validator held at the end of view.
type handover struct {
	view types.View
	// hash covers the announcements, because a faulty leader can send each validator other ones.
	hash types.Hash
	held types.Bitmap
}

func (h *handover) Code(c *codec.Coder) {
	h.view.Code(c)
	h.hash.Code(c)
	h.held.Code(c)
}
