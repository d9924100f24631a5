package blocksync

import (
	"maps"
	"slices"
	"time"

	"marlowe.example/marrow/internal/replica/blockbody"
	"marlowe.example/marrow/internal/replica/loop"
	"marlowe.example/marrow/internal/replica/resolver"
	"marlowe.example/marrow/internal/replica/wire"
	"marlowe.example/marrow/internal/storage/blockstore"
	"marlowe.example/marrow/types"
)

// minReplayRanges lets the download of a block of any size overlap the execution of its parent.
const minReplayRanges = 2

// replayRange is a range of heights above the tip. It gets its outlines, then their verification,
// and then its batches.
type replayRange struct {
	heights blockstore.Range
	task    *resolver.Task
	// fetched is a prefix of heights from source. The task waits for finish, which judges it.
	fetched     *blockRange
	source      wire.Peer
	finish      func(error)
	isVerifying bool
	// download is nil until fetched is verified.
	download rangeDownload
}

func (p *replayRange) getLastHeight() uint64 {
	if p.fetched != nil {
		return p.fetched.getLastHeader().Height
	}
	return p.heights.Last
}

// findBlocksFrom returns nil unless all blocks from firstHeight on are complete. After a snapshot
// sync, all peers may have pruned the lower ones.
func (p *replayRange) findBlocksFrom(firstHeight uint64) []*types.Block {
	for index := range p.download {
		if p.fetched.blocks[index].Header.Height >= firstHeight {
			return p.download[index:].findBlocks()
		}
	}
	return nil
}

// isOutdated also holds for a refused range that starts below nextHeight. After a snapshot sync, all
// peers may have pruned its first block.
func (p *replayRange) isOutdated(nextHeight uint64) bool {
	return p.getLastHeight() < nextHeight || (p.fetched == nil && p.heights.First < nextHeight && p.task.WasRefused())
}

// replay fetches the batches of consecutive ranges at once, and imports them in order.
type replay struct {
	*Syncer
	trigger        *loop.Trigger
	claimedHeights map[wire.Peer]uint64
	isActive       bool
	targetHeight   uint64

	// ranges are sorted, and may overlap.
	ranges []*replayRange
	// ancestors are verified blocks that wait for the block that finalizes them.
	ancestors   []*types.Block
	isImporting bool

	progressHeight, tickHeight uint64
	progressTime               time.Duration
}

func newReplay(s *Syncer) *replay {
	r := &replay{Syncer: s, claimedHeights: map[wire.Peer]uint64{}}
	r.trigger = loop.NewTrigger(s.ctx, r.advanceReplay)
	return r
}

func (r *replay) startReplay() {
	if !r.isActive {
		r.isActive, r.progressTime = true, r.ctx.Elapsed()
	}
	r.trigger.RunSoon()
}

// handleTick starts sync without a Request if the tip has not moved for a slot.
func (r *replay) handleTick() {
	tipHeight := r.getTipHeight()
	maps.DeleteFunc(r.claimedHeights, func(peer wire.Peer, height uint64) bool {
		return height <= tipHeight || r.peers.FindDelivery(peer) == nil
	})
	if tipHeight == r.tickHeight || r.isActive {
		r.startReplay()
	}
	r.tickHeight = tipHeight
}

func (r *replay) isStalled() bool {
	progressTime := r.progressTime
	if len(r.ranges) > 0 {
		progressTime = max(progressTime, r.ranges[0].download.getProgressTime())
	}
	return r.isActive && !r.isImporting && r.ctx.Elapsed()-progressTime >= r.tuning.ReplayStallTimeout
}

// isDownloading reports whether the node is fetching blocks that are proven to be final.
func (r *replay) isDownloading() bool {
	return slices.ContainsFunc(r.ranges, func(planned *replayRange) bool { return planned.download != nil })
}

func (r *replay) advanceReplay() {
	if !r.isActive {
		return
	}
	tipHeight, claimedHeight := r.getTipHeight(), r.updateTargetHeight()
	if tipHeight != r.progressHeight {
		r.progressHeight, r.progressTime = tipHeight, r.ctx.Elapsed()
	}
	if r.isImporting {
		return
	}
	if claimedHeight <= tipHeight || r.isHalted {
		r.isActive, r.ancestors = false, nil
		r.dropRanges(func(*replayRange) bool { return true })
		// An observer replays once per slot, which can coincide with every tick of backfill.
		r.backfill.advanceBackfill()
		return
	}
	r.ancestors = dropBlocksBelow(r.ancestors, tipHeight+1)
	nextHeight := r.getParent().Height + 1
	r.dropRanges(func(planned *replayRange) bool { return planned.isOutdated(nextHeight) })
	for index, planned := range r.planRanges(nextHeight, claimedHeight) {
		planned.task.RefreshSources()
		r.verifyRange(planned, index == 0)
	}
	r.importFirstRange()
	r.stateSync.probeIfUseful(claimedHeight)
}

