package forkwatch

import (
	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/internal/replica/loop"
	"marlowe.example/marrow/internal/replica/resolver"
	"marlowe.example/marrow/internal/replica/wire"
	"marlowe.example/marrow/internal/storage/voteindex"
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
	codec.SliceFunc(c, &r.heights, voteindex.MaxSearchHeights, c.Uint64)
	c.Uint64(&r.branchHeight)
}

type response struct {
	tipHeight uint64
	hashes    []types.Hash
	branch    *voteindex.Branch
}

func (r *response) Code(c *codec.Coder) {
	c.Uint64(&r.tipHeight)
	codec.Slice(c, &r.hashes, voteindex.MaxSearchHeights)
	codec.Optional(c, &r.branch)
}

func (r *response) isAnswerTo(query *request) bool {
	return len(r.hashes) == len(query.heights) && (r.branch == nil) == (query.branchHeight == 0)
}

// serveRequest also runs on a halted node: the other side needs its certificates.
func (w *Watcher) serveRequest(peer wire.Peer, query *request, respond func(codec.Value)) {
	if !w.requestLimiter.Allow(peer.Node, w.ctx.Elapsed(), maxRequestsPerSlot, w.ctx.Slot) {
		respond(nil)
		return
	}
	tipHeight := w.chain.Finality().Header.Height
	w.resolver.RespondFromLane(resolver.Live, loop.LaneServe, respond, func() codec.Value { return w.readResponse(query, tipHeight) })
}

// readResponse runs off the loop.
func (w *Watcher) readResponse(query *request, tipHeight uint64) *response {
	answer := &response{tipHeight: tipHeight, hashes: voteindex.ReadHashes(w.store, query.heights)}
	if query.branchHeight > 0 {
		var err error
		if answer.branch, err = voteindex.ReadBranch(w.store, query.branchHeight); err != nil {
			w.ctx.Logger.Debug("cannot serve a branch", "height", query.branchHeight, "error", err)
		}
	}
	return answer
}
