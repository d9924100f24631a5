package consensus

import (
	"slices"
	"time"

	"marlowe.example/marrow/internal/replica/peers"
	"marlowe.example/marrow/internal/replica/signer"
	"marlowe.example/marrow/types"
)

// missedViewLimit is the number of views that a takeover skips (rule 13.2).
const missedViewLimit = 2

// continuity has the observations by which a process excludes that another instance of its key has taken over (rule 14).
type continuity struct {
	// checkedAt and checkedWallTime are the clocks at the last call of measureEventGap.
	checkedAt       time.Duration
	checkedWallTime time.Time
	// quorumSeenAt is when the process last reached a quorum, directly or through relays, or entered a view, or needed no quorum.
	quorumSeenAt time.Duration
	// missedViewCount counts the latest consecutive views in which the voting process took no part.
	missedViewCount int
	// idleInstances were connected at idleInstancesSeenAt, while the process voted without an interruption.
	idleInstances       []peers.IdleInstance
	idleInstancesSeenAt time.Duration
}

// interruption describes why a voting process has returned to its first query. It is kept until that query ends.
type interruption struct {
	// detectedAt is the elapsed time of the latest detection.
	detectedAt time.Duration
	// view is the last one before the interruption.
	view       types.View
	wasCurrent bool
	// idleInstances are those from before the interruption.
	idleInstances []peers.IdleInstance
}

// sumPairedStake returns the stake of the known pairs, or zero unless the own key is one of them.
func (e *Engine) sumPairedStake() uint64 {
	if self, isRegistered := e.Peers.Self(); isRegistered && !e.isFenced() {
		if pairs := e.listKnownPairs(); pairs.Has(self) {
			return e.turn.Set.SumStake(pairs)
		}
	}
	return 0
}

// measureEventGap returns the time since its last call, by the clock that has advanced most.
// The monotonic clock can omit a suspension of the machine, and the wall clock can be set back.
func (e *Engine) measureEventGap() time.Duration {
	state, now, wallTime := &e.continuity, e.ctx.Elapsed(), e.ctx.Env.Now()
	if e.ctx.ReadSuspendedDuration != nil {
		now += e.ctx.ReadSuspendedDuration()
	}
	var gap time.Duration
	if !state.checkedWallTime.IsZero() {
		gap = max(now-state.checkedAt, wallTime.Sub(state.checkedWallTime))
	}
	state.checkedAt, state.checkedWallTime = now, wallTime
	return gap
}

// checkContinuity precedes each decision to sign and each release of a signature. Pairs that are a quorum need
// no other validator to finalize, so they must notice by themselves that they were paused or disconnected.
func (e *Engine) checkContinuity() {
	state, now, role := &e.continuity, e.ctx.Elapsed(), e.Peers.Role()
	isPaused, pairedStake := e.measureEventGap() > e.ctx.Slot, e.sumPairedStake()
	isInPairedQuorum := e.turn.Set.IsQuorum(pairedStake)
	if !isInPairedQuorum || !role.CanVote() || e.Peers.IsQuorumResponsive() || e.Peers.IsQuorumVoting() {
		state.quorumSeenAt = now
	}
	switch {
	case isInPairedQuorum && isPaused && role != peers.RoleObserver && role != peers.RoleHalted:
		e.restartRecovery("the process was paused for over a slot")
	case now-state.quorumSeenAt > e.ctx.Slot:
		e.restartRecovery("the process has reached no quorum for over a slot")
	case pairedStake > 0 && role.CanVote() && state.quorumSeenAt == now && state.missedViewCount == 0:
		// The connections of a partition can close in any order, so a closed one counts for a further slot.
		if idle := e.Peers.ListIdleInstances(0); len(idle) > 0 || now-state.idleInstancesSeenAt > e.ctx.Slot {
			state.idleInstances, state.idleInstancesSeenAt = idle, now
		}
	}
}

// checkMissedViews runs before the process enters view. Proposals and timeout certificates go to the
// preferred instance of a key, so a replaced one misses views even if it syncs each block.
func (e *Engine) checkMissedViews(view types.View) {
	state, previous := &e.continuity, e.turn.View
	isNextEra := view == types.FirstView(previous.Era()+1) && e.Chain.Finality().LastLink().View() == previous
	timedOut := e.status.Content().TimedOut
	state.quorumSeenAt = e.ctx.Elapsed()
	switch {
	case !e.Peers.Role().CanVote() || view <= e.recovery.GetLastSkippedView()+1 || !e.turn.Set.ReachesThird(e.sumPairedStake()):
		state.missedViewCount = 0
	case view != previous+1 && !isNextEra:
		state.missedViewCount = missedViewLimit
	case e.voter.FindProposal(previous) != nil || (timedOut != nil && timedOut.View == previous):
		state.missedViewCount = 0
	default:
		state.missedViewCount++
	}
	if state.missedViewCount >= missedViewLimit {
		e.restartRecovery("the process has missed two views")
	}
}

// restartRecovery discards the replies, the confirmation and the current state from before an interruption.
func (e *Engine) restartRecovery(cause string) {
	role, now := e.Peers.Role(), e.ctx.Elapsed()
	e.recovery.Restart(now)
	e.storage.isLatestConfirmed = false
	e.storage.storeAndSign(signer.Request{}, nil) // Otherwise a request that spans a pause marks the disk as slow for good.
	if !role.CanVote() {
		if e.interruption != nil {
			e.interruption.detectedAt = now
		}
		return
	}
	e.ctx.Logger.Warn("recovery restarts, because another instance of the key may have taken over", "cause", cause)
	if role == peers.RoleActive {
		// As after a restart, the disk on which the process was active is the original.
		e.IsDataCopied, e.storage.isRolledBack = false, false
	}
	e.interruption = &interruption{detectedAt: now, view: e.turn.View, wasCurrent: e.storage.isCurrent, idleInstances: e.continuity.idleInstances}
	e.continuity.missedViewCount = 0
	e.setRole(peers.RoleSyncing)
}

// applyInterruption gives the process its current state back while the other instances show that they have not voted.
// It returns recovery.Input.MayBeReplaced.
func (e *Engine) applyInterruption() (mayBeReplaced bool) {
	state := e.interruption
	if state == nil {
		return false
	}
	e.Peers.ProbeOwnInstances()
	var idle []peers.IdleInstance
	if !e.Peers.HasPrecedingInstance() {
		idle = e.Peers.ListIdleInstances(state.detectedAt)
	}
	isUnknown := func(earlier peers.IdleInstance) bool { return !slices.Contains(idle, earlier) }
	isTakeoverExcluded := len(state.idleInstances) > 0 && !slices.ContainsFunc(state.idleInstances, isUnknown)
	if state.wasCurrent && isTakeoverExcluded != e.storage.isCurrent {
		e.storage.setCurrent(isTakeoverExcluded)
	}
	hasMissedViews := e.status.GetView() >= state.view+missedViewLimit
	return len(idle) == 0 && (len(state.idleInstances) > 0 || hasMissedViews) && e.turn.Set.IsQuorum(e.sumPairedStake())
}
