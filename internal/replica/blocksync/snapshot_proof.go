package blocksync

import (
	"errors"
	"fmt"

	"marlowe.example/marrow/internal/replica/resolver"
	"marlowe.example/marrow/internal/replica/trust"
	"marlowe.example/marrow/internal/replica/wire"
	"marlowe.example/marrow/internal/storage/blockstore"
	"marlowe.example/marrow/types"
)

// provenStep is a verified step from the set of fromEra to next.
type provenStep struct {
	fromEra uint64
	step    *types.ProofStep
	next    types.TrustedSet
	// isAncestor is set if the offer commits to the step's block. Withdrawn keys can
	// forge a step that leads to a real set.
	isAncestor bool
}

// findNextEra returns the lowest era after that of d.set whose set the download
// needs, or else that of d.set.
func (d *snapshotDownload) findNextEra() uint64 {
	era, eras := max(d.offer.rootProof.Header.Era(), d.set.Era()), []uint64{d.offer.manifest.Finality.Header.Era()}
	if d.checkpoint != nil {
		eras = append(eras, d.checkpoint.Set.Era())
	}
	for _, needed := range eras {
		if needed > d.set.Era() {
			era = min(era, needed)
		}
	}
	return era
}

// proveOffer runs the next step that links the offer to the last trusted validator
// set: the proof steps up to its root's era, then its two finality proofs.
func (y *stateSync) proveOffer(d *snapshotDownload) {
	if era := d.findNextEra(); era > d.set.Era() {
		if !d.stepsTask.IsRunning() {
			y.fetchSteps(d, &stepsRequest{fromEra: d.set.Era(), toEra: era, pathHeight: d.offer.getHeight() + 1})
		}
		return
	}
	var writer *blockstore.SnapshotWriter
	var writeErr error
	y.runDownloadStep(d, func() (err error) {
		if err = y.verifyOffer(d); err == nil {
			writer, writeErr = y.acceptOffer(d)
		}
		return err
	}, func(err error) {
		if d.writer, d.lastPartAt = writer, y.ctx.Elapsed(); err != nil {
			y.ctx.Logger.Warn("rejected a snapshot offer", "peer", d.sources[0], "error", err)
			y.rejectOffer(d)
			return
		}
		y.recordProvenHeader(d.offer.rootProof.ProvenHeader())
		if y.handleWriteError(writeErr); y.displacesReplay() {
			y.replay.restartReplay()
		}
	})
}

// rejectOffer ends an unproven download. Only the peer that has sent the proofs is responsible.
func (y *stateSync) rejectOffer(d *snapshotDownload) {
	y.recordFailedOffer(d.sources[:1])
	y.endDownload()
}

// acceptOffer passes the prover the steps of a proven offer, and creates the snapshot's file.
func (y *stateSync) acceptOffer(d *snapshotDownload) (*blockstore.SnapshotWriter, error) {
	for _, proven := range d.steps {
		if proven.isAncestor {
			y.prover.AddStep(proven.fromEra, proven.step, proven.next)
		}
	}
	return y.store.CreateSnapshot(&d.offer.manifest.Finality, d.offer.manifest.Root)
}

// fetchSteps asks all peers, because the sources of a snapshot may still lack the era proofs.
func (y *stateSync) fetchSteps(d *snapshotDownload, request *stepsRequest) {
	d.stepsTask = resolver.Fetch(y.resolver, resolver.Request[proofSteps]{
		Class: resolver.Live, Origin: resolver.LocalOrigin, SizeBytes: y.tuning.PieceBytes, ListSources: y.peers.ListConnected,
		Kind: wire.KindStepsRequest, Message: request,
		Validate: func(_ wire.Peer, steps *proofSteps, finish func(error)) {
			var proven []provenStep
			y.runDownloadStep(d, func() (err error) {
				proven, err = y.verifySteps(d, *steps, request.toEra)
				return err
			}, func(verifyErr error) {
				for _, step := range proven {
					d.previousSet, d.set = d.set.ValidatorSet, step.next
					d.steps = append(d.steps[max(len(d.steps)-maxErasPerResponse, 0):], step)
					y.recordProgress(d)
				}
				// Withdrawn keys may have forged d.set, from which no correct peer has a step.
				if verifyErr != nil && len(d.steps) > 0 && d.checkpoint != nil && d.set.Era() < d.checkpoint.Set.Era() {
					verifyErr = resolver.ErrUnusable
				}
				finish(verifyErr)
			})
		},
	})
}

func (y *stateSync) verifySteps(d *snapshotDownload, steps proofSteps, toEra uint64) (proven []provenStep, _ error) {
	if len(steps) == 0 {
		return nil, resolver.ErrUnusable
	}
	set := d.set
	for index := range steps {
		next, err := steps[index].Verify(y.ctx.Scheme, y.ctx.GenesisHash, set)
		if err != nil {
			return nil, err
		}
		if next.Era() <= set.Era() || next.Era() > toEra {
			return nil, fmt.Errorf("step leads from era %d to era %d, expected at most era %d", set.Era(), next.Era(), toEra)
		}
		if trusted := d.checkpoint; trusted != nil && next.Era() == trusted.Set.Era() && (next.Hash() != trusted.Set.Hash() || next.Turnover != trusted.Set.Turnover) {
			return nil, fmt.Errorf("set of era %d is not that of the trusted checkpoint", next.Era())
		}
		isAncestor := d.offer.rootProof.ProvenHeader().CheckAncestor(&steps[index].Header, steps[index].HistoryPath) == nil
		steps[index].HistoryPath = nil
		proven, set = append(proven, provenStep{fromEra: set.Era(), step: &steps[index], next: next, isAncestor: isAncestor}), next
	}
	return proven, nil
}

// verifyOffer checks that the manifest's block and root are finalized. d.set is that
// of the root's era.
func (y *stateSync) verifyOffer(d *snapshotDownload) error {
	offer := d.offer
	base, child := &offer.manifest.Finality, offer.rootProof.ProvenHeader()
	if child.ParentHash != base.Header.Hash() || child.ParentStateRoot != offer.manifest.Root {
		return fmt.Errorf("block %d does not commit to the root of snapshot %d", child.Height, base.Header.Height)
	}
	baseSet := d.set.ValidatorSet
	if base.Header.EndsEra && d.previousSet != nil {
		baseSet = d.previousSet
		if count := len(d.steps); d.checkpoint != nil && baseSet.Era() < d.checkpoint.Set.Era() && count > 1 && !d.steps[count-2].isAncestor {
			return fmt.Errorf("set of era %d precedes the trusted checkpoint, and has no history path", baseSet.Era())
		}
	}
	return errors.Join(
		checkAgainstCheckpoint(d.checkpoint, d.set.Era(), child, offer.historyPath),
		base.VerifyFinality(y.ctx.Scheme, y.ctx.GenesisHash, baseSet),
		offer.rootProof.Verify(y.ctx.Scheme, y.ctx.GenesisHash, d.set.ValidatorSet),
	)
}

// checkAgainstCheckpoint checks that checkpoint, unless nil, commits to header if
// that is verified under the set of an earlier era (rule 28).
func checkAgainstCheckpoint(checkpoint *trust.Checkpoint, era uint64, header *types.Header, path types.HistoryPath) error {
	if checkpoint == nil || era >= checkpoint.Set.Era() {
		return nil
	}
	if err := checkpoint.Header.CheckAncestor(header, path); err != nil {
		return fmt.Errorf("trusted checkpoint: %w", err)
	}
	return nil
}
