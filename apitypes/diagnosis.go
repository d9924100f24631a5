package apitypes

// WarningCode names a condition that delays payments.
type WarningCode string

// The warning codes.
const (
	WarningSlowPayments     WarningCode = "slow_payments"
	WarningSlowDisk         WarningCode = "slow_disk"
	WarningFullLink         WarningCode = "full_link"
	WarningLateStake        WarningCode = "late_stake"
	WarningRefusingPayments WarningCode = "refusing_payments"
	// WarningWrongValidatorKey means that a validator's node lacks its registered vote key.
	WarningWrongValidatorKey WarningCode = "wrong_validator_key"
	// WarningWaitingForRegisteredStake means that a quorum is connected, but too little of it is registered.
	WarningWaitingForRegisteredStake WarningCode = "waiting_for_registered_stake"
	// WarningDigestStoreFailing means that a validator uses tmpfs in place of its persistent digest store.
	WarningDigestStoreFailing WarningCode = "digest_store_failing"
	// WarningCheckpointNotSaved means that the node cannot update its trusted checkpoint, which protects a later restore.
	WarningCheckpointNotSaved WarningCode = "checkpoint_not_saved"
	// WarningWaitingForIDs means that no keeper attests the IDs of pending transactions. In protocol version 4, it
	// means that blocks are empty, because the quorum needs validators that lack old IDs.
	WarningWaitingForIDs WarningCode = "waiting_for_ids"
)

// Warning is a condition that an operator should act on.
type Warning struct {
	Code   WarningCode `json:"code"`
	Detail string      `json:"detail"`
}

// BlockTiming says where the time went between the end of a slot and the finality of its block.
type BlockTiming struct {
	// BlockCount is the number of recent blocks behind the means and maxima. It includes an overdue block.
	BlockCount  int           `json:"block_count"`
	MeanSeconds float64       `json:"mean_seconds"`
	MaxSeconds  float64       `json:"max_seconds"`
	Phases      []PhaseTiming `json:"phases,omitempty"`
	// TotalBlockCount is the number of blocks behind each TotalSeconds.
	TotalBlockCount uint64 `json:"total_block_count"`
	// LateStakeRatio is the share of the stake that was late, as the median of the blocks weighted by their time.
	LateStakeRatio float64 `json:"late_stake_ratio"`
}

// PhaseTiming is the time that blocks have waited for one thing.
type PhaseTiming struct {
	Phase       string  `json:"phase"`
	MeanSeconds float64 `json:"mean_seconds"`
	MaxSeconds  float64 `json:"max_seconds"`
	// TotalSeconds is since the process started.
	TotalSeconds float64 `json:"total_seconds"`
}

// Lateness counts the recent blocks for which a validator was late.
type Lateness struct {
	// LateBlockCount blocks lack its vote, or were overdue while it answered late or not at all.
	LateBlockCount int `json:"late_block_count"`
	// FailedViewCount blocks followed a view that it led and that ended without finality.
	FailedViewCount int `json:"failed_view_count"`
}

// LateValidator is a validator that was late for recent blocks.
type LateValidator struct {
	MissingValidator
	Lateness
}

// LinkStatus describes the recent traffic with peers.
type LinkStatus struct {
	// QueueingSeconds is the excess of the round trips to most peers over their minimum.
	QueueingSeconds float64 `json:"queueing_seconds"`
	// SentBytesPerSecond omits retransmissions. RetransmittedRatio is their share of all sent bytes.
	SentBytesPerSecond float64 `json:"sent_bytes_per_second"`
	RetransmittedRatio float64 `json:"retransmitted_ratio"`
}

// SyncProgress describes how a node catches up.
type SyncProgress struct {
	TargetHeight uint64 `json:"target_height"`
	// SnapshotHeight is 0 unless the node fetches a snapshot.
	SnapshotHeight     uint64 `json:"snapshot_height,omitzero"`
	SnapshotChunkCount int    `json:"snapshot_chunk_count,omitzero"`
	FetchedChunkCount  int    `json:"fetched_chunk_count,omitzero"`
}

// Measurements is the part of ReplicaStatus from which a Diagnosis follows.
type Measurements struct {
	BlockTiming BlockTiming `json:"block_timing"`
	Link        LinkStatus  `json:"link"`
	// Sync is nil unless the node is catching up.
	Sync *SyncProgress `json:"sync,omitempty"`
	// LatenessByIndex has the zero value for a validator that was not late.
	LatenessByIndex []Lateness `json:"-"`
}

// Diagnosis is the part of Status that says why payments are slow or refused.
type Diagnosis struct {
	// NotReadyReason says what an unready node waits for, with its progress.
	NotReadyReason string    `json:"not_ready_reason,omitzero"`
	Warnings       []Warning `json:"warnings,omitempty"`
	// LateValidators describes 20 of the LateValidatorCount validators, by descending product of stake and lateness.
	LateValidators     []LateValidator `json:"late_validators,omitempty"`
	LateValidatorCount int             `json:"late_validator_count,omitzero"`
}
