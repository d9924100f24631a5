package fencing

import (
	"time"

	"marlowe.example/marrow/internal/replica/tuning"
)

// CatchUpInput is the state of a process when CatchUp.Advance is called.
type CatchUpInput struct {
	Now          time.Duration
	IsRegistered bool
	// MayBeReplaced says that the key has a second address, and is a quorum alone.
	MayBeReplaced bool
	// Height is the own finalized one. StoredHeight and ProvenHeight, unless zero, name missing blocks that are
	// final: by the own checkpoint or stored proofs, and by a peer's verified proof.
	Height, StoredHeight, ProvenHeight uint64
	// ReadClaims reports whether the validators that have stated at most Height are a quorum, with the own
	// key. It also returns the highest height that any peer has stated.
	ReadClaims func() (isQuorumReached bool, maxHeight uint64)
}

// CatchUp decides when a process has the network's blocks, and may vote and answer (rule 11). No safety rests on it.
type CatchUp struct {
	IsDone bool
	// reachedQuorumAt is valid if hasReachedQuorum.
	hasReachedQuorum bool
	reachedQuorumAt  time.Duration
	// targetHeight stops rising after ClaimTimeout, so that a network that keeps finalizing cannot starve a slow process.
	targetHeight uint64
}

// Advance updates IsDone.
func (c *CatchUp) Advance(in CatchUpInput, values *tuning.Fencing) {
	if in.StoredHeight > 0 || (c.IsDone && !in.IsRegistered && in.ProvenHeight > in.Height+values.MaxLagBlocks) {
		*c = CatchUp{}
	}
	if c.IsDone || in.StoredHeight > 0 {
		return
	}
	if in.MayBeReplaced && in.Now < values.ClaimTimeout {
		return // Only the other instance can show that it has taken over, and its dial takes time.
	}
	isQuorumReached, maxHeight := in.ReadClaims()
	hasHigherClaim := maxHeight > in.Height
	if !c.hasReachedQuorum && isQuorumReached {
		c.hasReachedQuorum, c.reachedQuorumAt = true, in.Now
	}
	if !c.hasReachedQuorum {
		return
	}
	isWaitOver := in.Now-c.reachedQuorumAt >= values.ClaimTimeout
	if !isWaitOver || in.ProvenHeight < c.targetHeight {
		c.targetHeight = in.ProvenHeight
	}
	c.IsDone = in.Height >= c.targetHeight && (!hasHigherClaim || isWaitOver)
}
