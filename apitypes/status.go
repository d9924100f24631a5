package apitypes

import (
	"time"

	"marlowe.example/marrow/types"
)

// State is a node's role at this moment.
type State string

// The node states.
const (
	StateRecovering State = "recovering"
	StateActive     State = "active"
	StateStandby    State = "standby"
	StateObserver   State = "observer"
	StateHalted     State = "halted"
)

// AtBlock names the finalized block whose state answered a read.
type AtBlock struct {
	Height    uint64    `json:"height"`
	BlockTime time.Time `json:"block_time"`
	// IsDisputed means that the answer rests on a block at or above a fork, and may differ on the other branch.
	IsDisputed bool `json:"disputed,omitzero"`
}

// GetAnswerHeight returns the height of the highest block that the answer rests on.
func (a AtBlock) GetAnswerHeight() uint64 { return a.Height }

// MissingValidator is a validator that finality or recovery waits for.
type MissingValidator struct {
	Index  types.NodeID `json:"index"`
	Member string       `json:"member"`
	Stake  string       `json:"stake"`
	// StakeRatio is the share of the total stake, from 0 to 1.
	StakeRatio float64 `json:"stake_ratio"`
}

// FinalizedBlock identifies a node's highest finalized block.
type FinalizedBlock struct {
	Height uint64 `json:"height"`
	// Round is the round of the finalized checkpoint.
	Round     uint64     `json:"round"`
	Hash      types.Hash `json:"hash"`
	Slot      uint64     `json:"slot"`
	Era       uint64     `json:"era"`
	BlockTime time.Time  `json:"block_time"`
}

// ReplicaStatus is the part of Status that consensus and the host report.
type ReplicaStatus struct {
	Measurements
	State State `json:"state" enum:"recovering,active,standby,observer,halted"`
	// HasSynced says that a recovering node holds every block that a quorum knew after its start.
	HasSynced bool `json:"-"`
	// IsBehind says that a third of the stake has finalized several later blocks. In a Status, it is
	// also set if the last block is old.
	IsBehind bool `json:"behind,omitzero"`
	// WaitingReason says why finality or recovery waits. It is empty if nothing does.
	WaitingReason string `json:"waiting_reason"`
	// MissingIndexes are the validators that finality or recovery waits for, by descending stake.
	MissingIndexes []types.NodeID `json:"-"`
	// IndexesWithoutIDs are the validators whose missing IDs payments wait for, by descending stake.
	IndexesWithoutIDs []types.NodeID `json:"-"`
	// MemberWithoutKeeper, unless empty, has pending transactions whose IDs no keeper attests.
	MemberWithoutKeeper string `json:"-"`
	// HasWrongValidatorKey is set if the node has a validator's transport key, but not its vote key.
	HasWrongValidatorKey bool `json:"-"`
	// ArePeersMissingBodies says that the peers have refused the body of the highest block that the node lacks.
	ArePeersMissingBodies bool `json:"-"`
	// CheckpointError, unless empty, is the failure of the last update of the trusted checkpoint.
	CheckpointError string `json:"-"`
	// MayHaveLowerFork says that a halted node still waits for its peers' proofs of a fork below DisputedHeight.
	MayHaveLowerFork bool `json:"-"`
	// DisputedHeight is the first height that a fork disputes, or 0 if the node has not halted.
	DisputedHeight uint64 `json:"disputed_height,omitzero"`
	// Fencing is nil before protocol version 5.
	Fencing *Fencing `json:"fencing,omitempty"`
	// NodeID is nil until the ledger lists the node's transport key.
	NodeID *types.NodeID `json:"node_id,omitempty"`
	View   types.View    `json:"view,string"`
	Leader types.NodeID  `json:"leader"`

	PeerCount int `json:"peer_count"`
	// ConnectedStakeRatio is the share of stake, from 0 to 1, of this node and its connected peers.
	// Without a full mesh, it includes the validators that vote, or an estimate of those that it could reach.
	ConnectedStakeRatio float64 `json:"connected_stake_ratio"`
	// IsWideArea says that a quorum needs validators at other sites, and IsIsolated that none of those answers.
	IsWideArea bool `json:"wide_area,omitzero"`
	IsIsolated bool `json:"isolated,omitzero"`
	// PeerHeight is the highest finalized height that a peer claims.
	PeerHeight uint64 `json:"peer_height"`
	// MissedVoteCount counts, since the process started, the finalized blocks that recorded no vote of this validator.
	MissedVoteCount uint64 `json:"missed_vote_count"`
	// ViewTimeoutCount counts the views that timed out since the process started.
	ViewTimeoutCount uint64 `json:"view_timeout_count"`
	// DuplicatedStakeRatio is the share of stake, from 0 to 1, whose key runs in more than one instance.
	DuplicatedStakeRatio float64 `json:"duplicated_stake_ratio"`
	// ClockOffsetSeconds is the local clock minus the network's.
	ClockOffsetSeconds float64 `json:"clock_offset_seconds"`
	// DiskAvailableBytes and DiskTotalBytes describe the file system of the data directory.
	DiskAvailableBytes uint64 `json:"disk_available_bytes"`
	DiskTotalBytes     uint64 `json:"disk_total_bytes"`

	PeerBytesReceived       uint64 `json:"peer_bytes_received"`
	PeerBytesSent           uint64 `json:"peer_bytes_sent"`
	MempoolTransactionCount int    `json:"mempool_transaction_count"`
	PendingEvidenceCount    int    `json:"pending_evidence_count"`
}

// Status is the response of GET /v1/status.
type Status struct {
	ReplicaStatus
	HistoryStatus
	Diagnosis
	Finalized FinalizedBlock `json:"finalized"`
	// MissingValidators describes the largest 20 of the MissingValidatorCount validators that the node waits for.
	MissingValidators     []MissingValidator `json:"missing_validators,omitempty"`
	MissingValidatorCount int                `json:"missing_validator_count,omitzero"`
	// IsReady is the verdict of /readyz.
	IsReady           bool `json:"ready"`
	IsHistoryComplete bool `json:"history_complete"`
	// PendingTransferCount counts the IDs accepted by this node that have no final status.
	PendingTransferCount int        `json:"pending_transfer_count"`
	GenesisHash          types.Hash `json:"genesis_hash"`
	SlotMilliseconds     int64      `json:"slot_ms"`
	// MinClientVersion is the protocol version that a client needs to verify the next block's outcomes.
	MinClientVersion types.ProtocolVersion `json:"min_client_version"`
	// Time is the node's wall clock.
	Time    time.Time `json:"time"`
	Version string    `json:"version"`
}
