package consensus

import (
	"fmt"
	"slices"

	"marlowe.example/marrow/internal/chain"
	"marlowe.example/marrow/internal/codec"
	"marlowe.example/marrow/internal/wire"
	"marlowe.example/marrow/types"
)

// restoreStatus loads the stored proofs with their blocks, and reports whether
// the disk still had all of them.
func (e *Engine) restoreStatus(encoded []byte) (bool, error) {
	if len(encoded) == 0 {
		return false, nil
	}
	var stored storedProofs
	if err := codec.Decode(encoded, &stored); err != nil {
		return false, fmt.Errorf("decode the stored proofs: %w", err)
	}
	isComplete := stored.Finality.Header.Height <= e.status.Finality.Header.Height
	era := e.Chain.Registry().Set.Era()
	for _, proof := range append(stored.lost, &stored.Finality, stored.Certified, stored.Permitted) {
		if proof == nil || !e.isHigher(proof) {
			continue
		}
		// Finality above the tip means that the block store lost it.
		if e.isNewFinality(proof) || proof.Header.Era() != era || !e.Chain.LoadStored(proof.Header.Hash()) {
			isComplete, e.lostProofs = false, append(e.lostProofs, proof)
			continue
		}
		e.recordProof(proof)
	}
	e.lostProofs = e.lostProofs[max(len(e.lostProofs)-maxLostProofs, 0):]
	if stored.TimedOut != nil && stored.TimedOut.View.Era() == era {
		e.status.TimedOut = stored.TimedOut
	}
	return isComplete, nil
}

// adoptLostProofs restores each proof whose block is held again. This may be its only
// reachable copy, and the vote watermark can forbid the votes that would rebuild it.
func (e *Engine) adoptLostProofs() {
	e.lostProofs = slices.DeleteFunc(e.lostProofs, func(proof *Proof) bool { return !e.isHigher(proof) })
	for _, proof := range e.lostProofs {
		if e.Chain.IsHeld(proof.Header.Hash()) && !slices.ContainsFunc(e.adoptions, func(a *adoption) bool { return a.proof == proof }) {
			self, _ := e.Peers.Self()
			e.adopt(&adoption{peer: wire.Peer{Node: self}, proof: proof, isVerifying: true, isVerified: true})
		}
	}
}

// getSource returns the proof of the highest justified checkpoint.
func (e *Engine) getSource() *types.Justification {
	if e.status.Certified != nil {
		return &e.status.Certified.Justification
	}
	return &e.status.Finality.Justification
}

func (e *Engine) getSourceRound() uint64 { return chain.FindSourceRound(e.getSource()) }

// getHighestRound returns the highest target round of any certificate or
// permit(J), or the era's anchor.
func (e *Engine) getHighestRound() uint64 {
	if e.status.Permitted != nil {
		return e.status.Permitted.Permit.Link.Target.Round
	}
	return e.getSourceRound()
}

func (e *Engine) isNewFinality(proof *Proof) bool {
	return proof.IsFinal() && proof.Header.Height > e.status.Finality.Header.Height
}

func (e *Engine) hasHigherPermit(proof *Proof) bool {
	return proof.Permit != nil && !proof.Permit.Link.IsFinalizing() && proof.Permit.Link.Target.Round > e.getHighestRound()
}

// isHigher reports whether proof, if valid, would change the own status.
func (e *Engine) isHigher(proof *Proof) bool {
	return e.isNewFinality(proof) || e.hasHigherPermit(proof) || proof.LastLink().Target.Round > e.getSourceRound()
}

// recordProof keeps the higher parts of a verified proof whose block is held.
func (e *Engine) recordProof(proof *Proof) {
	if round := proof.LastLink().Target.Round; round > e.getSourceRound() {
		if round >= e.getHighestRound() {
			e.status.Permitted = nil
		}
		e.status.Certified = &Proof{Justification: proof.Justification}
	}
	if e.hasHigherPermit(proof) {
		e.status.Permitted = proof
	}
}

// refreshStatus follows the chain's tip, drops superseded proofs, and enters
// the view that the rest prove (rule 6).
func (e *Engine) refreshStatus() {
	if finality := e.Chain.Finality(); e.current == nil || finality.Header.Height != e.status.Finality.Header.Height {
		previous := e.status
		e.status = Status{Finality: Proof{Justification: *finality}, TimedOut: previous.TimedOut}
		for _, proof := range []*Proof{&previous.Finality, previous.Certified, previous.Permitted} {
			if proof != nil && e.isHigher(proof) && e.Chain.IsHeld(proof.Header.Hash()) {
				e.recordProof(proof)
			}
		}
		e.finalizedAt = e.ctx.Elapsed()
		if node, isListed := e.Chain.Registry().FindNodeByKey(e.TransportKey.PublicKey()); isListed {
			e.Peers.SetSelf(node.ID)
		}
		e.Peers.SetFinalized(finality.Header.Height, e.Chain.Registry().Set)
	}
	e.updateSlotTimer()
	view := e.status.GetView()
	if e.status.TimedOut != nil && e.status.TimedOut.View+1 < view {
		e.status.TimedOut = nil
	}
	if e.current == nil || view > e.current.View {
		e.enterView(view)
	}
}
