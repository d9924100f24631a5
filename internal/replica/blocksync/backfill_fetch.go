package blocksync

import (
	"errors"
	"slices"
	"time"

	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/internal/base/interval"
	"marlowe.example/marrow/internal/replica/blockbody"
	"marlowe.example/marrow/internal/replica/loop"
	"marlowe.example/marrow/internal/replica/resolver"
	"marlowe.example/marrow/internal/replica/wire"
	"marlowe.example/marrow/internal/storage/blockstore"
	"marlowe.example/marrow/types"
)

// verifiedHistory is a verified response for a gap.
type verifiedHistory struct {
	eras   []types.EraProof
	blocks []blockstore.HistoryBlock
	// outlines are those of blocks, unless the blocks have no bodies.
	outlines []blockbody.Outline
	download rangeDownload
	// gap and cursorHeight are where the pass was when it got the response.
	gap          *gap
	cursorHeight uint64
}

// estimateBytes returns about what the batches take on a link.
func (h *verifiedHistory) estimateBytes() (sizeBytes int) {
	for _, outline := range h.outlines {
		sizeBytes += blockbody.EstimateBatchBytes(outline.Header.OutcomeCount)
	}
	return sizeBytes
}

func (b *backfill) requestGap(current *gap) {
	if b.isBusy = true; current.eras != nil {
		tip := b.chain.Finality().Header
		request := &erasRequest{eras: *current.eras, pathHeight: tip.Height}
		fetchHistory(b, resolver.Live, wire.KindErasRequest, request, func(proofs *eraProofs) (verifiedHistory, error) {
			if err := proofs.checkCount(request.eras); err != nil {
				return verifiedHistory{}, err
			}
			eras, err := b.verifier.verifyEras(request.eras.First, *proofs, &tip)
			return verifiedHistory{eras: eras}, err
		})
		return
	}
	request, class := current.request, resolver.Background
	if request.omitsBodies = request.omitsBodies || b.omitsBodies; current.blocksSigner {
		class = resolver.Blocking
	}
	verify := func(fetched *blockRange) (history verifiedHistory, err error) {
		if err = fetched.checkHeights(&request); err == nil {
			history.blocks, err = b.verifyFetched(fetched, current, request.omitsBodies)
		}
		if err == nil && current.storedBlock != nil {
			history.blocks[0].Block, history.blocks[0].IsPruned = current.storedBlock, false
		}
		if !request.omitsBodies {
			history.outlines = fetched.blocks
		}
		return history, err
	}
	fetchHistory(b, class, wire.KindSyncRequest, &request, verify)
}

// fetchHistory asks the peers until verify, which runs on LaneSync, accepts a response. Claimed
// heights say nothing about old blocks, and a refusal is cheap, so all peers are sources.
func fetchHistory[T any, P codec.Pointer[T]](
	b *backfill, class resolver.Class, kind wire.Kind, request codec.Value, verify func(*T) (verifiedHistory, error),
) {
	var task *resolver.Task
	validate := func(source wire.Peer, response *T, finish func(error)) {
		var history verifiedHistory
		startTime := b.ctx.Elapsed()
		b.ctx.RunChecked(loop.LaneSync, func() (err error) {
			history, err = verify(response)
			return err
		}, func(err error) {
			switch {
			case !task.IsRunning():
			case errors.Is(err, errUnknownSet):
				task.Cancel()
				b.finishStep(startTime, 0, nil) // The next pass repairs the era proof first.
			case err == nil:
				finish(nil)
				b.downloadBodies(&history, startTime)
			case errors.Is(err, errConflict):
				b.reportConflict(source)
				fallthrough
			default:
				finish(err)
			}
		})
	}
	task = resolver.Fetch[T, P](b.resolver, resolver.Request[T]{
		Class: class, Origin: resolver.LocalOrigin, SizeBytes: b.tuning.PieceBytes, ListSources: b.peers.ListConnected,
		Kind: kind, Message: request, Validate: validate, Timeout: b.tuning.DownloadStallTimeout,
		OnFailure: func() {
			// Without an answer the node may be cut off, so the next tick asks again.
			if b.isBusy = false; task.WasRefused() {
				if current := b.gap; current.fetchesBodies() && !b.omitsBodies {
					b.refusedHeights = b.refusedHeights.Add(interval.New(current.skipHeight+1, current.request.heights.Last))
				}
				b.handleUnavailableGap()
			}
		},
	})
}

