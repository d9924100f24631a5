// Package blockbody transfers the batches of a block whose outline a node has verified. The node
// fetches only those that it lacks, in pieces from several peers.
package blockbody

import (
	"slices"

	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/internal/ledger"
	"marlowe.example/marrow/internal/replica/compression"
	"marlowe.example/marrow/internal/replica/loop"
	"marlowe.example/marrow/internal/replica/peers"
	"marlowe.example/marrow/internal/replica/resolver"
	"marlowe.example/marrow/internal/replica/wire"
	"marlowe.example/marrow/types"
)

// Peers is the part of the peer table that the exchange uses.
type Peers interface {
	Self() (types.NodeID, bool)
	ListConnected() []wire.Peer
	IsSameSite(node types.NodeID) bool
	IsSilent(node types.NodeID) bool
}

// NewPeers returns the components of table that implement Peers.
func NewPeers(table *peers.Table) Peers {
	return struct {
		*peers.Table
		*peers.Sites
		*peers.Probes
	}{table, table.Sites, table.Probes}
}

// Chain has the blocks that are in memory.
type Chain interface {
	FindBlock(hash types.Hash) *types.Block
	Registry() *ledger.Registry
}

// Store has the finalized blocks, and the candidates above them.
type Store interface {
	ReadHeader(height uint64) (*types.Header, error)
	ReadBatch(height uint64, index int) ([]byte, error)
	HasCandidate(hash types.Hash) bool
	ReadCandidateBatch(hash types.Hash, index int) ([]byte, error)
}

// Dependencies are the other components that the exchange uses.
type Dependencies struct {
	Resolver *resolver.Resolver
	Peers    Peers
	Chain    Chain
	Store    Store
	// FindHeld returns the disseminated batch with each of hashes, or nil for it.
	FindHeld func(hashes []types.Hash) [][]byte
}

// Exchange fetches and serves pieces. It is used on the loop only.
type Exchange struct {
	Dependencies
	ctx             *loop.Context
	downloads       []*Download
	early           earlyBatches
	dictionaryCache compression.Cache
}

// New registers the request handlers.
func New(ctx *loop.Context, dependencies Dependencies) *Exchange {
	e := &Exchange{Dependencies: dependencies, ctx: ctx}
	limits := &ctx.Tuning().Fetch
	resolver.Serve(e.Resolver, resolver.Service[pieceRequest]{
		Kind: wire.KindPieceRequest, Class: resolver.Background, MaxQueuedPerNode: limits.MaxQueuedPieces,
		BacklogWait: limits.MaxSyncServerWait, Handle: e.serveStoredPiece,
	})
	resolver.Serve(e.Resolver, resolver.Service[pieceRequest]{
		Kind: wire.KindCandidatePieceRequest, Class: resolver.Blocking, MaxQueuedPerNode: limits.MaxQueuedRequests,
		IsBulk: func(request *pieceRequest) bool { return e.IsOnlyOnDisk(request.blockHash) }, Handle: e.serveCandidatePiece,
	})
	return e
}

func (e *Exchange) getDictionary() *compression.Dictionary {
	return e.dictionaryCache.GetDictionary(e.Chain.Registry())
}

// getMaxPieceBytes allows for batches that are larger than the requester has estimated.
func (e *Exchange) getMaxPieceBytes() int {
	return min(4*e.ctx.Tuning().Fetch.PieceBytes, compression.MaxBytes)
}

// findPiece returns the requested piece if it is in memory, and otherwise nil.
func (e *Exchange) findPiece(request *pieceRequest) *piece {
	var batches [][]byte
	var isMissing []bool
	if block := e.Chain.FindBlock(request.blockHash); block != nil {
		batches = block.Batches
	} else if index := slices.IndexFunc(e.downloads, request.isFor); index >= 0 {
		batches, isMissing = e.downloads[index].block.Batches, e.downloads[index].isMissing
	}
	return buildPiece(request.indexes, e.getMaxPieceBytes(), func(index int) ([]byte, bool) {
		if index >= len(batches) || (isMissing != nil && isMissing[index]) {
			return nil, false
		}
		return batches[index], true
	})
}

func (r *pieceRequest) isFor(download *Download) bool { return download.hash == r.blockHash }

// readPiece returns the requested piece if it is stored, and otherwise nil.
func (e *Exchange) readPiece(request *pieceRequest) *piece {
	readBatch := func(index int) ([]byte, error) { return e.Store.ReadBatch(request.height, index) }
	if e.Store.HasCandidate(request.blockHash) {
		readBatch = func(index int) ([]byte, error) { return e.Store.ReadCandidateBatch(request.blockHash, index) }
	} else if header, err := e.Store.ReadHeader(request.height); err != nil || header.Hash() != request.blockHash {
		return nil
	}
	return buildPiece(request.indexes, e.getMaxPieceBytes(), func(index int) ([]byte, bool) {
		batch, err := readBatch(index)
		return batch, err == nil
	})
}

// buildResponse returns nil, which is a refusal, if found is nil.
func (r *pieceRequest) buildResponse(found *piece, dictionary *compression.Dictionary) codec.Value {
	if found == nil {
		return nil
	}
	if r.dictionaryID == dictionary.ID {
		if frame := dictionary.AppendFrame(make([]byte, 0, len(found.content)), found.content); len(frame) < len(found.content) {
			found.isCompressed, found.content = true, frame
		}
	}
	return found
}

// IsOnlyOnDisk reports whether the block with hash is stored and not final, and a restart or later views have removed
// it from memory. A validator may hold a permit for it that no other knows (rule 6).
func (e *Exchange) IsOnlyOnDisk(hash types.Hash) bool {
	return e.Chain.FindBlock(hash) == nil && e.Store.HasCandidate(hash)
}

// serveCandidatePiece uses no lane for a block in memory, because LaneServe pauses while validators vote.
func (e *Exchange) serveCandidatePiece(peer wire.Peer, request *pieceRequest, respond func(codec.Value)) {
	if e.IsOnlyOnDisk(request.blockHash) {
		e.serveStoredPiece(peer, request, respond)
	} else {
		respond(request.buildResponse(e.findPiece(request), e.getDictionary()))
	}
}

func (e *Exchange) serveStoredPiece(_ wire.Peer, request *pieceRequest, respond func(codec.Value)) {
	found, dictionary := e.findPiece(request), e.getDictionary()
	e.Resolver.RespondFromLane(resolver.Background, loop.LaneServe, respond, func() codec.Value {
		if found == nil {
			found = e.readPiece(request)
		}
		return request.buildResponse(found, dictionary)
	})
}
