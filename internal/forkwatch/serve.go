package forkwatch

import (
	"marlowe.example/marrow/internal/codec"
	"marlowe.example/marrow/internal/loop"
	"marlowe.example/marrow/internal/slasher"
	"marlowe.example/marrow/internal/wire"
	"marlowe.example/marrow/types"
)

// maxRequestsPerSlot lets both instances of a failover pair finish a search.
const maxRequestsPerSlot = 24

// request asks for the block hashes at heights, and for the branch from
// branchHeight unless that is 0.
type request struct {
	heights      []uint64
	branchHeight uint64
}

func (r *request) Code(c *codec.Coder) {
	codec.SliceFunc(c, &r.heights, slasher.MaxSearchHeights, c.Uint64)
	c.Uint64(&r.branchHeight)
}

type response struct {
	tipHeight uint64
	hashes    []types.Hash
	branch    *slasher.Branch
}

func (r *response) Code(c *codec.Coder) {
	c.Uint64(&r.tipHeight)
	codec.Slice(c, &r.hashes, slasher.MaxSearchHeights)
	codec.Optional(c, &r.branch)
}

// serveRequest also runs on a halted node: the other side needs its certificates.
func (w *Watcher) serveRequest(peer wire.Peer, query *request, respond func(codec.Value)) {
	if !w.requestLimiter.Allow(peer.Node, w.ctx.Elapsed(), maxRequestsPerSlot, w.ctx.Slot) {
		return
	}
	answer := &response{tipHeight: w.chain.Finality().Header.Height}
	w.ctx.RunChecked(loop.LaneServe, func() (err error) {
		answer.hashes = slasher.ReadHashes(w.store, query.heights)
		if query.branchHeight > 0 {
			answer.branch, err = slasher.ReadBranch(w.store, query.branchHeight)
		}
		return err
	}, func(err error) {
		if err != nil {
			w.ctx.Logger.Debug("cannot serve a branch", "peer", peer, "error", err)
		}
		respond(answer)
	})
}
