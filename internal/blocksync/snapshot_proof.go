package blocksync

import (
	"errors"
	"fmt"

	"marlowe.example/marrow/internal/store"
	"marlowe.example/marrow/internal/wire"
	"marlowe.example/marrow/types"
)

// proveOffer runs the next step that links the offer to the last trusted validator
// set: the era proofs up to its root's era, then its two finality proofs.
func (y *stateSync) proveOffer(d *snapshotDownload) {
	if rootEra := d.offer.rootProof.Header.Era(); d.set.Era() < rootEra {
		y.requestEras(d, store.Range{First: d.set.Era(), Last: rootEra - 1})
		return
	}
	var writer *store.SnapshotWriter
	y.runDownloadStep(d, downloadStep{
		source: d.proofSource,
		verify: func() error { return y.verifyOffer(d.offer, d.previousSet, d.set) },
		write: func() (err error) {
			writer, err = y.store.CreateSnapshot(&d.offer.manifest.Finality, d.offer.manifest.Root)
			return err
		},
		finish: func(isValid bool) { d.writer, d.hasFailed = writer, !isValid },
	})
}

func (y *stateSync) requestEras(d *snapshotDownload, eras store.Range) {
	peer, isDue := y.pool.selectPeer(d.eraTask, true, d.hasSource)
	if !isDue {
		return
	}
	sendRequest(y.pool, d.eraTask, peer, wire.KindErasRequest, &eras, func(proofs *eraProofs) bool {
		if !proofs.matchesRequest(eras) {
			return false
		}
		if y.download == d && !d.isBusy && d.set.Era() == eras.First {
			y.applyEras(d, peer, *proofs)
		}
		return true
	})
}

func (p *eraProofs) matchesRequest(eras store.Range) bool {
	return p != nil && len(*p) > 0 && uint64(len(*p)-1) <= eras.Last-eras.First
}

func (y *stateSync) applyEras(d *snapshotDownload, source wire.Peer, proofs eraProofs) {
	previousSet, set := d.previousSet, d.set
	y.runDownloadStep(d, downloadStep{
		source: source,
		verify: func() (err error) {
			for index := 0; index < len(proofs) && err == nil; index++ {
				previousSet = set
				set, err = proofs[index].Verify(y.ctx.Scheme, y.ctx.GenesisHash, set)
			}
			return err
		},
		write: func() error { return y.store.AppendHistory(nil, proofs) },
		finish: func(isValid bool) {
			if isValid {
				d.previousSet, d.set, d.eraTask = previousSet, set, &fetchTask{}
			}
		},
	})
}

// verifyOffer checks that the manifest's block and root are finalized. set is that
// of the root's era, and previousSet, unless nil, that of the era before it.
func (y *stateSync) verifyOffer(offer *snapshotOffer, previousSet, set *types.ValidatorSet) error {
	base, child := &offer.manifest.Finality, offer.rootProof.ProvenHeader()
	if child.ParentHash != base.Header.Hash() || child.ParentStateRoot != offer.manifest.Root {
		return fmt.Errorf("block %d does not commit to the root of snapshot %d", child.Height, base.Header.Height)
	}
	baseSet := set
	if base.Header.EndsEra && previousSet != nil {
		baseSet = previousSet
	}
	return errors.Join(
		base.VerifyFinality(y.ctx.Scheme, y.ctx.GenesisHash, baseSet),
		offer.rootProof.Verify(y.ctx.Scheme, y.ctx.GenesisHash, set),
	)
}
