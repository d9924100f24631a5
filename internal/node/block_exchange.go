package node

import (
	"context"
	"time"

	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/internal/replica/loop"
	"marlowe.example/marrow/internal/replica/resolver"
	"marlowe.example/marrow/internal/replica/wire"
	"marlowe.example/marrow/types"
)

const (
	// peersPerBlockFetch random peers are asked for a block, besides the last source.
	peersPerBlockFetch = 8
	// estimatedItemBytes is about the size of a transfer with its own signature.
	estimatedItemBytes = 170
	// A store charges for bytes and for requests, so these limit what peers can read from it.
	servedBlockBytesPerSecond = 4 << 20
	minChargedBlockBytes      = 32 << 10
	maxBlockRequestsPerPeer   = 2
)

type blockRequest struct{ height uint64 }

func (r *blockRequest) Code(c *codec.Coder) { c.Uint64(&r.height) }

// blockExchange passes old blocks between the archives of nodes. It is used on the loop only.
type blockExchange struct {
	ctx      *loop.Context
	resolver *resolver.Resolver
	// listPeers returns a new slice.
	listPeers func() []wire.Peer
	// lastSources has the peer that sent the last block, if any. Few peers may have old blocks.
	lastSources []wire.Peer
	nextReadAt  time.Duration
}

// serveBlocks answers peers from readBlock. That can wait for the archive, so it has its own lane.
func (e *blockExchange) serveBlocks(readBlock func(height uint64) (*types.Block, error)) {
	serveBlock := func(height uint64, respond func(codec.Value)) {
		var response codec.Value
		sizeBytes := minChargedBlockBytes
		e.ctx.Run(loop.LaneArchive, func() {
			if block, err := readBlock(height); err == nil {
				encoded := resolver.Encoded(codec.Encode(block))
				response, sizeBytes = &encoded, max(sizeBytes, len(encoded))
			}
		}, func() {
			e.nextReadAt = e.ctx.Elapsed() + time.Duration(sizeBytes)*time.Second/servedBlockBytesPerSecond
			respond(response)
		})
	}
	resolver.Serve(e.resolver, resolver.Service[blockRequest]{
		Kind: wire.KindArchiveRequest, Class: resolver.Background, MaxQueuedPerNode: maxBlockRequestsPerPeer,
		Handle: func(_ wire.Peer, request *blockRequest, respond func(codec.Value)) {
			e.ctx.After(max(e.nextReadAt-e.ctx.Elapsed(), 0), func() { serveBlock(request.height, respond) })
		},
	})
}

// fetchBlock calls done with the verified block of header, or with nil.
func (e *blockExchange) fetchBlock(header *types.Header, done func(*types.Block)) {
	peers := e.listPeers()
	e.ctx.Random().Shuffle(len(peers), func(left, right int) { peers[left], peers[right] = peers[right], peers[left] })
	peers = append(peers[:min(len(peers), peersPerBlockFetch)], e.lastSources...)
	resolver.Fetch(e.resolver, resolver.Request[types.Block]{
		Class: resolver.Background, Origin: resolver.LocalOrigin, ListSources: func() []wire.Peer { return peers },
		Kind: wire.KindArchiveRequest, Message: &blockRequest{header.Height},
		SizeBytes: int(header.OutcomeCount) * estimatedItemBytes,
		Validate: func(source wire.Peer, block *types.Block, finish func(error)) {
			// A correct peer on the other branch of a fork has another block.
			if block.Header != *header {
				finish(resolver.ErrUnusable)
				return
			}
			err := block.CheckBody()
			if finish(err); err == nil {
				e.lastSources = []wire.Peer{source}
				done(block)
			}
		},
		Timeout: e.ctx.Tuning().Fetch.ResponseTimeout, OnFailure: func() { done(nil) },
	})
}

// fetchArchivedBlock is history.Options.FetchBlock.
func (n *node) fetchArchivedBlock(ctx context.Context, header *types.Header) *types.Block {
	// The only error is that the node stops.
	block, _ := callOnLoop(ctx, n.loop, wire.PriorityBackground, func(respond func(*types.Block)) {
		n.exchange.fetchBlock(header, respond)
	})
	return block
}
