package ledger

import (
	"errors"
	"fmt"

	"marlowe.example/marrow/types"
)

// ErrNoNewOffender reports an evidence record whose offenders have no deposit left.
var ErrNoNewOffender = errors.New("evidence convicts no new offender")

// applyEvidence takes the deposit of every offender (rules 21 and 22).
func (e *Execution) applyEvidence(evidence []types.Evidence) error {
	if len(evidence) > types.MaxEvidencePerBlock {
		return fmt.Errorf("block has %d evidence records, the limit is %d", len(evidence), types.MaxEvidencePerBlock)
	}
	// Two keys of one deposit are two offenders, so that a leader can select records by key.
	var convicted types.Bitmap
	for evidenceIndex := range evidence {
		hasNewOffender := false
		for offender := range evidence[evidenceIndex].Offenders().All() {
			hasNewOffender = hasNewOffender || (e.base.registry.HasDeposit(offender) && !convicted.Has(offender))
			convicted.Add(offender)
			if e.state.registry.HasDeposit(offender) {
				e.applyPenalty(e.state.registry.FindDepositHolder(offender).Index, uint32(evidenceIndex))
			}
		}
		if !hasNewOffender {
			return fmt.Errorf("record %d: %w", evidenceIndex, ErrNoNewOffender)
		}
	}
	e.evidenceCount = len(evidence)
	return nil
}

func (e *Execution) applyPenalty(offender types.NodeID, evidenceIndex uint32) {
	e.state.registry.editValidator(offender, func(v *Validator) {
		posting := e.creditMember(types.TreasuryMember, offender, v.Deposit())
		posting.Reference = evidenceIndex
		v.Penalty = &Penalty{
			Height: e.state.height, Slot: e.state.slot, Amount: posting.Amount,
			EntryIndex: uint32(len(e.results.Penalties)), EvidenceIndex: evidenceIndex,
		}
		v.Status, v.Bonded, v.Unbonding, v.PayoutHeight, v.ExitHeight = StatusSlashed, 0, nil, 0, e.state.height
		e.results.Penalties = append(e.results.Penalties, posting)
	})
}
