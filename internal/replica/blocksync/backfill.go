package blocksync

import (
	"errors"
	"math"
	"slices"
	"time"

	"marlowe.example/marrow/internal/base/backoff"
	"marlowe.example/marrow/internal/base/interval"
	"marlowe.example/marrow/internal/replica/chain"
	"marlowe.example/marrow/internal/replica/loop"
	"marlowe.example/marrow/internal/storage/blockstore"
	"marlowe.example/marrow/types"
)

const (
	// backfillBlocksPerStep bounds the signature checks of one lane job.
	backfillBlocksPerStep = 16
	// headerChecksPerStep bounds the reads of one lane job.
	headerChecksPerStep = 1024
)

// gap is the next part of the history to fetch.
type gap struct {
	// request is for the highest missing heights.
	request blocksRequest
	// lastHash is the hash of the last requested block. child is the block after
	// it, or nil if only the tip's header is known.
	lastHash types.Hash
	child    *types.Block
	// hasHeader is set if the last requested block lacks only its body.
	hasHeader bool
	// storedBlock, unless nil, is the only requested block, and lacks only its finality proof.
	storedBlock *types.Block
	// skipHeight is the height below the whole missing range.
	skipHeight uint64
	// eras, unless nil, are fetched instead of blocks.
	eras *blockstore.Range
	// blocksSigner is set if the signer needs the headers before it votes (rule 1).
	blocksSigner bool
}

// fetchesBodies reports whether the request is for whole blocks.
func (g *gap) fetchesBodies() bool { return g.eras == nil && !g.request.omitsBodies }

// backfill fetches missing and damaged history. Each pass repairs the era proofs,
// and then walks from the tip down, so that each block is proven by its child.
type backfill struct {
	*Syncer
	verifier historyVerifier

	// cursorHeight is the highest height left in this pass, or zero between passes.
	cursorHeight uint64
	skipsEras    bool
	gap          *gap
	isBusy       bool
	// omitsBodies is set while no peer has the bodies of the range that the pass is in.
	omitsBodies bool
	// unstored are the verified responses that wait for their batches or for the store, the highest first.
	unstored  []*verifiedHistory
	isStoring bool
	storedAt  time.Duration

	// headerHeights are missing heights that are known to lack only their bodies.
	headerHeights interval.Set
	// refusedHeights are missing heights whose bodies the peers have refused.
	refusedHeights interval.Set

	// What was missing at the start of the last pass.
	missingHeights, missingEras []blockstore.Range
	nextPassTime, passInterval  time.Duration
}

func newBackfill(s *Syncer) *backfill {
	return &backfill{Syncer: s, verifier: historyVerifier{ctx: s.ctx, store: s.store, prover: s.prover}}
}

// ArePeersMissingBodies reports whether the peers have refused the body of the highest missing block.
// It is false while backfill can still fetch that body, also after an interrupted download.
func (s *Syncer) ArePeersMissingBodies() bool {
	heights, _ := s.store.ListMissing()
	return len(heights) > 0 && s.backfill.refusedHeights.Contains(heights[len(heights)-1].Last)
}

// handleTick starts a pass: at once for new gaps, and with a backoff for those that
// no peer could fill.
func (b *backfill) handleTick() {
	b.storeIfComplete()
	heights, eras := b.store.ListMissing()
	if b.cursorHeight == 0 && !b.isBusy && len(b.unstored) == 0 && len(heights)+len(eras) > 0 {
		if !slices.Equal(heights, b.missingHeights) || !slices.Equal(eras, b.missingEras) {
			b.ctx.Logger.Info("fetching missing or damaged history", "block_count", b.countMissingBlocks(), "era_range_count", len(eras))
			b.nextPassTime, b.passInterval = 0, 0
		}
		if b.ctx.Elapsed() >= b.nextPassTime {
			b.cursorHeight, b.skipsEras, b.omitsBodies = math.MaxUint64, false, false
			b.missingHeights, b.missingEras = heights, eras
		}
	}
	b.advanceBackfill()
}

