package node

import (
	"time"

	"marlowe.example/marrow/types"
)

const (
	// maxLagBlocks covers the delay with which blocks reach a healthy node.
	maxLagBlocks = 2
	// confirmationSlots is the lifetime of a confirmation, which the loop renews twice per slot.
	confirmationSlots = 2
)

// lagMonitor compares the node's finalized height with those that the validators claim. It
// weighs the claims by stake, so that less than a third cannot make the node refuse reads.
type lagMonitor struct {
	// updatedAt is the time of the last update, and resumedAt that of the first after a pause of the process.
	updatedAt, resumedAt time.Time
}

// heightClaim is the finalized height that a validator has stated.
type heightClaim struct {
	height, stake uint64
	// isComplete is that of peers.HeightClaim. Without it, height is only a lower bound.
	isComplete bool
}

// raiseClaims applies a finality proof of provenHeight. It outweighs lower stated heights, which can be old on a slow link.
func raiseClaims(claims []heightClaim, provenHeight uint64) []heightClaim {
	for index := range claims {
		claims[index].height = max(claims[index].height, provenHeight)
	}
	return claims
}

// assessClaims returns the fields IsBehind and ConfirmedUntil of the status.
func (m *lagMonitor) assessClaims(
	now time.Time, slot time.Duration, ownHeight uint64, set *types.ValidatorSet, claims []heightClaim,
) (isBehind bool, confirmedUntil time.Time) {
	lifetime := confirmationSlots * slot
	if now.Sub(m.updatedAt) > lifetime {
		m.resumedAt = now
	}
	m.updatedAt = now
	var aheadStake, confirmingStake uint64
	for _, claim := range claims {
		if claim.height > ownHeight+maxLagBlocks {
			aheadStake += claim.stake
		} else if claim.isComplete && claim.height <= ownHeight {
			confirmingStake += claim.stake
		}
	}
	// Just after a pause, the claims are from before it.
	if set.ExceedsThird(confirmingStake) && now.Sub(m.resumedAt) >= slot {
		confirmedUntil = now.Add(lifetime)
	}
	return set.ReachesThird(aheadStake), confirmedUntil
}
