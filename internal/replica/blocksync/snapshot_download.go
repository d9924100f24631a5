package blocksync

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"time"

	"marlowe.example/marrow/internal/replica/loop"
	"marlowe.example/marrow/internal/replica/trust"
	"marlowe.example/marrow/internal/replica/wire"
	"marlowe.example/marrow/internal/storage/blockstore"
	"marlowe.example/marrow/types"
)

const (
	maxBufferedChunks = 16
	// A download starts with downloadStallSlots until its deadline. Each verified
	// step adds a slot, up to that distance, so slow sources cannot prolong it.
	downloadStallSlots = 8
)

type pendingChunk struct {
	task   fetchTask
	source wire.Peer
	data   *snapshotChunk
}

// snapshotDownload is one attempt to fetch and install a snapshot.
type snapshotDownload struct {
	offerGroup
	proofSource wire.Peer
	// checkpoint is nil unless it was ahead of the chain when the download started.
	checkpoint *trust.Checkpoint
	// set is the last validator set that is proven from the node's own.
	set         types.TrustedSet
	previousSet *types.ValidatorSet
	// steps are the last ones that have led to set.
	steps     []provenStep
	stepsTask *fetchTask

	// writer is nil until the offer is proven.
	writer       *blockstore.SnapshotWriter
	writtenCount int
	// chunks follow the written ones.
	chunks []*pendingChunk

	deadline time.Duration
	// isBusy is set while a lane or the chain uses the download.
	isBusy, hasFailed bool
}

func (d *snapshotDownload) hasSource(peer wire.Peer) bool { return slices.Contains(d.sources, peer) }

func (y *stateSync) startDownload(group offerGroup) {
	y.ctx.Logger.Info("fetching a state snapshot", "height", group.offer.getHeight(), "chunk_count", len(group.offer.manifest.ChunkHashes), "peer_count", len(group.sources))
	registry := y.chain.Registry()
	y.download = &snapshotDownload{
		offerGroup: group, proofSource: group.sources[0], checkpoint: y.FindCheckpointAhead(),
		set: types.TrustedSet{ValidatorSet: registry.Set, Turnover: registry.Turnover}, stepsTask: &fetchTask{},
		deadline: y.ctx.Elapsed() + downloadStallSlots*y.ctx.Slot,
	}
}

func (y *stateSync) isDownloadComplete() bool {
	d := y.download
	return d != nil && d.writer != nil && d.writtenCount == len(d.offer.manifest.ChunkHashes)
}

func (y *stateSync) advanceDownload() {
	switch d := y.download; {
	case d == nil:
	case d.isBusy:
		y.requestChunks(d)
	case d.hasFailed || len(d.sources) == 0 || y.isHalted || y.getTipHeight() >= d.offer.getHeight():
		y.endDownload(nil)
	case y.isDownloadComplete():
		if !y.replay.isImporting {
			y.installSnapshot(d)
		}
	case y.ctx.Elapsed() >= d.deadline:
		y.endDownload(errors.New("snapshot download timed out"))
	case d.writer == nil:
		y.proveOffer(d)
	default:
		y.requestChunks(d)
		y.writeFirstChunk(d)
	}
}

// endDownload charges sourceErr, unless nil, to all sources, or only to the one that
// sent the proofs if those could not be verified.
func (y *stateSync) endDownload(sourceErr error) {
	d := y.download
	if sourceErr != nil {
		if d.writer == nil {
			d.sources = []wire.Peer{d.proofSource}
		}
		for _, peer := range d.sources {
			y.failedOfferCounts[peer.Node]++
			y.pool.recordVerdict(peer, sourceErr)
		}
	}
	if d.writer != nil {
		y.ctx.RunChecked(loop.LaneSync, d.writer.Abort, y.handleStoreError)
	}
	y.download = nil
	y.ctx.After(0, y.replay.startReplay)
}

// downloadStep verifies one peer's data and stores it, both on LaneSync.
type downloadStep struct {
	source        wire.Peer
	verify, write func() error
	// finish runs on the loop.
	finish func(isValid bool)
}

func (y *stateSync) runDownloadStep(d *snapshotDownload, step downloadStep) {
	d.isBusy = true
	remainingTime := d.deadline - y.ctx.Elapsed()
	y.verifyAndWrite(step.verify, step.write, func(verifyErr, writeErr error) {
		step.finish(verifyErr == nil)
		y.pool.recordVerdict(step.source, verifyErr)
		if verifyErr == nil {
			remainingTime = min(remainingTime+y.ctx.Slot, downloadStallSlots*y.ctx.Slot)
		} else {
			y.failedOfferCounts[step.source.Node]++
			d.sources = slices.DeleteFunc(d.sources, func(peer wire.Peer) bool { return peer == step.source })
		}
		d.isBusy, d.hasFailed, d.deadline = false, d.hasFailed || writeErr != nil, y.ctx.Elapsed()+remainingTime
		y.advanceDownload()
	})
}

func (y *stateSync) requestChunks(d *snapshotDownload) {
	for d.writer != nil && len(d.chunks) < min(maxBufferedChunks, len(d.offer.manifest.ChunkHashes)-d.writtenCount) {
		d.chunks = append(d.chunks, &pendingChunk{})
	}
	mayHedge := true
	for index, chunk := range d.chunks {
		if chunk.data != nil {
			continue
		}
		if peer, isDue := y.pool.selectPeer(&chunk.task, mayHedge, d.hasSource); isDue {
			request := &snapshotRequest{height: d.offer.getHeight(), chunkIndex: uint64(d.writtenCount + index)}
			sendRequest(y.pool, &chunk.task, peer, wire.KindSnapshotRequest, request, func(data *snapshotChunk) bool {
				if chunk.data == nil {
					chunk.source, chunk.data = peer, data
				}
				return true
			})
		}
		mayHedge = false
	}
}

func (y *stateSync) writeFirstChunk(d *snapshotDownload) {
	chunk, index := d.chunks[0], d.writtenCount
	if chunk.data == nil {
		return
	}
	data := *chunk.data
	y.runDownloadStep(d, downloadStep{
		source: chunk.source,
		verify: func() error {
			if sha256.Sum256(data) != d.offer.manifest.ChunkHashes[index] {
				return fmt.Errorf("chunk %d of snapshot %d does not match its hash", index, d.offer.getHeight())
			}
			return nil
		},
		write: func() error {
			_, err := d.writer.Write(data)
			return err
		},
		finish: func(isValid bool) {
			if chunk.data = nil; isValid {
				d.chunks, d.writtenCount = d.chunks[1:], index+1
			}
		},
	})
}

func (y *stateSync) installSnapshot(d *snapshotDownload) {
	d.isBusy = true
	manifest := &d.offer.manifest
	var restoreErr error
	isRestored := false
	restore := func() error {
		if restoreErr = y.ledger.Restore(d.writer.NewReader(), manifest.Root); restoreErr != nil {
			return restoreErr
		}
		isRestored = true
		return d.writer.Install()
	}
	y.chain.Rebase(restore, &manifest.Finality, func(err error) {
		if isRestored && err != nil {
			// The ledger has moved and the store has not.
			y.ctx.Fail(fmt.Errorf("install snapshot %d: %w", d.offer.getHeight(), err))
			return
		}
		if isRestored {
			y.ctx.Logger.Info("installed a state snapshot", "height", d.offer.getHeight())
			d.writer = nil
			y.updateProver()
			y.maintenance.startStep(y.backfill.handleTick)
		} else {
			y.ctx.Logger.Warn("cannot install a state snapshot", "height", d.offer.getHeight(), "error", err)
		}
		y.endDownload(restoreErr)
	})
}
