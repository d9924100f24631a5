package prunedheaders

import (
	"errors"
	"fmt"

	"marlowe.example/marrow/internal/ledger"
	"marlowe.example/marrow/internal/storage/blockstore"
	"marlowe.example/marrow/internal/storage/prover"
	"marlowe.example/marrow/types"
)

const (
	// minRetainedBlocks covers the headers that the signer, keepers and finality proofs read.
	minRetainedBlocks = 2 * types.MaxProofAncestors
	// Each round of pruning copies the vote index, so it waits until it removes 1/roundDivisor of the retained headers.
	roundDivisor = 4
)

// ErrUnavailable reports that pruning waits for backfill or for an archive node.
var ErrUnavailable = errors.New("a header that pruning needs is unavailable")

// Pruner prunes the headers that are older than both the pruned bodies and the unbonding period. So a node needs no
// archive node to detect a fork or an offense for which a key that has since withdrawn could still be liable.
// Its own methods must not be called concurrently.
type Pruner struct {
	*Fetcher
	genesis     *types.Genesis
	getRegistry func() *ledger.Registry
	// expireVotes is Enforcer.ExpireVotes.
	expireVotes func(height uint64) (isDone bool)

	// firstHeight, unless 0, is the FirstHeaderHeight after the current round.
	firstHeight uint64
	// nextPinHeight and nextPinEra are the lowest height and era that the round has not checked for pins.
	nextPinHeight, nextPinEra uint64
	// hasCheckedPins is set once the process has completed a round.
	hasCheckedPins bool
}

// NewPruner returns the pruner for the store of fetcher.
func NewPruner(
	fetcher *Fetcher, genesis *types.Genesis, getRegistry func() *ledger.Registry, expireVotes func(uint64) bool,
) *Pruner {
	return &Pruner{Fetcher: fetcher, genesis: genesis, getRegistry: getRegistry, expireVotes: expireVotes}
}

// KeepAll makes backfill fetch the pruned headers again.
func (p *Pruner) KeepAll() error {
	p.endRound()
	if p.store.FirstHeaderHeight() == 1 {
		return nil
	}
	return p.store.UnpruneHeaders()
}

func (p *Pruner) endRound() {
	p.firstHeight, p.nextPinHeight, p.nextPinEra = 0, 0, 0
	p.expireVotes(0)
}

// selectFirstHeight returns the firstHeight of the next round, or 0 if none is due.
func (p *Pruner) selectFirstHeight(attestedHeight uint64) uint64 {
	currentHeight, tipHeight, groupSize := p.store.FirstHeaderHeight(), p.store.Tip().Header.Height, p.store.GroupSize()
	retainedCount := max(p.genesis.UnbondingBlocks, p.getRegistry().Parameters.UnbondingBlocks, minRetainedBlocks)
	height := min(tipHeight-min(retainedCount, tipHeight), p.store.PrunedHeight(), attestedHeight+1)
	if height -= height % groupSize; height > currentHeight && height-currentHeight >= (tipHeight-height)/roundDivisor {
		return height
	} else if currentHeight > 1 && !p.hasCheckedPins {
		return currentHeight // This round only repairs the pins.
	}
	return 0
}

// PruneStep does a bounded part of a round. getAttestedHeight is archivenet.Client.GetPrunableHeight.
func (p *Pruner) PruneStep(getAttestedHeight func(firstHeight uint64) uint64) (hasProgress bool, err error) {
	attestedHeight := getAttestedHeight(p.store.FirstHeaderHeight())
	if p.firstHeight == 0 {
		if p.firstHeight = p.selectFirstHeight(attestedHeight); p.firstHeight == 0 {
			return false, nil
		}
	}
	// After a snapshot sync, backfill has yet to arrive at the first retained header.
	first, err := p.store.ReadHeader(p.firstHeight)
	if err == nil {
		if hasProgress, err = p.pinNextHeaders(); err == nil && !hasProgress {
			hasProgress, err = p.finishRound(first, attestedHeight)
		}
	}
	if errors.Is(err, blockstore.ErrNotFound) {
		return false, fmt.Errorf("%w: %w", ErrUnavailable, err)
	}
	return hasProgress, err
}

func (p *Pruner) finishRound(first *types.Header, attestedHeight uint64) (isDone bool, _ error) {
	if first.Height > p.store.FirstHeaderHeight() && first.Height <= min(attestedHeight+1, p.store.PrunedHeight()) {
		if !p.expireVotes(first.Height) {
			return false, nil
		}
		base, err := p.buildHistoryBase(first)
		if err == nil {
			err = p.store.PruneHeaders(base)
		}
		if err != nil {
			return false, err
		}
	}
	p.hasCheckedPins = true
	p.endRound()
	return true, nil
}

// buildHistoryBase returns the frontier of the blocks below first.
func (p *Pruner) buildHistoryBase(first *types.Header) (base types.HistoryFrontier, _ error) {
	// A snapshot sync leaves a gap above the former tip. If that is of another branch, backfill must arrive at it.
	missing, _ := p.store.ListMissing()
	for _, gap := range missing {
		if own, err := p.store.ReadHeader(gap.First - 1); err == nil && own.Height > 0 && own.Height < first.Height {
			if proven, err := p.fetchHeader(own.Height, first.Height); err != nil {
				return base, err
			} else if *proven.GetHeader() != *own {
				return base, fmt.Errorf("stored block %d is no ancestor of the tip: %w", own.Height, ErrUnavailable)
			}
		}
	}
	base, err := p.prover.ReadCachedHistory(first.Height)
	if err == nil && (!first.Rules().HasHistoryRoot || base.ComputeRoot() == first.HistoryRoot) {
		return base, nil
	}
	proven, err := p.fetchHeader(first.Height, first.Height)
	if err != nil {
		return base, err
	}
	return prover.ExtractFrontier(proven), nil
}

// pinNextHeaders keeps what the next era's step needs: its last block, and the late votes in the block after it.
// After the last era, it keeps the blocks with the evidence of penalties.
func (p *Pruner) pinNextHeaders() (hasProgress bool, _ error) {
	if registry := p.getRegistry(); p.nextPinEra >= registry.Set.Era() || p.nextPinHeight >= p.firstHeight {
		for index := range registry.Validators {
			if penalty := registry.Validators[index].Penalty; penalty != nil {
				if err := p.pinHeader(penalty.Height); err != nil {
					return false, err
				}
			}
		}
		return false, nil
	}
	ending, err := p.store.ReadEraProof(p.nextPinEra)
	if err != nil {
		return false, err
	}
	height := ending.Finality.Header.Height
	if err := errors.Join(p.pinHeader(height), p.pinHeader(height+1)); err != nil {
		return false, err
	}
	p.nextPinEra, p.nextPinHeight = p.nextPinEra+1, height+1
	return true, nil
}

// pinHeader also replaces a pinned header whose path the tree's cache can no longer continue.
func (p *Pruner) pinHeader(height uint64) error {
	if height >= p.firstHeight {
		return nil
	}
	if _, err := p.store.ReadProvenHeader(height); err == nil {
		if _, err := p.prover.ReadHistoryPath(height, p.store.Tip().Header.Height); err == nil {
			return nil
		}
	}
	proven, err := p.prover.ProveHeader(height, p.prover.SelectHistoryHeight(p.firstHeight))
	if err != nil {
		if proven, err = p.fetchHeader(height, p.firstHeight); err != nil {
			return err
		}
	}
	return p.store.PinHeader(proven)
}