func (b *backfill) advanceBackfill() {
	switch {
	case b.cursorHeight == 0 || b.isBusy:
	case b.gap == nil:
		if b.canFetchAhead() {
			b.planGap()
		}
	case len(b.unstored) > 0 && !b.gap.fetchesBodies():
		// Any other repair reads the blocks above it from the store.
	case b.omitsBodies && b.gap.hasHeader:
		b.skipStoredHeaders(b.gap)
	case b.gap.fetchesBodies() && b.IsCatchingUp():
	default:
		b.requestGap(b.gap)
	}
}

// finishStep pauses, and then continues at cursorHeight.
func (b *backfill) finishStep(startTime time.Duration, cursorHeight uint64, next *gap) {
	now := b.ctx.Elapsed()
	b.isBusy, b.cursorHeight, b.gap = true, cursorHeight, next
	if cursorHeight == 0 {
		b.passInterval = backoff.Policy{Initial: b.ctx.Slot, Max: b.tuning.MaxPassInterval}.GetNextDelay(b.passInterval)
		b.nextPassTime = now + b.passInterval
	}
	b.pauseAfterWork(startTime, func() {
		b.isBusy = false
		b.storeIfComplete()
		b.advanceBackfill()
	})
}

// pauseAfterWork calls resume after a pause in proportion to the time since startTime, which limits
// backfill to a fraction of one core.
func (b *backfill) pauseAfterWork(startTime time.Duration, resume func()) {
	workTime := b.ctx.Elapsed() - startTime
	b.ctx.After(min(time.Duration(b.tuning.BackfillIdleRatio)*workTime, b.tuning.MaxBackfillPause), resume)
}

// canFetchAhead reports whether the next gap may be requested while the bodies of those above it arrive.
func (b *backfill) canFetchAhead() bool {
	sizeBytes := 0
	for _, history := range b.unstored {
		if sizeBytes += history.estimateBytes(); len(history.outlines) == 0 {
			return false
		}
	}
	return len(b.unstored) < b.tuning.MaxReplayRanges && sizeBytes < 2*b.resolver.GetWindowBytes()
}

func (b *backfill) planGap() {
	if _, eras := b.store.ListMissing(); len(eras) > 0 && !b.skipsEras {
		b.finishStep(b.ctx.Elapsed(), b.cursorHeight, &gap{eras: &eras[0], skipHeight: b.cursorHeight})
		return
	}
	b.isBusy = true
	var found *gap
	var unstoredChild *types.Block
	if count := len(b.unstored); count > 0 {
		unstoredChild = b.unstored[count-1].outlines[0].Block
	}
	startTime, cursorHeight := b.ctx.Elapsed(), b.cursorHeight
	b.ctx.RunChecked(loop.LaneSync, func() (err error) {
		found, cursorHeight, err = findGap(b.store, cursorHeight, unstoredChild)
		return err
	}, func(err error) {
		b.handleStoreError(err)
		b.finishStep(startTime, cursorHeight, found)
	})
}

// skipStoredHeaders moves the cursor down through a gap whose bodies no peer has, to
// the next height that lacks its header too. An interrupted pass leaves such heights.
func (b *backfill) skipStoredHeaders(current *gap) {
	b.isBusy = true
	startTime, unchecked := b.ctx.Elapsed(), b.headerHeights.ListGaps(interval.New(current.skipHeight+1, b.cursorHeight))
	if len(unchecked) == 0 {
		b.omitsBodies = false
		b.finishStep(startTime, current.skipHeight, nil)
		return
	}
	heights := unchecked[len(unchecked)-1]
	height, cursorHeight := heights.Last, b.cursorHeight
	b.ctx.RunChecked(loop.LaneSync, func() (err error) {
		for ; height >= heights.First && heights.Last-height < headerChecksPerStep; height-- {
			if _, err = b.store.ReadVotes(height); err != nil {
				current, cursorHeight, err = describeGap(b.store, interval.New(current.skipHeight+1, height), nil)
				break
			}
		}
		return err
	}, func(err error) {
		b.handleStoreError(err)
		if b.headerHeights = b.headerHeights.Add(interval.New(height+1, heights.Last)); current == nil {
			b.headerHeights = nil // One of them has been damaged since.
		}
		b.finishStep(startTime, cursorHeight, current)
	})
}

