package types

import (
	"fmt"

	"marlowe.example/marrow/internal/base/codec"
)

// PermitKind selects the thresholds of a permit (rule 13).
type PermitKind uint8

// The kinds of permit, in the order in which a leader tries them.
const (
	// PermitOrdinary needs a quorum of registered incarnations.
	PermitOrdinary PermitKind = iota
	// PermitMajority needs a quorum, in which registered incarnations hold over half of all stake.
	PermitMajority
	// PermitMassRestart needs Parameters.MassRestartPercent of the stake, and one registered incarnation.
	// The thresholds of PermitMajority also complete it.
	PermitMassRestart
)

func (k PermitKind) String() string { return [...]string{"ordinary", "majority", "mass restart"}[k] }

// Code defines the binary layout.
func (k *PermitKind) Code(c *codec.Coder) {
	if c.Uint8((*uint8)(k)); *k > PermitMassRestart {
		c.Fail(fmt.Errorf("permit kind %d is unknown", uint8(*k)))
		*k = PermitOrdinary
	}
}

// PermitTerms are what an approval signs besides its link. They are zero for an ordinary permit.
type PermitTerms struct {
	Kind PermitKind
	// CandidatesHash covers the unregistered incarnations that may approve.
	CandidatesHash Hash
}

// Code defines the binary layout.
func (t *PermitTerms) Code(c *codec.Coder) {
	if t.Kind.Code(c); t.Kind != PermitOrdinary {
		t.CandidatesHash.Code(c)
	}
}

// BuildApprovalMessage returns the bytes with which a registered incarnation, or a candidate, approves link.
func (t PermitTerms) BuildApprovalMessage(genesisHash Hash, link Link, isCandidate bool) []byte {
	switch {
	case isCandidate:
		return EncodeInDomain("candidate-approval", &genesisHash, &link, &t)
	case t.Kind == PermitOrdinary:
		return link.ApprovalMessage(genesisHash)
	}
	return EncodeInDomain("registered-approval", &genesisHash, &link, &t)
}

// PermitThresholds are those of one era.
type PermitThresholds struct {
	Set *ValidatorSet
	// MassRestartPercent is 0 if mass restarts are disabled.
	MassRestartPercent uint64
}

// GetMajorityStake returns the least registered stake of a majority permit.
func (t PermitThresholds) GetMajorityStake() uint64 { return t.Set.TotalStake()/2 + 1 }

// GetMassRestartStake returns the least stake of a mass-restart permit, if those are enabled.
func (t PermitThresholds) GetMassRestartStake() uint64 {
	total := t.Set.TotalStake()
	return total/100*t.MassRestartPercent + (total%100*t.MassRestartPercent+99)/100
}

// IsPermit reports whether approvals of kind by the given stakes are a permit. The two must not overlap.
func (t PermitThresholds) IsPermit(kind PermitKind, registeredStake, candidateStake uint64) bool {
	switch stake := registeredStake + candidateStake; kind {
	case PermitOrdinary:
		return t.Set.IsQuorum(registeredStake)
	case PermitMajority:
		return t.Set.IsQuorum(stake) && registeredStake >= t.GetMajorityStake()
	default:
		// Safety rests on the thresholds, and not on the kind that a leader has named.
		isMajority := t.IsPermit(PermitMajority, registeredStake, candidateStake)
		return isMajority || t.IsMassRestart(registeredStake, candidateStake)
	}
}

// IsMassRestart is like IsPermit for the thresholds that only PermitMassRestart accepts.
func (t PermitThresholds) IsMassRestart(registeredStake, candidateStake uint64) bool {
	return t.MassRestartPercent > 0 && registeredStake+candidateStake >= t.GetMassRestartStake() && registeredStake > 0
}
