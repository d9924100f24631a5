package successor

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"

	"marlowe.example/marrow/internal/storage/blockstore"
	"marlowe.example/marrow/types"
)

// UnprovenFile lists the items of the blocks that the homes have above their tips. A lost node may have finalized one.
const UnprovenFile = "unproven-transfers.csv"

// ApplyReceipt extends each of sources that has the block of receipt above its tip. It
// must precede ReadBranches and Export, which verify the receipt's certificates as those of a tip.
func ApplyReceipt(sources []*Source, receipt *types.Receipt) error {
	if receipt == nil || receipt.Finality == nil {
		return errors.New("the document is not a receipt with a finality proof")
	}
	header, steps := &receipt.Finality.Header, slices.Clone(receipt.Steps)
	if certificates := receipt.Finality.Certificates; len(certificates) > 0 {
		steps = append(steps, types.ProofStep{Header: *header, Votes: certificates[len(certificates)-1]})
	}
	for _, source := range sources {
		previousHeight := source.GetTipHeight()
		for _, step := range steps {
			source.store.FinalizeInMemory(&types.Justification{Header: step.Header, Certificates: []types.Aggregate{step.Votes}})
		}
		source.hasReceiptTip = source.hasReceiptTip || source.GetTipHeight() > previousHeight
	}
	if !slices.ContainsFunc(sources, func(s *Source) bool { return s.hasBlock(header.Height, header.Hash()) }) {
		return fmt.Errorf("no given home has block %d with the hash %v, and the block of the receipt's votes: pass one as --other-home", header.Height, header.Hash())
	}
	return nil
}

// writeUnprovenItems writes, as CSV, what the candidates above the last tips settle, unless the successor gets it.
func (b *Branches) writeUnprovenItems(ctx context.Context, output io.Writer) (ItemCounts, error) {
	return b.writeCSV(ctx, output, b.visitCandidates, selectDistinct(func(_ *laterTransaction, item *types.RawItem) bool {
		return !b.outcomes[item.Digest()].isRestored(^branchSet(0))
	}))
}

// visitCandidates reads all sources, because one that lacks the certificate of a last tip can still have that block's child.
func (b *Branches) visitCandidates(ctx context.Context, visit transactionVisitor) error {
	// tipSources has each last tip and its descendants, with the source of that tip.
	tipSources := map[types.Hash]*Source{}
	for _, source := range b.sources {
		if tip := source.store.Tip().Header; !b.isExtended(source) {
			tipSources[tip.Hash()] = source
		}
	}
	type homeCandidate struct {
		blockstore.StoredCandidate
		directory string
	}
	var candidates []homeCandidate
	hasIntactCopy := map[types.Hash]bool{}
	for _, source := range b.sources {
		stored, err := source.store.ReadAllCandidates()
		if err != nil {
			return fmt.Errorf("read the candidate blocks of %s: %w", source.home.Directory, err)
		}
		for _, candidate := range stored {
			candidates = append(candidates, homeCandidate{candidate, source.home.Directory})
			hasIntactCopy[candidate.Hash] = hasIntactCopy[candidate.Hash] || candidate.Block != nil
		}
	}
	slices.SortStableFunc(candidates, func(left, right homeCandidate) int { return cmp.Compare(left.Height, right.Height) })
	for _, candidate := range candidates {
		source := tipSources[candidate.ParentHash]
		if source == nil {
			continue
		}
		tipSources[candidate.Hash] = source
		if !hasIntactCopy[candidate.Hash] {
			return fmt.Errorf("the unfinalized block %d of %s, with the hash %v, is damaged, so %s would lack its transfers: pass a home that has it as --other-home",
				candidate.Height, candidate.directory, candidate.Hash, UnprovenFile)
		} else if candidate.Block == nil {
			continue
		}
		if err := b.visitCandidate(ctx, source, candidate.Block, visit); err != nil {
			return fmt.Errorf("read the candidate blocks of %s: %w", candidate.directory, err)
		}
	}
	return nil
}

// visitCandidate requires that it has been called for the ancestors of block above the tip of source.
func (b *Branches) visitCandidate(ctx context.Context, source *Source, block *types.Block, visit transactionVisitor) error {
	if err := block.CheckBody(); err != nil {
		return err
	}
	if err := b.opened.addBlock(block, func(openedKey) bool { return true }); err != nil {
		return err
	}
	if err := b.opened.loadItems(ctx, source, appendClosedPayments(nil, block)); err != nil {
		return err
	}
	return b.opened.visitBlock(block, visit)
}
