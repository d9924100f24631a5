package successor

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"iter"
	"slices"

	"marlowe.example/marrow/internal/ledger"
	"marlowe.example/marrow/internal/operator/audit"
	"marlowe.example/marrow/types"
)

// branchSet has bit i set for Branches.branches[i].
type branchSet uint64

const maxBranchCount = 64

// Branches holds what a successor needs from the finalized blocks after the fork point, both from
// those that it includes and from those that it discards.
type Branches struct {
	// sources[0] has the exported block.
	sources []*Source
	// baseHeight is the fork point: the last exported block with which no source conflicts.
	baseHeight uint64
	// branches are the histories beyond baseHeight that no other source extends. Those with the exported
	// block come first. The order does not depend on that of sources, so all members repay in one order.
	branches    []*branch
	outcomes    laterOutcomes
	revocations ledger.Revocations
	// exported is the registry of the exported block. It is nil if there are no branches.
	exported *ledger.Registry
	// ownerKeys are the successor's owner keys of the members that have several among the branches.
	ownerKeys map[string]types.PublicKey
	// rejectedReturns has the results of NewRejectedReturnDigest that the successor inherits.
	rejectedReturns []types.IDDigest
	// openAtExport are the open payments of the exported state, and openAtTips those of each branch's last block.
	openAtExport, openAtTips []types.OpenPayment
	opened                   openedItems
	// repayments are set by writeRepayments. Each element is a single transfer or an all-or-nothing transaction.
	repayments [][]repaymentLine
}

// branch is the history of one source after Branches.baseHeight.
type branch struct {
	*Source
	bit     branchSet
	tipHash types.Hash
	keyHistory
}

// ReadBranches verifies and executes the blocks of sources after their fork point, or after the first one's
// block at options.Height if that is earlier. It then determines which transfers a successor of that block repays.
func ReadBranches(ctx context.Context, sources []*Source, options *Options) (*Branches, error) {
	b := &Branches{sources: sources, baseHeight: options.Height, outcomes: laterOutcomes{}, opened: openedItems{}}
	for _, source := range sources {
		if err := source.checkTip(); err != nil {
			return nil, err
		}
		forkHeight, err := audit.FindForkHeight(source.store, sources[0].store)
		if err != nil {
			return nil, err
		}
		if source.commonHeight, source.fallbacks = options.Height, sources; forkHeight != 0 {
			source.commonHeight = min(forkHeight-1, options.Height)
		}
		b.baseHeight = min(b.baseHeight, source.commonHeight)
	}
	if err := b.selectBranches(); err != nil {
		return nil, err
	}
	for _, branch := range b.branches {
		if err := b.replayBranch(ctx, branch, options.Height); err != nil {
			return nil, err
		}
	}
	if err := b.visitTransactions(ctx, b.outcomes.addTransaction); err != nil {
		return nil, err
	}
	if err := b.resolveAuthority(options.OwnerKeys); err != nil {
		return nil, err
	}
	if err := b.resolveTransfers(ctx); err != nil {
		return nil, err
	}
	return b, b.visitTransactions(ctx, b.collectRejectedReturns)
}

func (b *Branches) isExtended(source *Source) bool {
	return slices.ContainsFunc(b.sources, func(other *Source) bool {
		return other.GetTipHeight() > source.GetTipHeight() && source.isPrefixOf(other)
	})
}

func (b *Branches) selectBranches() error {
	for index, source := range b.sources {
		isRedundant := slices.ContainsFunc(b.sources[:index], source.isPrefixOf) || b.isExtended(source)
		if tip := source.store.Tip().Header; !isRedundant && tip.Height > b.baseHeight {
			b.branches = append(b.branches, &branch{Source: source, tipHash: tip.Hash(), keyHistory: newKeyHistory()})
		}
	}
	if len(b.branches) > maxBranchCount {
		return fmt.Errorf("the homes have %d branches, expected at most %d", len(b.branches), maxBranchCount)
	}
	slices.SortFunc(b.branches, func(left, right *branch) int {
		return cmp.Or(cmp.Compare(right.commonHeight, left.commonHeight), bytes.Compare(left.tipHash[:], right.tipHash[:]))
	})
	for index, branch := range b.branches {
		branch.bit = 1 << index
	}
	return nil
}

