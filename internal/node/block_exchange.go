package node

import (
	"context"
	"slices"
	"time"

	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/internal/replica/loop"
	"marlowe.example/marrow/internal/replica/wire"
	"marlowe.example/marrow/types"
)

const (
	// peersPerBlockFetch random peers are asked for a block, besides the last source.
	peersPerBlockFetch = 8
	// blockFetchTimeout covers the largest block at servedBlockBytesPerSecond.
	blockFetchTimeout         = 20 * time.Second
	servedBlockBytesPerSecond = 4 << 20
	// minChargedBlockBytes limits the rate of requests that peers can cause at the archive.
	minChargedBlockBytes    = 32 << 10
	maxBlockRequestsPerPeer = 2
)

type blockRequest struct{ height uint64 }

func (r *blockRequest) Code(c *codec.Coder) { c.Uint64(&r.height) }

// serveArchivedBlocks answers peers whose archives lack a block. Unlike blocksync's server it
// can wait for the archive, so it has a lane of its own.
func serveArchivedBlocks(ctx *loop.Context, isSaturated func() bool, readBlock func(uint64) (*types.Block, error)) {
	serveRequests(ctx, requestService{
		kind: wire.KindArchiveRequest, lane: loop.LaneArchive, maxRequestsPerPeer: maxBlockRequestsPerPeer,
		serve: func(encoded []byte) []byte {
			if request := new(blockRequest); codec.Decode(encoded, request) == nil {
				if block, err := readBlock(request.height); err == nil {
					return codec.Encode(block)
				}
			}
			return nil
		},
		getPause: func(sizeBytes int) time.Duration {
			charge := time.Duration(max(sizeBytes, minChargedBlockBytes)) * time.Second
			if isSaturated() {
				return charge / saturatedLookupBytesPerSecond
			}
			return charge / servedBlockBytesPerSecond
		},
	})
}

// blockFetcher fetches blocks for the archive. Its fields belong to the loop.
type blockFetcher struct {
	ctx *loop.Context
	// listPeers returns a new slice.
	listPeers func() []wire.Peer
	// source sent the last block. It is asked first, or last if it took longer than a slot.
	source       wire.Peer
	isSourceSlow bool
}

// fetchBlock calls done with the verified block of header, or with nil.
func (f *blockFetcher) fetchBlock(header *types.Header, done func(*types.Block)) {
	peers := f.listPeers()
	hasSource := slices.Contains(peers, f.source)
	peers = slices.DeleteFunc(peers, func(peer wire.Peer) bool { return peer == f.source })
	f.ctx.Random().Shuffle(len(peers), func(left, right int) { peers[left], peers[right] = peers[right], peers[left] })
	if peers = peers[:min(len(peers), peersPerBlockFetch)]; hasSource && f.isSourceSlow {
		peers = append(peers, f.source)
	} else if hasSource {
		peers = slices.Insert(peers, 0, f.source)
	}
	f.requestBlock(peers, header, done)
}

func (f *blockFetcher) requestBlock(peers []wire.Peer, header *types.Header, done func(*types.Block)) {
	if len(peers) == 0 {
		done(nil)
		return
	}
	startTime, request := f.ctx.Elapsed(), &blockRequest{header.Height}
	loop.Call(f.ctx, peers[0], wire.KindArchiveRequest, request, blockFetchTimeout, func(block *types.Block, err error) {
		if err != nil || block.Header != *header || block.CheckBody() != nil {
			f.requestBlock(peers[1:], header, done)
			return
		}
		f.source, f.isSourceSlow = peers[0], f.ctx.Elapsed()-startTime > f.ctx.Slot
		done(block)
	})
}

// newBlockFetch returns history.Options.FetchBlock.
func (n *node) newBlockFetch() func(context.Context, *types.Header) *types.Block {
	fetcher := &blockFetcher{ctx: n.replica.Context, listPeers: n.replica.Peers.ListConnected}
	return func(ctx context.Context, header *types.Header) *types.Block {
		// The only error is that the node stops.
		block, _ := callOnLoop(ctx, n.loop, wire.PriorityBackground, func(respond func(*types.Block)) {
			fetcher.fetchBlock(header, respond)
		})
		return block
	}
}
