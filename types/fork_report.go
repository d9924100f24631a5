package types

import (
	"errors"
	"fmt"
	"slices"

	"marlowe.example/marrow/internal/base/crypto/bls"
)

// MaxForkReportEvidence bounds a fork report's evidence: one record for each of
// the two finalizing certificates of each branch.
const MaxForkReportEvidence = 4

// MaxConflictDistance is the largest difference in height between the finalized
// blocks of two proofs whose ancestors can show a conflict.
const MaxConflictDistance = MaxProofAncestors + 1

// ForkReport proves that one validator set finalized two blocks that are not on one
// chain, and names the validators that made it possible (claim 3).
type ForkReport struct {
	DocumentHeader
	Era uint64 `json:"era"`
	// Height is that of the lower of the blocks that Branches prove.
	Height uint64 `json:"height"`
	// LacksCommonParent is set unless Branches prove two children of one block.
	LacksCommonParent bool `json:"lacks_common_parent,omitzero"`
	// LacksEvidence is set if Evidence is empty.
	LacksEvidence bool `json:"lacks_evidence,omitzero"`
	// Offenders signed both halves of a record in Evidence, or with LacksEvidence
	// the finalizing certificates of both Branches.
	Offenders []NodeID `json:"offenders"`
	// OffenderStake and TotalStake are decimal amounts, by the weights of Era.
	OffenderStake string     `json:"offender_stake"`
	TotalStake    string     `json:"total_stake"`
	Evidence      []Evidence `json:"evidence"`
	// Branches are the two conflicting finality proofs.
	Branches []FinalityProof `json:"branches"`
	// StepBranch is set if the second branch has only the Header and the Votes of a ProofStep.
	StepBranch *StepBranch `json:"step_branch,omitzero"`
	// ProofsOfPossession are those of the validators in ListSigners that were
	// registered after genesis, as in a KeysProof.
	ProofsOfPossession []bls.Signature `json:"proofs_of_possession,omitempty"`
	// Eras, and then Steps, lead from genesis to the set of Era.
	Eras  []EraProof  `json:"eras,omitempty"`
	Steps []ProofStep `json:"steps,omitempty"`
}

// StepBranch is what the step in a fork report needs besides its header and votes (claim 4).
type StepBranch struct {
	// FromEra is that of the set under which the step verifies.
	FromEra uint64 `json:"from_era"`
	// Keys are those of the signers outside that set, who are not named as offenders.
	Keys []AddedKey `json:"keys,omitempty"`
}

// listFinalizingSigners returns the signers of the last certificate of each branch.
func (r *ForkReport) listFinalizingSigners() (first, second Bitmap) {
	getSigners := func(branch *FinalityProof) Bitmap { return branch.Certificates[len(branch.Certificates)-1].Signers }
	var added Bitmap
	if r.StepBranch != nil {
		for _, key := range r.StepBranch.Keys {
			added.Add(min(key.Index, MaxValidators))
		}
	}
	return getSigners(&r.Branches[0]), getSigners(&r.Branches[1]).Subtract(added)
}

// OmitSetProofs returns a copy without what a node can prove from its own history.
func (r *ForkReport) OmitSetProofs() *ForkReport {
	short := *r
	short.Eras, short.Steps, short.ProofsOfPossession = nil, nil, nil
	return &short
}

// ListSigners returns the signers of the aggregates from which Offenders follow.
func (r *ForkReport) ListSigners() (signers Bitmap) {
	for index := range r.Evidence {
		signers = signers.Union(r.Evidence[index].ListSigners())
	}
	if r.LacksEvidence {
		return Bitmap.Union(r.listFinalizingSigners())
	}
	return signers
}

// ConflictsWith reports whether the headers alone show that no valid chain has both
// blocks.
func (h *Header) ConflictsWith(other *Header) bool {
	isChildOfAnother := func(child, parent *Header) bool {
		return child.Height == parent.Height+1 && child.ParentHash != parent.Hash()
	}
	return CheckSameChain(h, other) != nil || isChildOfAnother(h, other) || isChildOfAnother(other, h)
}

// ConflictsWith reports whether the finalized blocks conflict, or the proven blocks
// do at equal or adjacent heights.
func (p *FinalityProof) ConflictsWith(other *FinalityProof) bool {
	first, second := p.ProvenHeader(), other.ProvenHeader()
	areAdjacent := max(first.Height, second.Height)-min(first.Height, second.Height) <= 1
	return (areAdjacent && first.ConflictsWith(second)) || p.Header.ConflictsWith(&other.Header)
}

// FindDisputedHeight returns the lowest height at which the branches may differ.
// A nil report excludes no height.
func (r *ForkReport) FindDisputedHeight() uint64 {
	if r == nil || r.LacksCommonParent {
		return 1
	}
	return r.Height
}

// Summarize sets the fields from Era to TotalStake from Branches and Evidence,
// by the weights of set, and drops evidence that adds no offender. It checks no
// signature, and fails if the branches are no fork or the offenders hold less
// than a third of the stake.
func (r *ForkReport) Summarize(genesis *Genesis, set *ValidatorSet) error {
	if len(r.Branches) != 2 || len(r.Evidence) > MaxForkReportEvidence {
		return fmt.Errorf("fork report has %d branches and %d evidence records, expected 2 and at most %d", len(r.Branches), len(r.Evidence), MaxForkReportEvidence)
	}
	first, second := &r.Branches[0], &r.Branches[1]
	if !first.IsFinal() || !second.IsFinal() || !first.ConflictsWith(second) {
		return errors.New("branches do not finalize two conflicting blocks")
	}
	offenders := uniteOffenders(r.Evidence)
	for index := len(r.Evidence) - 1; index >= 0; index-- {
		if others := slices.Concat(r.Evidence[:index], r.Evidence[index+1:]); slices.Equal(uniteOffenders(others), offenders) {
			r.Evidence = others
		}
	}
	if r.LacksEvidence = len(r.Evidence) == 0; r.LacksEvidence {
		r.Evidence = []Evidence{}
		offenders = Bitmap.Intersect(r.listFinalizingSigners())
	}
	stake := set.SumStake(offenders)
	if !set.ReachesThird(stake) {
		return fmt.Errorf("offenders hold stake %d of %d, which is less than one third", stake, set.TotalStake())
	}
	left, right := first.ProvenHeader(), second.ProvenHeader()
	r.Era, r.Height = set.Era(), min(left.Height, right.Height)
	r.LacksCommonParent = left.Height != right.Height || left.ParentHash != right.ParentHash
	r.Offenders = slices.Collect(offenders.All())
	r.OffenderStake, r.TotalStake = FormatAmount(stake, genesis.Decimals), FormatAmount(set.TotalStake(), genesis.Decimals)
	return nil
}

func uniteOffenders(evidence []Evidence) (offenders Bitmap) {
	for index := range evidence {
		offenders = offenders.Union(evidence[index].Offenders())
	}
	return offenders
}
