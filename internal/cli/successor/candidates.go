package successor

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"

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

// WriteUnprovenItems writes, as CSV, what the candidates above the last tips settle, unless the successor gets it.
func (b *Branches) WriteUnprovenItems(ctx context.Context, output io.Writer) (ItemCounts, error) {
	return b.writeCSV(ctx, output, b.visitCandidates, selectDistinct(func(_ *laterTransaction, item *types.RawItem) bool {
		return !b.outcomes[item.Digest()].isRestored(^branchSet(0))
	}))
}

// visitCandidates reads all sources, because one that lacks the certificate of a last tip can still have that block's child.
func (b *Branches) visitCandidates(_ context.Context, visit transactionVisitor) error {
	isTipOrDescendant := map[types.Hash]bool{}
	for _, source := range b.sources {
		if tip := source.store.Tip().Header; !b.isExtended(source) {
			isTipOrDescendant[tip.Hash()] = true
		}
	}
	for _, source := range b.sources {
		blocks, err := source.store.ReadCandidates()
		for index := 0; index < len(blocks) && err == nil; index++ {
			if !isTipOrDescendant[blocks[index].Header.ParentHash] {
				continue
			}
			isTipOrDescendant[blocks[index].Header.Hash()] = true
			if err = blocks[index].CheckBody(); err == nil {
				err = visitBlockTransactions(blocks[index], visit)
			}
		}
		if err != nil {
			return fmt.Errorf("read the candidate blocks of %s: %w", source.home.Directory, err)
		}
	}
	return nil
}
