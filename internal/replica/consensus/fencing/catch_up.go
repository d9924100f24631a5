package fencing

import (
	"cmp"
	"time"

	"marlowe.example/marrow/internal/replica/tuning"
	"marlowe.example/marrow/types"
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
	// View is the current one. FollowsTimeouts says that a quorum has timed out the one before.
	View            types.View
	FollowsTimeouts bool
	ReadClaims      func() Claims
}

// Claims describe the heights that the peers have stated.
type Claims struct {
	// Stake is that of the validators that have stated at most the own height, with the own key. EstimatedStake
	// adds an estimate for those that the process does not observe.
	Stake, EstimatedStake uint64
	// EstimatedAheadStake is that estimate for the validators that have stated over MaxLagBlocks more.
	EstimatedAheadStake uint64
	Set                 *types.ValidatorSet
	// MaxHeight is the highest one of any peer.
	MaxHeight uint64
}

// IsQuorumLikely needs only half of the stake from an estimate. Without restores, the validators that lack the
// network's blocks hold at most a third, so the estimate can err by a sixth in either direction.
func (c Claims) IsQuorumLikely() bool {
	return c.Set.IsQuorum(c.Stake) || (c.EstimatedStake > c.Stake && c.EstimatedStake > c.Set.TotalStake()/2)
}

// CatchUp decides when a process has the network's blocks, and may vote and answer (rule 11). No safety rests on it.
type CatchUp struct {
	IsDone bool
	// reachedQuorumAt is valid if hasReachedQuorum.
	hasReachedQuorum bool
	reachedQuorumAt  time.Duration
	// thirdReachedView, unless zero, is the view in which an estimate has first exceeded a third.
	thirdReachedView types.View
	// targetHeight is the highest claimed or proven one. It stops rising after ClaimTimeout, so that a network that
	// keeps finalizing cannot starve a slow process.
	targetHeight uint64
	proofWait    proofWait
}

// proofWait measures for how long a process has lacked no proven block. It starts again in each era, because the proofs
// of that era could not be verified earlier, and whenever blocks have come faster than a network produces them.
type proofWait struct {
	era, height         uint64
	duration, updatedAt time.Duration
	isRunning           bool
}

func (w *proofWait) advance(in CatchUpInput, maxLagBlocks uint64) time.Duration {
	if era := in.View.Era(); era != w.era || in.Height > w.height+maxLagBlocks {
		*w = proofWait{era: era, height: in.Height}
	}
	if w.isRunning && in.ProvenHeight == 0 {
		w.duration += in.Now - w.updatedAt
	}
	w.updatedAt, w.isRunning = in.Now, in.ProvenHeight == 0
	return w.duration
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
	claims := in.ReadClaims()
	if claims.Set.ExceedsThird(claims.EstimatedAheadStake) {
		*c = CatchUp{} // No quorum is at the own height, whatever an earlier estimate has said.
		return
	}
	isQuorumReached := claims.IsQuorumLikely() || c.hasSeenLiveQuorum(in, claims)
	if !c.hasReachedQuorum && isQuorumReached {
		c.hasReachedQuorum, c.reachedQuorumAt = true, in.Now
	}
	if !c.hasReachedQuorum {
		return
	}
	knownHeight := max(claims.MaxHeight, in.ProvenHeight)
	if in.Now-c.reachedQuorumAt < values.ClaimTimeout || knownHeight < c.targetHeight {
		c.targetHeight = knownHeight
	}
	c.IsDone = in.Height >= c.targetHeight || c.proofWait.advance(in, values.MaxLagBlocks) >= values.ClaimTimeout
}

// hasSeenLiveQuorum reports whether a quorum has timed out a view since an estimate has exceeded a third. It covers
// the few processes whose neighbors are mostly down. Their stake can be needed for a permit.
func (c *CatchUp) hasSeenLiveQuorum(in CatchUpInput, claims Claims) bool {
	if claims.EstimatedStake == claims.Stake || !claims.Set.ExceedsThird(claims.EstimatedStake) {
		return false
	}
	c.thirdReachedView = cmp.Or(c.thirdReachedView, in.View)
	return in.FollowsTimeouts && in.View > c.thirdReachedView
}
