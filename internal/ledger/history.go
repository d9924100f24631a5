package ledger

import (
	"errors"
	"fmt"

	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/types"
)

// ProofState is the part of a Registry from which headers commit to earlier blocks
// and validator sets. Only a state with Rules.HasHistoryRoot encodes it.
type ProofState struct {
	// History holds the blocks below Height. It is empty after a state without it
	// was restored, until a block needs it.
	History types.HistoryFrontier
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

// AppendParent adds the block's parent to the history tree. It is called once,
// before Finish.
func (e *Execution) AppendParent(parentHash types.Hash) error {
	registry := e.state.registry
	history, err := e.readParentHistory()
	if err == nil {
		registry.History = history.AppendBlock(parentHash)
	} else if registry.Rules().HasHistoryRoot {
		return fmt.Errorf("block %d commits to all earlier blocks: %w", registry.Height, err)
	}
	return nil
}

func (e *Execution) readParentHistory() (types.HistoryFrontier, error) {
	switch history := e.base.registry.History; {
	case history.BlockCount == e.base.height:
		return history, nil
	case e.ledger.ReadHistory == nil:
		return history, errors.New("the restored state has no history frontier, and Ledger.ReadHistory is nil")
	default:
		return e.ledger.ReadHistory(e.base.height)
	}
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
