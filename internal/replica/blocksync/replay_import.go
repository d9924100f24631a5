package blocksync

import (
	"errors"
	"fmt"
	"slices"

	"marlowe.example/marrow/internal/replica/loop"
	"marlowe.example/marrow/types"
)

var errConflict = errors.New("peer's history does not extend the finalized tip")

// importFirstRange passes the first range to the chain, which verifies it. Blocks
// that must wait for another peer's range are verified here first, so that every
// failure has one responsible peer.
func (r *replay) importFirstRange() {
	if len(r.ranges) == 0 || r.ranges[0].fetched == nil || r.stateSync.isDownloadComplete() {
		return
	}
	first, parent := r.ranges[0], &r.chain.Finality().Header
	if len(r.ancestors) > 0 {
		parent = &r.ancestors[len(r.ancestors)-1].Header
	}
	r.isImporting = true
	fetched, set := first.fetched, r.chain.Registry().Set
	switch trustErr := r.checkRangeAgainstCheckpoint(fetched); {
	case trustErr != nil:
		r.ctx.After(0, func() { r.finishImport(trustErr) })
	case fetched.blocks[0].Header.ParentHash != parent.Hash():
		r.ctx.After(0, func() {
			r.reportConflict(first.source)
			r.finishImport(errConflict)
		})
	case len(fetched.proof.Ancestors) == 0:
		r.chain.Import(slices.Concat(r.ancestors, fetched.blocks), fetched.proof.Certificates, r.finishImport)
	default:
		r.ctx.RunChecked(loop.LaneSync, func() error {
			if err := fetched.proof.Verify(r.ctx.Scheme, r.ctx.GenesisHash, set); err != nil {
				return err
			}
			return verifyHashChain(fetched.blocks, fetched.proof.ProvenHeader().Hash(), true)
		}, r.importVerifiedAncestors)
	}
}

// checkRangeAgainstCheckpoint covers every block, because an import finalizes the
// first ones before it reads the last.
func (r *replay) checkRangeAgainstCheckpoint(fetched *blockRange) error {
	checkpoint, last := r.FindCheckpointAhead(), fetched.getLastHeader()
	if checkpoint == nil {
		return nil
	}
	return errors.Join(
		checkAgainstCheckpoint(checkpoint, r.chain.Registry().Set.Era(), last, fetched.historyPath),
		verifyHashChain(fetched.blocks, last.Hash(), false),
	)
}

// importVerifiedAncestors imports up to the last block that its child's votes
// finalize, and keeps the rest.
func (r *replay) importVerifiedAncestors(err error) {
	if err != nil {
		r.finishImport(err)
		return
	}
	blocks := slices.Concat(r.ancestors, r.ranges[0].fetched.blocks)
	r.ancestors = slices.Clone(blocks)
	for index := len(blocks) - 1; index > 0; index-- {
		if parent := (types.Justification{Certificates: blocks[index].Votes.Certificates}); parent.IsFinal() {
			r.chain.Import(blocks[:index], parent.Certificates, r.finishImport)
			return
		}
	}
	if len(blocks) > types.MaxProofAncestors {
		err = fmt.Errorf("%d consecutive blocks have no finalizing certificate", len(blocks))
	}
	r.finishImport(err)
}

func (r *replay) finishImport(err error) {
	first := r.ranges[0]
	r.pool.recordVerdict(first.source, err)
	if err != nil {
		r.ancestors = nil
	}
	r.isImporting, first.fetched, first.sizeBytes = false, nil, 0
	r.stateSync.advanceDownload()
	r.advanceReplay()
}

// verifyHashChain checks that blocks end with lastHash and that each is the parent
// of the next. It checks their votes, and their bodies if hasBodies.
func verifyHashChain(blocks []*types.Block, lastHash types.Hash, hasBodies bool) error {
	for _, block := range slices.Backward(blocks) {
		if block.Header.Hash() != lastHash || block.Votes.Hash() != block.Header.VotesHash {
			return fmt.Errorf("header or votes of block %d do not match the finalized hash %v", block.Header.Height, lastHash)
		}
		if hasBodies {
			if err := block.CheckBody(); err != nil {
				return fmt.Errorf("block %d: %w", block.Header.Height, err)
			}
		}
		lastHash = block.Header.ParentHash
	}
	return nil
}
