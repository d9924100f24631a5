package ledger

import (
	"errors"
	"fmt"
	"slices"

	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/types"
)

// HistoryReader returns the frontier of the first blockCount finalized blocks. A ledger
// needs it only after Restore of a state that has no ProofState.
type HistoryReader func(blockCount uint64) (types.HistoryFrontier, error)

// ProofState is the part of a Registry from which headers commit to earlier blocks
// and validator sets. Only a state with Rules.HasHistoryRoot encodes it.
type ProofState struct {
	// History holds the blocks below Height. It is empty after a state without it
	// was restored, until a block needs it.
	History types.HistoryFrontier
	// unappendedHashes end with the parent's hash while History is empty. They cover the
	// ancestors that are not final, which a HistoryReader cannot supply.
	unappendedHashes []types.Hash
	// RecentHashes end with the parent's hash. Only a state with Rules.HasKeepers has them.
	RecentHashes []types.Hash
	// Turnover is types.Header.NextTurnover.
	Turnover uint64
	// AnchorHeight is that of the block's header.
	AnchorHeight uint64
	// EndedSet voted on the block if it ends its era. Otherwise it is nil.
	EndedSet *types.ValidatorSet
}

func (p *ProofState) code(c *codec.Coder) {
	p.History.Code(c)
	codeIntegers(c, &p.Turnover, &p.AnchorHeight)
	codec.Optional(c, &p.EndedSet)
}

// AppendParent adds the block's parent to the history tree and to RecentHashes. It is called once,
// before FilterBatch and Finish.
func (e *Execution) AppendParent(parentHash types.Hash) error {
	registry := e.state.registry
	registry.appendRecentHash(parentHash)
	history, hashes := e.base.registry.History, append(slices.Clip(e.base.registry.unappendedHashes), parentHash)
	if history.BlockCount != e.base.height {
		finalCount := min(e.base.height, e.ledger.head.height+1)
		hashes = hashes[len(hashes)-min(len(hashes), int(registry.Height-finalCount)):]
		var err error
		if history, err = e.ledger.readFrontier(registry.Height - uint64(len(hashes))); err != nil {
			if registry.unappendedHashes = hashes; registry.Rules().HasHistoryRoot {
				return fmt.Errorf("block %d commits to all earlier blocks: %w", registry.Height, err)
			}
			return nil
		}
	}
	for _, hash := range hashes {
		history = history.AppendBlock(hash)
	}
	registry.History, registry.unappendedHashes = history, nil
	return nil
}

func (l *Ledger) readFrontier(blockCount uint64) (types.HistoryFrontier, error) {
	if l.readHistory == nil {
		return types.HistoryFrontier{}, errors.New("the state has no history frontier, and the ledger has no HistoryReader")
	}
	return l.readHistory(blockCount)
}

// finishProofState derives the fields other than History from the parent's registry.
func (r *Registry) finishProofState(parent *Registry) {
	if parent.EndedSet != nil || !parent.Rules().HasHistoryRoot {
		r.AnchorHeight = parent.Height
	}
	switch votingSet := parent.Set; {
	case r.Set == votingSet:
		r.EndedSet = nil
	case r.Rules().HasHistoryRoot:
		r.EndedSet, r.Turnover = votingSet, r.Turnover+votingSet.MeasureTurnover(r.Set)
	default:
		r.EndedSet, r.Turnover = votingSet, r.Turnover+types.FullTurnover
	}
}
