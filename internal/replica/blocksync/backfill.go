package blocksync

import (
	"errors"
	"math"
	"slices"
	"time"

	"marlowe.example/marrow/internal/base/interval"
	"marlowe.example/marrow/internal/replica/chain"
	"marlowe.example/marrow/internal/replica/loop"
	"marlowe.example/marrow/internal/replica/wire"
	"marlowe.example/marrow/internal/storage/blockstore"
	"marlowe.example/marrow/types"
)

const (
	// backfillBlocksPerStep bounds the signature checks of one lane job.
	backfillBlocksPerStep = 16
	// headerChecksPerStep bounds the reads of one lane job.
	headerChecksPerStep = 1024
	// backfillIdleRatio is the pause after a step, as a multiple of its duration.
	backfillIdleRatio = 2
	// After maxBackfillFailures requests for a gap, backfill asks for its headers
	// only. After as many more, it skips the gap until the next pass.
	maxBackfillFailures  = 8
	maxPassIntervalSlots = 32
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
	// skipHeight is the height below the whole missing range.
	skipHeight uint64
	// eras, unless nil, are fetched instead of blocks.
	eras *blockstore.Range
	task fetchTask
	// askedPeers are asked again last, since a single peer may have the blocks.
	askedPeers []wire.Peer
}

// backfill fetches missing and damaged history. Each pass repairs the era proofs,
// and then walks from the tip down, so that each block is proven by its child.
type backfill struct {
	*Syncer
	pool     *peerPool
	verifier historyVerifier

	// cursorHeight is the highest height left in this pass, or zero between passes.
	cursorHeight uint64
	skipsEras    bool
	gap          *gap
	failureCount int
	isBusy       bool

	// headerHeights are missing heights that are known to lack only their bodies.
	headerHeights interval.Set

	// What was missing at the start of the last pass.
	missingHeights, missingEras []blockstore.Range
	nextPassTime, passInterval  time.Duration
}

func newBackfill(s *Syncer) *backfill {
	b := &backfill{Syncer: s, verifier: historyVerifier{ctx: s.ctx, store: s.store, prover: s.prover}}
	b.pool = newPeerPool(s, b.advanceBackfill)
	return b
}

// handleTick starts a pass: at once for new gaps, and with a backoff for those that
// no peer could fill.
func (b *backfill) handleTick() {
	heights, eras := b.store.ListMissing()
	if b.cursorHeight == 0 && !b.isBusy && len(heights)+len(eras) > 0 {
		if !slices.Equal(heights, b.missingHeights) || !slices.Equal(eras, b.missingEras) {
			b.ctx.Logger.Info("fetching missing or damaged history", "block_count", b.countMissingBlocks(), "era_range_count", len(eras))
			b.nextPassTime, b.passInterval = 0, b.ctx.Slot/2
		}
		if b.ctx.Elapsed() >= b.nextPassTime {
			b.cursorHeight, b.skipsEras, b.failureCount = math.MaxUint64, false, 0
			b.missingHeights, b.missingEras = heights, eras
		}
	}
	b.advanceBackfill()
}

func (b *backfill) advanceBackfill() {
	switch {
	case b.cursorHeight == 0 || b.isBusy:
	case b.gap == nil:
		b.planGap()
	case b.failureCount >= 2*maxBackfillFailures:
		b.skipsEras, b.failureCount = b.skipsEras || b.gap.eras != nil, 0
		b.finishStep(b.ctx.Elapsed(), b.gap.skipHeight, nil)
	case b.failureCount >= maxBackfillFailures && b.gap.hasHeader:
		b.skipStoredHeaders(b.gap)
	default:
		b.requestGap(b.gap)
	}
}

// finishStep pauses in proportion to the time since startTime, which limits
// backfill to a fraction of one core, and then continues at cursorHeight.
func (b *backfill) finishStep(startTime time.Duration, cursorHeight uint64, next *gap) {
	now := b.ctx.Elapsed()
	b.isBusy, b.cursorHeight, b.gap = true, cursorHeight, next
	if cursorHeight == 0 {
		b.passInterval = min(2*b.passInterval, maxPassIntervalSlots*b.ctx.Slot)
		b.nextPassTime = now + b.passInterval
	}
	b.ctx.After(min(backfillIdleRatio*(now-startTime), b.ctx.Slot/4), func() {
		b.isBusy = false
		b.advanceBackfill()
	})
}

