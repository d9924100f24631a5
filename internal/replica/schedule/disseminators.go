package schedule

import (
	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/types"
)

const (
	// TermBlocks is for how many blocks the same validators may disseminate batches.
	TermBlocks = 32
	// MaxDisseminators is twice what the highest load uses, so that failed ones have replacements.
	MaxDisseminators = 32
)

// Term numbers the intervals of TermBlocks heights.
type Term uint64

// FindTerm returns the term of a finalized height.
func FindTerm(height uint64) Term { return Term(height / TermBlocks) }

// Code defines the binary layout.
func (t *Term) Code(c *codec.Coder) { c.Uint64((*uint64)(t)) }

// DrawDisseminators returns distinct validators in their order of preference. They are
// drawn by stake, so that many small faulty validators cannot displace the correct ones.
func (s *Schedule) DrawDisseminators(term Term) []types.NodeID {
	return DrawByStake(s.Set, types.HashInDomain("disseminators", &s.drawSeed, &term), MaxDisseminators, nil)
}
