package blocksync

import (
	"errors"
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
	// verificationTime counts towards the pause after the step.
	verificationTime time.Duration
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
				history.verificationTime = b.ctx.Elapsed() - startTime
				b.downloadBodies(&history)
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
				if current := b.gap; current.eras == nil && !b.omitsBodies && !current.request.omitsBodies {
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

func (b *backfill) downloadBodies(history *verifiedHistory) {
	b.incomplete, history.download = history, b.startRangeDownload(history.outlines, blockbody.Options{
		Class: resolver.Background, ListSources: b.peers.ListConnected, OnComplete: b.storeIfComplete,
		MaxFetchCount: max(b.tuning.MaxBackfillPieces/max(len(history.outlines), 1), 1),
	})
	b.storeIfComplete()
}

// storeIfComplete also gives up bodies that the peers have pruned since they sent the outlines.
func (b *backfill) storeIfComplete() {
	history, now := b.incomplete, b.ctx.Elapsed()
	if history == nil {
		return
	}
	blocks := history.download.findBlocks()
	isComplete := len(blocks) == len(history.outlines)
	if !isComplete && now < history.download.getProgressTime()+b.tuning.ResponseTimeout {
		return
	}
	history.download.closeDownloads()
	if b.incomplete = nil; !isComplete {
		b.handleUnavailableGap()
		return
	}
	for index, block := range blocks {
		history.blocks[index].Block = block
		b.refusedHeights = b.refusedHeights.Remove(interval.New(0, block.Header.Height))
	}
	nextHeight := b.cursorHeight
	if len(history.blocks) > 0 {
		nextHeight = history.blocks[0].Header.Height - 1
	}
	b.ctx.RunChecked(loop.LaneSync, func() error { return b.appendHistory(history) }, func(err error) {
		b.handleStoreError(err)
		b.finishStep(now-history.verificationTime, nextHeight, nil)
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