// handleUnavailableGap asks for the headers only, and after that skips the gap until the next pass.
func (b *backfill) handleUnavailableGap() {
	if b.gap.eras != nil || b.omitsBodies {
		b.skipsEras, b.omitsBodies = b.skipsEras || b.gap.eras != nil, false
		b.finishStep(b.ctx.Elapsed(), b.gap.skipHeight, nil)
		return
	}
	b.omitsBodies = true
	b.finishStep(b.ctx.Elapsed(), b.cursorHeight, b.gap)
}

func (b *backfill) verifyFetched(
	fetched *blockRange, requested *gap, isPruned bool,
) ([]blockstore.HistoryBlock, error) {
	lastHeight := fetched.getLastHeader().Height
	if lastHeight == requested.request.heights.Last {
		return b.verifier.verifyBlocks(fetched, requested.lastHash, requested.child, isPruned)
	}
	child, err := b.store.ReadBlockWithoutBody(lastHeight + 1)
	if err != nil {
		return nil, errors.Join(errNoHistoryPath, err)
	}
	return b.verifier.verifyBlocks(fetched, child.Header.ParentHash, child, isPruned)
}

// downloadBodies fetches the batches of history, and meanwhile continues below it. The verification began at startTime.
func (b *backfill) downloadBodies(history *verifiedHistory, startTime time.Duration) {
	history.gap, history.cursorHeight = b.gap, b.cursorHeight
	history.download = b.startRangeDownload(history.outlines, blockbody.Options{
		Class: resolver.Background, IsBackfill: true, ListSources: b.peers.ListConnected, OnComplete: b.storeIfComplete,
	})
	nextHeight := b.cursorHeight
	if b.unstored = append(b.unstored, history); len(history.blocks) > 0 {
		nextHeight = history.blocks[0].Header.Height - 1
	}
	b.finishStep(startTime, nextHeight, nil)
	b.storeIfComplete()
}

// storeIfComplete stores the highest unstored response. It skips bodies that the peers have
// pruned since they sent the outlines.
func (b *backfill) storeIfComplete() {
	if len(b.unstored) == 0 || b.isStoring {
		return
	}
	history, now := b.unstored[0], b.ctx.Elapsed()
	blocks := history.download.findBlocks()
	if len(blocks) < len(history.outlines) {
		if now >= b.getProgressTime()+b.tuning.ResponseTimeout && !b.isBusy {
			b.dropUnstored()
			b.gap, b.cursorHeight = history.gap, history.cursorHeight
			b.handleUnavailableGap()
		}
		return
	}
	history.download.closeDownloads()
	for index, block := range blocks {
		history.blocks[index].Block = block
		b.refusedHeights = b.refusedHeights.Remove(interval.New(0, block.Header.Height))
	}
	b.isStoring = true
	b.ctx.RunChecked(loop.LaneSync, func() error { return b.appendHistory(history) }, func(err error) {
		if b.handleStoreError(err); len(history.blocks) > 0 && b.countMissingBlocks() == 0 {
			b.ctx.Logger.Info("fetched the missing history")
		}
		b.pauseAfterWork(now, func() {
			b.isStoring, b.storedAt, b.unstored = false, b.ctx.Elapsed(), slices.Delete(b.unstored, 0, 1)
			b.storeIfComplete()
			b.advanceBackfill()
		})
	})
}

// getProgressTime covers all downloads, because they wait for each other's pieces.
func (b *backfill) getProgressTime() time.Duration {
	progressTime := b.storedAt
	for _, history := range b.unstored {
		progressTime = max(progressTime, history.download.getProgressTime())
	}
	return progressTime
}

func (b *backfill) dropUnstored() {
	for _, history := range b.unstored {
		history.download.closeDownloads()
	}
	b.unstored = nil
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