func (b *backfill) planGap() {
	if _, eras := b.store.ListMissing(); len(eras) > 0 && !b.skipsEras {
		b.finishStep(b.ctx.Elapsed(), b.cursorHeight, &gap{eras: &eras[0], skipHeight: b.cursorHeight})
		return
	}
	b.isBusy = true
	var found *gap
	startTime, cursorHeight := b.ctx.Elapsed(), b.cursorHeight
	b.ctx.RunChecked(loop.LaneSync, func() (err error) {
		found, cursorHeight, err = findGap(b.store, cursorHeight)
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
		b.failureCount = 0
		b.finishStep(startTime, current.skipHeight, nil)
		return
	}
	heights := unchecked[len(unchecked)-1]
	height, cursorHeight := heights.Last, b.cursorHeight
	b.ctx.RunChecked(loop.LaneSync, func() (err error) {
		for ; height >= heights.First && heights.Last-height < headerChecksPerStep; height-- {
			if _, err = b.store.ReadVotes(height); err != nil {
				current, cursorHeight, err = describeGap(b.store, interval.New(current.skipHeight+1, height))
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
// which can include intact blocks. It returns a gap, or nil, and the new cursor.
func findGap(blocks *blockstore.Store, cursorHeight uint64) (*gap, uint64, error) {
	ranges, _ := blocks.ListMissing()
	for _, missing := range slices.Backward(ranges) {
		if missing.First > cursorHeight {
			continue
		}
		height := min(missing.Last, cursorHeight)
		for blockCount := 0; blockCount < backfillBlocksPerStep && height >= missing.First; blockCount, height = blockCount+1, height-1 {
			if _, err := blocks.CheckBlock(height); errors.Is(err, blockstore.ErrNotFound) {
				return describeGap(blocks, blockstore.Range{First: missing.First, Last: height})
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
func describeGap(blocks *blockstore.Store, missing blockstore.Range) (*gap, uint64, error) {
	found := &gap{request: blocksRequest{heights: limitToBackfillStep(missing), isBackfill: true}, skipHeight: missing.First - 1}
	prunedHeight := blocks.PrunedHeight()
	if missing.Last <= prunedHeight {
		found.request.omitsBodies = true
	} else {
		found.request.heights.First = max(found.request.heights.First, prunedHeight+1)
	}
	_, err := blocks.ReadVotes(missing.Last)
	if found.hasHeader = err == nil; found.hasHeader && !found.request.omitsBodies {
		// The highest bodies may be pruned everywhere, while a peer has lower ones.
		found.request.heights.First, found.request.skipsMissing = max(missing.First, prunedHeight+1), true
	}
	tip := blocks.Tip()
	// The signer needs the headers of a short gap before it votes (rule 1). The next pass
	// fetches the bodies.
	if !found.hasHeader && tip.Header.Height < missing.First+types.MaxConflictDistance+chain.MaxUnfinalizedDepth {
		found.request.omitsBodies = true
	}
	if tip.Header.Height == missing.Last {
		found.lastHash = tip.Header.Hash()
		return found, missing.Last, nil
	}
	if found.child, err = blocks.ReadBlockWithoutBody(missing.Last + 1); errors.Is(err, blockstore.ErrNotFound) {
		return nil, missing.Last + 1, nil
	} else if err != nil {
		return nil, found.skipHeight, err
	}
	found.lastHash = found.child.Header.ParentHash
	return found, missing.Last, nil
}

func (b *backfill) requestGap(current *gap) {
	// Claimed heights can be stale, and a refusal is cheap, so all peers are eligible.
	peer, isDue := b.pool.selectPeer(&current.task, true, func(peer wire.Peer) bool { return !slices.Contains(current.askedPeers, peer) })
	if !isDue {
		peer, isDue = b.pool.selectPeer(&current.task, true, func(wire.Peer) bool { return true })
	}
	if !isDue {
		return
	}
	current.askedPeers = append(current.askedPeers, peer)
	if current.eras != nil {
		tip := b.chain.Finality().Header
		sendRequest(b.pool, &current.task, peer, wire.KindErasRequest, &erasRequest{eras: *current.eras, pathHeight: tip.Height}, func(proofs *eraProofs) bool {
			isMatch := proofs.matchesRequest(*current.eras)
			if b.shouldStore(current, isMatch) {
				b.storeHistory(peer, b.cursorHeight, func(history *verifiedHistory) (err error) {
					history.eras, err = b.verifier.verifyEras(current.eras.First, *proofs, &tip)
					return err
				})
			}
			return isMatch
		})
		return
	}
	request := current.request
	request.omitsBodies = request.omitsBodies || b.failureCount >= maxBackfillFailures
	sendRequest(b.pool, &current.task, peer, wire.KindSyncRequest, &request, func(fetched *blockRange) bool {
		isMatch := fetched != nil && fetched.matchesRequest(&request)
		if b.shouldStore(current, isMatch) {
			b.storeHistory(peer, fetched.blocks[0].Header.Height-1, func(history *verifiedHistory) (err error) {
				history.blocks, err = b.verifyFetched(fetched, current, request.omitsBodies)
				return err
			})
		}
		return isMatch
	})
}

func (b *backfill) verifyFetched(fetched *blockRange, requested *gap, omitsBodies bool) ([]blockstore.HistoryBlock, error) {
	lastHeight := fetched.getLastHeader().Height
	if lastHeight == requested.request.heights.Last {
		return b.verifier.verifyBlocks(fetched, requested.lastHash, requested.child, omitsBodies)
	}
	child, err := b.store.ReadBlockWithoutBody(lastHeight + 1)
	if err != nil {
		return nil, errors.Join(errNoHistoryPath, err)
	}
	return b.verifier.verifyBlocks(fetched, child.Header.ParentHash, child, omitsBodies)
}

// shouldStore reports whether a response is usable now, and counts a failed one.
func (b *backfill) shouldStore(requested *gap, isMatch bool) bool {
	if b.gap == requested && !isMatch {
		b.failureCount++
	}
	return b.gap == requested && isMatch && !b.isBusy
}

type verifiedHistory struct {
	blocks []blockstore.HistoryBlock
	eras   []types.EraProof
}

func (b *backfill) storeHistory(source wire.Peer, nextHeight uint64, verify func(*verifiedHistory) error) {
	b.isBusy = true
	history, startTime := new(verifiedHistory), b.ctx.Elapsed()
	b.verifyAndWrite(func() error { return verify(history) }, func() error { return b.appendHistory(history) }, func(verifyErr, _ error) {
		if errors.Is(verifyErr, errUnknownSet) {
			// The next pass repairs the era proof first.
			b.finishStep(startTime, 0, nil)
			return
		}
		if errors.Is(verifyErr, errNoHistoryPath) {
			b.pool.recordRefusal(source)
		} else {
			b.pool.recordVerdict(source, verifyErr)
		}
		if verifyErr == nil {
			// A pass that has fallen back to headers continues with headers.
			b.failureCount = b.failureCount / maxBackfillFailures * maxBackfillFailures
			if len(history.blocks) == 0 || !history.blocks[0].IsPruned {
				b.failureCount = 0
			}
			b.finishStep(startTime, nextHeight, nil)
			return
		}
		if b.failureCount++; errors.Is(verifyErr, errConflict) {
			b.reportConflict(source)
		}
		b.finishStep(startTime, b.cursorHeight, b.gap)
	})
}

func (b *backfill) appendHistory(history *verifiedHistory) error {
	for _, block := range history.blocks {
		if block.Header.EndsEra {
			// The proof may have been lost with its block. A failed read marks it as missing.
			_, _ = b.store.ReadEraProof(block.Header.Era())
		}
	}
	return b.store.AppendHistory(history.blocks, history.eras)
}
