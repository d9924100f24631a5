package blocksync

import (
	"errors"
	"fmt"
	"slices"

	"marlowe.example/marrow/internal/replica/blockbody"
	"marlowe.example/marrow/internal/replica/loop"
	"marlowe.example/marrow/internal/replica/resolver"
	"marlowe.example/marrow/internal/replica/wire"
	"marlowe.example/marrow/types"
)

// errConflict does not block the peer, which is correct if a third of the stake has caused a fork.
var errConflict = fmt.Errorf("%w: the peer's history does not extend the finalized tip", resolver.ErrUnusable)

// verifyRange starts the verification of fetched outlines, once the set of their era is known.
// Their batches are fetched only afterwards, so that a false outline causes no traffic.
func (r *replay) verifyRange(planned *replayRange, isFirst bool) {
	fetched, set := planned.fetched, r.chain.Registry().Set
	switch {
	case fetched == nil || planned.isVerifying:
	case isFirst && !fetched.extendsBlock(r.getParent()):
		r.reportConflict(planned.source)
		r.rejectRange(planned, errConflict)
	case planned.download == nil && (isFirst || fetched.proof.Header.Era() == set.Era()):
		planned.isVerifying = true
		checkpoint, last := r.findCheckpointAhead(), fetched.getLastHeader()
		r.ctx.RunChecked(loop.LaneExecute, func() error {
			return errors.Join(
				checkAgainstCheckpoint(checkpoint, set.Era(), last, fetched.historyPath),
				fetched.proof.Verify(r.ctx.Scheme, r.ctx.GenesisHash, set),
				verifyHashChain(fetched.blocks, last.Hash(), (*blockbody.Outline).CheckForExecution),
			)
		}, func(err error) {
			switch planned.isVerifying = false; {
			case !planned.task.IsRunning():
			case err == nil:
				r.recordProvenHeader(last)
				r.downloadRange(planned)
			case isFirst:
				r.rejectRange(planned, err)
			default: // The set of a fork's era can differ.
				r.rejectRange(planned, resolver.ErrUnusable)
			}
			r.trigger.RunSoon()
		})
	}
}

// rejectRange makes the task of planned continue with another source.
func (r *replay) rejectRange(planned *replayRange, err error) {
	planned.fetched = nil
	planned.download.closeDownloads()
	planned.finish(err)
}

func (r *replay) downloadRange(planned *replayRange) {
	tipHeight, last := r.getTipHeight(), planned.fetched.blocks[len(planned.fetched.blocks)-1]
	options := blockbody.Options{
		Class: resolver.Background, OnComplete: r.trigger.RunSoon,
		ListSources: func() []wire.Peer { return append(r.listPeersAt(last.Header.Height), planned.source) },
	}
	if r.stateSync.displacesReplay() {
		options.MaxFetchCount = 1
	} else if r.targetHeight == tipHeight+1 {
		options.Class = resolver.Live // The node can vote again after this block.
	}
	planned.download = r.startRangeDownload(planned.fetched.blocks, options)
}

// importFirstRange passes the chain the complete blocks up to the last one with a finalizing
// certificate, and keeps the rest as ancestors.
func (r *replay) importFirstRange() {
	if len(r.ranges) == 0 || r.stateSync.isDownloadComplete() {
		return
	}
	first := r.ranges[0]
	blocks := first.findBlocksFrom(r.getParent().Height + 1)
	if len(blocks) == 0 || !first.fetched.extendsBlock(r.getParent()) {
		return
	}
	r.ancestors = slices.Concat(r.ancestors, blocks)
	finalCount, finality := len(r.ancestors), first.fetched.proof.Justification
	for isFinal := len(first.fetched.proof.Ancestors) == 0; !isFinal && finalCount > 0; isFinal = finality.IsFinal() {
		finalCount--
		finality = types.Justification{Certificates: r.ancestors[finalCount].Votes.Certificates}
	}
	r.isImporting = true
	r.chain.Import(slices.Clone(r.ancestors[:finalCount]), finality.Certificates, func(err error) {
		r.finishImport(first, err)
	})
}

// finishImport does not penalize the source for err, because a quorum has finalized its blocks.
func (r *replay) finishImport(imported *replayRange, err error) {
	if r.isImporting = false; err != nil {
		r.ctx.Logger.Warn("cannot import finalized blocks", "first_height", imported.heights.First, "error", err)
		r.ancestors = nil
		r.rejectRange(imported, resolver.ErrUnusable)
	} else {
		imported.finish(nil)
		r.dropRanges(func(planned *replayRange) bool { return planned == imported })
	}
	r.stateSync.advanceDownload()
	r.advanceReplay()
}

// verifyHashChain checks that blocks end with lastHash and that each is the parent
// of the next. It checks their votes, and their bodies with checkBody unless that is nil.
func verifyHashChain(blocks []blockbody.Outline, lastHash types.Hash, checkBody func(*blockbody.Outline) error) error {
	for _, block := range slices.Backward(blocks) {
		if block.Header.Hash() != lastHash || block.Votes.Hash() != block.Header.VotesHash {
			return fmt.Errorf("header or votes of block %d do not match the finalized hash %v", block.Header.Height, lastHash)
		}
		if checkBody != nil {
			if err := checkBody(&block); err != nil {
				return fmt.Errorf("block %d: %w", block.Header.Height, err)
			}
		}
		lastHash = block.Header.ParentHash
	}
	return nil
}
