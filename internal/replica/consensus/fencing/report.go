package fencing

import "marlowe.example/marrow/types"

// Standing is how a process takes part in permits.
type Standing string

// The standings.
const (
	// StandingNone is that of an observer, and of any process under rules without incarnations.
	StandingNone Standing = ""
	// StandingRegistered means that the ledger lists the process's incarnation.
	StandingRegistered Standing = "registered"
	// StandingConfirmed means that the process counts as registered, or needs no partner, by its operator's statement.
	StandingConfirmed Standing = "confirmed"
	// StandingCandidate means that the process approves only proposals that list it, and requests its registration.
	StandingCandidate Standing = "candidate"
	// StandingStandby means that another instance of the key signs.
	StandingStandby Standing = "standby"
)

// Report describes the process's incarnation, and what it knows of the others. Stakes are those of the current era.
type Report struct {
	Standing    Standing
	Incarnation types.Incarnation
	// StoreError is the last failure of the configured persistent store while the process runs without it, or "".
	StoreError string
	// LacksPartner says that the key is a pair, and that the process approves no mass restart until it reaches the other host.
	LacksPartner bool
	// IsRolledBack says that the disk is known to lack blocks or signatures that it had stored.
	IsRolledBack bool

	// RegisteredStake has a connected process that is registered or confirmed, and CandidateStake only a candidate.
	// Both include this process.
	RegisteredStake, CandidateStake uint64
	// PersistentStake has registered an incarnation with a persistent store, whether or not it is connected.
	PersistentStake uint64
	// Wait is nil unless a quorum is connected, and can complete no kind of permit.
	Wait *Wait
}

// Wait says what a network without a possible permit needs. Either remedy suffices. The lists descend by stake.
type Wait struct {
	// Absent are the validators that have no connected registered, confirmed or candidate process.
	Absent []types.NodeID
	// Candidates are the validators whose operators can confirm a connected process.
	Candidates []types.NodeID
	// MissingRegisteredStake must be confirmed, or return with its registered incarnation, for a majority permit.
	MissingRegisteredStake uint64
	// CanMassRestart is false if governance has disabled mass restarts. Otherwise such a permit lacks
	// MissingMassRestartStake from Absent or from HalfPairs, and a registered signer if NeedsFirstConfirmation.
	CanMassRestart, NeedsFirstConfirmation bool
	MissingMassRestartStake                uint64
	// HalfPairs are connected, and count for a mass restart once their other host returns or their operator confirms.
	HalfPairs []types.NodeID
}
