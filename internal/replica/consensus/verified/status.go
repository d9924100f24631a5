package verified

import (
	"marlowe.example/marrow/internal/base/assert"
	"marlowe.example/marrow/internal/replica/chain"
	"marlowe.example/marrow/internal/replica/consensus/protocol"
	"marlowe.example/marrow/types"
)

// Status holds a node's own highest proofs (rule 8). The node has executed their blocks.
type Status struct{ content protocol.Status }

// NewStatus returns the status of a node whose tip finality finalizes.
func NewStatus(finality *types.Justification) *Status {
	return &Status{content: protocol.Status{Finality: protocol.Proof{Justification: *finality}}}
}

// Content returns the read-only proofs. Later calls change them, but not a copy.
func (s *Status) Content() *protocol.Status { return &s.content }

// GetHeight returns the finalized height.
func (s *Status) GetHeight() uint64 { return s.content.Finality.Header.Height }

// GetView returns the view that the proofs prove (rule 6).
func (s *Status) GetView() types.View { return s.content.GetView() }

// GetSource returns the proof of the highest justified checkpoint.
func (s *Status) GetSource() *types.Justification {
	if s.content.Certified != nil {
		return &s.content.Certified.Justification
	}
	return &s.content.Finality.Justification
}

// GetSourceRound returns the round of the highest justified checkpoint.
func (s *Status) GetSourceRound() uint64 { return chain.FindSourceRound(s.GetSource()) }

// GetHighestRound returns the highest target round of any certificate or permit(J), or
// the era's anchor.
func (s *Status) GetHighestRound() uint64 {
	if s.content.Permitted != nil {
		return s.content.Permitted.Permit.Link.Target.Round
	}
	return s.GetSourceRound()
}

// IsNewFinality reports whether proof, if valid, finalizes a block above the tip.
func (s *Status) IsNewFinality(proof *protocol.Proof) bool {
	return proof.IsFinal() && proof.Header.Height > s.GetHeight()
}

func (s *Status) hasHigherPermit(proof *protocol.Proof) bool {
	return proof.Permit != nil && !proof.Permit.Link.IsFinalizing() && proof.Permit.Link.Target.Round > s.GetHighestRound()
}

// IsHigher reports whether proof, if valid, would change the status.
func (s *Status) IsHigher(proof *protocol.Proof) bool {
	return s.IsNewFinality(proof) || s.hasHigherPermit(proof) || proof.LastLink().Target.Round > s.GetSourceRound()
}

// AddProof keeps the higher parts of proof, whose block the node has executed.
func (s *Status) AddProof(proof *Proof) {
	assert.That(!s.IsNewFinality(proof.content), "block %d is final, but not the tip", proof.content.Header.Height)
	s.keepHigherParts(proof.content)
}

func (s *Status) keepHigherParts(proof *protocol.Proof) {
	if round := proof.LastLink().Target.Round; round > s.GetSourceRound() {
		if round >= s.GetHighestRound() {
			s.content.Permitted = nil
		}
		s.content.Certified = &protocol.Proof{Justification: proof.Justification}
	}
	if s.hasHigherPermit(proof) {
		s.content.Permitted = proof
	}
	s.dropPastTimeouts()
}

// AddTimeouts keeps timeouts, unless the status proves a later view.
func (s *Status) AddTimeouts(timeouts *Timeouts) {
	if timeouts.content.View >= s.GetView() {
		s.content.TimedOut = timeouts.content
	}
}

// SetFinality moves to a new tip, and keeps the proofs above it for which hasBlock holds.
func (s *Status) SetFinality(finality *types.Justification, hasBlock func(types.Hash) bool) {
	assert.That(finality.Header.Height > s.GetHeight(), "the tip moves from height %d to %d", s.GetHeight(), finality.Header.Height)
	previous := s.content
	s.content = protocol.Status{Finality: protocol.Proof{Justification: *finality}, TimedOut: previous.TimedOut}
	for _, proof := range []*protocol.Proof{previous.Certified, previous.Permitted} {
		if proof != nil && s.IsHigher(proof) && hasBlock(proof.Header.Hash()) {
			s.keepHigherParts(proof)
		}
	}
	s.dropPastTimeouts()
}

func (s *Status) dropPastTimeouts() {
	if s.content.TimedOut != nil && s.content.TimedOut.View+1 < s.GetView() {
		s.content.TimedOut = nil
	}
}