// getParent returns the block that the first range must extend.
func (r *replay) getParent() *types.Header {
	if len(r.ancestors) > 0 {
		return &r.ancestors[len(r.ancestors)-1].Header
	}
	return &r.chain.Finality().Header
}

// updateTargetHeight returns the highest height that any peer claims.
func (r *replay) updateTargetHeight() (claimedHeight uint64) {
	r.targetHeight = 0
	for _, peer := range r.peers.ListConnected() {
		height := r.getPeerHeight(peer)
		claimedHeight = max(claimedHeight, height)
		if r.isReliable(peer) {
			r.targetHeight = max(r.targetHeight, height)
		}
	}
	return claimedHeight
}

func dropBlocksBelow(blocks []*types.Block, height uint64) []*types.Block {
	return slices.DeleteFunc(blocks, func(block *types.Block) bool { return block.Header.Height < height })
}

func (r *replay) dropRanges(isDropped func(*replayRange) bool) {
	r.ranges = slices.DeleteFunc(r.ranges, func(planned *replayRange) bool {
		if !isDropped(planned) {
			return false
		}
		planned.task.Cancel()
		planned.download.closeDownloads()
		return true
	})
}

// restartReplay plans the ranges again, after a snapshot download has started or ended.
func (r *replay) restartReplay() {
	r.dropRanges(func(*replayRange) bool { return true })
	r.startReplay()
}

// countEquivalentRanges returns how many ordinary ranges a block with itemCount items counts as. A range has at
// least one block, and large ones would take most of the time that the sources of a snapshot spend on serving.
func countEquivalentRanges(itemCount uint32) int {
	const maxRangeCount = 16
	return min(max(blockbody.EstimateBatchBytes(itemCount)/targetResponseBytes, 1), maxRangeCount)
}

// planRanges fills the gaps from nextHeight on, and returns the first ranges, which the limits allow.
// It stops after the first unverified range, so a false claimedHeight causes only one fetch.
func (r *replay) planRanges(nextHeight, claimedHeight uint64) []*replayRange {
	maxCount, index, totalBytes := r.tuning.MaxReplayRanges, 0, 0
	if r.stateSync.displacesReplay() {
		maxCount = 1 // Replay continues slowly, so a false snapshot cannot stop it.
		rangeCount := countEquivalentRanges(r.chain.Finality().Header.OutcomeCount)
		resumeTime := r.progressTime + r.tuning.DisplacedReplayPause*time.Duration(rangeCount)
		if len(r.ranges) == 0 && r.ctx.Elapsed() < resumeTime {
			r.trigger.RunBy(resumeTime)
			return nil
		}
	}
	for ; index < maxCount && nextHeight <= claimedHeight && (totalBytes < r.tuning.MaxReplayBytes || index < minReplayRanges); index++ {
		if index == len(r.ranges) || r.ranges[index].heights.First > nextHeight {
			heights := blockstore.Range{First: nextHeight, Last: min(nextHeight+maxBlocksPerResponse-1, claimedHeight)}
			if index < len(r.ranges) {
				heights.Last = min(heights.Last, r.ranges[index].heights.First-1)
			}
			r.ranges = slices.Insert(r.ranges, index, r.fetchRange(heights))
		}
		if r.ranges[index].download == nil {
			return r.ranges[:index+1]
		}
		nextHeight = max(nextHeight, r.ranges[index].getLastHeight()+1)
		totalBytes += r.ranges[index].fetched.estimateBlockBytes()
	}
	return r.ranges[:index]
}

func (r *replay) fetchRange(heights blockstore.Range) *replayRange {
	planned := &replayRange{heights: heights}
	request := &blocksRequest{heights: heights, pathHeight: r.getCheckpointHeight()}
	planned.task = resolver.Fetch(r.resolver, resolver.Request[blockRange]{
		Class: resolver.Live, Origin: resolver.HeightClaimOrigin,
		SizeBytes:   min(int(heights.Last-heights.First+1)*r.tuning.MaxInlineBytes, r.tuning.PieceBytes),
		ListSources: func() []wire.Peer { return r.listPeersAt(max(heights.First, r.getTipHeight()+1)) },
		Kind:        wire.KindSyncRequest, Message: request,
		Validate: func(source wire.Peer, fetched *blockRange, finish func(error)) {
			if err := fetched.checkHeights(request); err != nil {
				finish(err)
				return
			}
			planned.fetched, planned.source, planned.finish = fetched, source, finish
			r.claimedHeights[source] = max(r.claimedHeights[source], fetched.tipHeight)
			r.trigger.RunSoon()
		},
	})
	return planned
}
