package blocksync

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"time"

	"marlowe.example/marrow/internal/replica/loop"
	"marlowe.example/marrow/internal/replica/resolver"
	"marlowe.example/marrow/internal/replica/trust"
	"marlowe.example/marrow/internal/replica/wire"
	"marlowe.example/marrow/internal/storage/blockstore"
	"marlowe.example/marrow/types"
)

type pendingPart struct {
	task *resolver.Task
	// data is nil until it is verified.
	data snapshotPart
}

// snapshotDownload fetches and installs one snapshot.
type snapshotDownload struct {
	offerGroup
	// isCheaper is false if the download has started only because replay had stalled.
	isCheaper bool
	// askedNodes have got a probe since the download started.
	askedNodes map[types.NodeID]bool
	// checkpoint is nil unless it was ahead of the chain when the download started.
	checkpoint *trust.Checkpoint
	// set is the last validator set that is proven from the node's own.
	set         types.TrustedSet
	previousSet *types.ValidatorSet
	// steps are the last ones that have led to set.
	steps     []provenStep
	stepsTask *resolver.Task

	// writer is nil until the offer is proven.
	writer       *blockstore.SnapshotWriter
	writtenCount int
	// parts follow the written ones.
	parts []*pendingPart

	// slowAt is when the node asks for offers again. Progress postpones it.
	slowAt time.Duration
	// lastPartAt is when the last verified part arrived, or else when the offer was proven.
	lastPartAt time.Duration
	// isBusy is set while a lane or the chain uses the download.
	isBusy bool
}

func (d *snapshotDownload) listSources() []wire.Peer { return d.sources }

func (y *stateSync) startDownload(group offerGroup) {
	y.ctx.Logger.Info("fetching a state snapshot", "height", group.offer.getHeight(),
		"chunk_count", countChunks(len(group.offer.partHashes)), "peer_count", len(group.sources))
	registry := y.chain.Registry()
	y.download = &snapshotDownload{
		offerGroup: group, checkpoint: y.findCheckpointAhead(), slowAt: y.ctx.Elapsed() + y.tuning.DownloadStallTimeout,
		set:       types.TrustedSet{ValidatorSet: registry.Set, Turnover: registry.Turnover},
		isCheaper: y.estimateSavedBytes(group.offer) > 0, askedNodes: map[types.NodeID]bool{},
	}
}

// isFetchingCheaperSnapshot reports whether a proven snapshot is being fetched because it is cheaper than replay.
func (y *stateSync) isFetchingCheaperSnapshot() bool {
	return y.download != nil && y.download.writer != nil && y.download.isCheaper
}

// displacesReplay reports whether replay must be throttled. It need not be while the download is
// stalled and a peer that is not one of its sources claims the next block.
func (y *stateSync) displacesReplay() bool {
	if !y.isFetchingCheaperSnapshot() {
		return false
	}
	d := y.download
	if y.isDownloadComplete() || y.ctx.Elapsed()-d.lastPartAt < y.tuning.ReplayStallTimeout {
		return true
	}
	return !slices.ContainsFunc(y.listPeersAt(y.getTipHeight()+1), func(peer wire.Peer) bool {
		return y.isUsable(peer) && !slices.Contains(d.sources, peer)
	})
}

func (y *stateSync) isDownloadComplete() bool {
	d := y.download
	return d != nil && d.writer != nil && d.writtenCount == len(d.offer.partHashes)
}

// isSuperseded reports whether replay has passed d, or has resumed and is cheaper than the rest of d.
func (y *stateSync) isSuperseded(d *snapshotDownload) bool {
	if y.getTipHeight() >= d.offer.getHeight() {
		return true
	}
	savedBytes := y.estimateSavedBytes(d.offer) + float64(d.writtenCount*snapshotPartBytes)
	return !d.isCheaper && !y.replay.isStalled() && savedBytes <= 0
}

// isSlow reports whether the sources of d are gone, or deliver less than one part per MaxPartInterval.
func (y *stateSync) isSlow(d *snapshotDownload) bool {
	return !y.isDownloadComplete() && (y.ctx.Elapsed() >= d.slowAt || !slices.ContainsFunc(d.sources, y.isUsable))
}

func (y *stateSync) recordProgress(d *snapshotDownload) {
	now, limit := y.ctx.Elapsed(), y.tuning.DownloadStallTimeout
	d.slowAt = min(max(d.slowAt, now-limit)+y.tuning.MaxPartInterval, now+limit)
}

