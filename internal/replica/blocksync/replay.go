package blocksync

import (
	"maps"
	"slices"
	"time"

	"marlowe.example/marrow/internal/replica/wire"
	"marlowe.example/marrow/internal/storage/blockstore"
	"marlowe.example/marrow/types"
)

const (
	maxReplayRanges = 8
	// maxBufferedBytes stops all requests but those for the first range.
	maxBufferedBytes = 32 << 20
	// replayStallSlots without a new block make any newer snapshot worthwhile.
	replayStallSlots = 2
)

// replayRange is a range of heights above the tip, and later its blocks.
type replayRange struct {
	blockstore.Range
	task      fetchTask
	source    wire.Peer
	fetched   *blockRange
	sizeBytes int
}

// replay fetches consecutive ranges from several peers at once, and imports them
// in order.
type replay struct {
	*Syncer
	pool               *peerPool
	claimedHeights     map[wire.Peer]uint64
	isAdvanceScheduled bool
	isActive           bool
	targetHeight       uint64

	ranges []*replayRange
	// rangeBlockCount is the number of blocks that fills about one response.
	rangeBlockCount uint64
	// ancestors are verified blocks that wait for the block that finalizes them.
	ancestors   []*types.Block
	isImporting bool

	progressHeight, tickHeight uint64
	progressTime               time.Duration
}

func newReplay(s *Syncer) *replay {
	r := &replay{Syncer: s, claimedHeights: map[wire.Peer]uint64{}, rangeBlockCount: 4}
	r.pool = newPeerPool(s, r.advanceReplay)
	return r
}

func (r *replay) startReplay() {
	if !r.isActive {
		r.isActive, r.progressTime = true, r.ctx.Elapsed()
		r.advanceReplay()
	} else if !r.isAdvanceScheduled {
		// Every peer's reply repeats its claim, and each advance visits all peers.
		r.isAdvanceScheduled = true
		r.ctx.After(0, func() {
			r.isAdvanceScheduled = false
			r.advanceReplay()
		})
	}
}

// handleTick starts sync without a Request if the tip has not moved for a slot.
func (r *replay) handleTick() {
	tipHeight := r.getTipHeight()
	maps.DeleteFunc(r.claimedHeights, func(_ wire.Peer, height uint64) bool { return height <= tipHeight })
	deleteDisconnected(r.claimedHeights, r.peers)
	if tipHeight == r.tickHeight || r.isActive {
		r.startReplay()
	}
	r.tickHeight = tipHeight
}

func (r *replay) isStalled() bool {
	return r.isActive && !r.isImporting && r.ctx.Elapsed()-r.progressTime >= replayStallSlots*r.ctx.Slot
}

func (r *replay) advanceReplay() {
	if !r.isActive || r.isHalted {
		return
	}
	tipHeight, claimedHeight := r.getTipHeight(), r.updateTargetHeight()
	if tipHeight != r.progressHeight {
		r.progressHeight, r.progressTime = tipHeight, r.ctx.Elapsed()
	}
	if !r.isImporting {
		if claimedHeight <= tipHeight {
			r.isActive, r.ranges, r.ancestors = false, nil, nil
			return
		}
		r.dropFinalized(tipHeight)
		r.importFirstRange()
	}
	r.planRanges(tipHeight, claimedHeight)
	r.requestRanges()
	r.stateSync.probeIfUseful(claimedHeight)
}

// updateTargetHeight returns the highest height that any peer claims.
func (r *replay) updateTargetHeight() (claimedHeight uint64) {
	r.targetHeight = 0
	for _, peer := range r.peers.ListConnected() {
		height := r.getPeerHeight(peer)
		claimedHeight = max(claimedHeight, height)
		if r.pool.states[peer].failureCount == 0 {
			r.targetHeight = max(r.targetHeight, height)
		}
	}
	return claimedHeight
}

func dropBlocksBelow(blocks []*types.Block, height uint64) []*types.Block {
	return slices.DeleteFunc(blocks, func(block *types.Block) bool { return block.Header.Height < height })
}

// dropFinalized makes the first range start after the tip and the ancestors.
func (r *replay) dropFinalized(tipHeight uint64) {
	r.ancestors = dropBlocksBelow(r.ancestors, tipHeight+1)
	nextHeight := tipHeight + 1 + uint64(len(r.ancestors))
	r.ranges = slices.DeleteFunc(r.ranges, func(planned *replayRange) bool { return planned.Last < nextHeight })
	if len(r.ranges) == 0 {
		return
	}
	first := r.ranges[0]
	if first.First > nextHeight {
		first.fetched = nil
	} else if first.fetched != nil {
		first.fetched.blocks = dropBlocksBelow(first.fetched.blocks, nextHeight)
	}
	first.First = nextHeight
}

func (r *replay) planRanges(tipHeight, claimedHeight uint64) {
	plannedHeight := tipHeight + uint64(len(r.ancestors))
	if len(r.ranges) > 0 {
		plannedHeight = r.ranges[len(r.ranges)-1].Last
	}
	for len(r.ranges) < maxReplayRanges && plannedHeight < claimedHeight {
		planned := blockstore.Range{First: plannedHeight + 1, Last: min(plannedHeight+r.rangeBlockCount, claimedHeight)}
		r.ranges, plannedHeight = append(r.ranges, &replayRange{Range: planned}), planned.Last
	}
}

func (r *replay) requestRanges() {
	windowSize := r.pool.window
	if r.stateSync.download != nil {
		// Replay continues slowly, so a false snapshot cannot stop it.
		windowSize = 1
	}
	bufferedBytes, mayHedge := 0, true
	for _, planned := range r.ranges {
		bufferedBytes += planned.sizeBytes
	}
	for index, planned := range r.ranges[:min(windowSize, len(r.ranges))] {
		if planned.fetched != nil || (index > 0 && bufferedBytes >= maxBufferedBytes) {
			continue
		}
		isEligible := func(peer wire.Peer) bool { return r.getPeerHeight(peer) >= planned.First }
		if peer, isDue := r.pool.selectPeer(&planned.task, mayHedge, isEligible); isDue {
			r.requestRange(planned, peer)
		}
		mayHedge = false
	}
}

func (r *replay) requestRange(planned *replayRange, peer wire.Peer) {
	request := &blocksRequest{heights: planned.Range, pathHeight: r.getCheckpointHeight()}
	sendRequest(r.pool, &planned.task, peer, wire.KindSyncRequest, request, func(fetched *blockRange) bool {
		if fetched == nil || !fetched.matchesRequest(request) {
			return false
		}
		r.claimedHeights[peer] = max(r.claimedHeights[peer], fetched.tipHeight)
		index, lastHeight := slices.Index(r.ranges, planned), fetched.getLastHeader().Height
		if index < 0 || planned.fetched != nil || request.heights.First > planned.First || lastHeight < planned.First || lastHeight > planned.Last {
			return true
		}
		if lastHeight < planned.Last {
			r.ranges = slices.Insert(r.ranges, index+1, &replayRange{Range: blockstore.Range{First: lastHeight + 1, Last: planned.Last}})
		}
		planned.Last, planned.source, planned.fetched, planned.sizeBytes = lastHeight, peer, fetched, 0
		for _, block := range fetched.blocks {
			planned.sizeBytes += estimateBlockBytes(block)
		}
		r.rangeBlockCount = uint64(min(max(len(fetched.blocks)*targetResponseBytes/planned.sizeBytes, 1), maxBlocksPerResponse))
		return true
	})
}
