package apitypes

import "marlowe.example/marrow/types"

// DigestStoreKind is where a node keeps the digest that lets a later process continue its incarnation.
type DigestStoreKind string

// The kinds of digest store. All but the first survive a reboot.
const (
	DigestStoreTmpfs      DigestStoreKind = "tmpfs"
	DigestStoreDirectory  DigestStoreKind = "directory"
	DigestStorePostgreSQL DigestStoreKind = "postgresql"
)

// Fencing says which processes may approve blocks. Its ratios are shares of the total stake, from 0 to 1.
type Fencing struct {
	// Standing is empty for a node without stake.
	Standing    string              `json:"standing,omitempty" enum:"registered,confirmed,candidate,standby"`
	Incarnation types.IncarnationID `json:"incarnation,omitzero"`
	// DigestStore is the configured store. While DigestStoreError is set, the process uses tmpfs instead.
	DigestStore      DigestStoreKind `json:"digest_store" enum:"tmpfs,directory,postgresql"`
	DigestStoreError string          `json:"digest_store_error,omitempty"`
	// IsRolledBack says that the disk lacks blocks or signatures that it had stored, so that it is not intact.
	IsRolledBack bool `json:"rolled_back,omitzero"`
	// LacksPartner says that the key is a failover pair, whose other host is not connected. A mass restart needs both.
	LacksPartner bool `json:"lacks_partner,omitzero"`
	// ConfirmationCode is the argument of "marrow confirm-intact", while a confirmation of this process can end a wait.
	ConfirmationCode string `json:"confirmation_code,omitempty"`

	// RegisteredStakeRatio has a connected process that is registered or confirmed, and CandidateStakeRatio only a
	// candidate.
	RegisteredStakeRatio float64 `json:"registered_stake_ratio"`
	CandidateStakeRatio  float64 `json:"candidate_stake_ratio"`
	// PersistentStakeRatio has registered with a persistent digest store, whether or not it is connected.
	PersistentStakeRatio float64 `json:"persistent_stake_ratio"`
	// Wait is set while a quorum is connected, but too little of it is registered.
	Wait *FencingWait `json:"wait,omitempty"`
}

// FencingWait has the remedies of a network that waits for registered stake. Either suffices.
type FencingWait struct {
	// Majority needs confirmations. The return of a registered incarnation counts as one.
	Majority Remedy `json:"majority"`
	// MassRestart needs validators to connect. It is omitted if governance has disabled mass restarts.
	MassRestart *Remedy `json:"mass_restart,omitempty"`
	// NeedsFirstConfirmation says that MassRestart also needs one confirmation, on any validator.
	NeedsFirstConfirmation bool `json:"needs_first_confirmation,omitzero"`
}

// Remedy names the stake that one kind of permit lacks.
type Remedy struct {
	MissingStakeRatio float64 `json:"missing_stake_ratio"`
	// Validators are the fewest that supply that stake, largest first. AlternativeCount smaller ones can replace them.
	Validators       []MissingValidator `json:"validators,omitempty"`
	AlternativeCount int                `json:"alternative_count,omitzero"`
	// Indexes are those of Validators, which the API describes.
	Indexes []types.NodeID `json:"-"`
}