func (y *stateSync) advanceDownload() {
	switch d := y.download; {
	case d == nil || d.isBusy:
	case y.isHalted || y.isSuperseded(d):
		y.endDownload()
	case y.isDownloadComplete():
		if !y.replay.isImporting {
			y.installSnapshot(d)
		}
	case d.writer == nil:
		y.proveOffer(d)
	default:
		for len(d.parts) < min(y.tuning.MaxBufferedParts, len(d.offer.partHashes)-d.writtenCount) {
			d.parts = append(d.parts, y.fetchPart(d, d.writtenCount+len(d.parts)))
		}
		y.writeParts(d)
	}
}

func (y *stateSync) endDownload() {
	d := y.download
	if y.isFetchingCheaperSnapshot() {
		y.replay.restartReplay()
	}
	d.stepsTask.Cancel()
	for _, part := range d.parts {
		part.task.Cancel()
	}
	if d.writer != nil {
		y.ctx.RunChecked(loop.LaneSync, d.writer.Abort, y.handleStoreError)
	}
	y.download = nil
	y.replay.startReplay()
}

// runDownloadStep runs work on LaneSync, and then finish on the loop.
func (y *stateSync) runDownloadStep(d *snapshotDownload, work func() error, finish func(error)) {
	d.isBusy = true
	startedAt := y.ctx.Elapsed()
	y.ctx.RunChecked(loop.LaneSync, work, func(err error) {
		if d.isBusy = false; d.writer == nil {
			// The sources wait for this verification. If it counted, a slow host would reject every offer.
			d.slowAt += y.ctx.Elapsed() - startedAt
		}
		finish(err)
		y.advanceDownload()
	})
}

// handleWriteError ends the download unless err is nil.
func (y *stateSync) handleWriteError(err error) {
	if y.handleStoreError(err); err != nil {
		y.endDownload()
	}
}

func (y *stateSync) fetchPart(d *snapshotDownload, index int) *pendingPart {
	part := new(pendingPart)
	part.task = resolver.Fetch(y.resolver, resolver.Request[snapshotPart]{
		Class: resolver.Background, Origin: resolver.LocalOrigin, SizeBytes: snapshotPartBytes,
		ListSources: d.listSources, Kind: wire.KindSnapshotRequest,
		Message: &snapshotRequest{snapshotHeight: d.offer.getHeight(), partIndex: uint64(index)},
		Validate: func(_ wire.Peer, data *snapshotPart, finish func(error)) {
			y.ctx.RunChecked(loop.LaneSync, func() error { return d.offer.checkPart(index, *data) }, func(err error) {
				if finish(err); err == nil {
					part.data, d.lastPartAt = *data, y.ctx.Elapsed()
					y.recordProgress(d)
					y.advanceDownload()
				}
			})
		},
	})
	return part
}

func (o *snapshotOffer) checkPart(index int, data snapshotPart) error {
	if len(data) == 0 || (len(data) < snapshotPartBytes && index < len(o.partHashes)-1) {
		return fmt.Errorf("part %d of snapshot %d has only %d bytes", index, o.getHeight(), len(data))
	}
	if sha256.Sum256(data) != o.partHashes[index] {
		return fmt.Errorf("part %d of snapshot %d does not match its hash", index, o.getHeight())
	}
	return nil
}

// writeParts writes the verified parts that follow the written ones.
func (y *stateSync) writeParts(d *snapshotDownload) {
	var verified []snapshotPart
	for len(verified) < len(d.parts) && d.parts[len(verified)].data != nil {
		verified = append(verified, d.parts[len(verified)].data)
	}
	if len(verified) == 0 {
		return
	}
	y.runDownloadStep(d, func() (err error) {
		for index := 0; index < len(verified) && err == nil; index++ {
			_, err = d.writer.Write(verified[index])
		}
		return err
	}, func(err error) {
		d.parts, d.writtenCount = slices.Delete(d.parts, 0, len(verified)), d.writtenCount+len(verified)
		y.handleWriteError(err)
	})
}

func (y *stateSync) installSnapshot(d *snapshotDownload) {
	// The base would keep the replaced balances in memory.
	d.isBusy, y.snapshots.base = true, nil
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
		if restoreErr != nil {
			y.recordFailedOffer(d.sources)
		}
		y.endDownload()
	})
}
