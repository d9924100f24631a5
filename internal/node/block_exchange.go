package node

import (
	"context"
	"time"

	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/internal/replica/loop"
	"marlowe.example/marrow/internal/replica/resolver"
	"marlowe.example/marrow/internal/replica/wire"
	"marlowe.example/marrow/internal/storage/archivenet"
	"marlowe.example/marrow/internal/storage/history"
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
	maxArchiveRequestsPerPeer = 64
	// minQueryTimeout allows for an object store, however short the slots are.
	minQueryTimeout = 10 * time.Second
)

// blockRequest is shorter than any request of package archivenet.
type blockRequest struct{ height uint64 }

func (r *blockRequest) Code(c *codec.Coder) { c.Uint64(&r.height) }

// blockExchange passes old blocks, and queries about them, between nodes. It is used on the loop only.
type blockExchange struct {
	ctx      *loop.Context
	resolver *resolver.Resolver
	// listPeers returns a new slice.
	listPeers func() []wire.Peer
	// lastSources has the peer that sent the last block, if any. Few peers may have old blocks.
	lastSources []wire.Peer
	// isMetered is set if the node has an archive, which it then reads at a limited rate.
	isMetered  bool
	nextReadAt time.Duration
}

// isBulkRequest reports whether request is part of a copy, for which no client waits.
func isBulkRequest(request *resolver.Encoded) bool {
	return codec.Decode(*request, new(blockRequest)) == nil || history.IsBulkQuery(archivenet.GetQuery(*request))
}

// serveBlocks answers a blockRequest from readBlock, and any other request from serveQuery. Both can
// wait for the archive, so they have their own lanes. selectShard is Keeper.SelectShard.
func (e *blockExchange) serveBlocks(
	readBlock func(height uint64) (*types.Block, error), serveQuery func([]byte) []byte,
	selectShard func(types.NodeID) int,
) {
	buildReply := func(encoded []byte) []byte {
		var request blockRequest
		if codec.Decode(encoded, &request) != nil {
			return serveQuery(encoded)
		} else if block, err := readBlock(request.height); err == nil {
			return codec.Encode(block)
		}
		return nil
	}
	serveRequest := func(lane loop.Lane, request []byte, respond func(codec.Value)) {
		sizeBytes := 0
		e.resolver.RespondFromLane(resolver.Background, lane, func(response codec.Value) {
			if e.isMetered {
				cost := time.Duration(max(sizeBytes, minChargedBlockBytes)) * time.Second / servedBlockBytesPerSecond
				e.nextReadAt = max(e.nextReadAt, e.ctx.Elapsed()) + cost
			}
			respond(response)
		}, func() codec.Value {
			reply := buildReply(request)
			if sizeBytes = len(reply); reply == nil {
				return nil
			}
			return new(resolver.Encoded(reply))
		})
	}
	resolver.Serve(e.resolver, resolver.Service[resolver.Encoded]{
		Kind: wire.KindArchiveRequest, Class: resolver.Background, MaxQueuedPerNode: maxArchiveRequestsPerPeer,
		SelectShard: selectShard, IsBulk: isBulkRequest, MaxWait: getQueryTimeout(e.ctx),
		Handle: func(peer wire.Peer, request *resolver.Encoded, respond func(codec.Value)) {
			lane := loop.LaneArchive
			if !isBulkRequest(request) {
				lane = loop.LaneQuery + loop.Lane(selectShard(peer.Node))
			}
			e.ctx.After(max(e.nextReadAt-e.ctx.Elapsed(), 0), func() { serveRequest(lane, *request, respond) })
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
		n.runAfterCatchUp(ctx, func() { n.exchange.fetchBlock(header, respond) })
	})
	return block
}

// runAfterCatchUp calls fetch once a copy of old data no longer delays the node's votes, unless ctx has ended.
func (n *node) runAfterCatchUp(ctx context.Context, fetch func()) {
	switch {
	case ctx.Err() != nil:
	case n.replica.Syncer.IsCatchingUp():
		n.loop.After(n.replica.Context.Slot/4, func() { n.runAfterCatchUp(ctx, fetch) })
	default:
		fetch()
	}
}

func getQueryTimeout(ctx *loop.Context) time.Duration {
	return max(ctx.Tuning().Fetch.ResponseTimeout, minQueryTimeout)
}

// callArchiveNode is archivenet.Config.CallNode. Its caller validates the reply.
func (n *node) callArchiveNode(ctx context.Context, id types.NodeID, request []byte) []byte {
	listSources := func() []wire.Peer {
		if peer, isConnected := n.replica.Peers.FindPreferred(id); isConnected {
			return []wire.Peer{peer}
		}
		return nil
	}
	sendRequest := func(respond func([]byte)) {
		resolver.Fetch(n.replica.Resolver, resolver.Request[resolver.Encoded]{
			Class: resolver.Background, Origin: resolver.ClientOrigin, ListSources: listSources,
			Kind: wire.KindArchiveRequest, Message: new(resolver.Encoded(request)),
			Validate: func(_ wire.Peer, reply *resolver.Encoded, finish func(error)) {
				finish(nil)
				respond(*reply)
			},
			Timeout:   getQueryTimeout(n.replica.Context),
			OnFailure: func() { respond(nil) },
		})
	}
	isBulk := isBulkRequest(new(resolver.Encoded(request)))
	reply, _ := callOnLoop(ctx, n.loop, wire.PriorityBackground, func(respond func([]byte)) {
		if isBulk {
			n.runAfterCatchUp(ctx, func() { sendRequest(respond) })
		} else {
			sendRequest(respond)
		}
	})
	return reply
}