func (b *Branches) replayBranch(ctx context.Context, branch *branch, exportedHeight uint64) error {
	state, replayer, err := startNewestReplay(b.baseHeight, b.sources[0], branch.Source)
	if err != nil {
		return err
	}
	tip, before := branch.store.Tip(), state.Registry()
	var neededPayments []types.OpenPayment
	recordExported := func() {
		if state.Registry().Height == exportedHeight && branch.commonHeight == exportedHeight {
			b.exported, b.openAtExport = state.Registry(), state.ListAllOpenPayments()
			neededPayments = append(neededPayments, b.openAtExport...)
		}
	}
	recordExported()
	for block, err := range branch.readBlocks(ctx, before.Height+1, tip.Header.Height) {
		if err != nil {
			return err
		}
		before = state.Registry()
		if err := replayer.ApplyBlock(block); err != nil {
			return fmt.Errorf("block %d of %s: %w", block.Header.Height, branch.home.Directory, err)
		}
		recordExported()
		if tip.Header = block.Header; block.Header.Height > b.baseHeight {
			isExported := block.Header.Height <= branch.commonHeight
			b.revocations.AddBlock(before, state.Registry(), isExported)
			branch.addBlock(block, before, state.Registry())
			neededPayments = appendClosedPayments(neededPayments, block)
		}
	}
	if err := branch.verifyTipFinality(&tip.Header, before.Set); err != nil {
		return err
	}
	b.revocations.AddTip(state.Registry())
	for _, source := range b.sources {
		if source.keys == nil && source.isPrefixOf(branch.Source) {
			source.keys = state.Registry().Keys
		}
	}
	openAtTip := state.ListAllOpenPayments()
	b.openAtTips = append(b.openAtTips, openAtTip...)
	return b.opened.loadItems(ctx, branch.Source, append(neededPayments, openAtTip...))
}

// laterTransaction is a transaction of a block after the fork point, or the payment of one of its later outcomes.
type laterTransaction struct {
	*types.RawTransaction
	// header is that of the block with the outcomes, and signedIn that of the block with the items.
	header, signedIn *types.Header
	// outcomes has one element per item.
	outcomes []types.Outcome
	// branch is nil in a scan of a single source.
	branch *branch
}

// isExported reports whether the successor includes the transaction's block.
func (t *laterTransaction) isExported() bool { return t.header.Height <= t.branch.commonHeight }

// scanSettledItems yields the payments, or the operation, that the transaction has settled.
func (t *laterTransaction) scanSettledItems() iter.Seq[*types.RawItem] {
	return func(yield func(*types.RawItem) bool) {
		for index, item := range t.Items() {
			if t.outcomes[index] == types.OutcomeSettled && (t.IsOperation || item.Kind.IsPayment()) && !yield(&item) {
				return
			}
		}
	}
}

// transactionVisitor must not retain its argument.
type transactionVisitor func(*laterTransaction) error

// visitTransactions calls visit for the transactions of each branch after the fork point, in order.
func (b *Branches) visitTransactions(ctx context.Context, visit transactionVisitor) error {
	for _, branch := range b.branches {
		if err := b.visitTransactionsAfter(ctx, branch.Source, b.baseHeight, func(transaction *laterTransaction) error {
			transaction.branch = branch
			return visit(transaction)
		}); err != nil {
			return err
		}
	}
	return nil
}

// visitTransactionsAfter reads blocks that replayBranch has validated.
func (b *Branches) visitTransactionsAfter(ctx context.Context, s *Source, height uint64, visit transactionVisitor) error {
	for block, err := range s.readBlocks(ctx, height+1, s.GetTipHeight()) {
		if err != nil {
			return err
		}
		if err := b.opened.visitBlock(block, visit); err != nil {
			return err
		}
	}
	return nil
}

func visitBlockTransactions(block *types.Block, visit transactionVisitor) (err error) {
	outcomes, raw := block.Results.Outcomes, new(types.RawTransaction)
	for _, rest := range block.Batches {
		for ; len(rest) > 0; outcomes = outcomes[raw.ItemCount:] {
			if rest, err = raw.Parse(rest); err == nil {
				err = visit(&laterTransaction{RawTransaction: raw, header: &block.Header, signedIn: &block.Header, outcomes: outcomes[:raw.ItemCount]})
			}
			if err != nil {
				return err
			}
		}
	}
	return nil
}

// LacksBranch reports whether report has a branch whose block is in none of the homes.
func (b *Branches) LacksBranch(report *types.ForkReport) bool {
	return slices.ContainsFunc(report.Branches, func(branch types.FinalityProof) bool {
		header := branch.ProvenHeader()
		return !slices.ContainsFunc(b.sources, func(s *Source) bool { return s.hasBlock(header.Height, header.Hash()) })
	})
}
