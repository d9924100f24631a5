package enforcer

import (
	"slices"

	"marlowe.example/marrow/internal/ledger"
	"marlowe.example/marrow/internal/replica/wire"
	"marlowe.example/marrow/internal/storage/voteindex"
	"marlowe.example/marrow/types"
)

// SelectForBlock returns the evidence and the stray votes for a child of the
// block whose registry is parent.
func (e *Enforcer) SelectForBlock(parent *ledger.Registry) ([]types.Evidence, []types.Aggregate) {
	evidence, _ := e.selectEvidence(parent, types.MaxEvidencePerBlock)
	return evidence, e.selectStrayVotes(parent)
}

// selectEvidence returns up to limit pooled records that are valid after
// registry, and the keys that they convict.
func (e *Enforcer) selectEvidence(registry *ledger.Registry, limit int) ([]types.Evidence, types.Bitmap) {
	verifiable := slices.DeleteFunc(slices.Clone(e.pending.Evidence), func(record types.Evidence) bool {
		return !areRegistered(registry, record.First.Signers) || !areRegistered(registry, record.Second.Signers)
	})
	return voteindex.SelectEvidence(verifiable, registry.HasDeposit, limit)
}

// AllowBlock reports whether rule 21 lets the validator approve a new block. If
// not, it sends the evidence to leader. The source's block, proposed again, is
// always allowed: it may be the only block that the quorum can finalize.
func (e *Enforcer) AllowBlock(block *types.Block, result *ledger.Result, leader types.NodeID) bool {
	e.proposedHeight = max(e.proposedHeight, block.Header.Height)
	isAllowed := e.checkOmissions(block, result, leader)
	if isAllowed {
		e.approvals.addBlock(block.Header.Height, result)
	}
	return isAllowed
}

// checkOmissions reports whether block has all evidence that is due.
func (e *Enforcer) checkOmissions(block *types.Block, result *ledger.Result, leader types.NodeID) bool {
	if len(e.pending.Offenders) == 0 || block.Header.View < e.view {
		return true
	}
	now, hasCapacity := e.ctx.Elapsed(), len(block.Votes.Evidence) < types.MaxEvidencePerBlock
	_, unpenalized := e.selectEvidence(result.Registry, len(e.pending.Evidence))
	var omitted types.Bitmap
	for key := range e.pending.Offenders.All() {
		switch held := e.holdings[key]; {
		case result.PaidOut.Has(key), hasCapacity && unpenalized.Has(key) && now-held.heldSince >= overdueSlots*e.ctx.Slot:
			omitted.Add(key)
			held.spreadAt = now
		case !hasCapacity || !unpenalized.Has(key):
			// The leader did all that it could, so the other validators need no copy yet.
			held.spreadAt = max(held.spreadAt, now+overdueSlots*e.ctx.Slot)
		}
	}
	if len(omitted) > 0 && !e.hasRefused {
		e.hasRefused = true
		e.ctx.Logger.Warn("withholding approval from a block that omits evidence", "height", block.Header.Height, "leader", leader, "offender_count", omitted.Count())
		payload, _ := e.encodeRecords(omitted)
		e.peers.SendTo(leader, wire.KindEvidence, payload)
	}
	return len(omitted) == 0
}