// findGap checks a few heights of the highest missing range up to cursorHeight,
// which can include intact blocks. It returns a gap, or nil, and the new cursor. unstoredChild, unless
// nil, is the lowest verified block that the store does not have yet.
func findGap(blocks *blockstore.Store, cursorHeight uint64, unstoredChild *types.Block) (*gap, uint64, error) {
	ranges, _ := blocks.ListMissing()
	for _, missing := range slices.Backward(ranges) {
		if missing.First > cursorHeight {
			continue
		}
		height := min(missing.Last, cursorHeight)
		for blockCount := 0; blockCount < backfillBlocksPerStep && height >= missing.First; blockCount, height = blockCount+1, height-1 {
			if _, err := blocks.CheckBlock(height); errors.Is(err, blockstore.ErrNotFound) {
				return describeGap(blocks, blockstore.Range{First: missing.First, Last: height}, unstoredChild)
			} else if err != nil {
				return nil, 0, err
			}
		}
		return nil, height, nil
	}
	return nil, 0, nil
}

// limitToBackfillStep returns the highest backfillBlocksPerStep of heights.
func limitToBackfillStep(heights blockstore.Range) blockstore.Range {
	return interval.New(heights.Last-min(heights.Last-heights.First, backfillBlocksPerStep-1), heights.Last)
}

// describeGap returns a gap and the new cursor. If the block above missing is lost
// too, the read marks it as missing, and the cursor moves up to it.
func describeGap(blocks *blockstore.Store, missing blockstore.Range, unstoredChild *types.Block) (*gap, uint64, error) {
	found := &gap{request: blocksRequest{heights: limitToBackfillStep(missing), isBackfill: true}, skipHeight: missing.First - 1}
	prunedHeight := blocks.PrunedHeight()
	if missing.Last <= prunedHeight {
		found.request.omitsBodies = true
	} else {
		found.request.heights.First = max(found.request.heights.First, prunedHeight+1)
	}
	_, err := blocks.ReadVotes(missing.Last)
	if stored, bodyErr := blocks.ReadBlock(missing.Last); bodyErr == nil {
		// Peers that have pruned the body still have the proof.
		found.storedBlock, found.request.heights.First, found.request.omitsBodies = stored, missing.Last, true
	} else if found.hasHeader = err == nil; found.hasHeader && !found.request.omitsBodies {
		// The highest bodies may be pruned everywhere, while a peer has lower ones.
		found.request.heights.First, found.request.skipsMissing = max(missing.First, prunedHeight+1), true
	}
	tip := blocks.Tip()
	// The signer needs the headers of a short gap before it votes (rule 1). The next pass
	// fetches the bodies.
	if !found.hasHeader && tip.Header.Height < missing.First+types.MaxConflictDistance+chain.MaxUnfinalizedDepth {
		found.request.omitsBodies, found.blocksSigner = true, true
	}
	if tip.Header.Height == missing.Last {
		found.lastHash = tip.Header.Hash()
		return found, missing.Last, nil
	}
	if unstoredChild != nil && unstoredChild.Header.Height == missing.Last+1 {
		found.child = unstoredChild
	} else if found.child, err = blocks.ReadBlockWithoutBody(missing.Last + 1); errors.Is(err, blockstore.ErrNotFound) {
		return nil, missing.Last + 1, nil
	} else if err != nil {
		return nil, found.skipHeight, err
	}
	found.lastHash = found.child.Header.ParentHash
	return found, missing.Last, nil
}
