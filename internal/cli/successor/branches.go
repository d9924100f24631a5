package successor

import (
	"context"
	"fmt"
	"slices"

	"marlowe.example/marrow/internal/cli/audit"
	"marlowe.example/marrow/internal/ledger"
	"marlowe.example/marrow/types"
)

// Branches holds what a successor needs from the finalized blocks that it discards.
type Branches struct {
	// sources[0] has the exported block.
	sources []*Source
	// commonHeights are, for each source, the height of its last block that the successor includes.
	commonHeights []uint64
	outcomes      laterOutcomes
	revocations   ledger.Revocations
}

// ReadBranches verifies and executes the blocks of sources that a successor of the first
// one's block at height lacks.
func ReadBranches(ctx context.Context, sources []*Source, height uint64) (*Branches, error) {
	b := &Branches{sources: sources, outcomes: laterOutcomes{}}
	for _, source := range sources {
		forkHeight, err := audit.FindForkHeight(source.store, sources[0].store)
		commonHeight := height
		if forkHeight != 0 {
			commonHeight = min(forkHeight-1, height)
		}
		if b.commonHeights = append(b.commonHeights, commonHeight); err == nil && commonHeight < source.GetTipHeight() {
			err = b.replayBranch(ctx, source, commonHeight)
		}
		if err != nil {
			return nil, err
		}
	}
	for block, err := range sources[0].readBlocks(ctx, slices.Min(b.commonHeights)+1, height) {
		if err != nil {
			return nil, err
		}
		b.outcomes.addBlock(block, true)
	}
	return b, nil
}

func (b *Branches) replayBranch(ctx context.Context, source *Source, commonHeight uint64) error {
	state, replayer, err := source.StartReplay(source.store, source.findSnapshotHeight(commonHeight))
	if err != nil {
		return err
	}
	tip, before := types.FinalityProof{Justification: source.store.Tip()}, state.Registry()
	for block, err := range source.readBlocks(ctx, before.Height+1, tip.Header.Height) {
		if err != nil {
			return err
		}
		before = state.Registry()
		if err := replayer.ApplyBlock(block); err != nil {
			return fmt.Errorf("block %d of %s: %w", block.Header.Height, source.home.Directory, err)
		}
		if tip.Header = block.Header; block.Header.Height > commonHeight {
			b.revocations.AddBlock(before, state.Registry())
			source.revocations.AddBlock(before, state.Registry())
			b.outcomes.addBlock(block, false)
		}
	}
	if err := tip.Verify(source.Scheme, source.Genesis.Hash(), before.Set); err != nil {
		return fmt.Errorf("finality of the last block of %s: %w", source.home.Directory, err)
	}
	isExtension := func(other *Source) bool {
		return other.hasBlock(tip.Header.Height, tip.Header.Hash()) && other.GetTipHeight() > tip.Header.Height
	}
	if !slices.ContainsFunc(b.sources, isExtension) {
		b.revocations.AddTip(state.Registry())
	}
	source.keys = state.Registry().Keys
	return nil
}

// LacksBranch reports whether report has a branch whose block is in none of the homes.
func (b *Branches) LacksBranch(report *types.ForkReport) bool {
	return slices.ContainsFunc(report.Branches, func(branch types.FinalityProof) bool {
		header := branch.ProvenHeader()
		return !slices.ContainsFunc(b.sources, func(s *Source) bool { return s.hasBlock(header.Height, header.Hash()) })
	})
}
