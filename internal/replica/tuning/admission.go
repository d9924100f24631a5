package tuning

import "time"

// Admission tunes the limit on the transactions that are pending at their ingress node.
// mempool.Quota states the control law.
type Admission struct {
	// MaxPendingBytes is the limit while nothing shows congestion. It takes a large payment file at once.
	MaxPendingBytes int
	// That limit grows with the delivered rate, up to MaxGrownPendingBytes.
	MaxGrownPendingBytes int
	// ReserveBytes can be pending in any congestion short of an overload, so that a view change
	// causes no refusal. In a large network, the reserves of all validators together fill one block.
	ReserveBytes int
	// MaxOperationBytes is the separate limit on pending operations.
	MaxOperationBytes int
	// A block leaves a backlog if the transactions that had waited for OverdueDelay at its seal
	// exceed MinBacklogBytes, and an eighth of what was pending.
	OverdueDelay    time.Duration
	MinBacklogBytes int
	// A block is late if its finality follows its seal by MaxExcessDelay more than without overload.
	MaxExcessDelay time.Duration
	// The node is behind once the last block is MaxTipAge old, or a batch has waited
	// for its signature checks for MaxBusyDuration.
	MaxTipAge, MaxBusyDuration time.Duration
	// Forwarding is behind once transactions have waited for its window throughout MaxBlockedDuration.
	MaxBlockedDuration time.Duration
	// An overload ends after OverloadBlocks without a backlog, and earlier if nothing is refused.
	OverloadBlocks int
	// The refusals and the backlog of a stall of StallDuration say nothing about capacity.
	StallDuration time.Duration
	// SaturatedDuration is for how long after a refusal the node counts as saturated.
	SaturatedDuration time.Duration
}

func newAdmission(slot time.Duration) Admission {
	return Admission{
		MaxPendingBytes:      32 << 20,
		MaxGrownPendingBytes: 192 << 20,
		ReserveBytes:         256 << 10,
		MaxOperationBytes:    2 << 20,
		OverdueDelay:         slot / 2,
		MinBacklogBytes:      2 << 10,
		MaxExcessDelay:       slot / 8,
		MaxTipAge:            slot * 5 / 4,
		MaxBusyDuration:      slot / 8,
		MaxBlockedDuration:   slot / 4,
		OverloadBlocks:       7,
		StallDuration:        3 * slot,
		SaturatedDuration:    4 * slot,
	}
}
